package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.testkit.chaos.ProxiedCluster;
import dev.leasehold.testkit.chaos.Scenario;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Shards are added and removed under load. */
class ResizeClusterTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @AutoClose static ProxiedCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        ProxiedCluster.start(
            directory, /* storeCount= */ 3, /* shardCount= */ 1, /* fullSize= */ false);
  }

  @BeforeEach
  void restoreNodes() throws Exception {
    cluster.restoreAllNodes();
  }

  @Test
  void failsNoCallWhileShardsChange() throws Exception {
    Scenario.RESIZE.run(cluster, /* seed= */ 1, /* fullSize= */ false, System.out::println);

    assertThat(execute("audit").requireSuccess()).isNotBlank();
  }

  @Test
  void refusesChangesThatCannotBeMade() throws Exception {
    List<Integer> shardIds = cluster.getNodes().readShardIds();
    assertThat(execute("shard", "remove", shardIds.getFirst()).requireFailure())
        .contains("at least one shard");
    assertThat(execute("shard", "remove", 63).requireFailure()).contains("shard 63 does not exist");
    assertThat(execute("shard", "add", "--count", 64).requireFailure()).contains("at most 64");

    cluster.getNodes().stopNode("store-3");

    assertThat(execute("shard", "add").requireFailure())
        .contains("nothing was changed", "needs 3 running store nodes", "store-3");
    assertThat(cluster.getNodes().readShardIds()).isEqualTo(shardIds);
  }

  private static CommandResult execute(Object... arguments) {
    return CommandResult.execute(
        Stream.concat(Stream.of(arguments), Stream.of("--data-dir", directory)).toArray());
  }
}
