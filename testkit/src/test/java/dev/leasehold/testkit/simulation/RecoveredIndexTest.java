package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One shard continues from an older log than the other, as after {@code node recover}. */
class RecoveredIndexTest extends ScriptedClusterTestBase {
  private static final int OBJECT_COUNT = 12;

  RecoveredIndexTest() {
    super(createScript("{}"));
    cluster =
        new SimulatedCluster(
            1, world, new SimulatedCluster.Options(3, 2, 1, 500_000, ExecutorLimits.DEFAULT));
  }

  private static String createScript(String indexes) {
    return """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({}),
          indexes: %s,
          methods: {
            setHp(ctx, hp) { ctx.state.hp = hp; },
            destroy: (ctx) => ctx.destroy(),
          },
          queries: {
            find: (ctx) =>
              ctx.find("box", "byHp").then((page) => page.objects.map(({ id, key }) => `${id}=${key}`).join(" ")),
          },
        });
        """
        .formatted(indexes);
  }

  /** The survivor has no index, the current one, or one with an earlier function. */
  @ParameterizedTest
  @CsvSource({
    "0, {}",
    "1, {}",
    "0, { byHp: (state) => state.hp }",
    "1, { byHp: (state) => state.hp }",
    "0, { byHp: (state) => state.hp && -state.hp }",
    "1, { byHp: (state) => state.hp && -state.hp }"
  })
  void indexHasTheKeysOfTheSurvivingStates(int lostShardId, String survivingIndexes) {
    deployScript(createScript(survivingIndexes));
    callMethod("box/finder", "setHp", "null");
    for (int index = 0; index < OBJECT_COUNT; index++) {
      callMethod("box/" + index, "setHp", "" + (100 + index));
    }
    List<ShardResponse.StorageEntry> survivor =
        new SimulatedBackup(cluster).takeBackup().get(lostShardId);

    deployScript(createScript("{ byHp: (state) => state.hp }"));
    TreeMap<Integer, String> idsByHp = new TreeMap<>();
    for (int index = 0; index < 2 * OBJECT_COUNT; index++) {
      String objectId = "box/" + index;
      boolean isDestroyed = index % 3 == 0;
      callMethod(objectId, "setHp", "" + (50 - index));
      if (isDestroyed) {
        callMethod(objectId, "destroy", "null");
      }
      if (ShardMap.createUniform(2, false).getShardId(objectId) == lostShardId) {
        idsByHp.put(100 + index, objectId);
      } else if (!isDestroyed) {
        idsByHp.put(50 - index, objectId);
      }
    }
    idsByHp.tailMap(100 + OBJECT_COUNT).clear();
    assertThat(callMethod("box/finder", "find", "null")).startsWith("'box/23=27 box/22=28 ");

    var shards = new ArrayList<>(new SimulatedBackup(cluster).takeBackup());
    shards.set(lostShardId, survivor);
    cluster.isDataLossAccepted = true;
    cluster = cluster.restoreBackup(shards);

    assertThat(idsByHp.tailMap(100)).isNotEmpty();
    assertThat(callMethod("box/finder", "find", "null")).isEqualTo(formatKeys(idsByHp));
    String revertedId = idsByHp.pollLastEntry().getValue();
    callMethod(revertedId, "setHp", "1");
    idsByHp.put(1, revertedId);
    assertThat(callMethod("box/finder", "find", "null")).isEqualTo(formatKeys(idsByHp));
  }

  private static String formatKeys(SortedMap<Integer, String> idsByHp) {
    return idsByHp.entrySet().stream()
        .map(entry -> entry.getValue() + "=" + entry.getKey())
        .collect(Collectors.joining(" ", "'", "'"));
  }
}
