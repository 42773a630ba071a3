package dev.leasehold.protocol.control;

import dev.leasehold.protocol.HashRange;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Tag;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The control group's record of the shards, and of the change that is in progress. Its leader logs
 * each step before it asks a shard for it, so a later leader finishes that step first.
 *
 * @param shardMap the cluster's map before {@code step}
 * @param quotas while shards are added or removed, the number of hashes that each remaining shard
 *     gets; otherwise empty
 * @param hashCountToMove the hashes that {@code quotas} required to move when they were set
 * @param stepNumber rises with each step, and identifies a move to the shards
 * @param leaderNumber rises with each leader that finds a step open, and orders their requests
 * @param step null if every shard has {@code shardMap}
 */
public record ShardPlan(
    ShardMap shardMap,
    ShardCatalog catalog,
    Map<Integer, Long> quotas,
    long hashCountToMove,
    long stepNumber,
    int leaderNumber,
    @Nullable Step step) {
  /** One change of the map. */
  public sealed interface Step {}

  /** Adds a shard of the catalog to the map, without a range. */
  @Tag(220)
  public record AddShard(int shardId) implements Step {}

  /** Removes a shard without a range from the map. */
  @Tag(221)
  public record RemoveShard(int shardId) implements Step {}

  @Tag(222)
  public record MoveRange(HashRange range, int sourceShardId, int destinationShardId)
      implements Step {}

  /** Gives all shards the latest map that any has, after a group has lost log entries. */
  @Tag(223)
  public record RepairMaps() implements Step {}

  public ShardPlan {
    quotas = Collections.unmodifiableMap(new TreeMap<>(quotas));
  }

  public static ShardPlan createInitial(ShardMap shardMap, ShardCatalog catalog) {
    return new ShardPlan(shardMap, catalog, Map.of(), 0, 0, 0, null);
  }

  public boolean isResizing() {
    return !quotas.isEmpty();
  }

  /** Returns the shards that the cluster has once the plan is complete. */
  public List<Integer> listFinalShardIds() {
    return isResizing() ? List.copyOf(quotas.keySet()) : shardMap.getShardIds();
  }

  public ShardPlan withCatalog(ShardCatalog newCatalog) {
    return new ShardPlan(
        shardMap, newCatalog, quotas, hashCountToMove, stepNumber, leaderNumber, step);
  }

  public ShardPlan withQuotas(Map<Integer, Long> newQuotas, long newHashCountToMove) {
    return new ShardPlan(
        shardMap, catalog, newQuotas, newHashCountToMove, stepNumber, leaderNumber, step);
  }

  /** The time keeps the number above those that a restore or a data loss has removed from here. */
  public ShardPlan beginStep(Step nextStep, long timeMillis) {
    return new ShardPlan(
        shardMap,
        catalog,
        quotas,
        hashCountToMove,
        Math.max(stepNumber + 1, timeMillis),
        leaderNumber,
        nextStep);
  }

  public ShardPlan endStep(ShardMap resultingMap) {
    return new ShardPlan(
        resultingMap, catalog, quotas, hashCountToMove, stepNumber, leaderNumber, null);
  }

  public ShardPlan withNextLeader() {
    return new ShardPlan(
        shardMap, catalog, quotas, hashCountToMove, stepNumber, leaderNumber + 1, step);
  }
}
