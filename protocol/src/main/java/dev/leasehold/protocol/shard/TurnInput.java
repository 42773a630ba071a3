package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.codec.Tag;

/** What a turn consumed. The shard accepts each input once. */
public sealed interface TurnInput {
  TurnInput NONE = new None();

  /** A timer, migration, snapshot or release, which the version number alone orders. */
  @Tag(0)
  record None() implements TurnInput {}

  @Tag(1)
  record Tick(long tickNumber) implements TurnInput {}

  /** A client's call; {@code digest} is a hash of its method and arguments. */
  @Tag(2)
  record Call(CallKey key, long digest) implements TurnInput {}

  /** A message, identified by its position in the channel from {@code sourceShardId}. */
  @Tag(3)
  record MessageId(int sourceShardId, long sequence) implements TurnInput {}
}
