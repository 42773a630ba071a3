package dev.leasehold.store.control;

import dev.leasehold.protocol.HashRange;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ShardPlan;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Chooses a range to move from an overloaded shard to the lightest one, as a pure function. A move
 * takes at most half of the difference between the two, so it lowers the sum of the squared loads,
 * and no sequence of moves under a steady load returns to an earlier map.
 */
final class RangeBalancer {
  /** A shard gives up load only while it has this much more than the mean. */
  static final double MAX_LOAD_RATIO = 1.2;

  /** A move pauses objects, so it must shift at least this share of a shard's mean load. */
  private static final double MIN_GAIN_RATIO = 0.03;

  /** Every node keeps the map and store nodes repeat it, so beyond this no move adds a range. */
  static final int MAX_RANGE_COUNT = 512;

  private static final long BUCKET_WIDTH = ShardResponse.HashLoad.BUCKET_WIDTH;

  private record Candidate(ShardPlan.MoveRange move, double score) {}

  private final ShardMap shardMap;

  /** Element {@code n} is the load of the first {@code n} buckets. */
  private final double[] prefixLoads;

  private RangeBalancer(ShardMap shardMap, double[] bucketLoads) {
    this.shardMap = shardMap;
    prefixLoads = new double[bucketLoads.length + 1];
    for (int bucket = 0; bucket < bucketLoads.length; bucket++) {
      prefixLoads[bucket + 1] = prefixLoads[bucket] + bucketLoads[bucket];
    }
  }

  /**
   * Returns null if no move is worth its cost.
   *
   * @param bucketLoads the records per second of each bucket of {@link ShardResponse.HashLoad}
   * @param busyShardIds the shards whose leader or workers are near their capacity
   */
  static ShardPlan.@Nullable MoveRange planMove(
      ShardMap shardMap, double[] bucketLoads, Set<Integer> busyShardIds) {
    return new RangeBalancer(shardMap, bucketLoads).findMove(busyShardIds);
  }

  static double computeLoad(ShardMap shardMap, double[] bucketLoads, int shardId) {
    return new RangeBalancer(shardMap, bucketLoads).getShardLoad(shardId);
  }

  private ShardPlan.@Nullable MoveRange findMove(Set<Integer> busyShardIds) {
    Map<Integer, Double> loads = new TreeMap<>();
    shardMap.getShardIds().forEach(id -> loads.put(id, getShardLoad(id)));
    double meanLoad = prefixLoads[prefixLoads.length - 1] / loads.size();
    List<Map.Entry<Integer, Double>> ascending =
        loads.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
    Map.Entry<Integer, Double> lightest = ascending.getFirst();
    // The heaviest shard may have only one hot object left.
    for (Map.Entry<Integer, Double> source : ascending.reversed()) {
      if (busyShardIds.contains(source.getKey()) && source.getValue() > MAX_LOAD_RATIO * meanLoad) {
        double maxLoad =
            Math.min(
                (source.getValue() - lightest.getValue()) / 2,
                Math.max(source.getValue() - meanLoad, meanLoad - lightest.getValue()));
        Optional<Candidate> best =
            shardMap.listRanges(source.getKey()).stream()
                .flatMap(owned -> listRuns(owned, maxLoad).stream())
                .filter(run -> getLoad(run) >= MIN_GAIN_RATIO * meanLoad)
                .map(
                    run ->
                        rateMove(new ShardPlan.MoveRange(run, source.getKey(), lightest.getKey())))
                .filter(candidate -> candidate.score() > 0)
                .max(Comparator.comparingDouble(Candidate::score));
        if (best.isPresent()) {
          return best.orElseThrow().move();
        }
      }
    }
    return null;
  }

  private Candidate rateMove(ShardPlan.MoveRange move) {
    int addedRangeCount = ResizePlanner.countAddedRanges(shardMap, move);
    boolean isAllowed =
        addedRangeCount <= 0 || shardMap.ranges().size() + addedRangeCount <= MAX_RANGE_COUNT;
    return new Candidate(move, isAllowed ? getLoad(move.range()) * (1 - 0.1 * addedRangeCount) : 0);
  }

  /**
   * Returns, for each bucket of {@code owned}, the longest run from it with at most {@code
   * maxLoad}.
   */
  private List<HashRange> listRuns(HashRange owned, double maxLoad) {
    List<HashRange> runs = new ArrayList<>();
    long endHash = owned.firstHash();
    for (long firstHash = owned.firstHash();
        firstHash < owned.endHash();
        firstHash = getNextBoundary(firstHash, owned)) {
      endHash = Math.max(endHash, firstHash);
      while (endHash < owned.endHash()
          && getLoad(new HashRange(firstHash, getNextBoundary(endHash, owned))) <= maxLoad) {
        endHash = getNextBoundary(endHash, owned);
      }
      if (endHash > firstHash) {
        runs.add(new HashRange(firstHash, endHash));
      }
    }
    return runs;
  }

  private static long getNextBoundary(long hash, HashRange owned) {
    return Math.min(owned.endHash(), (hash / BUCKET_WIDTH + 1) * BUCKET_WIDTH);
  }

  private double getShardLoad(int shardId) {
    return shardMap.listRanges(shardId).stream().mapToDouble(this::getLoad).sum();
  }

  private double getLoad(HashRange range) {
    return getLoadBelow(range.endHash()) - getLoadBelow(range.firstHash());
  }

  private double getLoadBelow(long hash) {
    int bucket = (int) (hash / BUCKET_WIDTH);
    long offset = hash % BUCKET_WIDTH;
    return prefixLoads[bucket]
        + (offset == 0
            ? 0
            : (prefixLoads[bucket + 1] - prefixLoads[bucket]) * offset / BUCKET_WIDTH);
  }
}
