package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.transport.machine.Ports;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BenchPortsClusterTest {
  @Test
  void keepsPortOfWorkerThatDiesByItself(@TempDir Path directory) throws Exception {
    try (LocalCluster cluster = LocalCluster.create(directory, new ClusterSize(1, 1, 1), 0);
        var _ = TargetCluster.start(cluster)) {
      LocalNode worker = cluster.getWorkers().getFirst();
      cluster.killNode(worker.name());

      assertThat(Ports.isFree(worker.port())).isFalse();
    }
  }
}
