package dev.leasehold.store.migration;

import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.protocol.shard.TurnRecord;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link TurnRecord} of format 1, which named a message by its position in a channel. */
record Version1Record(
    String objectId,
    long epoch,
    long version,
    int release,
    Input input,
    int flags,
    long wakeTimeMillis,
    byte[] data,
    List<TurnRecord.OutgoingMessage> messages,
    List<TurnRecord.CallReply> replies,
    List<byte[]> events,
    byte @Nullable [] deadLetter) {
  static final Codec<Version1Record> CODEC = Codec.of(Version1Record.class);

  sealed interface Input {}

  @Tag(0)
  record None() implements Input {}

  @Tag(1)
  record Tick(long tickNumber) implements Input {}

  @Tag(2)
  record Call(CallKey key, long digest) implements Input {}

  @Tag(3)
  record ChannelPosition(int sourceShardId, long sequence) implements Input {}

  TurnRecord toRecord(TurnInput newInput) {
    return new TurnRecord(
        objectId,
        epoch,
        version,
        release,
        newInput,
        flags,
        wakeTimeMillis,
        data,
        messages,
        replies,
        events,
        deadLetter);
  }
}
