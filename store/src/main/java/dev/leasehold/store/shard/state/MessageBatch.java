package dev.leasehold.store.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.TurnInput;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.Comparator;
import org.jspecify.annotations.Nullable;

/**
 * The messages to this shard that one batch or chunk sends, in primitive arrays. Its keys are their
 * targets. A message is named by its batch and an index, so it is no object of its own.
 */
public final class MessageBatch extends ObjectKeys {
  // The fields of a message that never change.
  private static final int ID_INDEX = 0;
  private static final int CONTENT_INDEX = 1;
  private static final int CONTENT_OFFSET = 2;
  private static final int CONTENT_LENGTH = 3;
  private static final int IS_REQUEST = 4;

  private static final int FIELD_COUNT = 5;

  // The states begin with the number of committed messages, and then have two for each message.
  private static final int COMMITTED_COUNT = 0;
  private static final int STATUS = 1;
  private static final int ATTACHMENT = 2;
  private static final int STATE_COUNT = 2;

  // Any other status is the negated number of the first checkpoint that lacks the message.
  private static final int UNCOMMITTED = 0;
  private static final int COMMITTED = 1;

  /** The headers of a batch and its arrays, and its entry in the index. */
  private static final int BATCH_OVERHEAD_BYTES = 192;

  /** A message's row in the leader's queues. */
  private static final int INPUT_BYTES = 32;

  static final Comparator<MessageBatch> COMMIT_ORDER =
      Comparator.comparingLong(batch -> batch.basePosition);
  static final MessageBatch NONE = new Builder().build(0, 0);

  public final long sourceId;
  public final long batchNumber;
  private final int[] fields;
  private final int byteCount;

  /** Whether each message's index is that in its ID. */
  private final boolean isComplete;

  /** Belongs to {@link MessageBatchIndex}. */
  @Nullable MessageBatch nextInBucket;

  private long basePosition;

  /** Each position minus {@link #basePosition}, or 0 where that is the message's index plus 1. */
  private int @Nullable [] ranks;

  /**
   * What the sequencer changes. It allocates the array itself, because each write to a cache line
   * that a socket thread has read waits for that core.
   */
  private int @Nullable [] states;

  /** Collects messages in the order of their IDs. It can be used again after {@link #build}. */
  static final class Builder {
    final ByteWriter bytes = new ByteWriter();
    private final IntArrayList idRanges = new IntArrayList();
    private final IntArrayList fields = new IntArrayList();
    private int contentIndex;
    private int contentOffset;
    private int contentLength;
    private boolean isRequest;

    int size() {
      return idRanges.size() / 2;
    }

    void setContent(int firstIdIndex, byte[] content) {
      int offset = bytes.size();
      bytes.writeRaw(content, 0, content.length);
      setContent(firstIdIndex, offset);
    }

    /** Makes {@link #bytes} from {@code offset} on the content of the next messages. */
    void setContent(int firstIdIndex, int offset) {
      contentIndex = firstIdIndex;
      contentOffset = offset;
      contentLength = bytes.size() - offset;
      ByteReader content = new ByteReader(bytes.getBuffer(), offset, contentLength);
      content.skipBytes(content.readLength());
      isRequest = content.hasRemaining() && ChainRoot.isRequest(content.readByte());
    }

    void addMessage(int idIndex, String target) {
      byte[] id = target.getBytes(UTF_8);
      addMessage(idIndex, id, 0, id.length);
    }

    void addMessage(int idIndex, byte[] source, int targetOffset, int targetLength) {
      idRanges.add(bytes.size());
      idRanges.add(targetLength);
      bytes.writeRaw(source, targetOffset, targetLength);
      fields.add(idIndex);
      fields.add(contentIndex);
      fields.add(contentOffset);
      fields.add(contentLength);
      fields.add(isRequest ? 1 : 0);
    }

    MessageBatch build(long sourceId, long batchNumber) {
      MessageBatch batch =
          new MessageBatch(
              sourceId,
              batchNumber,
              bytes.toByteArray(),
              idRanges.toIntArray(),
              fields.toIntArray());
      clear();
      return batch;
    }

    void clear() {
      bytes.truncate(0);
      idRanges.clear();
      fields.clear();
    }
  }

  private MessageBatch(
      long sourceId, long batchNumber, byte[] bytes, int[] idRanges, int[] fields) {
    super(bytes, idRanges);
    this.sourceId = sourceId;
    this.batchNumber = batchNumber;
    this.fields = fields;
    isComplete = size == 0 || fields[(size - 1) * FIELD_COUNT + ID_INDEX] == size - 1;
    byteCount =
        BATCH_OVERHEAD_BYTES
            + INPUT_BYTES * size
            + bytes.length
            + Integer.BYTES * (idRanges.length + fields.length + (1 + STATE_COUNT) * size);
  }

  /** Returns the memory that the batch takes until its last message is removed. */
  int getByteCount() {
    return byteCount;
  }

  /** Callable from any thread. */
  public TurnInput.MessageId getId(int index) {
    return new TurnInput.MessageId(sourceId, batchNumber, getField(index, ID_INDEX));
  }

