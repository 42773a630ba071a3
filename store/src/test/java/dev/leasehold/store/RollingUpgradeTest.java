package dev.leasehold.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.leasehold.protocol.FormatVersions;
import dev.leasehold.protocol.control.ControlChange;
import dev.leasehold.protocol.control.NodeCommand;
import dev.leasehold.protocol.control.NodeInfo;
import dev.leasehold.protocol.control.NodeResult;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.control.NodeStatistics;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.control.ControlClient;
import dev.leasehold.transport.control.NodeAgent;
import dev.leasehold.transport.machine.Polling;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import dev.leasehold.transport.netty.NodeCredentials;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Replaces nodes one at a time by those of a simulated later program, which supports one more
 * format version. Sockets, files and state machines are real; the worker only registers.
 */
class RollingUpgradeTest {
  private static final int OLD_VERSION = FormatVersions.LATEST_VERSION;
  private static final int NEW_VERSION = OLD_VERSION + 1;

  /** Long enough for the control leader to update its registry and then activate a format. */
  private static final Duration ACTIVATION_WINDOW = Duration.ofMillis(2_500);

  private final NodeCredentials credentials = NodeCredentials.createEphemeral();
  private final NettyEventLoop loop = new NettyEventLoop("control");
  private final Map<String, ControlClient> clients = new TreeMap<>();
  private final Map<String, FormatVersions> versions = new TreeMap<>();
  private StoreFixture cluster;
  private int changeCount;

  private record Agent(NodeInfo info) implements NodeAgent {
    @Override
    public NodeInfo getInfo() {
      return info;
    }

    @Override
    public NodeStatistics sampleStatistics() {
      return new NodeStatistics(true, false, 0, 0, 0, Map.of(), Map.of());
    }

    @Override
    public CompletableFuture<NodeResult> executeCommand(NodeCommand command) {
      return CompletableFuture.completedFuture(new NodeResult.Done());
    }
  }

  @BeforeEach
  void createCluster(@TempDir Path directory) throws IOException {
    cluster = new StoreFixture(directory, 1, "a", "b", "c");
  }

  @AfterEach
  void closeCluster() {
    clients.values().forEach(ControlClient::close);
    loop.close();
    cluster.close();
  }

  @Test
  void switchesFormatOnlyOnceEveryNodeSupportsIt() throws Exception {
    // The fixture's router has other credentials.
    cluster.router.close();
    for (String name : List.of("a", "b", "c", "worker")) {
      startNode(name, name.equals("a") ? NEW_VERSION : OLD_VERSION);
    }
    assertThat(commitChange().getFormatVersion()).isEqualTo(OLD_VERSION);

    stopNode("b");
    startNode("b", NEW_VERSION);
    cluster.waitUntilReady();
    stopNode("worker");
    startNode("worker", NEW_VERSION);
    stopNode("c");
    assertFormatStays("a stopped store node is old");

    stopNode("worker");
    startNode("worker", OLD_VERSION);
    commitChange();
    startNode("c", NEW_VERSION);
    assertFormatStays("a worker was downgraded");

    stopNode("worker");
    startNode("worker", NEW_VERSION);
    cluster.waitUntil(
        () -> versions.values().stream().allMatch(node -> node.getActiveVersion() == NEW_VERSION));
    assertThat(commitChange().getFormatVersion()).isEqualTo(NEW_VERSION);

    stopNode("a");
    assertThatThrownBy(() -> startNode("a", OLD_VERSION))
        .hasMessageContainingAll("has format version " + NEW_VERSION, "upgrade Leasehold");
    assertThat(canConnect("b", OLD_VERSION)).isFalse();
    assertThat(canConnect("b", NEW_VERSION)).isTrue();
  }

  private void assertFormatStays(String reason) throws Exception {
    assertThat(
            Polling.waitUntil(
                ACTIVATION_WINDOW,
                Duration.ofMillis(200),
                () -> commitChange().getFormatVersion() != OLD_VERSION))
        .as("activated although " + reason)
        .isFalse();
  }

  /** Commits in the control group and the shard, and returns the shard's settings. */
  private WorldSettings commitChange() throws Exception {
    cluster.waitUntilReady();
    ControlClient client = clients.get("worker");
    client
        .applyChange(new ControlChange.SetMethodDisabled("orc.method" + ++changeCount, true))
        .get();
    var status =
        (ShardResponse.Status)
            client
                .getRouter()
                .sendShardRequest(0, new ShardRequest.GetStatus(), StoreFixture.TIMEOUT)
                .get();
    assertThat(status.settings().disabledMethods()).hasSize(changeCount);
    return status.settings();
  }

  private void startNode(String name, int latestVersion) throws IOException {
    NettyNetwork network = createNetwork(latestVersion);
    String address = cluster.addresses.get(name);
    StoreNode store =
        address == null
            ? null
            : StoreNode.start(
                cluster.createConfig(name, "test", true),
                network,
                new SimpleMeterRegistry(),
                cluster.fatalErrors::add);
    ControlClient client =
        new ControlClient(
            new ClusterRouter(loop, network, List.copyOf(cluster.addresses.values())));
    if (store != null) {
      cluster.nodes.put(name, store);
      versions.put(name, network.getFormatVersions());
      client.watchConfiguration(
          configuration -> {
            try {
              store.raiseFormatVersion(configuration.settings().getFormatVersion());
            } catch (IOException error) {
              cluster.fatalErrors.add(error);
            }
          });
    }
    client.start();
    NodeRole role = store == null ? NodeRole.WORKER : NodeRole.STORE;
    client.registerNode(
        new Agent(new NodeInfo(name, role, "", 1, address, null, null, List.of(), latestVersion)));
    clients.put(name, client);
  }

  private void stopNode(String name) {
    clients.remove(name).close();
    if (cluster.nodes.containsKey(name)) {
      cluster.stopNodes(name);
    }
  }

  private NettyNetwork createNetwork(int latestVersion) {
    return new NettyNetwork(credentials, false, Map.of(), new FormatVersions(latestVersion));
  }

  private boolean canConnect(String name, int latestVersion) throws Exception {
    CompletableFuture<Boolean> isOpened = new CompletableFuture<>();
    createNetwork(latestVersion)
        .connect(
            cluster.addresses.get(name),
            loop,
            new Connection.Listener() {
              @Override
              public void onOpened(Connection connection) {
                isOpened.complete(true);
              }

              @Override
              public void onFrame(byte[] frame) {}

              @Override
              public void onClosed() {
                isOpened.complete(false);
              }
            });
    return isOpened.get(30, TimeUnit.SECONDS);
  }
}
