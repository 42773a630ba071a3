package dev.leasehold.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.BytesValue;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ShardCatalog;
import dev.leasehold.store.peer.GroupConfiguration;
import dev.leasehold.store.peer.Incarnation;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.PeerTransport;
import dev.leasehold.store.peer.Reachability;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.storage.DurableFiles;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.machine.Polling;
import dev.leasehold.transport.netty.NettyEventLoop;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs two processes under the name of one store node. */
class DuplicateNodeTest {
  /** The number of a process whose clock is far ahead. */
  private static final long HIGHEST_NUMBER = Long.MAX_VALUE / 2;

  @TempDir Path directory;

  /** Starts another node named a, which {@code cluster.nodes} lists as {@code replacement}. */
  private Map<String, String> startReplacement(StoreFixture cluster) throws Exception {
    cluster.assignAddress("replacement");
    Map<String, String> addresses = new TreeMap<>(cluster.addresses);
    addresses.put("a", cluster.addresses.remove("replacement"));
    addresses.remove("replacement");
    StoreNode original = cluster.nodes.remove("a");
    cluster.startNode(
        new StoreNodeConfig(
            "a",
            directory.resolve("replacement"),
            "test",
            1,
            addresses,
            addresses.get("a"),
            null,
            false));
    cluster.nodes.put("replacement", cluster.nodes.remove("a"));
    if (original != null) {
      cluster.nodes.put("a", original);
    }
    return addresses;
  }

  @Test
  void replacedMachineNeverCountsTowardAQuorumAgain() throws Exception {
    try (StoreFixture cluster = new StoreFixture(directory, 1, "a", "b", "c")) {
      cluster.startNodes("a", "b", "c");
      cluster.appendElements(5);
      cluster.waitUntilReady();
      cluster.stopNodes("a");
      startReplacement(cluster);
      cluster.waitUntilReady();
      cluster.appendElements(5);

      // Only the groups' logs still tell of the replacement.
      cluster.stopNodes("replacement", "b", "c");
      Files.delete(directory.resolve("b/groups/incarnations"));
      Files.delete(directory.resolve("c/groups/incarnations"));
      cluster.startNodes("a", "b", "c");
      assertThat(cluster.fatalErrors.poll(30, TimeUnit.SECONDS))
          .hasMessageContaining("was replaced");
      cluster.stopNodes("b");
      assertThatThrownBy(() -> cluster.readShard(Duration.ofMillis(2_500)))
          .as("a read from the old machine and c")
          .hasCauseInstanceOf(TimeoutException.class);

      cluster.stopNodes("a");
      DurableFiles.deleteRecursively(directory.resolve("a"));
      cluster.startNodes("a", "b");
      cluster.waitUntilReady();
      cluster.stopNodes("c");
      cluster.appendElements(1);
    }
  }

  @Test
  void emptyNodeWithTheNameOfARunningOneDoesNotReplaceIt() throws Exception {
    try (StoreFixture cluster = new StoreFixture(directory, 1, "a", "b", "c")) {
      cluster.startNodes("a", "b", "c");
      cluster.appendElements(5);
      cluster.waitUntilReady();
      List<ReplicaId> voters =
          cluster.nodes.get("a").listReplicas().getFirst().configuration().voters();
      startReplacement(cluster);
      cluster.waitUntil(cluster.nodes.get("replacement")::isSuperseded);
      cluster.stopNodes("b");
      cluster.appendElements(5);
      assertThat(cluster.getConfiguration(0)).isEqualTo(new GroupConfiguration(voters, List.of()));
    }
  }

  @Test
  void originalOfACopiedDirectoryVotesOnlyAfterTheCopyHasStopped() throws Exception {
    try (StoreFixture cluster = new StoreFixture(directory, 1, "a", "b", "c")) {
      cluster.startNodes("a", "b", "c");
      cluster.appendElements(5);
      cluster.waitUntilReady();
      cluster.stopNodes("a");
      cluster.copyDirectory("a", "replacement");
      Map<String, String> addresses = startReplacement(cluster);
      cluster.waitUntilReady();

      cluster.startNodes("a");
      // The restarted node connects to the old address.
      cluster.stopNodes("c");
      cluster.startNodes("c");
      cluster.waitUntil(() -> cluster.nodes.get("c").isReady());
      cluster.appendElements(5);
      cluster.waitUntil(cluster.nodes.get("a")::isSuperseded);
      try (StoreMaintenance maintenance =
          new StoreMaintenance(
              cluster.network,
              List.copyOf(cluster.addresses.values()),
              StoreFixture.TIMEOUT,
              _ -> {})) {
        assertThatThrownBy(() -> maintenance.removeNode("c"))
            .hasMessageContaining("would leave 2 running");
      }
      cluster.waitUntil(() -> readAnnouncedAddresses(cluster, "a").contains(addresses.get("a")));
      cluster.stopNodes("replacement", "b");
      assertThatThrownBy(() -> cluster.readShard(Duration.ofMillis(2_500)))
          .as("a read from the old machine and c")
          .hasCauseInstanceOf(TimeoutException.class);

      cluster.startNodes("b");
      cluster.waitUntilReady();
      cluster.stopNodes("c");
      cluster.appendElements(1);
    }
  }

