package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.testkit.chaos.ProxiedCluster;
import dev.leasehold.testkit.chaos.Scenario;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Faults under load on 2 gateways, 3 shards, and 12 workers that serve 2 shards each. */
class CellsClusterTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  @AutoClose static ProxiedCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster = ProxiedCluster.start(directory, new ClusterSize(12, 3, 3, 2), /* fullSize= */ false);
  }

  @Test
  void substitutesServeShardWhoseWorkersAreAllKilled() throws Exception {
    runScenario(Scenario.CELL_LOSS);

    assertThat(CommandResult.execute("cluster", "status", "--data-dir", directory).requireSuccess())
        .containsPattern("(?m)^worker-1 .* [0-2],[0-2]$")
        .contains("8 of 8");
  }

  @Test
  void failedGatewayMovesNoObject() throws Exception {
    runScenario(Scenario.GATEWAY_FAILURE);
  }

  private static void runScenario(Scenario scenario) throws Exception {
    cluster.restoreAllNodes();
    scenario.run(
        cluster,
        /* seed= */ 1,
        /* fullSize= */ false,
        line -> System.out.println(scenario + ": " + line));
  }
}
