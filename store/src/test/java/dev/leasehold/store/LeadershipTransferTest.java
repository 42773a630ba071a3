package dev.leasehold.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.NodeManager;
import dev.leasehold.transport.machine.Polling;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LeadershipTransferTest {
  @Test
  void transfersLeadershipWhileNewVoterCatchesUp(@TempDir Path directory) throws Exception {
    try (StoreFixture cluster = new StoreFixture(directory, 1, "a", "b")) {
      cluster.startNodes("a", "b");
      cluster.appendElements(1);
      cluster.waitUntilReady();
      // No response from c counts as having caught up.
      NodeManager.getInstance()
          .getAllNodes()
          .forEach(node -> node.getOptions().setCatchupMargin(Integer.MIN_VALUE));
      cluster.assignAddress("c");
      cluster.startNodes("c");
      cluster.waitUntil(
          () ->
              cluster.nodes.get("c").listReplicas().stream()
                  .anyMatch(replica -> replica.groupId() == 0 && replica.isCurrent()));
      cluster.appendElements(1);
      String leaderName = cluster.findLeaderName(0).orElseThrow(AssertionError::new);

      boolean hasMoved =
          Polling.waitUntil(
              Duration.ofSeconds(2),
              Duration.ofMillis(100),
              () -> {
                // A shard makes this request when it hears from few of its workers.
                cluster.stateMachines.get(leaderName + "/0").leaderLog.transferLeadership();
                return !cluster.findLeaderName(0).orElse(leaderName).equals(leaderName);
              });

      assertThat(hasMoved).as("leadership has left node %s", leaderName).isTrue();
    }
  }
}
