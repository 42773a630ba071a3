package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.store.migration.LegacyLogs;
import dev.leasehold.store.shard.state.CallTable;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredCallKey;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Upgrades logs of earlier formats while store nodes crash and leaders change. */
class UpgradeTest {
  static IntStream listSeeds() {
    return IntStream.range(0, 24);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryMessageAndCallIdAndAgreesOnPartitionKeys(int seed) {
    int shardCount = 1 + seed % 3;
    boolean hasPartitionKey = seed % 2 == 0;
    SplittableRandom random = new SplittableRandom(seed);
    LegacyLogs logs =
        new LegacyLogs(random, shardCount, hasPartitionKey ? "box/{a}" + seed : "box/extra");
    var options =
        new SimulatedCluster.Options(
            3, shardCount, 0, 5_000_000, ExecutorLimits.DEFAULT, _ -> 1L << 30, true);
    try (SimulatedWorld world = new SimulatedWorld(List.of())) {
      SimulatedCluster cluster = SimulatedCluster.upgradeLogs(seed, world, options, logs.entries);
      for (int faultCount = 0; faultCount < 12; faultCount++) {
        injectFault(cluster, random);
      }
      cluster.runFor(Duration.ofSeconds(10));

      SimulatedBackup backup = new SimulatedBackup(cluster);
      List<ShardState> states = backup.takeBackup().stream().map(backup::restoreShard).toList();
      assertThat(LegacyLogs.readMessages(states)).isEqualTo(logs.getExpectedMessages());
      ShardMap expectedMap =
          ShardMap.createUniform(shardCount, shardCount == 1 || !hasPartitionKey);
      assertThat(states)
          .allSatisfy(
              state -> {
                assertThat(state.getShardMap()).isEqualTo(expectedMap);
                assertThat(state.getOutboxSize()).isZero();
              });
      String objectId = logs.getCalledObjectId();
      CallTable calls = states.get(expectedMap.getShardId(objectId)).calls;
      assertThat(
              calls.findSummary(new StoredCallKey(objectId, LegacyLogs.FINISHED_CALL.normalize())))
          .isEqualTo(new CallTable.CallSummary(7, false, 1));
      assertThat(
              calls.findSummary(new StoredCallKey(objectId, LegacyLogs.RUNNING_CALL.normalize())))
          .isEqualTo(new CallTable.CallSummary(7, true, 0));
      assertThat(calls.findSummary(new StoredCallKey(objectId, LegacyLogs.RUNNING_CALL))).isNull();
    }
  }

  /**
   * Strikes just before or after a shard's next commit, so that each step of the upgrade is hit.
   */
  private static void injectFault(SimulatedCluster cluster, SplittableRandom random) {
    SimulatedGroup group = cluster.shards.get(random.nextInt(cluster.shards.size()));
    int entryCount = group.getCommittedCount();
    cluster.scheduler.runUntil(
        () -> group.getCommittedCount() > entryCount, random.nextLong(300 * Scheduler.MILLISECOND));
    String leaderName = group.findLeaderName();
    if (leaderName == null || random.nextBoolean()) {
      group.deposeLeader(100 * Scheduler.MILLISECOND);
    } else {
      cluster.killNode(leaderName);
      cluster.runFor(Duration.ofMillis(random.nextInt(500)));
      cluster.startNode(leaderName);
    }
  }
}
