package dev.leasehold.store.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ShardCatalog;
import dev.leasehold.protocol.control.ShardPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ResizePlannerTest {
  @Test
  void growsFromOneShardToFourAndBackInThreeMovesEach() {
    ShardMap initial = ShardMap.createUniform(1, true);
    List<ShardPlan.MoveRange> moves = new ArrayList<>();

    ShardMap grown = resizeMap(initial, List.of(0, 1, 2, 3), moves);
    assertThat(moves).hasSize(3);
    assertThat(grown.ranges()).hasSize(4);

    assertThat(resizeMap(grown, List.of(0), moves).ranges()).isEqualTo(initial.ranges());
    assertThat(moves).hasSize(6);
  }

  @Test
  void movesOnlyHashesOfRemovedShardsOrToAddedOnes() {
    SplittableRandom random = new SplittableRandom(1);
    ShardMap shardMap = ShardMap.createUniform(3, true);
    for (int round = 0; round < 100; round++) {
      List<Integer> previousIds = shardMap.getShardIds();
      List<Integer> finalIds = new ArrayList<>(previousIds);
      if (finalIds.size() > 8 || (finalIds.size() > 1 && random.nextBoolean())) {
        Collections.shuffle(finalIds, random);
        finalIds.subList(0, random.nextInt(1, finalIds.size())).clear();
      } else {
        finalIds.addAll(
            ResizePlanner.chooseShardIds(
                ShardCatalog.createInitial(shardMap), random.nextInt(1, 4)));
      }
      List<ShardPlan.MoveRange> moves = new ArrayList<>();

      shardMap = resizeMap(shardMap, finalIds, moves);

      assertThat(moves)
          .allMatch(
              move ->
                  !finalIds.contains(move.sourceShardId())
                      || !previousIds.contains(move.destinationShardId()));
      for (int shardId : finalIds) {
        long hashCount =
            shardMap.listRanges(shardId).stream()
                .mapToLong(range -> range.endHash() - range.firstHash())
                .sum();
        assertThat((double) hashCount * finalIds.size() / ShardMap.HASH_LIMIT)
            .isBetween(0.99, 1.01);
      }
      assertThat(shardMap.ranges()).hasSizeLessThan(100);
    }
  }

  @Test
  void reusesIdsOnlyAfterTheHighest() {
    ShardMap shardMap = ShardMap.createUniform(1, true).addShard(62);
    assertThat(ResizePlanner.chooseShardIds(ShardCatalog.createInitial(shardMap), 3))
        .containsExactly(63, 1, 2);
  }

  private static ShardMap resizeMap(
      ShardMap initial, List<Integer> finalIds, List<ShardPlan.MoveRange> moves) {
    Map<Integer, Long> quotas = ResizePlanner.computeQuotas(initial, finalIds);
    ShardMap shardMap = initial;
    for (int shardId : finalIds) {
      shardMap = shardMap.hasShard(shardId) ? shardMap : shardMap.addShard(shardId);
    }
    for (var move = ResizePlanner.planMove(shardMap, quotas);
        move != null;
        move = ResizePlanner.planMove(shardMap, quotas)) {
      assertThat(shardMap.ownsRange(move.sourceShardId(), move.range())).isTrue();
      assertThat(moves).hasSizeLessThan(200);
      moves.add(move);
      shardMap = shardMap.reassignRange(move.range(), move.destinationShardId());
    }
    for (int shardId : initial.getShardIds()) {
      shardMap = finalIds.contains(shardId) ? shardMap : shardMap.removeShard(shardId);
    }
    return shardMap;
  }
}
