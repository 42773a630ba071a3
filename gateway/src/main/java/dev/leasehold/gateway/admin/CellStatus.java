package dev.leasehold.gateway.admin;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.protocol.control.CellAssignment;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.NodeInfo;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** Adds to the cluster's status which workers serve which shards, and in which zones. */
final class CellStatus {
  private final CellAssignment assignment;
  private final Map<String, String> zonesByNode = new HashMap<>();
  private final Map<String, Set<Integer>> shardIdsByWorker = new HashMap<>();

  CellStatus(ControlResponse.Nodes registry) {
    assignment = registry.cells();
    for (ControlResponse.NodeStatus status : registry.nodes()) {
      String zone = status.node().zone();
      if (zone != null) {
        zonesByNode.put(status.node().name(), zone);
      }
    }
  }

  /** {@code cell} is the assignment. {@code workers} are registered now, substitutes included. */
  void describeShard(ObjectNode row, int shardId, ShardResponse response) {
    assignment.listCell(shardId).forEach(row.putArray("cell")::add);
    if (response instanceof ShardResponse.Status shard) {
      Set<String> names = new TreeSet<>();
      shard.registrations().forEach(registration -> names.add(registration.workerName()));
      names.forEach(row.putArray("workers")::add);
      Map<String, Integer> countsByZone = new TreeMap<>();
      for (String name : names) {
        shardIdsByWorker.computeIfAbsent(name, _ -> new TreeSet<>()).add(shardId);
        if (zonesByNode.containsKey(name)) {
          countsByZone.merge(zonesByNode.get(name), 1, Integer::sum);
        }
      }
      countsByZone.forEach(row.putObject("workerCountsByZone")::put);
    }
  }

  /** Lists a worker's served shards, or a store node's replicas. Describe the shards first. */
  void describeNode(ObjectNode row, NodeInfo node) {
    ArrayNode shardIds = row.putArray("shards");
    shardIdsByWorker.getOrDefault(node.name(), Set.of()).forEach(shardIds::add);
    node.replicaGroupIds().stream()
        .filter(id -> id != Frame.CONTROL_GROUP_ID)
        .forEach(shardIds::add);
  }
}