  /** Returns the content of a {@code Delivery.ObjectMessage}. Callable from any thread. */
  public byte[] copyContent(int index) {
    int offset = getField(index, CONTENT_OFFSET);
    return Arrays.copyOfRange(bytes, offset, offset + getContentLength(index));
  }

  public ByteReader readContent(int index) {
    return new ByteReader(bytes, getField(index, CONTENT_OFFSET), getContentLength(index));
  }

  public int getContentLength(int index) {
    return getField(index, CONTENT_LENGTH);
  }

  /**
   * Returns the index in the ID of the first message of the same send, which shares its content.
   */
  int getContentIndex(int index) {
    return getField(index, CONTENT_INDEX);
  }

  /** Returns whether the batch has another message of the same send. */
  boolean sharesContent(int index) {
    return (index > 0 && getContentIndex(index - 1) == getContentIndex(index))
        || (index + 1 < size && getContentIndex(index + 1) == getContentIndex(index));
  }

  /** See {@link ChainRoot#isRequest}. */
  public boolean isRequest(int index) {
    return getField(index, IS_REQUEST) != 0;
  }

  public boolean isResponse(int index) {
    return isResponse(readContent(index));
  }

  /** Returns whether a message's {@code content} is the result or rejection of a call. */
  static boolean isResponse(ByteReader content) {
    content.skipBytes(content.readLength());
    return content.hasRemaining()
        && (content.peekByte() == ChainRoot.RESULT || content.peekByte() == ChainRoot.REJECTION);
  }

  public boolean isCommitted(int index) {
    return getState(index, STATUS) == COMMITTED;
  }

  /**
   * Returns whether the message was committed and not removed at the capture of checkpoint {@code
   * generation}. The checkpoint's thread may call it, because a concurrent removal does not change
   * the result.
   */
  boolean isInCheckpoint(int index, int generation) {
    int status = getState(index, STATUS);
    return status == COMMITTED || -status > generation;
  }

  /** Returns whether the message was consumed, moved to storage, or rejected with its record. */
  public boolean isRemoved(int index) {
    return getState(index, STATUS) < 0;
  }

  /** Returns the leader's number for the message, or 0. It is not replicated. */
  public int getAttachment(int index) {
    return getState(index, ATTACHMENT);
  }

  public void setAttachment(int index, int attachment) {
    getStates()[index * STATE_COUNT + ATTACHMENT] = attachment;
  }

  /** Returns the index of the message whose ID has {@code idIndex}, or a negative number. */
  int findIndex(int idIndex) {
    if (isComplete) {
      return idIndex < size ? idIndex : -1;
    }
    // The batch lacks the messages to other shards, and those consumed before its checkpoint.
    int low = 0;
    int high = size;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (getField(middle, ID_INDEX) < idIndex) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low < size && getField(low, ID_INDEX) == idIndex ? low : -1;
  }

  int getCommittedCount() {
    return getStates()[COMMITTED_COUNT];
  }

  /** Returns the position that precedes those of the batch's messages. */
  long getBasePosition() {
    return basePosition;
  }

  /** Returns the rank, among all messages of the shard, of one that is or was committed. */
  public long getPosition(int index) {
    return basePosition + (ranks == null || ranks[index] == 0 ? index + 1 : ranks[index]);
  }

  void markCommitted(int index, long position) {
    if (getState(index, STATUS) != UNCOMMITTED) {
      throw new IllegalStateException(getId(index) + " is already committed or removed");
    }
    if (getStates()[COMMITTED_COUNT]++ == 0) {
      basePosition = position - 1;
    }
    getStates()[index * STATE_COUNT + STATUS] = COMMITTED;
    if (position != getPosition(index)) {
      ranks = ranks == null ? new int[size] : ranks;
      ranks[index] = Math.toIntExact(position - basePosition);
    }
  }

  /** Removes a message that was never committed. */
  void markRemoved(int index) {
    markRemoved(index, 1);
  }

  /** {@code generation} is the number of the next checkpoint, from 1 on. */
  void markRemoved(int index, int generation) {
    getStates()[COMMITTED_COUNT] -= isCommitted(index) ? 1 : 0;
    getStates()[index * STATE_COUNT + STATUS] = -generation;
  }

  /** Loads the arrays, which another thread has written. The result has no meaning. */
  public long prefetchFields() {
    long sum = 0;
    for (int index = 0; index < size; index += 2) {
      sum += (long) handles[index] + getField(index, IS_REQUEST);
    }
    return sum;
  }

  /** Loads the states of all messages. The result has no meaning. */
  long prefetchStates() {
    long sum = 0;
    for (int index = 0; index < size; index += 4) {
      sum += getAttachment(index);
    }
    return sum;
  }

  /** Loads what the consumption of a message needs. The result has no meaning. */
  long prefetchState(int index) {
    return (long) handles[index] + getAttachment(index);
  }

  private int getState(int index, int state) {
    return getStates()[index * STATE_COUNT + state];
  }

  private int[] getStates() {
    if (states == null) {
      states = new int[1 + STATE_COUNT * size];
    }
    return states;
  }

  private int getField(int index, int field) {
    return fields[index * FIELD_COUNT + field];
  }
}
