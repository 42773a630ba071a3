package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.codec.Tag;

/** What a turn consumed. The shard accepts each input once. */
public sealed interface TurnInput {
  TurnInput NONE = new None();
  TurnInput GROUP = new Group();

  /** A timer, migration, snapshot or release, which the version number alone orders. */
  @Tag(0)
  record None() implements TurnInput {}

  @Tag(1)
  record Tick(long tickNumber) implements TurnInput {}

  /** A client's call; {@code digest} is a hash of its method and arguments. */
  @Tag(2)
  record Call(CallKey key, long digest) implements TurnInput {}

  /**
   * A message, by its origin. The ID does not depend on the leader that appended the message, so a
   * resent batch repeats it and a reloaded sender cannot.
   *
   * @param sourceId another shard's ID, or a registration ID plus {@link Frame#MAX_SHARD_COUNT}
   * @param batchNumber the first sequence number of the chunk, or the registration's batch number
   * @param index counts the targets of the chunk, or all targets of the batch on any shard, so that
   *     the ID does not depend on the shard map
   */
  @Tag(4)
  record MessageId(long sourceId, long batchNumber, int index) implements TurnInput {}

  /**
   * Joins the record to the turn group of the preceding one. A group is the first record's input
   * and its consequences on one executor. The messages between its members are not logged, so the
   * shard accepts all its records, or none and revokes every member. An object's records are
   * consecutive.
   */
  @Tag(5)
  record Group() implements TurnInput {}
}
