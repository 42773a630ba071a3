package dev.leasehold.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;

/** What a {@link QueueConsumer} does with a claim of a feed or of a service. */
final class ClaimHandlers {
  private ClaimHandlers() {}

  static void deliverBatch(
      QueueConsumer queue,
      QueueConsumer.Claim claim,
      Consumer<FeedBatch> onBatch,
      FeedOptions options) {
    RestoreHandler restoreHandler = options.restoreHandler();
    Consumer<FeedOptions.Gap> onGap = options.onGap();
    if (claim.from() == claim.to()) {
      if (restoreHandler == null) {
        throw new IllegalStateException(
            "a restore has undone the entries from offset %d on; the group waits for a consumer with a RestoreHandler"
                .formatted(claim.from()));
      }
      restoreHandler.onRestore(new RestoreHandler.Restore(claim.restoreId(), claim.from()));
    } else if (!claim.entries().isEmpty()) {
      onBatch.accept(createBatch(claim));
    } else if (onGap != null) {
      onGap.accept(new FeedOptions.Gap(claim.from(), claim.to() - 1));
    } else {
      throw new IllegalStateException(
          "the entries %d to %d are no longer retained; the group waits for a consumer with a gap handler"
              .formatted(claim.from(), claim.to() - 1));
    }
    queue.endClaim(claim, "acknowledge", Map.of());
  }

  private static FeedBatch createBatch(QueueConsumer.Claim claim) {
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
    return new FeedBatch(claim.from(), entries);
  }

  static void answerRequest(
      QueueConsumer queue, QueueConsumer.Claim claim, Map<String, ServiceHandler> handlers) {
    long timeoutMillis =
        claim.entries().isEmpty()
            ? 0
            : claim.entries().get(0).path("deadlineMs").asLong() - claim.serverTimeMillis();
    if (timeoutMillis <= 0) {
      queue.endClaim(claim, "acknowledge", Map.of());
      return;
    }
    if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - claim.sentNanos()) >= timeoutMillis) {
      // The response may have been delayed, so only a new claim can tell if the deadline has
      // passed.
      queue.endClaim(claim, "release", Map.of("offsets", List.of(claim.from())));
      return;
    }
    CompletableFuture<Map<String, ?>> outcome =
        CompletableFuture.supplyAsync(
            () -> runHandler(claim.entries().get(0), handlers), Threads.CALLBACKS);
    if (outcome
        .thenApply(ignored -> true)
        .completeOnTimeout(false, timeoutMillis, TimeUnit.MILLISECONDS)
        .join()) {
      deliverOutcome(queue, claim, outcome.join());
      return;
    }
    queue.runInBackground(() -> deliverOutcome(queue, claim, outcome.join()));
    queue.reportError(
        new TimeoutException(
            "the handler of %s has passed its deadline, and no longer counts toward concurrency"
                .formatted(describeRequest(claim))));
    queue.endClaim(claim, "acknowledge", Map.of());
  }

  private static void deliverOutcome(
      QueueConsumer queue, QueueConsumer.Claim claim, Map<String, ?> outcome) {
    try {
      sendResponse(queue, claim, outcome);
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
      if (!refusal.isFinalOutcome() || "method_disabled".equals(refusal.getReason())) {
        return describeError(refusal.toString());
      }
      return Map.of(
          "error",
          refusal.getDetails().isMissingNode()
              ? Map.of("reason", refusal.getReason())
              : Map.of("reason", refusal.getReason(), "details", refusal.getDetails()));
    } catch (Throwable error) {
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
    response.putAll(Map.of("id", entry.path("id"), "object", entry.path("object")));
    if (!queue.callRespond(claim, response).asBoolean(true)) {
      queue.reportError(
          new IllegalStateException(
              "no script awaited the response to %s, so it is a dead letter"
                  .formatted(describeRequest(claim))));
    }
  }

  private static String describeRequest(QueueConsumer.Claim claim) {
    JsonNode entry = claim.entries().get(0);
    return "request %s (%s) of %s"
        .formatted(
            entry.path("id").asText(),
            entry.path("method").asText(),
            entry.path("object").asText());
  }
}
