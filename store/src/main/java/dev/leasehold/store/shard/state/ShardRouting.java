package dev.leasehold.store.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.ShardMap;

/** Decides for one shard, under one map, which objects are its own and where other messages go. */
public record ShardRouting(ShardMap shardMap, int localShardId) {
  /** The destination of a message that stays in this shard. */
  static final int LOCAL = -1;

  public boolean isLocal(String objectId) {
    return findDestination(objectId) == LOCAL;
  }

  /** Returns {@link #LOCAL}, or the index of the outbox for a message to {@code objectId}. */
  int findDestination(String objectId) {
    return toDestination(shardMap.getShardId(objectId));
  }

  /** As {@link #findDestination(String)}, for an ID in UTF-8. A single range needs no decoding. */
  int findDestination(byte[] bytes, int offset, int length) {
    return shardMap.ranges().size() == 1
        ? toDestination(shardMap.ranges().getFirst().shardId())
        : findDestination(new String(bytes, offset, length, UTF_8));
  }

  private int toDestination(int shardId) {
    return shardId == localShardId ? LOCAL : shardId;
  }
}
