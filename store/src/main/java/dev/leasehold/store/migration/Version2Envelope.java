package dev.leasehold.store.migration;

import dev.leasehold.protocol.shard.ChannelMessage;
import java.util.List;

/**
 * One send to another shard, as formats 1 and 2 logged it. An outbox's row for a chunk of one send
 * has the same encoding, so those rows need no conversion.
 */
record Version2Envelope(long firstSequence, String sender, List<String> targets, byte[] payload) {
  ChannelMessage.Chunk toChunk() {
    return ChannelMessage.Chunk.encodeSend(firstSequence, sender, targets, payload);
  }
}
