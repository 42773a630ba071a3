package dev.leasehold.store.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ShardPlan;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.Arrays;
import java.util.Set;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RangeBalancerTest {
  private static final int BUCKET_COUNT = ShardResponse.HashLoad.BUCKET_COUNT;

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 8, 16})
  void convergesAndThenIgnoresNoise(int shardCount) {
    for (int seed = 0; seed < 10; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      double[] loads = createSkewedLoads(random);
      ShardMap shardMap = ShardMap.createUniform(shardCount, true);
      int moveCount = 0;
      for (var move = planMove(shardMap, loads); move != null; move = planMove(shardMap, loads)) {
        ShardMap next = shardMap.reassignRange(move.range(), move.destinationShardId());
        assertThat(shardMap.ownsRange(move.sourceShardId(), move.range())).isTrue();
        assertThat(sumSquaredLoads(next, loads)).isLessThan(sumSquaredLoads(shardMap, loads));
        assertThat(++moveCount).isLessThanOrEqualTo(2 * shardCount);
        shardMap = next;
      }
      double meanLoad = Arrays.stream(loads).sum() / shardCount;
      double maxBucketLoad = Arrays.stream(loads).max().orElseThrow();
      for (int shardId : shardMap.getShardIds()) {
        assertThat(RangeBalancer.computeLoad(shardMap, loads, shardId))
            .isLessThanOrEqualTo(
                Math.max(RangeBalancer.MAX_LOAD_RATIO * meanLoad, maxBucketLoad + meanLoad));
      }

      // A shard just below the threshold may cross it once, but nothing moves back and forth.
      int noiseMoveCount = 0;
      for (int round = 0; round < 100; round++) {
        var move =
            planMove(
                shardMap,
                Arrays.stream(loads).map(load -> load * random.nextDouble(0.9, 1.1)).toArray());
        if (move != null) {
          noiseMoveCount++;
          shardMap = shardMap.reassignRange(move.range(), move.destinationShardId());
        }
      }
      assertThat(noiseMoveCount).isLessThanOrEqualTo(shardCount / 2);
    }
  }

  @Test
  void leavesHotObjectAndMovesItsNeighbors() {
    double[] loads = new double[BUCKET_COUNT];
    Arrays.fill(loads, 1);
    loads[100] = 2 * BUCKET_COUNT;
    ShardMap shardMap = ShardMap.createUniform(2, true);

    for (var move = planMove(shardMap, loads); move != null; move = planMove(shardMap, loads)) {
      shardMap = shardMap.reassignRange(move.range(), move.destinationShardId());
    }

    assertThat(shardMap.getShardIdOfHash(100 * ShardResponse.HashLoad.BUCKET_WIDTH)).isZero();
    assertThat(RangeBalancer.computeLoad(shardMap, loads, 0)).isLessThan(1.03 * loads[100]);
  }

  @Test
  void movesNothingFromShardWithSpareCapacity() {
    double[] loads = new double[BUCKET_COUNT];
    Arrays.fill(loads, 0, BUCKET_COUNT / 2, 1);
    ShardMap shardMap = ShardMap.createUniform(2, true);

    assertThat(RangeBalancer.planMove(shardMap, loads, Set.of())).isNull();
    assertThat(RangeBalancer.planMove(shardMap, loads, Set.of(0))).isNotNull();
  }

  /** Returns a base load, a few hot buckets, and one region that is several times as busy. */
  private static double[] createSkewedLoads(SplittableRandom random) {
    double[] loads = random.doubles(BUCKET_COUNT, 50, 150).toArray();
    int firstBucket = random.nextInt(BUCKET_COUNT * 3 / 4);
    double factor = random.nextDouble(2, 8);
    for (int bucket = firstBucket; bucket < firstBucket + BUCKET_COUNT / 4; bucket++) {
      loads[bucket] *= factor;
    }
    for (int rank = 1; rank <= 20; rank++) {
      loads[random.nextInt(BUCKET_COUNT)] += 60_000.0 / rank;
    }
    return loads;
  }

  private static ShardPlan.@Nullable MoveRange planMove(ShardMap shardMap, double[] loads) {
    return RangeBalancer.planMove(shardMap, loads, Set.copyOf(shardMap.getShardIds()));
  }

  private static double sumSquaredLoads(ShardMap shardMap, double[] loads) {
    return shardMap.getShardIds().stream()
        .mapToDouble(id -> Math.pow(RangeBalancer.computeLoad(shardMap, loads, id), 2))
        .sum();
  }
}
