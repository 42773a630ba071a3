package dev.leasehold.worker.executor;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.control.TracedTurn;
import java.util.List;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A bounded queue of turns that evicts the oldest. It copies names into a primitive array, because
 * each reference stored in a long-lived array would add work to the next garbage collection.
 */
final class TurnRing {
  static final int MAX_NAME_LENGTH = ObjectIds.MAX_LENGTH;

  private static final int MAX_TEXT_LENGTH = 3 * MAX_NAME_LENGTH;
  private static final int MEAN_TEXT_LENGTH = 32;

  // The offsets within a slot of the array numbers.
  private static final int START_NANOS = 0;
  private static final int QUEUED_NANOS = 1;
  private static final int END_NANOS = 2;

  /** The duration plus 1 once committed, the negated batch number before, or 0 without a commit. */
  private static final int COMMIT = 3;

  /** The release in the upper half, then 24 bits of shard ID, then 1 plus the failure's ordinal. */
  private static final int ATTRIBUTES = 4;

  private static final int TEXT_POSITION = 5;

  /** 16 bits each, from the lowest, for the object ID, the method and the awaited services. */
  private static final int NAME_LENGTHS = 6;

  private static final int NUMBERS_PER_SLOT = 7;
  private static final List<ErrorCode> ERROR_CODES = List.of(ErrorCode.values());

  private final int capacity;
  private final int textCapacity;
  private final long[] callHashes;
  private final long[] numbers;

  /** A turn's names are contiguous, so they may extend past {@code textCapacity}. */
  private final char[] text;

  private final ObjIntConsumer<TurnRing> evictionListener;
  private long evictedCount;
  private long addedCount;
  private long textPosition;
  private long completeSinceNanos;

  /**
   * @param capacity a power of two, or 0 if nothing will be added
   * @param evictionListener receives this ring and a slot that is about to be overwritten
   */
  TurnRing(int capacity, long nowNanos, ObjIntConsumer<TurnRing> evictionListener) {
    this.capacity = capacity;
    this.evictionListener = evictionListener;
    textCapacity = Math.max(4 * MAX_NAME_LENGTH, MEAN_TEXT_LENGTH * capacity);
    callHashes = new long[capacity];
    numbers = new long[NUMBERS_PER_SLOT * capacity];
    text = new char[textCapacity + MAX_TEXT_LENGTH];
    completeSinceNanos = nowNanos;
  }

  /** Returns the slot, for {@link #setTimes} and {@link #setResult}. Truncates long names. */
  int addTurn(long callHash, String objectId, String method, String awaitedServices) {
    int objectLength = Math.min(objectId.length(), MAX_NAME_LENGTH);
    int methodLength = Math.min(method.length(), MAX_NAME_LENGTH);
    int servicesLength = Math.min(awaitedServices.length(), MAX_NAME_LENGTH);
    int slot = allocateSlot(callHash, objectLength + methodLength + servicesLength);
    int offset = getTextOffset(slot);
    objectId.getChars(0, objectLength, text, offset);
    method.getChars(0, methodLength, text, offset + objectLength);
    awaitedServices.getChars(0, servicesLength, text, offset + objectLength + methodLength);
    setNumber(
        slot,
        NAME_LENGTHS,
        objectLength | ((long) methodLength << 16) | ((long) servicesLength << 32));
    return slot;
  }

  void setTimes(int slot, long queuedNanos, long startNanos, long endNanos) {
    setNumber(slot, QUEUED_NANOS, queuedNanos);
    setNumber(slot, START_NANOS, startNanos);
    setNumber(slot, END_NANOS, endNanos);
  }

  void setResult(
      int slot, int release, @Nullable ErrorCode failureCode, int shardId, long batchNumber) {
    int failureNumber = failureCode == null ? 0 : ERROR_CODES.indexOf(failureCode) + 1;
    setNumber(slot, COMMIT, -batchNumber);
    setNumber(slot, ATTRIBUTES, ((long) release << 32) | ((long) shardId << 8) | failureNumber);
  }

  void copyTurn(TurnRing source, int sourceSlot) {
    int textLength =
        source.getNameLength(sourceSlot, 0)
            + source.getNameLength(sourceSlot, 1)
            + source.getNameLength(sourceSlot, 2);
    int slot = allocateSlot(source.getCallHash(sourceSlot), textLength);
    System.arraycopy(
        source.text, source.getTextOffset(sourceSlot), text, getTextOffset(slot), textLength);
    for (int field = 0; field < NUMBERS_PER_SLOT; field++) {
      if (field != TEXT_POSITION) {
        setNumber(slot, field, source.getNumber(sourceSlot, field));
      }
    }
  }

