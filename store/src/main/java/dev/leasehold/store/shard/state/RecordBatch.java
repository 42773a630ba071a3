package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.TurnInput;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The turn records of one batch as the sequencer needs them: in primitive arrays, with the keys of
 * their objects. Their data stays in the batch's buffer.
 */
public final class RecordBatch extends ObjectKeys {
  // The tags of TurnInput.
  static final int NO_INPUT = 0;
  static final int TICK = 1;
  static final int CALL = 2;
  static final int RETIRED_INPUT = 3;
  static final int MESSAGE = 4;
  static final int GROUP = 5;

  // The 64-bit fields of a record, in the order in which BatchParser adds them.
  private static final int EPOCH = 0;
  private static final int VERSION = 1;
  private static final int INPUT_SOURCE = 2;
  private static final int INPUT_NUMBER = 3;
  private static final int WAKE_TIME_MILLIS = 4;
  private static final int LONG_COUNT = 5;

  // Its 32-bit fields, likewise.
  private static final int RELEASE = 0;
  private static final int INPUT_TAG = 1;
  private static final int INPUT_INDEX = 2;
  private static final int FLAGS = 3;
  private static final int DATA_LENGTH = 4;
  private static final int DATA_OFFSET = 5;
  private static final int MESSAGE_END_INDEX = 6;
  private static final int INT_COUNT = 7;

  public final long registrationId;
  public final long batchNumber;
  public final boolean isResent;
  final long settingsVersion;
  private final long[] longs;
  private final int[] ints;
  private final @Nullable SideEffects[] sideEffects;

  /**
   * Every object of the side effects, so that they can be prefetched without following pointers.
   */
  final Object[] references;

  /** The calls that the records consume or finish. */
  final StoredCallKey[] calls;

  final @Nullable RemoteSends remoteSends;

  /** The {@link StoredMessages#getGeneration} before {@link #storedInputs} were read. */
  int storedGeneration;

  /** For each record, the row of its input if that was read ahead. */
  MessageRow.@Nullable Summary @Nullable [] storedInputs;

  /** What the usual record lacks. */
  static final class SideEffects {

    List<Reply> replies = List.of();
    List<byte[]> events = List.of();
    @Nullable StoredCallKey consumedCall;
    byte @Nullable [] deadLetter;
    byte @Nullable [] indexKeys;
  }

  record Reply(StoredCallKey call, byte[] reply) {}

  RecordBatch(
      Command.Batch batch,
      int[] idRanges,
      long[] longs,
      int[] ints,
      @Nullable SideEffects[] sideEffects,
      Object[] references,
      StoredCallKey[] calls,
      @Nullable RemoteSends remoteSends) {
    super(batch.records(), idRanges);
    registrationId = batch.registrationId();
    batchNumber = batch.batchNumber();
    isResent = batch.isResent();
    settingsVersion = batch.settingsVersion();
    this.longs = longs;
    this.ints = ints;
    this.sideEffects = sideEffects;
    this.references = references;
    this.calls = calls;
    this.remoteSends = remoteSends;
  }

  public long getEpoch(int index) {
    return longs[index * LONG_COUNT + EPOCH];
  }

  long getVersion(int index) {
    return longs[index * LONG_COUNT + VERSION];
  }

  public boolean consumesMessage(int index) {
    return getInputTag(index) == MESSAGE;
  }

  /** Returns the end of the turn group that begins at {@code index}. */
  public int findGroupEnd(int index) {
    int endIndex = index + 1;
    while (endIndex < size && getInputTag(endIndex) == GROUP) {
      endIndex++;
    }
    return endIndex;
  }

  int getInputTag(int index) {
    return ints[index * INT_COUNT + INPUT_TAG];
  }

  /** Returns the source of a message. */
  public long getInputSource(int index) {
    return longs[index * LONG_COUNT + INPUT_SOURCE];
  }

  /** Returns a tick's number, a call's digest, or a message's batch or sequence number. */
  public long getInputNumber(int index) {
    return longs[index * LONG_COUNT + INPUT_NUMBER];
  }

  int getInputIndex(int index) {
    return ints[index * INT_COUNT + INPUT_INDEX];
  }

  TurnInput.MessageId getInputId(int index) {
    return new TurnInput.MessageId(
        getInputSource(index), getInputNumber(index), getInputIndex(index));
  }

  long getWakeTimeMillis(int index) {
    return longs[index * LONG_COUNT + WAKE_TIME_MILLIS];
  }

  int getRelease(int index) {
    return ints[index * INT_COUNT + RELEASE];
  }

  int getFlags(int index) {
    return ints[index * INT_COUNT + FLAGS];
  }

  int getDataOffset(int index) {
    return ints[index * INT_COUNT + DATA_OFFSET];
  }

  int getDataLength(int index) {
    return ints[index * INT_COUNT + DATA_LENGTH];
  }

  /** Returns the end of the record's part of the batch's {@link MessageBatch}. */
  public int getMessageEndIndex(int index) {
    return ints[index * INT_COUNT + MESSAGE_END_INDEX];
  }

  @Nullable SideEffects getSideEffects(int index) {
    return sideEffects[index];
  }

  /** Loads the arrays, which another thread has written. The result has no meaning. */
  public long prefetchFields() {
    long sum = (long) references.length + calls.length + sideEffects.length;
    for (int index = 0; index < size; index++) {
      sum += getEpoch(index) + getRelease(index) + handles[index];
    }
    return sum;
  }
}
