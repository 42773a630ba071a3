package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.codec.Tag;
import java.util.List;

/** Messages on the link from a source shard's leader to a receiving shard's leader. */
public sealed interface ChannelMessage extends Message {
  /** One message for each of {@code targets}, under consecutive sequence numbers. */
  record Envelope(long firstSequence, String sender, List<String> targets, byte[] payload) {
    /** Returns the {@code content} of a {@link Delivery.ObjectMessage}. */
    public byte[] encodeContent() {
      ByteWriter output = new ByteWriter();
      output.writeString(sender);
      output.writeRaw(payload, 0, payload.length);
      return output.toByteArray();
    }

    public long getEndSequence() {
      return firstSequence + targets.size();
    }
  }

  /** Bit {@code i} of {@code bits} stands for sequence number {@code 64 * index + i}. */
  record BitmapWord(long index, long bits) {}

  /** The sequence numbers below {@code end}, without those in {@code missing}. */
  record SequenceSet(long end, List<BitmapWord> missing) {}

  /**
   * Source to receiver: committed messages in ascending order. A new link starts with the whole
   * outbox.
   */
  @Tag(40)
  record Transfer(int sourceShardId, List<Envelope> envelopes) implements ChannelMessage {}

  /** Receiver to source: the messages below {@code endSequence} are committed in its own log. */
  @Tag(41)
  record Acknowledgement(long endSequence) implements ChannelMessage {}

  /** Source to receiver: chains of these objects of the receiver lead to congestion. */
  @Tag(42)
  record Congestion(List<ChainRoot> roots) implements ChannelMessage {}
}
