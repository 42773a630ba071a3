package dev.leasehold.testkit.chaos;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.testkit.history.History;
import dev.leasehold.testkit.history.HistoryEvent;
import dev.leasehold.testkit.history.HistoryEvent.Completion;
import dev.leasehold.testkit.history.Operation;
import dev.leasehold.testkit.history.TestWorld;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;

/**
 * A blocking, thread-safe client of the public API that records everything it sends and receives.
 */
public final class RecordingClient implements AutoCloseable {
  /** Longer than the 10 s for which a gateway waits for an object. */
  static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(15);

  private static final long MAX_BACKOFF_MILLIS = 1000;

  private final LocalCluster cluster;
  private final HistoryRecorder recorder;
  private final ApiConnections connections;

  /** For each subscribed object, the last event number that was recorded. */
  private final Map<String, Long> lastEventNumbers = new ConcurrentHashMap<>();

  RecordingClient(LocalCluster cluster, HistoryRecorder recorder) throws IOException {
    this.cluster = cluster;
    this.recorder = recorder;
    connections = new ApiConnections(cluster.readAdminToken());
  }

  /**
   * Makes one attempt through {@code gateway}; one attempt in four uses HTTP, the rest WebSocket.
   */
  public Completion sendAttempt(Operation operation, LocalNode gateway, Duration timeout)
      throws InterruptedException {
    long attemptId = recorder.nextAttemptId();
    recorder.record(
        new HistoryEvent.Invocation(
            attemptId, recorder.getTimeMicros(), gateway.name(), operation));
    JsonNode response =
        attemptId % 4 == 0
            ? connections.callOverHttp(gateway, operation, timeout)
            : connections.callOverWebSocket(gateway, operation, timeout);
    long endMicros = recorder.getTimeMicros();
    JsonNode error = response.get("error");
    Completion completion =
        error == null
            ? Completion.ofResult(
                attemptId, endMicros, response.path("result"), response.path("version").asLong())
            : Completion.ofError(
                attemptId, endMicros, error.path("code").asText(), error.toString());
    recorder.record(completion);
    return completion;
  }

  /** Retries {@code operation} through random gateways until it has a final answer. */
  public Completion executeOperation(Operation operation) throws InterruptedException {
    return executeOperation(operation, ATTEMPT_TIMEOUT, Integer.MAX_VALUE);
  }

  Completion executeOperation(Operation operation, Duration attemptTimeout, int maxAttemptCount)
      throws InterruptedException {
    long backoffMillis = 50;
    for (int attemptCount = 1; ; attemptCount++) {
      Completion completion = sendAttempt(operation, pickGateway(), attemptTimeout);
      if (!completion.isRetryable() || attemptCount == maxAttemptCount) {
        return completion;
      }
      Thread.sleep(ThreadLocalRandom.current().nextLong(backoffMillis, 2 * backoffMillis));
      backoffMillis = Math.min(MAX_BACKOFF_MILLIS, 3 * backoffMillis);
    }
  }

  /** Returns the object's inspection document, or JSON null if it does not exist. It retries. */
  public JsonNode inspectObject(String objectId) throws InterruptedException {
    return inspectObject(objectId, ATTEMPT_TIMEOUT);
  }

  JsonNode inspectObject(String objectId, Duration attemptTimeout) throws InterruptedException {
    while (true) {
      long startMicros = recorder.getTimeMicros();
      JsonNode document = connections.inspect(pickGateway(), objectId, attemptTimeout);
      if (!document.has("error")) {
        recorder.record(
            new HistoryEvent.Inspection(
                objectId,
                startMicros,
                recorder.getTimeMicros(),
                document.required("epoch").asLong(),
                document.required("version").asLong(),
                document.required("worker").asText()));
        return document;
      }
      if (document.path("error").path("code").asText().equals("not_found")) {
        return NullNode.instance;
      }
      waitBeforeRetry(objectId, document.path("error"));
    }
  }

