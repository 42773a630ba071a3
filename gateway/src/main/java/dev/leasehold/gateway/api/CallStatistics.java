package dev.leasehold.gateway.api;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.control.LatencyBuckets;
import dev.leasehold.protocol.control.MethodLatency;
import dev.leasehold.protocol.control.TracedCall;
import dev.leasehold.protocol.control.TracedCall.Reason;
import dev.leasehold.protocol.control.TracedTurn;
import dev.leasehold.protocol.object.ObjectReply;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The latency of one gateway loop's calls by function, and the selection of calls to trace. Each
 * function has its own selection, so one that is slow by design hides no other. Thread-safe; the
 * lock is contended only by the occasional reader.
 */
public final class CallStatistics {
  private static final long WINDOW_NANOS = 30_000_000_000L;
  private static final double SLOW_CALL_MILLIS = 100;
  private static final int MAX_REQUESTED_ID_COUNT = 100;
  private static final int BUCKET_COUNT = LatencyBuckets.UPPER_BOUNDS_MILLIS.size() + 1;

  private static final class Window {
    final long[] bucketCounts = new long[BUCKET_COUNT];
    long errorCount;
    double maxMillis;
  }

  private static final class FunctionStatistics {
    final Map<Reason, SelectedCalls> selections = new EnumMap<>(Reason.class);
    Window current = new Window();
    Window previous = new Window();
    long windowNumber;

    void advanceWindow(long nowNanos) {
      long number = Math.floorDiv(nowNanos, WINDOW_NANOS);
      // A reader's time may be slightly ahead of the loop's.
      if (number != windowNumber && number != windowNumber - 1) {
        previous = number == windowNumber + 1 ? current : new Window();
        current = new Window();
        windowNumber = number;
      }
    }
  }

  private final Map<String, FunctionStatistics> functions = new HashMap<>();
  private final LinkedHashSet<String> requestedIds = new LinkedHashSet<>();
  private final ArrayDeque<TracedCall> requestedCalls = new ArrayDeque<>();

  /** The calls during the latest canary, by the release of their object. */
  private final Map<Integer, CallStatistics> releases = new HashMap<>();

  private int canaryRelease;

  public synchronized void requestTrace(String callId) {
    requestedIds.add(callId);
    if (requestedIds.size() > MAX_REQUESTED_ID_COUNT) {
      requestedIds.removeFirst();
    }
  }

  /** Returns the selected calls, in no order. */
  public synchronized List<TracedCall> listSelectedCalls() {
    List<TracedCall> calls = new ArrayList<>(requestedCalls);
    for (FunctionStatistics function : functions.values()) {
      function.selections.values().stream().flatMap(SelectedCalls::readCalls).forEach(calls::add);
    }
    return calls;
  }

  /** Returns the functions that were called in the last 30 to 60 s. */
  public synchronized List<MethodLatency> listLatencies(long nowNanos) {
    List<MethodLatency> latencies = new ArrayList<>();
    functions.forEach(
        (name, function) -> {
          function.advanceWindow(nowNanos);
          Window current = function.current;
          Window previous = function.previous;
          List<Long> counts =
              IntStream.range(0, BUCKET_COUNT)
                  .mapToObj(index -> current.bucketCounts[index] + previous.bucketCounts[index])
                  .toList();
          if (counts.stream().anyMatch(count -> count > 0)) {
            latencies.add(
                new MethodLatency(
                    name,
                    counts,
                    current.errorCount + previous.errorCount,
                    Math.max(current.maxMillis, previous.maxMillis)));
          }
        });
    return latencies;
  }

  /**
   * Returns the part of {@link #listLatencies(long)} that ran a canary, or its base, since that
   * canary began.
   */
  public synchronized List<MethodLatency> listLatencies(int release, long nowNanos) {
    CallStatistics part = releases.get(release);
    return part == null ? List.of() : part.listLatencies(nowNanos);
  }

  synchronized CallStatistics getReleaseStatistics(int activeCanary, int release) {
    if (canaryRelease != activeCanary) {
      canaryRelease = activeCanary;
      releases.clear();
    }
    return releases.computeIfAbsent(release, _ -> new CallStatistics());
  }

  synchronized void recordReply(
      String objectId,
      String method,
      String callId,
      ObjectReply reply,
      long startNanos,
      long endNanos) {
    ErrorCode code = reply instanceof ObjectReply.Failure failure ? failure.code() : null;
    boolean isError = TracedTurn.isError(code);
    boolean wasForwarded =
        code == null
            || code == ErrorCode.REFUSED
            || code == ErrorCode.SCRIPT_ERROR
            || code == ErrorCode.OUTCOME_UNKNOWN;
    String name = ObjectIds.getType(objectId) + "." + method;
    // Only calls of existing functions are forwarded, so invented names take no memory.
    FunctionStatistics function =
        wasForwarded
            ? functions.computeIfAbsent(name, _ -> new FunctionStatistics())
            : isError ? functions.get(name) : null;
    double latencyMillis = (endNanos - startNanos) / 1e6;
    if (function != null) {
      countCall(function, latencyMillis, isError, endNanos);
    }
    if (!requestedIds.isEmpty() && requestedIds.remove(CallIds.normalize(callId))) {
      requestedCalls.add(
          describeCall(
              Reason.REQUESTED, objectId, method, callId, code, startNanos, latencyMillis));
      if (requestedCalls.size() > SelectedCalls.MAX_CALL_COUNT) {
        requestedCalls.removeFirst();
      }
    } else if (function != null) {
      Reason reason =
          isError
              ? Reason.FAILED
              : latencyMillis >= SLOW_CALL_MILLIS ? Reason.SLOW : Reason.SAMPLED;
      SelectedCalls selection = function.selections.computeIfAbsent(reason, SelectedCalls::new);
      if (selection.acceptsCall(callId, latencyMillis, endNanos)) {
        selection.addCall(
            describeCall(reason, objectId, method, callId, code, startNanos, latencyMillis),
            endNanos);
      }
    }
  }

  private static void countCall(
      FunctionStatistics function, double latencyMillis, boolean isError, long nowNanos) {
    function.advanceWindow(nowNanos);
    Window window = function.current;
    window.bucketCounts[LatencyBuckets.findBucket(latencyMillis)]++;
    window.errorCount += isError ? 1 : 0;
    window.maxMillis = Math.max(window.maxMillis, latencyMillis);
  }

  private static TracedCall describeCall(
      Reason reason,
      String objectId,
      String method,
      String callId,
      @Nullable ErrorCode code,
      long startNanos,
      double latencyMillis) {
    long startMicros =
        ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now())
            - (System.nanoTime() - startNanos) / 1000;
    return new TracedCall(
        CallIds.normalize(callId),
        reason,
        startMicros,
        objectId,
        method,
        latencyMillis,
        TracedTurn.describeOutcome(code));
  }
}
