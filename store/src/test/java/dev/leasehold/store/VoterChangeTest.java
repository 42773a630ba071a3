package dev.leasehold.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.NodeManager;
import com.alipay.sofa.jraft.core.NodeImpl;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.storage.DurableFiles;
import dev.leasehold.transport.machine.Polling;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Changes of a group's voters while store nodes are down. */
class VoterChangeTest {
  @TempDir Path directory;

  @Test
  void nodeAddedDuringAnOutageDoesNotRaiseTheQuorum() throws Exception {
    try (StoreFixture cluster = new StoreFixture(directory, 2, "a", "b", "c")) {
      cluster.startNodes("a", "b", "c");
      cluster.appendElements(1);
      cluster.waitUntilReady();
      cluster.stopNodes("c");
      cluster.assignAddress("d");
      cluster.startNodes("d");
      cluster.waitUntil(() -> cluster.nodes.get("d").getGroupIds().size() == 2);
      cluster.waitUntilReady();
      Thread.sleep(1_000);
      for (int groupId : cluster.nodes.get("d").getGroupIds()) {
        cluster.waitUntil(() -> cluster.getConfiguration(groupId).includesNode("d"));
        assertThat(cluster.getConfiguration(groupId).listVoterNames())
            .hasSize(3)
            .contains("a", "b");
      }
      cluster.stopNodes("d");
      cluster.appendElements(1);
    }
  }

  @Test
  void fiveReplicasSurviveARestartOnceTwoLostVotersAreLearners() throws Exception {
    try (StoreFixture cluster = new StoreFixture(directory, 1, "a", "b", "c", "d", "e")) {
      cluster.startNodes("a", "b", "c", "d", "e");
      cluster.appendElements(1);
      cluster.waitUntilReady();
      cluster.stopNodes("a", "b");
      assertThat(
              Polling.waitUntil(
                  Duration.ofSeconds(15),
                  Duration.ofMillis(100),
                  () -> !cluster.getConfiguration(0).learners().isEmpty()))
          .as("a voter was demoted within the time of a restart")
          .isFalse();
      assertThat(
              Polling.waitUntil(
                  Duration.ofSeconds(15),
                  Duration.ofMillis(20),
                  () -> cluster.getConfiguration(0).voters().size() == 3))
          .as("both voters were demoted within 30 s")
          .isTrue();
      assertThat(cluster.getConfiguration(0).learners())
          .map(ReplicaId::nodeName)
          .containsExactlyInAnyOrder("a", "b");

      cluster.stopNodes("c");
      cluster.appendElements(1);
      cluster.startNodes("c");
      cluster.waitUntil(
          () ->
              cluster.nodes.get("c").listReplicas().stream()
                  .anyMatch(replica -> replica.groupId() == 0 && replica.isCurrent()));
      cluster.startNodes("a", "b");
      cluster.waitUntil(() -> cluster.getConfiguration(0).voters().size() == 5);
      cluster.waitUntilReady();

      // Only a former learner can then lead.
      cluster.nodes.get("e").drain().get();
      cluster.stopNodes("c", "d");
      cluster.appendElements(1);
      cluster.waitUntil(() -> List.of("a", "b").contains(cluster.findLeaderName(0).orElse("")));
    }
  }

  @Test
  void leaderConfirmsNoReadWithOnlyTheNewVotersOfAJointConfiguration() throws Exception {
    try (StoreFixture cluster = new StoreFixture(directory, 1, "a", "b", "c");
        StoreMaintenance maintenance =
            new StoreMaintenance(
                cluster.network,
                List.copyOf(cluster.addresses.values()),
                Duration.ofMillis(500),
                _ -> {})) {
      cluster.startNodes("a", "b", "c");
      cluster.appendElements(1);
      cluster.waitUntilReady();
      cluster.assignAddress("d");
      cluster.startNodes("d");
      cluster.waitUntilReady();
      String leaderName = cluster.findLeaderName(0).orElseThrow();
      String[] followerNames =
          Stream.of("a", "b", "c").filter(name -> !name.equals(leaderName)).toArray(String[]::new);
      NodeImpl leader =
          (NodeImpl)
              NodeManager.getInstance().getAllNodes().stream()
                  .filter(node -> node.getGroupId().startsWith("g0-") && node.isLeader())
                  .findFirst()
                  .orElseThrow();
      // JRaft writes no joint configuration until the margin is restored.
      leader.getOptions().setCatchupMargin(Integer.MIN_VALUE);
      assertThatThrownBy(() -> maintenance.removeNode(followerNames[0]))
          .isInstanceOf(IOException.class);
      cluster.waitUntil(
          () ->
              cluster.nodes.get("d").listReplicas().stream()
                  .anyMatch(replica -> replica.groupId() == 0 && replica.isCurrent()));
      Thread.sleep(500);

      // From the leader's view, the followers may now have elected one of themselves.
      cluster.stopNodes(followerNames);
      leader.getOptions().setCatchupMargin(1000);
      cluster.waitUntil(
          () -> !leader.isLeader() || leader.getCurrentConf().getLearners().isEmpty());
      assertThatThrownBy(() -> cluster.readShard(Duration.ofSeconds(1)))
          .hasCauseInstanceOf(TimeoutException.class);
    }
  }

  @Test
  void groupOfTwoContinuesAfterOneDiskIsReplaced() throws Exception {
    try (StoreFixture cluster = new StoreFixture(directory, 1, "a", "b")) {
      cluster.startNodes("a", "b");
      cluster.appendElements(1);
      cluster.stopNodes("b");
      DurableFiles.deleteRecursively(directory.resolve("b"));
      cluster.startNodes("b");
      cluster.appendElements(1);
      cluster.waitUntilReady();
    }
  }
}
