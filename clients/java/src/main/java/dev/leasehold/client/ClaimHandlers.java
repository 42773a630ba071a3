package dev.leasehold.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** What a {@link QueueConsumer} does with a claim of a feed or of a service. */
final class ClaimHandlers {
  private ClaimHandlers() {}

  static void deliverBatch(
      QueueConsumer queue, QueueConsumer.Claim claim, Consumer<FeedBatch> onBatch) {
    List<FeedBatch.Entry> entries = new ArrayList<>();
    for (JsonNode entry : claim.entries()) {
      entries.add(
          new FeedBatch.Entry(
              entry.path("id").asText(),
              claim.from() + entries.size(),
              entry.path("object").asText(),
              Instant.ofEpochMilli(entry.path("timeMs").asLong()),
              entry.path("data")));
    }
    onBatch.accept(
        new FeedBatch(claim.from(), entries, claim.to() - claim.from() - entries.size()));
    queue.callQueue("acknowledge", Map.of("from", claim.from()));
  }

  static void answerRequest(
      QueueConsumer queue, QueueConsumer.Claim claim, Map<String, ServiceHandler> handlers) {
    if (claim.entries().isEmpty()
        || claim.entries().get(0).path("deadlineMs").asLong() <= claim.serverTimeMillis()) {
      queue.callQueue("acknowledge", Map.of("from", claim.from()));
      return;
    }
    try {
      sendResponse(queue, claim, runHandler(claim.entries().get(0), handlers));
    } catch (LeaseholdException | IllegalArgumentException error) {
      if (error instanceof LeaseholdException failure
          && failure.getCode() != ErrorCode.INVALID_REQUEST
          && failure.getCode() != ErrorCode.TOO_LARGE) {
        throw error;
      }
      sendResponse(
          queue, claim, describeError("the response cannot be sent: " + error.getMessage()));
    }
  }

  private static Map<String, ?> runHandler(JsonNode entry, Map<String, ServiceHandler> handlers) {
    String method = entry.path("method").asText();
    ServiceHandler handler = handlers.get(method);
    if (handler == null) {
      return describeError("the service has no method " + method);
    }
    try {
      Object result =
          handler.handleRequest(
              new ServiceRequest(
                  entry.path("id").asText(),
                  entry.path("object").asText(),
                  entry.path("args"),
                  Instant.ofEpochMilli(entry.path("deadlineMs").asLong())));
      return result == null ? Map.of() : Map.of("result", result);
    } catch (RefusedException refusal) {
      return Map.of(
          "error",
          refusal.getDetails().isMissingNode()
              ? Map.of("reason", refusal.getReason())
              : Map.of("reason", refusal.getReason(), "details", refusal.getDetails()));
    } catch (Exception error) {
      return describeError(error.toString());
    }
  }

  private static Map<String, ?> describeError(String message) {
    return Map.of("error", Map.of("message", message));
  }

  private static void sendResponse(
      QueueConsumer queue, QueueConsumer.Claim claim, Map<String, ?> outcome) {
    JsonNode entry = claim.entries().get(0);
    Map<String, Object> response = new HashMap<>(outcome);
    response.putAll(
        Map.of("from", claim.from(), "id", entry.path("id"), "object", entry.path("object")));
    queue.callQueue("respond", response);
  }
}
