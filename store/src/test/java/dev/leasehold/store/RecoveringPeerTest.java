package dev.leasehold.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.node.DataDirectory;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecoveringPeerTest {
  @Test
  void peerRemembersAnAcceptedDataLossUntilTheSurvivorHasRecovered(@TempDir Path directory)
      throws Exception {
    try (StoreFixture cluster = new StoreFixture(directory, 1, "a", "b", "c")) {
      cluster.startNodes("a", "b", "c");
      cluster.waitUntilReady();
      cluster.stopNodes("a", "b", "c");
      DataDirectory.declareNodesLost(directory.resolve("a"), List.of());
      cluster.startNodes("a", "b");
      BooleanSupplier isDataLossAccepted = cluster.nodes.get("b")::isDataLossAccepted;
      cluster.waitUntil(isDataLossAccepted::getAsBoolean);

      cluster.stopNodes("a");
      cluster.startNodes("c");
      assertThat(isDataLossAccepted.getAsBoolean()).isTrue();
      cluster.startNodes("a");
      cluster.waitUntil(() -> !isDataLossAccepted.getAsBoolean());
    }
  }

  @Test
  void peerForgetsTheLossOfADeadSurvivorOnceEveryGroupHasContinued(@TempDir Path directory)
      throws Exception {
    try (StoreFixture cluster = new StoreFixture(directory, 1, "a", "b", "c")) {
      cluster.startNodes("a", "b", "c");
      cluster.waitUntilReady();
      cluster.stopNodes("a");
      DataDirectory.declareNodesLost(directory.resolve("a"), List.of());
      cluster.startNodes("a");
      BooleanSupplier isDataLossAccepted = cluster.nodes.get("b")::isDataLossAccepted;
      cluster.waitUntil(isDataLossAccepted::getAsBoolean);

      cluster.stopNodes("a");
      cluster.waitUntil(() -> !isDataLossAccepted.getAsBoolean());
    }
  }
}
