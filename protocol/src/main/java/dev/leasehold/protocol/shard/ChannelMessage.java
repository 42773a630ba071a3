package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Messages on the link from a source shard's leader to a receiving shard's leader. */
public sealed interface ChannelMessage extends Message {
  /**
   * Messages under consecutive sequence numbers. {@code sends} has one or more of: a sender, a list
   * of targets, and the payload that each of those gets.
   */
  record Chunk(long firstSequence, byte[] sends) {
    /** Returns a chunk of one send. */
    public static Chunk encodeSend(
        long firstSequence, String sender, List<String> targets, byte[] payload) {
      ByteWriter output = new ByteWriter();
      output.writeString(sender);
      output.writeInt(targets.size());
      targets.forEach(output::writeString);
      output.writeBytes(payload);
      return new Chunk(firstSequence, output.toByteArray());
    }
  }

  /**
   * Source to receiver: committed messages in ascending order. A new link starts with the whole
   * outbox.
   *
   * @param mapVersion the source's. A deposed leader may have messages to a removed shard with the
   *     receiver's ID
   */
  @Tag(40)
  record Transfer(int sourceShardId, long mapVersion, List<Chunk> chunks)
      implements ChannelMessage {}

  /** Receiver to source: the messages below {@code endSequence} are committed in its own log. */
  @Tag(41)
  record Acknowledgement(long endSequence) implements ChannelMessage {}

  /**
   * Source to receiver: what the receiver's workers must know of the source. It is sent after each
   * change, and at least once a second.
   *
   * @param workerCount see {@link ShardResponse.Workers#countsByShard}
   * @param queueIds the source's feeds and services that the link has not named yet
   */
  @Tag(113)
  record Report(int sourceShardId, int workerCount, boolean isDiskSpaceLow, List<String> queueIds)
      implements ChannelMessage {}

  /** A call of an unlogged query. {@code content} is that of a {@link Delivery.QueryMessage}. */
  record Query(long queryId, String target, byte[] content) {}

  /**
   * Source to receiver: calls that must follow the source's messages below {@code endSequence}.
   * Each gets one {@link QueryAnswer}, unless the link closes.
   *
   * @param mapVersion that of the map by which the source has routed the calls
   */
  @Tag(270)
  record Queries(int sourceShardId, long mapVersion, long endSequence, List<Query> queries)
      implements ChannelMessage {}

  /**
   * Receiver to source: a response that has read only committed versions, or null if the client's
   * query must run again as a logged handler.
   */
  @Tag(271)
  record QueryAnswer(long queryId, byte @Nullable [] content) implements ChannelMessage {}

  /** Source to receiver: chains of these objects of the receiver lead to congestion. */
  @Tag(42)
  record Congestion(WorkerMessage.Throttle throttle) implements ChannelMessage {}
}
