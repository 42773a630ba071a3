package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.store.shard.state.ObjectTable;
import java.util.Arrays;

/**
 * The leader's row for each object in memory, by handle: the list of its queued inputs, their
 * counts, and the session that gets them. A row is one cache line. The delivered inputs are a
 * prefix of the list.
 */
final class QueueTable implements ObjectTable.HandleUser {
  static final int SHORT_QUEUE_SIZE = 16;

  /** A window holds at least this much: once of requests, and again of continuations. */
  private static final int MIN_WINDOW_BYTES = 1 << 20;

  private static final int MAX_WINDOW_BYTES = 32 << 20;

  /** An input counts as at least this much. */
  private static final int WINDOW_UNIT_BYTES = 1 << 10;

  private static final PlacementState[] PLACEMENT_STATES = PlacementState.values();

  // The fields of a row.
  private static final int EPOCH_LOW = 0;
  private static final int EPOCH_HIGH = 1;
  private static final int SESSION_NUMBER = 2;
  private static final int FIRST = 3;
  private static final int LAST = 4;
  private static final int FIRST_UNDELIVERED = 5;
  private static final int SIZE = 6;
  private static final int UNDELIVERED_CONTINUATION_COUNT = 7;
  private static final int STORED_COUNT = 8;
  private static final int PLACEMENT_STATE = 9;

  /** One for each kind of input. */
  private static final int KIND_BYTES = 10;

  /** A bit for each kind of message. */
  private static final int HAS_BACKLOG = 13;

  /**
   * The number of an interval above the inputs that had recently ended by then, in 16 bits each.
   */
  private static final int RECENT_COUNT = 14;

  private static final int FIELD_COUNT = 16;

  final InputPool inputs = new InputPool();
  private int[] rows = {};
  private int intervalNumber;

  @Override
  public void ensureCapacity(int handleCount) {
    rows = Arrays.copyOf(rows, getIndex(handleCount, 0));
  }

  @Override
  public boolean isPinned(int handle) {
    return hasInput(handle) || getPlacementState(handle) != PlacementState.NONE;
  }

  boolean hasInput(int handle) {
    return getSize(handle) > 0 || hasBacklog(handle);
  }

  /**
   * Returns whether the object has a backlog, stored messages, or many inputs that no executor
   * takes.
   */
  boolean isQueueLong(int handle) {
    return hasBacklog(handle)
        || getStoredCount(handle) > 0
        || (getFirstUndelivered(handle) != InputPool.NONE && getSize(handle) > SHORT_QUEUE_SIZE);
  }

  boolean hasBacklog(int handle) {
    return getField(handle, HAS_BACKLOG) != 0;
  }

  boolean hasBacklog(int handle, int kind) {
    return (getField(handle, HAS_BACKLOG) & (1 << kind)) != 0;
  }

  void setHasBacklog(int handle, int kind, boolean hasBacklog) {
    setField(
        handle,
        HAS_BACKLOG,
        (getField(handle, HAS_BACKLOG) & ~(1 << kind)) | (hasBacklog ? 1 << kind : 0));
  }

