package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.control.TracedTurn;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A ring of one executor's latest turns that have a call ID. Whether a call is slow or fails is
 * known only at its end, so all are recorded, and a few are taken out afterwards. Recording
 * allocates nothing, and keeps a hash in place of the call ID, which would otherwise survive
 * garbage collections. See journal/call-tracing.md.
 *
 * <p>Only {@link #findSlots} is callable outside the executor's thread.
 */
public final class TurnHistory {
  // The offsets within a slot of the array numbers.
  private static final int START_NANOS = 0;
  private static final int QUEUED_NANOS = 1;
  private static final int END_NANOS = 2;

  /** The duration plus 1 once committed, the negated batch number before, or 0 without a commit. */
  private static final int COMMIT = 3;

  /** The release in the upper half, then 24 bits of shard ID, then 1 plus the failure's ordinal. */
  private static final int ATTRIBUTES = 4;

  private static final int NUMBERS_PER_SLOT = 5;
  private static final List<ErrorCode> ERROR_CODES = List.of(ErrorCode.values());

  private final int capacity;

  /** 0 in an empty slot. */
  private final long[] callHashes;

  private final long[] numbers;

  /** The object ID and the method of each slot. */
  private final String[] names;

  private long turnCount;

  // The running turn.
  private @Nullable String callId;
  private String method = "";
  private int release;
  private @Nullable ErrorCode failureCode;
  private long queuedNanos;

  /** {@code capacity} is a power of two, or 0 to record nothing. */
  public TurnHistory(int capacity) {
    this.capacity = capacity;
    callHashes = new long[capacity];
    numbers = new long[NUMBERS_PER_SLOT * capacity];
    names = new String[2 * capacity];
  }

  /** Returns the 64-bit FNV-1a hash with its highest bit set, so never 0. */
  public static long hashCallId(String callId) {
    long hash = 0xcbf29ce484222325L;
    for (int index = 0; index < callId.length(); index++) {
      hash = (hash ^ callId.charAt(index)) * 0x100000001b3L;
    }
    return hash | Long.MIN_VALUE;
  }

  /** Scans without synchronization, so that no turn waits. {@link #takeTurns} checks the result. */
  public IntList findSlots(LongSet hashes) {
    IntList slots = new IntArrayList();
    for (int slot = 0; slot < capacity; slot++) {
      if (hashes.contains(callHashes[slot])) {
        slots.add(slot);
      }
    }
    return slots;
  }

  /**
   * Returns the turns in {@code slots} by call hash, at most the oldest {@code limit} of each call.
   *
   * @param isForUncommitted selects the turns that await their commit, which stay in the ring.
   *     Otherwise the other turns are selected, and removed
   * @param wallOffsetNanos the wall-clock time minus the monotonic time
   */
  public Map<Long, List<TracedTurn>> takeTurns(
      IntList slots,
      LongSet hashes,
      int limit,
      String workerName,
      long wallOffsetNanos,
      boolean isForUncommitted) {
    Map<Long, List<TracedTurn>> turnsByHash = new HashMap<>();
    int oldestIndex = 0;
    while (oldestIndex < slots.size() && slots.getInt(oldestIndex) < getSlot(turnCount)) {
      oldestIndex++;
    }
    for (int index = 0; index < slots.size(); index++) {
      int slot = slots.getInt((oldestIndex + index) % slots.size());
      boolean isFinal = numbers[NUMBERS_PER_SLOT * slot + COMMIT] >= 0;
      if (hashes.contains(callHashes[slot]) && isFinal != isForUncommitted) {
        List<TracedTurn> turns =
            turnsByHash.computeIfAbsent(callHashes[slot], _ -> new ArrayList<>());
        if (turns.size() < limit) {
          turns.add(describeTurn(slot, workerName, wallOffsetNanos));
        }
        if (isFinal) {
          callHashes[slot] = 0;
        }
      }
    }
    return turnsByHash;
  }

  void beginTurn() {
    callId = null;
    failureCode = null;
    queuedNanos = 0;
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
    return callId != null && capacity > 0;
  }

  /** {@code batchNumber} is 0 if the turn has no record. */
  void endTurn(String objectId, long startNanos, long endNanos, int shardId, long batchNumber) {
    int slot = getSlot(turnCount++);
    callHashes[slot] = hashCallId(requireNonNull(callId));
    names[2 * slot] = objectId;
    names[2 * slot + 1] = method;
    int base = NUMBERS_PER_SLOT * slot;
    numbers[base + START_NANOS] = startNanos;
    numbers[base + QUEUED_NANOS] = queuedNanos;
    numbers[base + END_NANOS] = endNanos;
    numbers[base + COMMIT] = -batchNumber;
    numbers[base + ATTRIBUTES] =
        ((long) release << 32)
            | ((long) shardId << 8)
            | (failureCode == null ? 0 : ERROR_CODES.indexOf(failureCode) + 1);
  }

  /**
   * Sets the commit time of a shard's turns up to {@code batchNumber}, starting at the turn {@code
   * cursor}. Returns the cursor for that shard's next call.
   */
  long markCommitted(long cursor, int shardId, long batchNumber, long nowNanos) {
    for (cursor = Math.max(cursor, turnCount - capacity); cursor < turnCount; cursor++) {
      int base = NUMBERS_PER_SLOT * getSlot(cursor);
      if (isAwaitingCommit(base, shardId)) {
        if (-numbers[base + COMMIT] > batchNumber) {
          break;
        }
        numbers[base + COMMIT] = nowNanos - numbers[base + END_NANOS] + 1;
      }
    }
    return cursor;
  }

  /** The next registration reuses the batch numbers of an expired one. */
  void abandonCommits(int shardId) {
    for (int base = 0; base < numbers.length; base += NUMBERS_PER_SLOT) {
      if (isAwaitingCommit(base, shardId)) {
        numbers[base + COMMIT] = 0;
      }
    }
  }

  private boolean isAwaitingCommit(int base, int shardId) {
    return numbers[base + COMMIT] < 0 && ((int) numbers[base + ATTRIBUTES] >>> 8) == shardId;
  }

  private int getSlot(long turnNumber) {
    return (int) turnNumber & (capacity - 1);
  }

  private TracedTurn describeTurn(int slot, String workerName, long wallOffsetNanos) {
    int base = NUMBERS_PER_SLOT * slot;
    long commit = numbers[base + COMMIT];
    int failureNumber = (int) numbers[base + ATTRIBUTES] & 0xFF;
    return new TracedTurn(
        (numbers[base + START_NANOS] + wallOffsetNanos) / 1000,
        names[2 * slot],
        names[2 * slot + 1],
        (int) (numbers[base + ATTRIBUTES] >>> 32),
        workerName,
        numbers[base + QUEUED_NANOS] / 1e6,
        (numbers[base + END_NANOS] - numbers[base + START_NANOS]) / 1e6,
        commit > 0 ? (commit - 1) / 1e6 : null,
        TracedTurn.describeOutcome(failureNumber == 0 ? null : ERROR_CODES.get(failureNumber - 1)));
  }
}
