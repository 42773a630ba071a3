package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.shard.ChannelMessage;

/** Reads the sends of a {@link ChannelMessage.Chunk}. */
public final class ChunkParser {
  private ChunkParser() {}

  /**
   * Returns the messages, whose IDs have the chunk's first sequence number as their batch number.
   *
   * @throws DecodingException if {@code chunk} is malformed
   */
  public static MessageBatch parseChunk(int sourceShardId, ChannelMessage.Chunk chunk) {
    byte[] bytes = chunk.sends();
    ByteReader input = new ByteReader(bytes);
    MessageBatch.Builder messages = new MessageBatch.Builder();
    while (input.hasRemaining()) {
      int senderOffset = input.getPosition();
      input.skipBytes(input.readLength());
      int targetsOffset = input.getPosition();
      for (int count = input.readLength(); count > 0; count--) {
        input.skipBytes(input.readLength());
      }
      int payloadLength = input.readLength();
      int payloadOffset = input.getPosition();
      input.skipBytes(payloadLength);

      int contentOffset = messages.bytes.size();
      messages.bytes.writeRaw(bytes, senderOffset, targetsOffset - senderOffset);
      messages.bytes.writeRaw(bytes, payloadOffset, payloadLength);
      messages.setContent(messages.size(), contentOffset);
      ByteReader targets = new ByteReader(bytes, targetsOffset, payloadOffset - targetsOffset);
      for (int count = targets.readLength(); count > 0; count--) {
        int length = targets.readLength();
        messages.addMessage(messages.size(), bytes, targets.getPosition(), length);
        targets.skipBytes(length);
      }
    }
    return messages.build(sourceShardId, chunk.firstSequence());
  }

  /** Returns {@code chunk} with its end and size. */
  static Outbox.Entry measureChunk(ChannelMessage.Chunk chunk) {
    ByteReader input = new ByteReader(chunk.sends());
    long endSequence = chunk.firstSequence();
    long estimatedBytes = 0;
    while (input.hasRemaining()) {
      input.skipBytes(input.readLength());
      int targetCount = input.readLength();
      for (int count = targetCount; count > 0; count--) {
        input.skipBytes(input.readLength());
      }
      int payloadLength = input.readLength();
      input.skipBytes(payloadLength);
      endSequence += targetCount;
      estimatedBytes += Outbox.estimateBytes(targetCount, payloadLength);
    }
    return new Outbox.Entry(chunk, endSequence, estimatedBytes);
  }
}
