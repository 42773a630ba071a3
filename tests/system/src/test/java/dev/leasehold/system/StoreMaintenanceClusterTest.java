package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.cli.Main;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.testkit.chaos.CheckedLoad;
import dev.leasehold.testkit.chaos.LoadOptions;
import dev.leasehold.testkit.history.CheckReport;
import dev.leasehold.testkit.history.TestWorld;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Operates on store processes through the command line, under load and with the history checker on.
 */
class StoreMaintenanceClusterTest {
  @Test
  void replacesAddsRemovesAndRestartsStoreNodesWithoutFailedCall(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    try (LocalCluster cluster =
            LocalCluster.start(
                directory.resolve("cluster"),
                new ClusterSize(1, 3, 2),
                TestWorld.writeTo(directory.resolve("world"), 1));
        CheckedLoad load =
            CheckedLoad.start(
                cluster, LoadOptions.createSmall("stores"), directory.resolve("history.jsonl"))) {
      assertThat(runNodeCommand(cluster, "remove", "store-1"))
          .as("with only three store nodes")
          .isNotZero();
      load.runFault(
          "replace",
          "store-2",
          () -> assertThat(runNodeCommand(cluster, "replace", "store-2")).isZero());
      load.runFault(
          "add",
          "store-4",
          () -> {
            cluster.startNode(cluster.addNode(NodeRole.STORE).name());
            cluster.waitUntilReady("store-4");
          });
      load.runFault(
          "remove",
          "store-1",
          () -> {
            assertThat(runNodeCommand(cluster, "remove", "store-1")).isZero();
            cluster.killNode("store-1");
          });
      load.runFault(
          "stop",
          "store-3",
          () -> {
            cluster.stopNode("store-3");
            // Only the rebuilt node and the added node are left to commit these calls.
            load.waitForSuccesses(100);
          });
      CheckReport report = CheckReport.check(load.finish());
      report.requirePassed();
      assertThat(report.errorCounts()).doesNotContainKeys("unavailable", "outcome_unknown");
    }
  }

  private static int runNodeCommand(LocalCluster cluster, String command, String name) {
    return Main.createCommandLine()
        .execute("node", command, name, "--data-dir=" + cluster.getDirectory());
  }
}
