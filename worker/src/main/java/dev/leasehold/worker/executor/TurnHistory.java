package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.NodeResult;
import dev.leasehold.protocol.control.TraceSample;
import dev.leasehold.protocol.control.TracedTurn;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One executor's latest turns that have a call ID. Whether a call is slow or fails is known only at
 * its end, so all are recorded. Recording allocates nothing, and keeps a hash in place of the call
 * ID. See journal/decisions/operations/call-tracing.md. Not thread-safe.
 */
public final class TurnHistory {
  static final int MAX_TURNS_PER_TRACE = 200;

  private final RetainedTurns retained;
  private final TurnRing recent;
  private final boolean isEnabled;

  // The running turn.
  private @Nullable String callId;
  private String method = "";
  private int release;
  private @Nullable ErrorCode failureCode;
  private long queuedNanos;
  private String awaitedServices = "";

  /** {@code capacity} is a power of two of at least 16, or 0 to record nothing. */
  public TurnHistory(int capacity, long nowNanos) {
    isEnabled = capacity > 0;
    retained = new RetainedTurns(capacity / 16, nowNanos);
    recent = new TurnRing(capacity, nowNanos, retained::offerTurn);
  }

  /**
   * Returns the turns of a call, and retains them and its later ones.
   *
   * @param wallOffsetNanos the wall-clock time minus the monotonic time
   */
  public NodeResult.TracePart traceCall(
      String tracedCallId, String workerName, long wallOffsetNanos) {
    long hash = TraceSample.hashCallId(tracedCallId);
    retained.requestCall(hash, recent.getCompleteSinceNanos());
    List<TracedTurn> copies = new ArrayList<>();
    for (TurnRing ring : retained.listRings()) {
      ring.collectTurns(hash, MAX_TURNS_PER_TRACE + 1, workerName, wallOffsetNanos, copies);
    }
    recent.collectTurns(hash, MAX_TURNS_PER_TRACE + 1, workerName, wallOffsetNanos, copies);
    List<TracedTurn> turns =
        copies.stream()
            .distinct()
            .sorted(Comparator.comparingLong(TracedTurn::startMicros))
            .toList();
    long completeSinceNanos = retained.getCompleteSinceNanos(hash, recent.getCompleteSinceNanos());
    return new NodeResult.TracePart(
        turns.stream().limit(MAX_TURNS_PER_TRACE).toList(),
        turns.size() > MAX_TURNS_PER_TRACE,
        (completeSinceNanos + wallOffsetNanos) / 1000);
  }

  void beginTurn() {
    callId = null;
    failureCode = null;
    queuedNanos = 0;
    awaitedServices = "";
  }

  void addAwaitedService(String service, String serviceMethod) {
    if (callId != null && awaitedServices.length() < TurnRing.MAX_NAME_LENGTH) {
      awaitedServices += (awaitedServices.isEmpty() ? "" : ", ") + service + "." + serviceMethod;
    }
  }

  void setQueuedNanos(long nanos) {
    queuedNanos = nanos;
  }

  /** Attributes the running turn to a call. Hooks, which have no call ID, do not replace it. */
  void setHandler(@Nullable String handlerCallId, String handlerMethod, int handlerRelease) {
    if (handlerCallId != null) {
      callId = handlerCallId;
      method = handlerMethod;
      release = handlerRelease;
      failureCode = null;
    }
  }

  /** Marks the turn as failed. The other arguments apply if no handler has started in it. */
  void setFailure(
      @Nullable String failedCallId, String failedMethod, int boundRelease, ErrorCode code) {
    if (callId == null) {
      setHandler(failedCallId, failedMethod, boundRelease);
    }
    if (Objects.equals(callId, failedCallId)) {
      failureCode = code;
    }
  }

  boolean isRecordingTurn() {
    return callId != null && isEnabled;
  }

  /** {@code batchNumber} is 0 if the turn has no record. */
  void endTurn(String objectId, long startNanos, long endNanos, int shardId, long batchNumber) {
    long hash = TraceSample.hashCallId(requireNonNull(callId));
    int slot = recent.addTurn(hash, objectId, method, awaitedServices);
    recent.setTimes(slot, queuedNanos, startNanos, endNanos);
    recent.setResult(slot, release, failureCode, shardId, batchNumber);
  }

  /**
   * Sets the commit time of a shard's turns up to {@code batchNumber}, starting at the turn {@code
   * cursor}. Returns the cursor for that shard's next call.
   */
  long markCommitted(long cursor, int shardId, long batchNumber, long nowNanos) {
    return recent.markCommitted(cursor, shardId, batchNumber, nowNanos);
  }

  /** The next registration reuses the batch numbers of an expired one. */
  void abandonCommits(int shardId) {
    recent.abandonCommits(shardId);
  }
}
