package dev.leasehold.store.shard.leader;

import java.util.Arrays;
import dev.leasehold.protocol.shard.TurnInput;
import it.unimi.dsi.fastutil.ints.IntArrayList;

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
  private static final int IS_DELIVERED = 6;
  private static final int SOURCE = 7; private static final int FIELD_COUNT = 8;

  /** The message index of a message in storage. */
  static final int STORED = -1;

  private int[] rows = new int[FIELD_COUNT];

  /** A {@link MessageBatch}, the ID of a message in storage, or an {@link UnloggedInput}. */
  private final SourceTable sources = new SourceTable();



  private final IntArrayList freeInputs = new IntArrayList();
  private int endInput = NONE + 1;

  

  /** {@code byteCount} is the approximate memory that the input takes, here or in an executor. */
  int createInput(int handle, int kind, int byteCount, Object source, int messageIndex) {
    int input = freeInputs.isEmpty() ? endInput++ : freeInputs.popInt();
    if (input * FIELD_COUNT == rows.length) { rows = Arrays.copyOf(rows, 2 * rows.length);
    }
    setField(input, HANDLE, handle);
    setField(input, KIND, kind);
    setField(input, BYTE_COUNT, byteCount);
    setDelivered(input, false);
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

  int size() { return endInput - 1 - freeInputs.size(); }

  int getNext(int input) { return getField(input, NEXT); }

  int getPrevious(int input) { return getField(input, PREVIOUS); }

  /** Makes {@code second} follow {@code first}. Either may be {@link #NONE}. */
  void linkInputs(int first, int second) {
    setField(first, NEXT, second);
    setField(second, PREVIOUS, first);
  }

  int getHandle(int input) { return getField(input, HANDLE); }

  int getKind(int input) { return getField(input, KIND); }

  int getByteCount(int input) { return getField(input, BYTE_COUNT); }

  /** Returns whether the object's current session has the input. */
  boolean isDelivered(int input) { return getField(input, IS_DELIVERED) != 0; }

  void setDelivered(int input, boolean isDelivered) { setField(input, IS_DELIVERED, isDelivered ? 1 : 0); }

  Object getSource(int input) { return sources.getSource(getField(input, SOURCE)); }

  int getMessageIndex(int input) { return getField(input, MESSAGE_INDEX); }

  boolean isStored(int input) { return getMessageIndex(input) == STORED; }

  void markStored(int input, TurnInput.MessageId id) { sources.removeUse(getField(input, SOURCE)); setSource(input, id, STORED); }

private int getField(int input, int field) { return rows[input * FIELD_COUNT + field]; }

private void setField(int input, int field, int value) { rows[input * FIELD_COUNT + field] = value; }

private void setSource(int input, Object source, int messageIndex) { setField(input, SOURCE, sources.addUse(source));
    setField(input, MESSAGE_INDEX, messageIndex);
  }
}
