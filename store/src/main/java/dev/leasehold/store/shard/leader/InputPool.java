package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.TurnInput;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * The queued inputs of all objects, as numbered rows. The most recently freed number is used next,
 * so the rows in use stay in the processor's cache.
 */
final class InputPool {
  /** No input has this number. */
  static final int NONE = 0;

  // The kinds of input.
  static final int REQUEST = 0;
  static final int CONTINUATION = 1;
  static final int UNLOGGED = 2;

  // The fields of a row.
  private static final int NEXT = 0;
  private static final int PREVIOUS = 1;
  private static final int HANDLE = 2;
  private static final int KIND = 3;
  private static final int BYTE_COUNT = 4;
  private static final int MESSAGE_INDEX = 5;
  private static final int SOURCE = 6;
  private static final int FIELD_COUNT = 8;

  /** A bit of the kind's field. */
  private static final int DELIVERED = 4;

  /**
   * A large array starts a heap region, and has a header of 12 or 16 bytes. After this many
   * elements, a row that leaves its last one unused lies within one cache line in both cases.
   */
  static final int PADDING_COUNT = 13;

  /** The message index of a message in storage. */
  static final int STORED = -1;

  private int[] rows = new int[PADDING_COUNT + FIELD_COUNT];

  /** A {@link MessageBatch}, the ID of a message in storage, or an {@link UnloggedInput}. */
  private final SourceTable sources = new SourceTable();

  private final IntArrayList freeInputs = new IntArrayList();
  private int endInput = NONE + 1;

  /** {@code byteCount} is the approximate memory that the input takes, here or in an executor. */
  int createInput(int handle, int kind, int byteCount, Object source, int messageIndex) {
    int input = freeInputs.isEmpty() ? endInput++ : freeInputs.popInt();
    if (PADDING_COUNT + input * FIELD_COUNT == rows.length) {
      rows = Arrays.copyOf(rows, 2 * rows.length - PADDING_COUNT);
    }
    setField(input, HANDLE, handle);
    setField(input, KIND, kind);
    setField(input, BYTE_COUNT, byteCount);

    setSource(input, source, messageIndex);
    return input;
  }

  void freeInput(int input) {
    if (getHandle(input) == 0) {
      throw new IllegalStateException("Input " + input + " is already free");
    }
    setField(input, HANDLE, 0);
    sources.removeUse(getField(input, SOURCE));
    freeInputs.add(input);
  }

  /** Loads the rows that the next {@code count} inputs will get. The result has no meaning. */
  long prefetchFreeRows(int count) {
    long sum = 0;
    for (int index = Math.max(0, freeInputs.size() - count); index < freeInputs.size(); index++) {
      sum += getHandle(freeInputs.getInt(index));
    }
    return sum;
  }

  int size() {
    return endInput - 1 - freeInputs.size();
  }

  int getNext(int input) {
    return getField(input, NEXT);
  }

  int getPrevious(int input) {
    return getField(input, PREVIOUS);
  }

  /** Makes {@code second} follow {@code first}. Either may be {@link #NONE}. */
  void linkInputs(int first, int second) {
    setField(first, NEXT, second);
    setField(second, PREVIOUS, first);
  }

  int getHandle(int input) {
    return getField(input, HANDLE);
  }

  int getKind(int input) {
    return getField(input, KIND) & ~DELIVERED;
  }

  int getByteCount(int input) {
    return getField(input, BYTE_COUNT);
  }

  /** Returns whether the object's current session has the input. */
  boolean isDelivered(int input) {
    return (getField(input, KIND) & DELIVERED) != 0;
  }

  void setDelivered(int input, boolean isDelivered) {
    setField(input, KIND, getKind(input) | (isDelivered ? DELIVERED : 0));
  }

  Object getSource(int input) {
    return sources.getSource(getField(input, SOURCE));
  }

  int getMessageIndex(int input) {
    return getField(input, MESSAGE_INDEX);
  }

  boolean isStored(int input) {
    return getMessageIndex(input) == STORED;
  }

  void markStored(int input, TurnInput.MessageId id) {
    sources.removeUse(getField(input, SOURCE));
    setSource(input, id, STORED);
  }

  private int getField(int input, int field) {
    return rows[PADDING_COUNT + input * FIELD_COUNT + field];
  }

  private void setField(int input, int field, int value) {
    rows[PADDING_COUNT + input * FIELD_COUNT + field] = value;
  }

  private void setSource(int input, Object source, int messageIndex) {
    setField(input, SOURCE, sources.addUse(source));
    setField(input, MESSAGE_INDEX, messageIndex);
  }
}
