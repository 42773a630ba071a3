package dev.leasehold.benchmark.access;

import dev.leasehold.admin.cluster.LocalCluster;
import dev.leasehold.admin.cluster.LocalNode;
import java.util.List;

/** Divides the nodes of each role of a local cluster among three zones, in rotation. */
public final class Zones {
  private static final int ZONE_COUNT = 3;

  private Zones() {}

  /** Tells the nodes that start afterwards their zones. */
  public static void assignZones(LocalCluster cluster) {
    cluster
        .getCommandLines()
        .setExtraArguments(node -> List.of("--zone=zone-" + getZone(cluster, node)));
  }

  public static List<String> listNodesInZoneOf(LocalCluster cluster, String nodeName) {
    int zone = getZone(cluster, cluster.getNode(nodeName));
    return cluster.getNodes().stream()
        .filter(node -> getZone(cluster, node) == zone)
        .map(LocalNode::name)
        .toList();
  }

  private static int getZone(LocalCluster cluster, LocalNode node) {
    return cluster.getNodes().stream()
            .filter(other -> other.role() == node.role())
            .toList()
            .indexOf(node)
        % ZONE_COUNT;
  }
}
