package dev.leasehold.client;

import static dev.leasehold.client.Backoff.computeBackoffMillis;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BinaryNode;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Predicate;

/**
 * Keeps watches alive across connections and retryable errors. Each attempt begins with a snapshot.
 * It runs on the thread of its {@link Session}.
 */
final class WatchTable {
  private final Connector connector;
  private final ScheduledExecutorService executor;
  private final Predicate<JsonNode> reconnectIfNeeded;
  private final Set<Watch> watches = new LinkedHashSet<>();

  /** The attempts on the latest connection that have not ended. */
  private final Map<Long, Watch> watchesByRequestId = new HashMap<>();

  /** {@code reconnectIfNeeded} gets a problem, and returns whether it gave up the connection. */
  WatchTable(
      Connector connector,
      ScheduledExecutorService executor,
      Predicate<JsonNode> reconnectIfNeeded) {
    this.connector = connector;
    this.executor = executor;
    this.reconnectIfNeeded = reconnectIfNeeded;
  }

  void addWatch(Watch watch, Duration timeout) {
    watches.add(watch);
    Future<?> timer =
        executor.schedule(
            () -> {
              String lastError =
                  Objects.requireNonNullElse(watch.lastErrorMessage, connector.getLastFailure());
              failWatch(
                  watch,
                  new LeaseholdException(
                      ErrorCode.UNAVAILABLE, Session.describeTimeout(timeout, lastError), null));
            },
            MILLISECONDS.convert(timeout),
            MILLISECONDS);
    watch.started.whenComplete((result, error) -> timer.cancel(false));
    sendWatch(watch);
  }

  void removeWatch(Watch watch) {
    watches.remove(watch);
    Connection connection = connector.getConnection();
    if (watchesByRequestId.remove(watch.requestId, watch) && connection != null) {
      connection.sendRequest(
          Json.createRequest("unwatch").put("watch", watch.requestId), response -> {});
    }
  }

  /** Call it for each new connection. */
  void resendWatches() {
    watchesByRequestId.clear();
    watches.forEach(this::sendWatch);
  }

  /** Takes the response to the request {@code requestId}, or a later message of that watch. */
  void handleMessage(long requestId, JsonNode received) {
    Watch watch = watchesByRequestId.get(requestId);
    // The response for a spatial view is followed by its first value.
    if (watch == null || received.has("spatial")) {
      return;
    }
    JsonNode message =
        received.get("changes") instanceof BinaryNode changes
            ? watch.decodeUpdate(changes.binaryValue())
            : received;
    long version = message.path("version").asLong();
    if (message.has("error")) {
      handleError(watch, message.path("error"));
    } else if (message.has("patch")) {
      watch.acceptPatch(message.path("patch"), version);
    } else if (message.has("result") || message.has("value")) {
      watch.retryCount = 0;
      watch.acceptSnapshot(message.path(message.has("result") ? "result" : "value"), version);
    }
  }

  void closeWatches() {
    watches.forEach(Watch::close);
  }

  void failAllWatches(ErrorCode code, String message) {
    List.copyOf(watches)
        .forEach(watch -> failWatch(watch, new LeaseholdException(code, message, null)));
  }

  private void sendWatch(Watch watch) {
    Connection connection = connector.getConnection();
    if (connection != null) {
      watch.requestId =
          connection.sendRequest(
              watch.request, response -> handleMessage(response.path("id").asLong(), response));
      watchesByRequestId.put(watch.requestId, watch);
      watch.decoder = new EntityDecoder();
    }
  }

  private void handleError(Watch watch, JsonNode problem) {
    watchesByRequestId.remove(watch.requestId);
    watch.lastErrorMessage = LeaseholdException.describeProblem(problem);
    if (reconnectIfNeeded.test(problem)) {
      return;
    }
    LeaseholdException error =
        LeaseholdException.fromProblem(problem, null, /* isSuppliedId= */ false);
    if (!error.getCode().isRetryable()) {
      failWatch(watch, error);
      return;
    }
    Connection current = Objects.requireNonNull(connector.getConnection());
    executor.schedule(
        () -> {
          if (current.equals(connector.getConnection()) && watches.contains(watch)) {
            sendWatch(watch);
          }
        },
        computeBackoffMillis(watch.retryCount++),
        MILLISECONDS);
  }

  private void failWatch(Watch watch, LeaseholdException error) {
    removeWatch(watch);
    watch.reportFailure(error);
  }
}
