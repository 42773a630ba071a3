package dev.leasehold.transport;

/** What a gateway knows of its links to the shards' leaders. Thread-safe. */
@FunctionalInterface
public interface ShardLinks {
  /** How often a gateway with open calls or subscriptions calls {@link #recordUse}. */
  long USE_INTERVAL_NANOS = 10_000_000_000L;

  /**
   * Returns whether a leader of the shard, which a quorum had recently confirmed, has answered a
   * message that this process sent less than a lease ago.
   */
  boolean isConfirmed(int shardId);

  /** Returns false if the gateway has no clients, and therefore keeps no link to the shard. */
  default boolean isSelected(int shardId) {
    return true;
  }

  /** Selects every shard, for at least twice {@link #USE_INTERVAL_NANOS}. */
  default void recordUse() {}
}
