package dev.leasehold.store.shard.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.MoveStep;
import org.jspecify.annotations.Nullable;

/**
 * Decides for one shard, under one map, which objects are its own, and whether a message is local,
 * remote or held.
 *
 * @param hold the slice of a range move that is being handed over, if any
 */
public record ShardRouting(ShardMap shardMap, int localShardId, MoveStep.@Nullable Hold hold) {
  /** The destination of a message that stays in this shard. */
  static final int LOCAL = -1;

  public ShardRouting(ShardMap shardMap, int localShardId) {
    this(shardMap, localShardId, null);
  }

  public boolean isLocal(String objectId) {
    return shardMap.getShardId(objectId) == localShardId;
  }

  public boolean isLocalHash(long hash) {
    return shardMap.getShardIdOfHash(hash) == localShardId;
  }

  public boolean hasLostRangeSince(ShardMap previous) {
    return previous.listRanges(localShardId).stream()
        .anyMatch(range -> !shardMap.ownsRange(localShardId, range));
  }

  /** Returns whether a command may grant or change the object. */
  public boolean canChange(String objectId) {
    return isLocal(objectId) && !isHeld(objectId);
  }

  public boolean isHeld(String objectId) {
    return hold != null && hold.range().contains(shardMap.computeRoutingHash(objectId));
  }

  /** Returns whether the object's source may already have assigned it to this shard. */
  public boolean isArriving(String objectId) {
    return hold != null && hold.destinationShardId() == localShardId && isHeld(objectId);
  }

  /**
   * Returns {@link #LOCAL}, or the index of the outbox for a message to {@code objectId}. Held
   * messages wait in the shard's outbox to itself.
   */
  int findDestination(String objectId) {
    int shardId = shardMap.getShardId(objectId);
    return shardId != localShardId && isHeld(objectId) ? localShardId : toDestination(shardId);
  }

  /** As {@link #findDestination(String)}, for an ID in UTF-8. A single range needs no decoding. */
  int findDestination(byte[] bytes, int offset, int length) {
    return shardMap.ranges().size() == 1 && hold == null
        ? toDestination(shardMap.ranges().getFirst().shardId())
        : findDestination(new String(bytes, offset, length, UTF_8));
  }

  private int toDestination(int shardId) {
    return shardId == localShardId ? LOCAL : shardId;
  }
}
