package dev.leasehold.testkit.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.control.ControlChange;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.StoreNode;
import dev.leasehold.store.StoreNodeConfig;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.control.ControlClient;
import dev.leasehold.transport.machine.Ports;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import dev.leasehold.transport.netty.NodeCredentials;
import dev.leasehold.worker.lease.LeaseRenewer;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Store nodes in this JVM with two shards, and one worker's control client, behind a proxy. */
class StorePartitionTest {
  private static final String WORKER = "worker";

  /** Twice the time after which balancing would move a leadership. */
  private static final long BALANCING_WINDOW_MILLIS = 1_600;

  @TempDir Path directory;
  private final PartitionProxy proxy = new PartitionProxy();
  private final NodeCredentials credentials = NodeCredentials.createEphemeral();
  private final Map<String, String> addresses = new TreeMap<>();
  private final Map<String, String> namesByAddress = new TreeMap<>();
  private final List<StoreNode> nodes = new ArrayList<>();
  private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
  private final NettyEventLoop loop = new NettyEventLoop(WORKER);
  private ControlClient control;
  private boolean areTicksPaused;

  private void startCluster(String... names) throws Exception {
    for (String name : names) {
      addresses.put(name, "127.0.0.1:" + Ports.reservePort());
      namesByAddress.put(addresses.get(name), name);
    }
    List<NettyNetwork> networks = Stream.of(names).map(this::createNetwork).toList();
    NettyNetwork workerNetwork = createNetwork(WORKER);
    for (int index = 0; index < names.length; index++) {
      String name = names[index];
      StoreNodeConfig config =
          new StoreNodeConfig(
              name, directory.resolve(name), "test", 2, addresses, addresses.get(name), null, true);
      nodes.add(
          StoreNode.start(
              config, networks.get(index), new SimpleMeterRegistry(), fatalErrors::add));
    }
    control =
        new ControlClient(new ClusterRouter(loop, workerNetwork, List.copyOf(addresses.values())));
    control.start();
    new LeaseRenewer(
            WORKER,
            NodeRole.WORKER,
            null,
            new ClusterRouter(
                loop,
                workerNetwork.selectService(NettyNetwork.LEASE_SERVICE_ID),
                List.copyOf(addresses.values())),
            new ClusterRouter(loop, workerNetwork, List.of()))
        .start();
    healAndWaitForBalance();
  }

  private NettyNetwork createNetwork(String clientName) {
    Map<String, String> proxyAddresses = new TreeMap<>();
    addresses.forEach(
        (name, address) ->
            proxyAddresses.put(
                address,
                "127.0.0.1:"
                    + proxy.getPort(
                        clientName, name, NettyNetwork.parseAddress(address).getPort())));
    return new NettyNetwork(credentials, false, proxyAddresses);
  }

  @AfterEach
  void stopCluster() throws IOException {
    loop.close();
    nodes.forEach(StoreNode::close);
    proxy.close();
    assertThat(fatalErrors).isEmpty();
  }

  /**
   * Returns the leaders of shard 0, shard 1 and the control group, as the worker knows them, or "".
   */
  private List<String> listLeaders() {
    return CompletableFuture.supplyAsync(
            () ->
                Stream.of(0, 1, Frame.CONTROL_GROUP_ID)
                    .map(control.getRouter()::getLeaderAddress)
                    .map(address -> address == null ? "" : namesByAddress.get(address))
                    .toList(),
            loop)
        .join();
  }

  /** Takes a deployment's path: from the worker to the control group, and on to every shard. */
  private void commitInAllGroups() {
    areTicksPaused = !areTicksPaused;
    control.applyChange(new ControlChange.SetTicksPaused(areTicksPaused)).join();
  }

  private void healAndWaitForBalance() throws Exception {
    proxy.unblockAll();
    Liveness.waitUntil(
        "the shards have distinct leaders",
        () ->
            nodes.stream().allMatch(StoreNode::isReady)
                && listLeaders().stream()
                        .limit(2)
                        .filter(name -> !name.isEmpty())
                        .distinct()
                        .count()
                    == 2);
    commitInAllGroups();
  }

  private void blockLink(String firstName, String secondName) {
    proxy.block(firstName, secondName);
    proxy.block(secondName, firstName);
  }

  @Test
  void movesLeadershipAwayFromNodeThatWorkersCannotReach() throws Exception {
    startCluster("a", "b", "c");
    for (boolean isReset : List.of(true, false)) {
      healAndWaitForBalance();
      String targetName = listLeaders().getFirst();
      if (isReset) {
        proxy.refuseConnections(WORKER, targetName);
      } else {
        proxy.block(targetName, WORKER);
      }

      Liveness.waitUntil(
          "other nodes lead all groups",
          () -> listLeaders().stream().noneMatch(Set.of(targetName, "")::contains));
      commitInAllGroups();
      Thread.sleep(BALANCING_WINDOW_MILLIS);

      assertThat(nodes.get("abc".indexOf(targetName)).listReplicas())
          .noneMatch(ReplicaStatus::isLeader);
    }
  }

  @Test
  void publishesSettingsDespiteFailedLinkBetweenLeaders() throws Exception {
    startCluster("a", "b", "c");
    List<String> leaders = listLeaders();
    String controlLeader = leaders.getLast();
    String shardLeader = leaders.get(leaders.getFirst().equals(controlLeader) ? 1 : 0);

    blockLink(controlLeader, shardLeader);
    commitInAllGroups();
    Thread.sleep(BALANCING_WINDOW_MILLIS);

    Liveness.waitUntil(
        "only one end of the link leads",
        () -> !listLeaders().containsAll(List.of(controlLeader, shardLeader)));
    commitInAllGroups();
  }

  @Test
  void replacesDisconnectedAndSilentLeaders() throws Exception {
    startCluster("a", "b", "c");
    String disconnectedName = listLeaders().getFirst();
    proxy.refuseConnections(WORKER, disconnectedName);
    for (String name : addresses.keySet()) {
      proxy.refuseConnections(name, disconnectedName);
      proxy.refuseConnections(disconnectedName, name);
    }
    commitInAllGroups();
    assertThat(listLeaders()).doesNotContain(disconnectedName);
    healAndWaitForBalance();

    String silentName = listLeaders().getLast();
    blockLink(WORKER, silentName);
    addresses.keySet().forEach(name -> blockLink(name, silentName));
    commitInAllGroups();
    assertThat(listLeaders().getLast()).isNotEqualTo(silentName);
  }
}
