package dev.leasehold.store.shard.leader;

import dev.leasehold.store.shard.state.ObjectTable;
import dev.leasehold.store.shard.state.Rows;
import dev.leasehold.protocol.shard.TurnInput;

/**
 * The leader's row for each object in memory, by handle: the list of its queued inputs, their
 * counts, and the session that gets them. A row is one cache line. The delivered inputs are a prefix
 * of the list.
 */
final class QueueTable implements ObjectTable.HandleUser {
  /** For requests, and again for continuations. Each message counts as at least a 1,024th of it. */
  static final int WINDOW_BYTES = 1 << 20;

  private static final int MIN_WINDOW_BYTES_PER_MESSAGE = WINDOW_BYTES / 1024;
  private static final PlacementState[] PLACEMENT_STATES = PlacementState.values();

  // The first word of a row, and the halves of the others.
  private static final int EPOCH = 0;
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

  /** One for each kind of message. */
  private static final int HAS_BACKLOG = 13;

  private static final int WORD_COUNT = 8;

  final InputPool inputs = new InputPool();
  private final Rows rows = new Rows(WORD_COUNT);

  @Override
  public void ensureCapacity(int handleCount) { rows.ensureCapacity(handleCount); }

  @Override
  public boolean isPinned(int handle) { return hasInput(handle) || getPlacementState(handle) != PlacementState.NONE; }

  boolean hasInput(int handle) { return getSize(handle) > 0 || hasBacklog(handle); }

  boolean hasBacklog(int handle) { return hasBacklog(handle, InputPool.REQUEST) || hasBacklog(handle, InputPool.CONTINUATION); }

  boolean hasBacklog(int handle, int kind) { return rows.getInt(handle, HAS_BACKLOG + kind) != 0; }

  void setHasBacklog(int handle, int kind, boolean hasBacklog) { rows.setInt(handle, HAS_BACKLOG + kind, hasBacklog ? 1 : 0); }

  PlacementState getPlacementState(int handle) { return PLACEMENT_STATES[rows.getInt(handle, PLACEMENT_STATE)]; }

  void setPlacementState(int handle, PlacementState state) { rows.setInt(handle, PLACEMENT_STATE, state.ordinal()); }

  /** Returns the session that was granted the current lease, which may have closed since, or 0. */
  int getSessionNumber(int handle) { return rows.getInt(handle, SESSION_NUMBER); }

  long getEpoch(int handle) { return rows.getLong(handle, EPOCH); }

  int getFirst(int handle) { return rows.getInt(handle, FIRST); }

  int getFirstUndelivered(int handle) { return rows.getInt(handle, FIRST_UNDELIVERED); }

  int getSize(int handle) { return rows.getInt(handle, SIZE); }

  int getUndeliveredContinuationCount(int handle) { return rows.getInt(handle, UNDELIVERED_CONTINUATION_COUNT); }

  /** Returns the number of listed messages that are in storage. */
  int getStoredCount(int handle) { return rows.getInt(handle, STORED_COUNT); }

  /** Returns the part of a window that the listed inputs of {@code kind} take. */
  int getKindBytes(int handle, int kind) { return rows.getInt(handle, KIND_BYTES + kind); }

  /** Makes every input undelivered, and returns the size of those that were delivered. */
  long setSession(int handle, int sessionNumber, long epoch) {
    long byteCount = 0;
    for (int input = getFirst(handle); input != getFirstUndelivered(handle); input = inputs.getNext(input)) {
      inputs.setDelivered(input, false);
      countUndelivered(handle, input, 1);
      byteCount += inputs.getByteCount(input);
    }
    rows.setInt(handle, FIRST_UNDELIVERED, getFirst(handle));
    rows.setInt(handle, SESSION_NUMBER, sessionNumber);
    rows.setLong(handle, EPOCH, epoch);
    return byteCount;
  }

  void addLast(int handle, int input) { insertInput(handle, input, InputPool.NONE); }

  /** Inserts an undelivered input before {@code successor}, which is undelivered too. */
  void insertInput(int handle, int input, int successor) {
    linkInputs(handle, successor == InputPool.NONE ? rows.getInt(handle, LAST) : inputs.getPrevious(successor), input);
    linkInputs(handle, input, successor);
    if (getFirstUndelivered(handle) == successor) {
      rows.setInt(handle, FIRST_UNDELIVERED, input);
    }
    countInput(handle, input, 1);
    countUndelivered(handle, input, 1);
  }

  void removeInput(int handle, int input) {
    if (!inputs.isDelivered(input)) {
      countUndelivered(handle, input, -1);
      if (input == getFirstUndelivered(handle)) {
        rows.setInt(handle, FIRST_UNDELIVERED, inputs.getNext(input));
      }
    }
    linkInputs(handle, inputs.getPrevious(input), inputs.getNext(input));
    countInput(handle, input, -1);
  }

  /** Marks the first undelivered input as delivered, and returns it. */
  int takeUndelivered(int handle) {
    int input = getFirstUndelivered(handle);
    rows.setInt(handle, FIRST_UNDELIVERED, inputs.getNext(input));
    inputs.setDelivered(input, true);
    countUndelivered(handle, input, -1);
    return input;
  }

  /** Drops the reference of a listed message to its batch. */
  void markStored(int input, TurnInput.MessageId id) {
    inputs.markStored(input, id);
    rows.addInt(inputs.getHandle(input), STORED_COUNT, 1);
  }

  private void linkInputs(int handle, int first, int second) {
    inputs.linkInputs(first, second);
    if (first == InputPool.NONE) {
      rows.setInt(handle, FIRST, second);
    }
    if (second == InputPool.NONE) {
      rows.setInt(handle, LAST, first);
    }
  }

  private void countInput(int handle, int input, int sign) {
    rows.addInt(handle, SIZE, sign);
    rows.addInt(handle, KIND_BYTES + inputs.getKind(input), sign * Math.max(MIN_WINDOW_BYTES_PER_MESSAGE, inputs.getByteCount(input)));
    if (inputs.isStored(input)) {
      rows.addInt(handle, STORED_COUNT, sign);
    }
  }

  private void countUndelivered(int handle, int input, int sign) {
    rows.addInt(handle, UNDELIVERED_CONTINUATION_COUNT, sign * (inputs.getKind(input) & InputPool.CONTINUATION));
  }
}
