package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.shard.ChannelMessage;
import java.util.List;

/** One send to another shard, as formats 1 and 2 stored and logged it. */
public record Version2Envelope(
    long firstSequence, String sender, List<String> targets, byte[] payload) {
  ChannelMessage.Chunk toChunk() {
    return ChannelMessage.Chunk.encodeSend(firstSequence, sender, targets, payload);
  }
}