  /** See {@link TurnHistory#markCommitted}. */
  long markCommitted(long cursor, int shardId, long batchNumber, long nowNanos) {
    for (cursor = Math.max(cursor, evictedCount); cursor < addedCount; cursor++) {
      int slot = getSlot(cursor);
      if (isAwaitingCommit(slot, shardId)) {
        if (-getNumber(slot, COMMIT) > batchNumber) {
          break;
        }
        setNumber(slot, COMMIT, nowNanos - getNumber(slot, END_NANOS) + 1);
      }
    }
    return cursor;
  }

  void abandonCommits(int shardId) {
    for (int slot = 0; slot < capacity; slot++) {
      if (isAwaitingCommit(slot, shardId)) {
        setNumber(slot, COMMIT, 0);
      }
    }
  }

  /** Adds at most the oldest {@code limit} turns of one call to {@code turns}. */
  void collectTurns(
      long callHash, int limit, String workerName, long wallOffsetNanos, List<TracedTurn> turns) {
    int maxSize = turns.size() + limit;
    for (long number = evictedCount; number < addedCount && turns.size() < maxSize; number++) {
      if (callHashes[getSlot(number)] == callHash) {
        turns.add(describeTurn(getSlot(number), workerName, wallOffsetNanos));
      }
    }
  }

  /** Returns the start of the latest evicted turn, or else the time of this ring's creation. */
  long getCompleteSinceNanos() {
    return completeSinceNanos;
  }

  long getCallHash(int slot) {
    return callHashes[slot];
  }

  long getStartNanos(int slot) {
    return getNumber(slot, START_NANOS);
  }

  /** Returns the sum of the turn's queued, running and committing times. */
  long getLatencyNanos(int slot) {
    return getNumber(slot, QUEUED_NANOS)
        + (getNumber(slot, END_NANOS) - getStartNanos(slot))
        + Math.max(0, getNumber(slot, COMMIT) - 1);
  }

  @Nullable ErrorCode getFailureCode(int slot) {
    int failureNumber = (int) getNumber(slot, ATTRIBUTES) & 0xFF;
    return failureNumber == 0 ? null : ERROR_CODES.get(failureNumber - 1);
  }

  private int allocateSlot(long callHash, int textLength) {
    long minTextPosition = textPosition + textLength - textCapacity;
    while (evictedCount < addedCount) {
      int oldest = getSlot(evictedCount);
      if (addedCount - evictedCount < capacity
          && getNumber(oldest, TEXT_POSITION) >= minTextPosition) {
        break;
      }
      evictionListener.accept(this, oldest);
      completeSinceNanos = getStartNanos(oldest);
      evictedCount++;
    }
    int slot = getSlot(addedCount++);
    callHashes[slot] = callHash;
    setNumber(slot, TEXT_POSITION, textPosition);
    textPosition += textLength;
    return slot;
  }

  private TracedTurn describeTurn(int slot, String workerName, long wallOffsetNanos) {
    long commit = getNumber(slot, COMMIT);
    int methodOffset = getTextOffset(slot) + getNameLength(slot, 0);
    String services =
        new String(text, methodOffset + getNameLength(slot, 1), getNameLength(slot, 2));
    return new TracedTurn(
        (getStartNanos(slot) + wallOffsetNanos) / 1000,
        new String(text, getTextOffset(slot), getNameLength(slot, 0)),
        new String(text, methodOffset, getNameLength(slot, 1)),
        (int) (getNumber(slot, ATTRIBUTES) >>> 32),
        workerName,
        getNumber(slot, QUEUED_NANOS) / 1e6,
        (getNumber(slot, END_NANOS) - getStartNanos(slot)) / 1e6,
        commit > 0 ? (commit - 1) / 1e6 : null,
        TracedTurn.describeOutcome(getFailureCode(slot)),
        services.isEmpty() ? null : "service " + services);
  }

  private boolean isAwaitingCommit(int slot, int shardId) {
    return getNumber(slot, COMMIT) < 0 && ((int) getNumber(slot, ATTRIBUTES) >>> 8) == shardId;
  }

  private int getSlot(long turnNumber) {
    return (int) turnNumber & (capacity - 1);
  }

  private int getTextOffset(int slot) {
    return (int) getNumber(slot, TEXT_POSITION) & (textCapacity - 1);
  }

  private int getNameLength(int slot, int nameIndex) {
    return (int) (getNumber(slot, NAME_LENGTHS) >>> (16 * nameIndex)) & 0xFFFF;
  }

  private long getNumber(int slot, int field) {
    return numbers[NUMBERS_PER_SLOT * slot + field];
  }

  private void setNumber(int slot, int field, long value) {
    numbers[NUMBERS_PER_SLOT * slot + field] = value;
  }
}
