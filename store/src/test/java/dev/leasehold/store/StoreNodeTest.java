package dev.leasehold.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.Node;
import com.alipay.sofa.jraft.NodeManager;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.store.node.DataDirectory;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.shard.leader.ShardContext;
import dev.leasehold.store.storage.DurableFiles;
import dev.leasehold.transport.machine.Polling;
import io.micrometer.core.instrument.Gauge;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreNodeTest {
  /** Longer than the time after which reachable replicas would elect a leader. */
  private static final Duration ELECTION_WINDOW = Duration.ofMillis(1_800);

  @TempDir Path directory;
  private StoreFixture cluster;

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  private void startCluster(int shardCount, String... names) throws Exception {
    cluster = new StoreFixture(directory, shardCount, names);
    cluster.startNodes(names);
    cluster.appendElements(5);
    cluster.waitUntilReady();
  }

  private void waitUntilShardsHaveDistinctLeaders() throws Exception {
    cluster.waitUntil(
        () ->
            Stream.of(0, 1).flatMap(id -> cluster.findLeaderName(id).stream()).distinct().count()
                == 2);
  }

  private void assertUnavailable() {
    assertThatThrownBy(() -> cluster.readShard(ELECTION_WINDOW))
        .hasCauseInstanceOf(TimeoutException.class);
  }

  private Path findSnapshot(String name) throws IOException {
    return DurableFiles.listDirectory(directory.resolve(name + "/groups/shard-0/snapshots"))
        .getFirst();
  }

  private void corruptTable(String name) throws IOException {
    Path file =
        DurableFiles.listDirectory(findSnapshot(name)).stream()
            .filter(path -> path.toString().endsWith(".sst"))
            .findFirst()
            .orElseThrow();
    byte[] content = Files.readAllBytes(file);
    content[10] ^= 1;
    Files.write(file, content);
  }

  @Test
  void keepsWritesAcrossFailoverDrainAndFullRestart() throws Exception {
    startCluster(2, "a", "b", "c");
    waitUntilShardsHaveDistinctLeaders();
    cluster.appendElements(30);
    cluster.stopNodes(cluster.findLeaderName(0).orElseThrow());
    cluster.appendElements(30);

    cluster.stopNodes(cluster.nodes.keySet().toArray(String[]::new));
    long restartMillis = System.currentTimeMillis();
    cluster.startNodes("a", "b", "c");
    cluster.appendElements(1);
    assertThat(cluster.readShard(StoreFixture.TIMEOUT).getLong(4))
        .isBetween(restartMillis, System.currentTimeMillis());
    waitUntilShardsHaveDistinctLeaders();
    String leaderName = cluster.findLeaderName(0).orElseThrow();
    cluster.nodes.get(leaderName).drain().get();
    cluster.waitUntil(() -> cluster.countLeaderships(leaderName) == 0);
    cluster.appendElements(1);
  }

  @Test
  void drainWaitsForPeerThatIsStillRecovering() throws Exception {
    startCluster(1, "a", "b", "c");
    cluster.stopNodes("b");
    Path snapshots = findSnapshot("b").getParent();
    Files.move(snapshots, directory.resolve("saved"));
    Files.createFile(snapshots);
    cluster.startNodes("b");
    // Only the control group opens on b; its replica of shard 0 fails and is retried.
    cluster.waitUntil(
        () -> cluster.nodes.get("b").listReplicas().stream().anyMatch(ReplicaStatus::isCurrent));

    Future<?> earlyDrain = cluster.nodes.get("c").drain();
    assertThatThrownBy(() -> earlyDrain.get(1, TimeUnit.SECONDS))
        .isInstanceOf(TimeoutException.class);

    cluster.stopNodes("b");
    Files.delete(snapshots);
    Files.move(directory.resolve("saved"), snapshots);
    cluster.startNodes("b");
    cluster.waitUntilReady();
    cluster.nodes.get("c").drain().get();
    cluster.stopNodes("c");
    cluster.appendElements(1);
  }

  @Test
  void rolledBackAndLaggingReplicasElectNoLeader() throws Exception {
    startCluster(1, "a", "b", "c");
    cluster.stopNodes("b");
    cluster.copyDirectory("b", "old-b");
    cluster.startNodes("b");
    cluster.waitUntilReady();
    cluster.stopNodes("c");
    cluster.appendElements(5);
    cluster.stopNodes("a", "b");
    cluster.copyDirectory("old-b", "b");
    cluster.startNodes("b", "c");
    assertUnavailable();
    cluster.startNodes("a");
    cluster.appendElements(1);
  }

  @Test
  void rebuildsEmptyAndCorruptReplicasFromSnapshot() throws Exception {
    startCluster(1, "a", "b", "c");
    for (int round = 0; round < 2; round++) {
      Path previousSnapshot = findSnapshot("c");
      cluster.appendElements(25);
      cluster.waitUntil(() -> !findSnapshot("c").equals(previousSnapshot));
    }
    cluster.stopNodes("b");
    cluster.appendElements(1);
    cluster.stopNodes("a");
    DurableFiles.deleteRecursively(directory.resolve("a"));
    corruptTable("b");
    cluster.startNodes("a", "b");
    cluster.appendElements(1);
    cluster.waitUntil(() -> Files.exists(directory.resolve("b/corrupt")));
    cluster.waitUntilReady();
    cluster.stopNodes("c");
    cluster.appendElements(1);
  }

  @Test
  void survivesWriteErrorsOnLeaderDisk() throws Exception {
    startCluster(1, "a", "b", "c");
    Path snapshots = findSnapshot("a").getParent();
    Files.move(snapshots, directory.resolve("saved"));
    Files.createFile(snapshots);
    cluster.appendElements(30);
    cluster.waitUntil(() -> !cluster.nodes.get("a").getGroupIds().contains(0));
    cluster.appendElements(5);
    Files.delete(snapshots);
    Files.move(directory.resolve("saved"), snapshots);
    cluster.waitUntil(() -> cluster.nodes.get("a").getGroupIds().contains(0));
    cluster.waitUntilReady();
    cluster.stopNodes("b");
    cluster.appendElements(1);
  }

  @Test
  void removesNodeWhileAnotherVoterIsDown() throws Exception {
    startCluster(1, "a", "b", "c");
    cluster.assignAddress("d");
    cluster.assignAddress("e");
    cluster.startNodes("d", "e");
    cluster.waitUntilReady();
    cluster.waitUntil(() -> listReplicaNodes().size() == 3);
    List<String> names = listReplicaNodes();
    cluster.appendElements(1);
    cluster.stopNodes(names.get(0));
    try (StoreMaintenance maintenance =
        new StoreMaintenance(
            cluster.network,
            List.copyOf(cluster.addresses.values()),
            StoreFixture.TIMEOUT,
            _ -> {})) {
      maintenance.removeNode(names.get(1));
    }
    cluster.stopNodes(names.get(1));
    assertThat(listReplicaNodes()).hasSize(3);
    cluster.appendElements(1);
  }

  @Test
  void movesReplicasToAddedNodeAndRebuildsNodeUnderLoad() throws Exception {
    startCluster(1, "a", "b", "c");
    try (StoreMaintenance maintenance =
            new StoreMaintenance(
                cluster.network,
                List.copyOf(cluster.addresses.values()),
                StoreFixture.TIMEOUT,
                _ -> {});
        ExecutorService executor = Executors.newSingleThreadExecutor()) {
      assertThatThrownBy(() -> maintenance.removeNode("a")).hasMessageContaining("add one first");
      cluster.assignAddress("d");
      cluster.startNodes("d");
      cluster.waitUntilReady();
      Future<?> operations =
          executor.submit(
              () -> {
                maintenance.removeNode("a");
                maintenance.rebuildNode("b");
                return null;
              });
      while (!operations.isDone()) {
        cluster.appendElements(1);
      }
      operations.get();
    }
    cluster.waitUntil(() -> cluster.nodes.get("a").getGroupIds().isEmpty());
    assertThat(
            Polling.waitUntil(
                Duration.ofMillis(500), Duration.ofMillis(20), cluster.nodes.get("a")::isReady))
        .as("a removed node is ready")
        .isFalse();
    cluster.stopNodes("a", "c");
    cluster.appendElements(1);
  }

  @Test
  void refusesOneOfTwoConcurrentRemovalsThatWouldLeaveTwoNodes() throws Exception {
    startCluster(1, "a", "b", "c", "d");
    List<String> refusals = new CopyOnWriteArrayList<>();
    CyclicBarrier barrier = new CyclicBarrier(2);
    List<Callable<Boolean>> removals = new ArrayList<>();
    Map.of("a", "c", "b", "d")
        .forEach(
            (name, seedName) ->
                removals.add(
                    () -> {
                      try (StoreMaintenance maintenance =
                          new StoreMaintenance(
                              cluster.network,
                              List.of(cluster.addresses.get(seedName)),
                              StoreFixture.TIMEOUT,
                              _ -> {})) {
                        barrier.await();
                        maintenance.removeNode(name);
                        return true;
                      } catch (IllegalArgumentException error) {
                        return refusals.add(error.getMessage());
                      }
                    }));
    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
      for (Future<Boolean> removal : executor.invokeAll(removals)) {
        removal.get();
      }
    }
    assertThat(refusals).singleElement().asString().contains("add one first");
  }

  @Test
  void entryLimitCountsHeapOfVoterThatStoppedBeforeTheLeaderStarted() throws Exception {
    cluster = new StoreFixture(directory, 1, "a", "b", "c", "d", "e");
    cluster.heapSizes.put("e", 110_000_000L);
    cluster.startNodes("a", "b", "c", "d", "e");
    cluster.appendElements(1);
    cluster.waitUntilReady();
    cluster.waitUntil(
        () ->
            cluster.nodes.values().stream()
                    .flatMap(node -> node.listReplicas().stream())
                    .filter(
                        replica ->
                            replica.isStableLeader()
                                && replica.configuration().voters().size() == 5)
                    .count()
                == 2);
    cluster.stopNodes("e", "a", "b", "c", "d");
    cluster.startNodes("a", "b", "c", "d");
    cluster.appendElements(1);

    assertThat(cluster.nodes.keySet())
        .map(name -> cluster.stateMachines.get(name + "/0"))
        .filteredOn(machine -> machine != null && machine.leaderLog != null)
        .map(machine -> machine.leaderLog.getMaxEntryBytes())
        .containsOnly(7_600_000L);
  }

  @Test
  void dividesTheHeapAmongAndExportsOnlyTheShardsThatANodeHosts() throws Exception {
    cluster = new StoreFixture(directory, 4, "a", "b", "c");
    cluster.heapSizes.put("a", 400_000_000L);
    cluster.startNodes("a", "b", "c");
    cluster.waitUntilReady();
    ShardContext context = cluster.contexts.get("a/0");
    assertThat(context.heapBytes()).isEqualTo(100_000_000);
    for (String name : List.of("d", "e", "f")) {
      cluster.assignAddress(name);
      cluster.startNodes(name);
    }
    cluster.waitUntil(() -> context.heapBytes() == 200_000_000);
    assertThat(cluster.registries.get("a").find("leasehold.replication.target.replicas").gauges())
        .filteredOn(gauge -> gauge.getId().getTag("group").startsWith("shard-"))
        .map(Gauge::value)
        .containsExactly(3.0, 3.0);
    cluster.appendElements(1);
  }

  @Test
  void addsVoterWhoseCatchUpWasMissedInIdleGroup() throws Exception {
    startCluster(1, "a");
    List<Node> leaders = NodeManager.getInstance().getAllNodes();
    // No response from b counts as having caught up until the margin is restored.
    leaders.forEach(node -> node.getOptions().setCatchupMargin(Integer.MIN_VALUE));
    cluster.assignAddress("b");
    cluster.startNodes("b");
    cluster.waitUntil(
        () ->
            cluster.nodes.get("b").listReplicas().stream().filter(ReplicaStatus::isCurrent).count()
                == 2);
    leaders.forEach(node -> node.getOptions().setCatchupMargin(1000));

    cluster.waitUntil(() -> cluster.getConfiguration(0).listVoterNames().contains("b"));
    cluster.appendElements(1);
  }

  @Test
  void replicaThatFinishesReplayFirstLeadsAfterFullRestart() throws Exception {
    startCluster(1, "a", "b", "c");
    // With the shortest log, c cannot win the first election.
    cluster.stopNodes("c");
    cluster.appendElements(1);
    cluster.stopNodes("a", "b");
    CompletableFuture<Void> slowReplay = new CompletableFuture<>();
    cluster.applyListener =
        name -> {
          if (!name.equals("c")) {
            slowReplay.join();
          }
        };
    try {
      cluster.startNodes("a", "b", "c");
      cluster.waitUntil(() -> cluster.findLeaderName(0).equals(Optional.of("c")));
    } finally {
      slowReplay.complete(null);
    }
    cluster.appendElements(1);
    cluster.waitUntilReady();
  }

  @Test
  void continuesWithoutNodesDeclaredLost() throws Exception {
    startCluster(1, "a", "b", "c");
    cluster.stopNodes("b");
    cluster.appendElements(1);
    cluster.stopNodes("a", "c");
    DataDirectory.declareNodesLost(directory.resolve("c"), List.of("a", "b"));
    cluster.startNodes("c");
    cluster.appendElements(1);
    cluster.waitUntil(() -> Files.notExists(directory.resolve("c/lost-nodes")));
    cluster.stopNodes("c");
    cluster.startNodes("c");
    cluster.appendElements(1);
  }

  @Test
  void fiveReplicasContinueAfterLossRestartAndSecondLoss() throws Exception {
    startCluster(1, "a", "b", "c", "d", "e");
    cluster.stopNodes("a");
    cluster.appendElements(1);
    cluster.stopNodes("b");
    cluster.appendElements(1);
    cluster.startNodes("b");
    cluster.waitUntilReady();
    cluster.stopNodes("c");
    cluster.appendElements(1);
  }

  @Test
  void refusesRemovalWithoutQuorumAndRecoversWithEmptyNode() throws Exception {
    startCluster(1, "a", "b", "c", "d");
    cluster.waitUntil(
        () ->
            listReplicaNodes().size() == 3
                && cluster.nodes.values().stream().allMatch(StoreNode::isReady));
    List<String> names = listReplicaNodes();
    String lostName = names.get(0);
    String restartedName = names.get(1);
    cluster.stopNodes(restartedName);
    cluster.appendElements(1);
    cluster.stopNodes(lostName);
    DurableFiles.deleteRecursively(directory.resolve(lostName));
    cluster.startNodes(restartedName);

    try (StoreMaintenance maintenance =
        new StoreMaintenance(
            cluster.network,
            List.copyOf(cluster.addresses.values()),
            Duration.ofMillis(500),
            _ -> {})) {
      assertThatThrownBy(() -> maintenance.removeNode(lostName))
          .hasMessageContainingAll("was not removed", "empty data directory");
    }
    cluster.startNodes(lostName);
    cluster.appendElements(1);
  }

  @Test
  void removalDoesNotWaitForANewVoterWithAFullDisk() throws Exception {
    startCluster(1, "a", "b", "c");
    for (String name : List.of("d", "e")) {
      cluster.assignAddress(name);
      cluster.startNodes(name);
    }
    cluster.waitUntilReady();
    String removedName = "a";
    // The placement's next choice for shard 0.
    String fullName = "e";
    // A file at the path of the replica's directory makes every write fail.
    Path replicaDirectory = directory.resolve(fullName + "/groups/shard-0");
    cluster.waitUntil(() -> !Files.exists(replicaDirectory));
    Files.createDirectories(replicaDirectory.getParent());
    Files.createFile(replicaDirectory);
    for (String name : cluster.nodes.keySet()) {
      cluster.setFreeBytes(name, name.equals(fullName) ? 0 : 1L << 50);
    }

    try (StoreMaintenance maintenance =
        new StoreMaintenance(
            cluster.network,
            List.copyOf(cluster.addresses.values()),
            StoreFixture.TIMEOUT,
            _ -> {})) {
      maintenance.removeNode(removedName);
    }
    assertThat(cluster.getConfiguration(0).listVoterNames())
        .containsExactlyInAnyOrder("b", "c", "d");
    cluster.appendElements(1);
  }

  private List<String> listReplicaNodes() {
    return cluster.nodes.keySet().stream()
        .filter(name -> cluster.nodes.get(name).getGroupIds().contains(0))
        .toList();
  }

  @Test
  void emptyMajorityElectsNoLeaderUntilLossIsAccepted() throws Exception {
    startCluster(1, "a", "b", "c");
    cluster.stopNodes("a");
    cluster.appendElements(1);
    cluster.stopNodes("b", "c");
    DurableFiles.deleteRecursively(directory.resolve("b"));
    DurableFiles.deleteRecursively(directory.resolve("c"));
    cluster.startNodes("a", "b", "c");
    assertUnavailable();

    cluster.stopNodes("a");
    DataDirectory.declareNodesLost(directory.resolve("a"), List.of());
    cluster.startNodes("a");
    cluster.appendCount--;
    cluster.appendElements(1);
    cluster.waitUntilReady();
    cluster.waitUntil(() -> Files.notExists(directory.resolve("a/lost-nodes")));
  }

  @Test
  void emptyNodesWaitForSeededNode() throws Exception {
    cluster = new StoreFixture(directory, 1, "a", "b", "c");
    for (String name : List.of("a", "b", "c")) {
      cluster.startNode(cluster.createConfig(name, "test", false));
    }
    assertUnavailable();
    cluster.stopNodes("c");
    StoreNodeConfig config = cluster.createConfig("c", "test", false);
    StoreSeeder.seedCluster(
        config,
        ShardMap.createUniform(config.shardCount(), false),
        (_, writer) -> writer.put(ListStateMachine.encodeKey(0), new byte[8]));
    assertThatThrownBy(
            () ->
                StoreSeeder.seedCluster(
                    config, ShardMap.createUniform(config.shardCount(), false), (_, _) -> {}))
        .hasMessageContaining("already holds");
    cluster.appendCount = 1;
    cluster.startNode(config);
    cluster.waitUntilReady();
    cluster.stopNodes("c");
    cluster.appendElements(1);

    DurableFiles.deleteRecursively(directory.resolve("c"));
    cluster.startNode(cluster.createConfig("c", "other", true));
    assertThat(cluster.fatalErrors.poll(30, TimeUnit.SECONDS))
        .hasMessageContaining("is in cluster test");
  }

  @Test
  void refusesUnusableDataDirectory() throws Exception {
    startCluster(1, "a");
    assertThatThrownBy(() -> cluster.startNodes("a")).hasMessageContaining("in use");
    cluster.stopNodes("a");
    assertThatThrownBy(() -> cluster.startNode(cluster.createConfig("a", "other", true)))
        .hasMessageContaining("belongs to node a of cluster test");

    Path identity = directory.resolve("a/groups/identity");
    byte[] original = Files.readAllBytes(identity);
    ByteBuffer newer = ByteBuffer.wrap(original.clone()).putInt(4, DurableFiles.FORMAT_VERSION + 1);
    Files.write(
        identity,
        newer.putInt(0, DurableFiles.computeChecksum(newer.slice(4, original.length - 4))).array());
    assertThatThrownBy(() -> cluster.startNodes("a")).hasMessageContaining("upgrade Leasehold");

    Files.write(identity, original);
    corruptTable("a");
    cluster.startNodes("a");
    assertThat(cluster.fatalErrors.poll(30, TimeUnit.SECONDS))
        .hasMessageContaining("restore a backup");
  }
}
