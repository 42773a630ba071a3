package dev.leasehold.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.storage.DurableFiles;
import java.nio.file.Path;
import java.util.List;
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
      cluster.waitUntil(() -> cluster.getConfiguration(0).voters().size() == 3);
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