  /**
   * Returns the size of the object's windows, which hold what it consumes in one or two intervals.
   * A fixed size would limit a busy object to that much per commit, however fast it runs.
   */
  int getWindowBytes(int handle) {
    return Math.clamp(
        (long) WINDOW_UNIT_BYTES * getRecentCount(handle), MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
  }

  /** Halves every object's count of recently ended inputs. */
  void startInterval() {
    intervalNumber++;
  }

  void countEndedInput(int handle) {
    setField(
        handle,
        RECENT_COUNT,
        (intervalNumber << Character.SIZE)
            | Math.min(getRecentCount(handle) + 1, Character.MAX_VALUE));
  }

  private int getRecentCount(int handle) {
    int field = getField(handle, RECENT_COUNT);
    int elapsedCount = (char) (intervalNumber - (field >>> Character.SIZE));
    return (char) field >> Math.min(elapsedCount, Character.SIZE);
  }

  PlacementState getPlacementState(int handle) {
    return PLACEMENT_STATES[getField(handle, PLACEMENT_STATE)];
  }

  void setPlacementState(int handle, PlacementState state) {
    setField(handle, PLACEMENT_STATE, state.ordinal());
  }

  /** Returns the session that was granted the current lease, which may have closed since, or 0. */
  int getSessionNumber(int handle) {
    return getField(handle, SESSION_NUMBER);
  }

  long getEpoch(int handle) {
    return ((long) getField(handle, EPOCH_HIGH) << Integer.SIZE)
        | Integer.toUnsignedLong(getField(handle, EPOCH_LOW));
  }

  int getFirst(int handle) {
    return getField(handle, FIRST);
  }

  int getFirstUndelivered(int handle) {
    return getField(handle, FIRST_UNDELIVERED);
  }

  int getSize(int handle) {
    return getField(handle, SIZE);
  }

  int getUndeliveredContinuationCount(int handle) {
    return getField(handle, UNDELIVERED_CONTINUATION_COUNT);
  }

  /** Returns the number of listed messages that are in storage. */
  int getStoredCount(int handle) {
    return getField(handle, STORED_COUNT);
  }

  /** Returns the part of a window that the listed inputs of {@code kind} take. */
  int getKindBytes(int handle, int kind) {
    return getField(handle, KIND_BYTES + kind);
  }

  /** Makes every input undelivered, and returns the size of those that were delivered. */
  long setSession(int handle, int sessionNumber, long epoch) {
    long byteCount = 0;
    for (int input = getFirst(handle);
        input != getFirstUndelivered(handle);
        input = inputs.getNext(input)) {
      inputs.setDelivered(input, false);
      countUndelivered(handle, input, 1);
      byteCount += inputs.getByteCount(input);
    }
    setField(handle, FIRST_UNDELIVERED, getFirst(handle));
    setField(handle, SESSION_NUMBER, sessionNumber);
    setField(handle, EPOCH_LOW, (int) epoch);
    setField(handle, EPOCH_HIGH, (int) (epoch >>> Integer.SIZE));
    return byteCount;
  }

  void addLast(int handle, int input) {
    insertInput(handle, input, InputPool.NONE);
  }

  /** Inserts an undelivered input before {@code successor}, which is undelivered too. */
  void insertInput(int handle, int input, int successor) {
    linkInputs(
        handle,
        successor == InputPool.NONE ? getField(handle, LAST) : inputs.getPrevious(successor),
        input);
    linkInputs(handle, input, successor);
    if (getFirstUndelivered(handle) == successor) {
      setField(handle, FIRST_UNDELIVERED, input);
    }
    countInput(handle, input, 1);
    countUndelivered(handle, input, 1);
  }

  void removeInput(int handle, int input) {
    if (!inputs.isDelivered(input)) {
      countUndelivered(handle, input, -1);
      if (input == getFirstUndelivered(handle)) {
        setField(handle, FIRST_UNDELIVERED, inputs.getNext(input));
      }
    }
    linkInputs(handle, inputs.getPrevious(input), inputs.getNext(input));
    countInput(handle, input, -1);
  }

  /** Marks the first undelivered input as delivered, and returns it. */
  int takeUndelivered(int handle) {
    int input = getFirstUndelivered(handle);
    setField(handle, FIRST_UNDELIVERED, inputs.getNext(input));
    inputs.setDelivered(input, true);
    countUndelivered(handle, input, -1);
    return input;
  }

  /** Drops the reference of a listed message to its batch. */
  void markStored(int input, TurnInput.MessageId id) {
    inputs.markStored(input, id);
    addToField(inputs.getHandle(input), STORED_COUNT, 1);
  }

  private static int getIndex(int handle, int field) {
    return InputPool.PADDING_COUNT + handle * FIELD_COUNT + field;
  }

  private int getField(int handle, int field) {
    return rows[getIndex(handle, field)];
  }

  private void setField(int handle, int field, int value) {
    rows[getIndex(handle, field)] = value;
  }

  private void addToField(int handle, int field, int difference) {
    rows[getIndex(handle, field)] += difference;
  }

  private void linkInputs(int handle, int first, int second) {
    inputs.linkInputs(first, second);
    if (first == InputPool.NONE) {
      setField(handle, FIRST, second);
    }
    if (second == InputPool.NONE) {
      setField(handle, LAST, first);
    }
  }

  private void countInput(int handle, int input, int sign) {
    addToField(handle, SIZE, sign);
    addToField(
        handle,
        KIND_BYTES + inputs.getKind(input),
        sign * Math.max(WINDOW_UNIT_BYTES, inputs.getByteCount(input)));
    if (inputs.isStored(input)) {
      addToField(handle, STORED_COUNT, sign);
    }
  }

  private void countUndelivered(int handle, int input, int sign) {
    addToField(
        handle,
        UNDELIVERED_CONTINUATION_COUNT,
        sign * (inputs.getKind(input) & InputPool.CONTINUATION));
  }
}