  @Test
  void supersededProcessClosesItsReplicasUntilItsSuccessorHasStopped() throws Exception {
    try (StoreFixture cluster = new StoreFixture(directory, 1, "a", "b", "c")) {
      cluster.startNodes("a", "b", "c");
      cluster.appendElements(5);
      cluster.waitUntilReady();
      String name = cluster.findLeaderName(0).orElseThrow();
      String peerName = name.equals("a") ? "b" : "a";
      StoreNode node = cluster.nodes.get(name);

      try (NettyEventLoop loop = new NettyEventLoop("successor")) {
        PeerTransport successor =
            new PeerTransport(
                loop,
                cluster.network,
                new FakeProcess(name, cluster.addresses.get(name), HIGHEST_NUMBER));
        cluster.waitUntil(
            () -> {
              loop.execute(
                  () ->
                      successor.maintainConnections(
                          Map.of(peerName, cluster.addresses.get(peerName))));
              return node.listReplicas().isEmpty();
            });
        cluster.waitUntil(() -> !node.isReady());
        cluster.appendElements(5);
      }

      cluster.waitUntilReady();
      cluster.stopNodes(peerName);
      cluster.appendElements(1);
      assertThat(node.listReplicas()).hasSize(2);
    }
  }

  @Test
  void restartedNodeStillRefusesSupersededProcess() throws Exception {
    try (StoreFixture cluster = new StoreFixture(directory, 1, "a", "b", "c");
        NettyEventLoop loop = new NettyEventLoop("processes")) {
      cluster.startNodes("a", "b", "c");
      cluster.appendElements(1);
      cluster.waitUntilReady();
      cluster.stopNodes("a", "b", "c");
      cluster.startNodes("b");

      for (long number : List.of(1L, HIGHEST_NUMBER)) {
        PeerTransport process =
            new PeerTransport(
                loop, cluster.network, new FakeProcess("a", cluster.addresses.get("a"), number));
        boolean isAnswered =
            Polling.waitUntil(
                number == 1 ? Duration.ofSeconds(1) : StoreFixture.TIMEOUT,
                Duration.ofMillis(50),
                () -> isRecoveryQueryAnswered(cluster, process));
        assertThat(isAnswered)
            .as("a recovery query of incarnation %d", number)
            .isEqualTo(number != 1);
      }
    }
  }

  /** With five replicas, a leader that the new process cannot reach hears of it only this way. */
  @Test
  void nodeNamesALaterProcessAheadOfItsNextResponse() throws Exception {
    try (StoreFixture cluster = new StoreFixture(directory, 1, "a", "b", "c");
        NettyEventLoop loop = new NettyEventLoop("processes")) {
      cluster.startNodes("a", "b", "c");
      cluster.waitUntilReady();
      cluster.stopNodes("a", "c");
      // Node b cannot dial this process, so its periodic statuses do not reach it.
      FakeProcess witness = new FakeProcess("c", cluster.addresses.get("c"), HIGHEST_NUMBER);
      PeerTransport witnessTransport = new PeerTransport(loop, cluster.network, witness);
      awaitRecoveryReport(cluster, witnessTransport);
      awaitRecoveryReport(
          cluster,
          new PeerTransport(
              loop,
              cluster.network,
              new FakeProcess("a", cluster.addresses.get("a"), HIGHEST_NUMBER)));

      awaitRecoveryReport(cluster, witnessTransport);
      assertThat(witness.statuses().getLast().incarnations())
          .anyMatch(
              process -> process.nodeName().equals("a") && process.number() == HIGHEST_NUMBER);
    }
  }

  private static void awaitRecoveryReport(StoreFixture cluster, PeerTransport process)
      throws Exception {
    cluster.waitUntil(() -> isRecoveryQueryAnswered(cluster, process));
  }

  private static boolean isRecoveryQueryAnswered(StoreFixture cluster, PeerTransport process) {
    CompletableFuture<Message> response = new CompletableFuture<>();
    process
        .getLoop()
        .execute(() -> process.maintainConnections(Map.of("b", cluster.addresses.get("b"))));
    process.sendRequest("b", 0, Empty.getDefaultInstance(), response::complete);
    return response.join() instanceof BytesValue;
  }

  /** Returns the addresses that a worker gets from the first node that it connects to. */
  private static List<String> readAnnouncedAddresses(StoreFixture cluster, String name)
      throws Exception {
    CompletableFuture<List<String>> addresses = new CompletableFuture<>();
    try (NettyEventLoop loop = new NettyEventLoop("worker")) {
      ClusterRouter router =
          new ClusterRouter(loop, cluster.network, List.of(cluster.addresses.get(name)));
      router.start(
          welcome -> {
            addresses.complete(welcome.storeAddresses());
            router.close();
            return null;
          });
      return addresses.get(StoreFixture.TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }
  }

  /** A process that has taken {@code name} with {@code number}. */
  private record FakeProcess(String name, String address, long number, List<NodeStatus> statuses)
      implements PeerTransport.Handler {

    FakeProcess(String name, String address, long number) {
      this(name, address, number, new CopyOnWriteArrayList<>());
    }

    @Override
    public NodeStatus getLocalStatus() {
      return new NodeStatus(
          "test",
          ShardMap.createProvisional(1),
          name,
          address,
          true,
          false,
          false,
          System.currentTimeMillis(),
          Reachability.NONE,
          List.of(),
          List.of(),
          null,
          false,
          number,
          List.of(new Incarnation(name, number, false)),
          HIGHEST_NUMBER,
          List.of(),
          ShardCatalog.createInitial(ShardMap.createUniform(1, true)),
          0,
          0,
          0,
          false);
    }

    @Override
    public boolean acceptStatus(NodeStatus status) {
      statuses.add(status);
      return true;
    }

    @Override
    public boolean isLatestIncarnation(NodeStatus status) {
      return true;
    }

    @Override
    public void handleRequest(int groupId, Message request, Consumer<Message> responder) {
      throw new AssertionError("No node connects to this process");
    }
  }
}