  /** Returns how many due ticks a counter has not run, beyond one. The query is not recorded. */
  long countLateTicks(String counterId) throws InterruptedException {
    Operation query =
        new Operation(
            "progress",
            "progress",
            counterId,
            "getTickProgress",
            JsonNodeFactory.instance.objectNode());
    while (true) {
      JsonNode response = connections.callOverWebSocket(pickGateway(), query, ATTEMPT_TIMEOUT);
      if (!response.has("error")) {
        JsonNode progress = response.path("result");
        long dueCount =
            progress.path("ageMs").asLong() / TestWorld.getTickIntervalMillis(counterId);
        return Math.max(0, dueCount - 1 - progress.path("tickNumber").asLong());
      }
      waitBeforeRetry(counterId, response.path("error"));
    }
  }

  /** Records the events of {@code objectId}, across reconnects, until the thread is interrupted. */
  void recordEvents(String objectId) throws InterruptedException {
    long lastEventNumber = 0;
    lastEventNumbers.put(objectId, lastEventNumber);
    while (true) {
      try (BufferedReader reader =
          new BufferedReader(
              new InputStreamReader(
                  connections.openEvents(pickGateway(), objectId, lastEventNumber),
                  StandardCharsets.UTF_8))) {
        Map<String, String> fields = new HashMap<>();
        for (String line = reader.readLine(); line != null; line = reader.readLine()) {
          int separatorIndex = line.indexOf(':');
          if (separatorIndex >= 0) {
            fields.put(
                line.substring(0, separatorIndex), line.substring(separatorIndex + 1).strip());
          } else if (line.isEmpty()) {
            if ("appended".equals(fields.get("event"))) {
              lastEventNumber = Long.parseLong(fields.getOrDefault("id", ""));
              recorder.record(
                  new HistoryEvent.Notification(
                      objectId,
                      recorder.getTimeMicros(),
                      lastEventNumber,
                      ApiConnections.JSON.readTree(fields.getOrDefault("data", ""))));
            } else if ("gap".equals(fields.get("event"))) {
              JsonNode gap = ApiConnections.JSON.readTree(fields.getOrDefault("data", ""));
              lastEventNumber = Long.parseLong(fields.getOrDefault("id", ""));
              recorder.record(
                  new HistoryEvent.EventGap(
                      objectId,
                      recorder.getTimeMicros(),
                      gap.path("from").asLong(),
                      gap.path("to").asLong()));
            }
            lastEventNumbers.put(objectId, lastEventNumber);
            fields.clear();
          }
        }
      } catch (JsonProcessingException e) {
        throw new IllegalStateException("an event of " + objectId + " is not JSON", e);
      } catch (IOException _) {
        // A killed gateway ends the stream; the next iteration resumes it elsewhere.
      }
      Thread.sleep(200);
    }
  }

  /**
   * Waits until each subscriber has reached the last event in the final logs of {@code history}.
   */
  void finishSubscriptions(History history) throws Exception {
    for (String objectId : lastEventNumbers.keySet()) {
      int eventCount = history.getLog(objectId).listEmittingEntries().size();
      Liveness.waitUntil(
          "the subscriber of %s has reached event %d".formatted(objectId, eventCount),
          () -> lastEventNumbers.getOrDefault(objectId, 0L) >= eventCount);
      recorder.record(new HistoryEvent.EndOfEvents(objectId));
    }
  }

  @Override
  public void close() {
    connections.close();
  }

  private static void waitBeforeRetry(String objectId, JsonNode error) throws InterruptedException {
    if (!Completion.ofError(0, 0, error.path("code").asText(), "").isRetryable()) {
      throw new IllegalStateException("a read of " + objectId + " failed with " + error);
    }
    Thread.sleep(50);
  }

  private LocalNode pickGateway() {
    List<LocalNode> nodes = cluster.getClientNodes();
    return nodes.get(ThreadLocalRandom.current().nextInt(nodes.size()));
  }
}
