package dev.leasehold.transport;

/** What a gateway knows of its links to the shards' leaders. Thread-safe. */
@FunctionalInterface
public interface ShardLinks {
  /**
   * Returns whether a leader of the shard, which a quorum had recently confirmed, has answered a
   * message that this process sent less than a lease ago.
   */
  boolean isConfirmed(int shardId);
}
