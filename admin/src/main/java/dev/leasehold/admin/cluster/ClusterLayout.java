package dev.leasehold.admin.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.admin.PrivateFiles;
import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.transport.machine.Ports;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** The settings of a local cluster, saved as {@code cluster.json} in its data directory. */
record ClusterLayout(
    int formatVersion,
    String clusterId,
    int shardCount,
    List<LocalNode> nodes,
    int removedStoreCount,
    @Nullable String gameDirectory) {
  private static final int FORMAT_VERSION = 1;
  private static final ObjectMapper JSON = new ObjectMapper();

  /**
   * Assigns consecutive ports: to gateways, workers and then store nodes. A {@code firstPort} of 0
   * selects a free range.
   */
  static ClusterLayout create(ClusterSize size, int firstPort) {
    int portCount = size.gatewayCount() + size.workerCount() + 2 * size.storeCount();
    if (firstPort < 0 || firstPort + portCount > 65_536) {
      throw new IllegalArgumentException(
          "port (%d) must be between 0 and %d".formatted(firstPort, 65_536 - portCount));
    }
    int port = firstPort == 0 ? Ports.reserveRange(portCount) : firstPort;
    List<LocalNode> nodes = new ArrayList<>();
    for (int number = 1; number <= size.gatewayCount(); number++, port++) {
      nodes.add(new LocalNode("gateway-" + number, NodeRole.GATEWAY, port, port));
    }
    for (int number = 1; number <= size.workerCount(); number++, port++) {
      nodes.add(new LocalNode("worker-" + number, NodeRole.WORKER, port, port));
    }
    for (int number = 1; number <= size.storeCount(); number++, port += 2) {
      nodes.add(new LocalNode("store-" + number, NodeRole.STORE, port, port + 1));
    }
    return new ClusterLayout(
        FORMAT_VERSION,
        UUID.randomUUID().toString(),
        size.shardCount(),
        List.copyOf(nodes),
        0,
        null);
  }

  static ClusterLayout read(Path file) throws IOException {
    JsonNode document = JSON.readTree(file.toFile());
    int version = document.path("formatVersion").asInt();
    if (version != FORMAT_VERSION) {
      throw new IOException(
          "%s has formatVersion %d, but this program reads only version %d"
              .formatted(file, version, FORMAT_VERSION));
    }
    return JSON.treeToValue(document, ClusterLayout.class);
  }

  void write(Path file) throws IOException {
    PrivateFiles.write(file, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(this));
  }

  List<LocalNode> listNodes(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  /** Returns this layout with one more node, which is last and uses the next free ports. */
  ClusterLayout addNode(NodeRole role) {
    int port = Ports.findFreeAfter(nodes.getLast().httpPort());
    int httpPort = role == NodeRole.STORE ? Ports.findFreeAfter(port) : port;
    int usedNameCount = listNodes(role).size() + (role == NodeRole.STORE ? removedStoreCount : 0);
    String name = role.getLabel() + "-" + (usedNameCount + 1);
    List<LocalNode> extended = new ArrayList<>(nodes);
    extended.add(new LocalNode(name, role, port, httpPort));
    return withNodes(extended);
  }

  ClusterLayout withNodes(List<LocalNode> newNodes) {
    return new ClusterLayout(
        formatVersion,
        clusterId,
        shardCount,
        List.copyOf(newNodes),
        removedStoreCount,
        gameDirectory);
  }

  ClusterLayout withGameDirectory(@Nullable String directory) {
    return new ClusterLayout(
        formatVersion, clusterId, shardCount, nodes, removedStoreCount, directory);
  }

  ClusterLayout removeStore(LocalNode store) {
    List<LocalNode> remaining = nodes.stream().filter(node -> !node.equals(store)).toList();
    return new ClusterLayout(
        formatVersion, clusterId, shardCount, remaining, removedStoreCount + 1, gameDirectory);
  }
}
