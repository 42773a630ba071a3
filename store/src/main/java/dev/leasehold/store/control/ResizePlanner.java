package dev.leasehold.store.control;

import dev.leasehold.protocol.HashRange;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ShardCatalog;
import dev.leasehold.protocol.control.ShardPlan;
import dev.leasehold.protocol.shard.Frame;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides how the hashes are divided when shards are added or removed, as pure functions. Only the
 * hashes that must change their shard move, and the shards that stay keep the proportions that
 * balancing has given them.
 */
final class ResizePlanner {
  /**
   * Every move reads all of its source, so none is made for less than this, unless to empty a
   * shard.
   */
  private static final long MIN_WIDTH = 1 << 16;

  private ResizePlanner() {}

  /** Returns the number of hashes for each of {@code finalShardIds}, which add up to all hashes. */
  static Map<Integer, Long> computeQuotas(ShardMap shardMap, List<Integer> finalShardIds) {
    long newCount = finalShardIds.stream().filter(id -> countHashes(shardMap, id) == 0).count();
    long keptHashCount = finalShardIds.stream().mapToLong(id -> countHashes(shardMap, id)).sum();
    long equalShare = ShardMap.HASH_LIMIT / finalShardIds.size();
    double scale =
        (double) (ShardMap.HASH_LIMIT - newCount * equalShare) / Math.max(1, keptHashCount);
    TreeMap<Integer, Long> quotas = new TreeMap<>();
    for (int shardId : finalShardIds) {
      long hashCount = countHashes(shardMap, shardId);
      // A shard that has got little so far would otherwise get little of a removed one too.
      long enlarged =
          hashCount
              + (ShardMap.HASH_LIMIT - newCount * equalShare - keptHashCount)
                  / Math.max(1, finalShardIds.size() - newCount);
      quotas.put(
          shardId, hashCount == 0 ? equalShare : scale < 1 ? (long) (hashCount * scale) : enlarged);
    }
    long remainder =
        ShardMap.HASH_LIMIT - quotas.values().stream().mapToLong(Long::longValue).sum();
    quotas.merge(quotas.lastKey(), remainder, Long::sum);
    return quotas;
  }

  /** Returns how many hashes must move until each shard has its quota. */
  static long countSurplusHashes(ShardMap shardMap, Map<Integer, Long> quotas) {
    return quotas.isEmpty()
        ? 0
        : shardMap.getShardIds().stream()
            .mapToLong(id -> Math.max(0, getSurplus(shardMap, quotas, id)))
            .sum();
  }

  /**
   * Returns the next move toward {@code quotas}, or null if they are met. It prefers hashes next to
   * those of the destination, which keeps the ranges few.
   */
  static ShardPlan.@Nullable MoveRange planMove(ShardMap shardMap, Map<Integer, Long> quotas) {
    Map<Integer, Long> surpluses = new TreeMap<>();
    shardMap.getShardIds().forEach(id -> surpluses.put(id, getSurplus(shardMap, quotas, id)));
    List<ShardPlan.MoveRange> moves = new ArrayList<>();
    surpluses.forEach(
        (sourceId, surplus) -> {
          for (HashRange owned :
              surplus > 0 ? shardMap.listRanges(sourceId) : List.<HashRange>of()) {
            surpluses.forEach(
                (destinationId, destinationSurplus) -> {
                  long width = Math.min(getWidth(owned), Math.min(surplus, -destinationSurplus));
                  if (width > 0 && getWidth(owned) - width < MIN_WIDTH) {
                    width = getWidth(owned);
                  }
                  if (width >= (quotas.containsKey(sourceId) ? MIN_WIDTH : 1)) {
                    moves.add(
                        new ShardPlan.MoveRange(
                            new HashRange(owned.endHash() - width, owned.endHash()),
                            sourceId,
                            destinationId));
                    moves.add(
                        new ShardPlan.MoveRange(
                            new HashRange(owned.firstHash(), owned.firstHash() + width),
                            sourceId,
                            destinationId));
                  }
                });
          }
        });
    return moves.stream()
        .min(
            Comparator.<ShardPlan.MoveRange>comparingInt(move -> countAddedRanges(shardMap, move))
                .thenComparingLong(move -> -getWidth(move.range())))
        .orElse(null);
  }

  /** Returns by how much {@code move} changes the number of ranges: from -2 to 2. */
  static int countAddedRanges(ShardMap shardMap, ShardPlan.MoveRange move) {
    return (int)
        LongStream.of(move.range().firstHash() - 1, move.range().endHash())
            .filter(hash -> hash >= 0 && hash < ShardMap.HASH_LIMIT)
            .map(shardMap::getShardIdOfHash)
            .map(
                neighborId ->
                    neighborId == move.sourceShardId()
                        ? 1
                        : neighborId == move.destinationShardId() ? -1 : 0)
            .sum();
  }

  /**
   * Returns the {@code count} lowest IDs above those of {@code catalog}, and then those in its
   * gaps.
   */
  static List<Integer> chooseShardIds(ShardCatalog catalog, int count) {
    int firstId = catalog.entries().getLast().shardId() + 1;
    return IntStream.range(firstId, firstId + Frame.MAX_SHARD_COUNT)
        .map(id -> id % Frame.MAX_SHARD_COUNT)
        .filter(id -> catalog.findEntry(id) == null)
        .limit(count)
        .boxed()
        .toList();
  }

  private static long countHashes(ShardMap shardMap, int shardId) {
    return shardMap.listRanges(shardId).stream().mapToLong(ResizePlanner::getWidth).sum();
  }

  private static long getSurplus(ShardMap shardMap, Map<Integer, Long> quotas, int shardId) {
    return countHashes(shardMap, shardId) - quotas.getOrDefault(shardId, 0L);
  }

  private static long getWidth(HashRange range) {
    return range.endHash() - range.firstHash();
  }
}
