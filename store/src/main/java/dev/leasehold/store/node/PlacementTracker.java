package dev.leasehold.store.node;

import dev.leasehold.store.peer.GroupConfiguration;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.peer.StoreMember;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps the {@link ReplicaPlacement} in step with the members and with the configurations in their
 * statuses. Runs on the transport's loop.
 */
final class PlacementTracker {
  /** A node that has been down this long is not just restarting. */
  private static final long LOST_NODE_NANOS = 20_000_000_000L;

  private final Map<Integer, GroupConfiguration> configurations = new HashMap<>();

  /** The time at which each node that is down was first missed. */
  private final Map<String, Long> outageStartNanos = new HashMap<>();

  private volatile ReplicaPlacement placement;
  private long lastOutageNanos;

  PlacementTracker(List<Integer> groupIds, long nowNanos) {
    lastOutageNanos = nowNanos;
    placement = new ReplicaPlacement(groupIds, List.of());
  }

  /** Thread-safe. */
  ReplicaPlacement getPlacement() {
    return placement;
  }

  /** Takes the configurations of groups whose leader this node has not heard from yet. */
  void addMissingConfigurations(NodeStatus node) {
    for (ReplicaStatus replica : node.replicas()) {
      if (!replica.configuration().voters().isEmpty()) {
        configurations.putIfAbsent(replica.groupId(), replica.configuration());
      }
    }
  }

  /** {@code nodes} are the running ones, including the local node. */
  void updatePlacement(
      List<Integer> groupIds, List<StoreMember> members, List<NodeStatus> nodes, long nowNanos) {
    nodes.forEach(this::addMissingConfigurations);
    for (int groupId : groupIds) {
      ReplicaStatus leader = ReplicaStatus.findLeader(nodes, groupId);
      if (leader != null) {
        configurations.put(groupId, leader.configuration());
      }
    }
    Set<String> stoppedNames = new HashSet<>(members.stream().map(StoreMember::name).toList());
    nodes.forEach(node -> stoppedNames.remove(node.name()));
    if (members.stream()
        .anyMatch(member -> !member.isRemoved() && stoppedNames.contains(member.name()))) {
      lastOutageNanos = nowNanos;
    }
    outageStartNanos.keySet().retainAll(stoppedNames);
    stoppedNames.forEach(name -> outageStartNanos.putIfAbsent(name, nowNanos));
    ReplicaPlacement.Inputs inputs =
        new ReplicaPlacement.Inputs(
            groupIds,
            members,
            Map.copyOf(configurations),
            stoppedNames,
            nodes.stream()
                .filter(node -> node.disk() != null && node.disk().isLow())
                .map(NodeStatus::name)
                .collect(Collectors.toSet()));
    if (!inputs.equals(placement.getInputs())) {
      placement = new ReplicaPlacement(inputs);
    }
  }

  /** Forgets the configuration of a deleted group, or of an earlier one with a new group's ID. */
  void forgetGroup(int groupId) {
    configurations.remove(groupId);
  }

  /** Returns whether a node has reported where the group's replicas are. */
  boolean hasConfiguration(int groupId) {
    return configurations.containsKey(groupId);
  }

  /** Returns whether all members have been running for longer than opening a replica takes. */
  boolean haveAllMembersReported(long nowNanos) {
    return nowNanos - lastOutageNanos > LOST_NODE_NANOS;
  }

  Set<String> listLostNames(long nowNanos) {
    return outageStartNanos.entrySet().stream()
        .filter(outage -> nowNanos - outage.getValue() > LOST_NODE_NANOS)
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
