package dev.leasehold.benchmark.store;

import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.transport.netty.NettyNetwork;
import dev.leasehold.transport.netty.NodeCredentials;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The store nodes under test.
 *
 * @param localNodes those whose threads can be measured, each named by its address
 */
public record StoreNodes(
    NettyNetwork network, List<String> addresses, List<TargetCluster.Node> localNodes) {

  /** Starts the store nodes of {@code cluster}, and none of its workers. */
  public static StoreNodes start(LocalCluster cluster) throws IOException, InterruptedException {
    for (LocalNode store : cluster.getStores()) {
      cluster.startNode(store.name());
    }
    List<TargetCluster.Node> nodes = new ArrayList<>();
    for (LocalNode store : cluster.getStores()) {
      cluster.waitUntilReady(store.name());
      nodes.add(
          new TargetCluster.Node(
              store.formatAddress(),
              NodeRole.STORE,
              cluster.getUrl(store),
              cluster.findProcess(store.name()).orElseThrow()));
    }
    return new StoreNodes(
        createNetwork(cluster.getCredentialsDirectory(), /* allowPlaintext= */ false),
        nodes.stream().map(TargetCluster.Node::name).toList(),
        nodes);
  }

  /** Uses nodes that are already running. */
  public static StoreNodes connect(
      List<String> addresses, Path credentialsDirectory, boolean allowPlaintext)
      throws IOException {
    NettyNetwork network = createNetwork(credentialsDirectory, allowPlaintext);
    addresses.forEach(network::resolveAddress);
    return new StoreNodes(network, addresses, List.of());
  }

  private static NettyNetwork createNetwork(Path credentialsDirectory, boolean allowPlaintext)
      throws IOException {
    return new NettyNetwork(NodeCredentials.load(credentialsDirectory), allowPlaintext, Map.of());
  }
}
