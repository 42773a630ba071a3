package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.codec.Tag;
import java.util.List;

/** Messages on the link from a source shard's leader to a receiving shard's leader. */
public sealed interface ChannelMessage extends Message {
  /** One message for each of {@code targets}, under consecutive sequence numbers. */
  record Envelope(long firstSequence, String sender, List<String> targets, byte[] payload) {}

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

  /**
   * Receiver to source: the messages whose consumption is committed, and the senders to throttle.
   */
  @Tag(41)
  record Acknowledgement(SequenceSet consumed, List<String> congestedSenders)
      implements ChannelMessage {}
}
