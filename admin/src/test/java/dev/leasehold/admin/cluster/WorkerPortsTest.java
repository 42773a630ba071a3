package dev.leasehold.admin.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.transport.machine.Ports;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class WorkerPortsTest {
  @Test
  void reservesThePortOfAWorkerThatIsAddedLater(@TempDir Path directory) throws IOException {
    try (LocalCluster cluster = LocalCluster.create(directory, new ClusterSize(1, 1, 1), 0)) {
      cluster.reserveWorkerPorts();
      cluster.addNode(NodeRole.WORKER);

      assertThat(cluster.getWorkers()).hasSize(2).noneMatch(worker -> Ports.isFree(worker.port()));
    }
  }
}
