package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.store.group.OutputBudget;
import dev.leasehold.store.log.SegmentLog;
import dev.leasehold.store.migration.LegacyCheckpoints;
import dev.leasehold.store.migration.UpgradingShard;
import dev.leasehold.store.node.DataDirectory;
import dev.leasehold.store.replication.StoppedReplica;
import dev.leasehold.store.shard.leader.ShardContext;
import dev.leasehold.store.shard.state.StateDigest;
import dev.leasehold.transport.InputBudget;
import dev.leasehold.transport.QueueLevel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The replicas of 0.4.0 have snapshots at different indexes. The entries between those were applied
 * by 0.4.0 on one replica and are applied by this version on another, with the same result.
 */
final class UpgradeReplayTest {
  private static final Path ARCHIVE =
      Path.of("src/test/resources/stored-format/0.4.0-replicas/fixtures.zip");
  private static final int SHARD_COUNT = 3;

  @TempDir Path directory;

  /** Both logs have {@code lastIndex}, and neither snapshot is later. */
  @ParameterizedTest
  @CsvSource({
    "0, store-1, store-3, 2006",
    "0, store-2, store-3, 2399",
    "1, store-2, store-3, 2590",
    "2, store-1, store-3, 2040",
    "2, store-2, store-3, 2421"
  })
  void replicasHaveTheSameStateAtTheSameIndex(
      int shardId, String firstName, String secondName, long lastIndex) throws IOException {
    assertThat(computeDigest(firstName, shardId, lastIndex))
        .containsKey("calls")
        .isEqualTo(computeDigest(secondName, shardId, lastIndex));
  }

  private Map<String, Long> computeDigest(String storeName, int shardId, long lastIndex)
      throws IOException {
    Path replica =
        DataDirectory.resolveReplicaDirectory(
            StoredFixtures.extractPath(ARCHIVE, storeName, directory), shardId);
    try (SegmentLog log = SegmentLog.open(replica.resolve("log"), Runnable::run)) {
      log.truncateSuffix(lastIndex);
    }
    var context =
        new ShardContext(
            shardId,
            ShardMap.createProvisional(SHARD_COUNT),
            null,
            Runnable::run,
            null,
            null,
            () -> 1L << 30,
            () -> false,
            () -> Long.MAX_VALUE,
            () -> false,
            new OutputBudget(1L << 31),
            InputBudget.createUnlimited(),
            () -> QueueLevel.SHORT);
    return StoppedReplica.readState(
        replica,
        Files.createTempDirectory(directory, "copy"),
        (view, writer) -> LegacyCheckpoints.convertCheckpoint(view, writer, SHARD_COUNT),
        view -> UpgradingShard.openShard(context, view),
        shard -> StateDigest.computeParts(shard.getState()));
  }
}
