package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.codec.ByteWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * The sends of one batch to other shards, encoded as in a {@link ChannelMessage.Chunk}, so that the
 * sequencer only copies them.
 */
final class RemoteSends {
  // The fields of a send.
  private static final int SHARD_ID = 0;
  private static final int OFFSET = 1;
  private static final int LENGTH = 2;
  private static final int TARGET_COUNT = 3;
  private static final int PAYLOAD_LENGTH = 4;
  private static final int FIELD_COUNT = 5;

  private final byte[] bytes;
  private final int[] fields;

  /** For each record, the end of its part of {@link #fields}. */
  private final int[] recordEnds;

  /** It can be used again after {@link #clear}. */
  static final class Builder {
    private final ByteWriter bytes = new ByteWriter();
    private final IntArrayList fields = new IntArrayList();
    private final IntArrayList recordEnds = new IntArrayList();

    /** The shard, offset and length of each target of the current send. */
    private final IntArrayList targets = new IntArrayList();

    private final BitSet shardIds = new BitSet();

    void addTarget(int shardId, int offset, int length) {
      targets.add(shardId);
      targets.add(offset);
      targets.add(length);
      shardIds.set(shardId);
    }

    /**
     * Adds a send for each shard of the targets since the previous call. All offsets are in {@code
     * source}.
     */
    void endSend(
        byte[] source, int senderOffset, int senderLength, int payloadOffset, int payloadLength) {
      for (int shardId = shardIds.nextSetBit(0);
          shardId >= 0;
          shardId = shardIds.nextSetBit(shardId + 1)) {
        int offset = bytes.size();
        writeRange(source, senderOffset, senderLength);
        int targetCount = writeTargets(source, shardId);
        writeRange(source, payloadOffset, payloadLength);
        fields.add(shardId);
        fields.add(offset);
        fields.add(bytes.size() - offset);
        fields.add(targetCount);
        fields.add(payloadLength);
      }
      targets.clear();
      shardIds.clear();
    }

    void endRecord() {
      recordEnds.add(fields.size());
    }

    /** Returns null if there is no send. */
    @Nullable RemoteSends build() {
      return fields.isEmpty()
          ? null
          : new RemoteSends(bytes.toByteArray(), fields.toIntArray(), recordEnds.toIntArray());
    }

    void clear() {
      bytes.truncate(0);
      fields.clear();
      recordEnds.clear();
      targets.clear();
      shardIds.clear();
    }

    private int writeTargets(byte[] source, int shardId) {
      int count = 0;
      for (int index = 0; index < targets.size(); index += 3) {
        count += targets.getInt(index) == shardId ? 1 : 0;
      }
      bytes.writeInt(count);
      for (int index = 0; index < targets.size(); index += 3) {
        if (targets.getInt(index) == shardId) {
          writeRange(source, targets.getInt(index + 1), targets.getInt(index + 2));
        }
      }
      return count;
    }

    private void writeRange(byte[] source, int offset, int length) {
      bytes.writeInt(length);
      bytes.writeRaw(source, offset, length);
    }
  }

  private RemoteSends(byte[] bytes, int[] fields, int[] recordEnds) {
    this.bytes = bytes;
    this.fields = fields;
    this.recordEnds = recordEnds;
  }

  /** Appends the sends of the record {@code recordIndex} to {@code outboxes}. */
  void appendSends(int recordIndex, Outbox[] outboxes, ShardObserver observer) {
    for (int send = recordIndex == 0 ? 0 : recordEnds[recordIndex - 1];
        send < recordEnds[recordIndex];
        send += FIELD_COUNT) {
      Outbox outbox = outboxes[fields[send + SHARD_ID]];
      outbox.appendSend(
          bytes,
          fields[send + OFFSET],
          fields[send + LENGTH],
          fields[send + TARGET_COUNT],
          fields[send + PAYLOAD_LENGTH]);
      if (outbox.isChunkFull()) {
        outbox.endChunk(observer);
      }
    }
  }

  /** Loads the start of each send, which another thread has written. The result has no meaning. */
  long prefetchSends() {
    long sum = recordEnds[recordEnds.length - 1];
    for (int send = 0; send < fields.length; send += FIELD_COUNT) {
      sum += bytes[fields[send + OFFSET]];
    }
    return sum;
  }
}
