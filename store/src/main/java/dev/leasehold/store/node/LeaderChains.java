package dev.leasehold.store.node;

import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.ReplicaStatus;
import java.util.List;

/**
 * Finds the chains of transfers that even out leaderships where no single transfer does: a node
 * hands a shard to one that leads one fewer, which passes another on, until a node with two fewer
 * is reached. Each node makes only its own transfer, after which the next one sees a shorter chain.
 */
final class LeaderChains {
  private LeaderChains() {}

  /** Returns the nodes with which the shortest chains from {@code leader} continue. */
  static List<NodeStatus> findNextNodes(NodeStatus leader, List<NodeStatus> nodes) {
    long ledCount = countLedShards(leader);
    List<NodeStatus> level =
        nodes.stream().filter(node -> countLedShards(node) <= ledCount - 2).toList();
    List<NodeStatus> unvisited =
        nodes.stream().filter(node -> countLedShards(node) == ledCount - 1).toList();
    while (!level.isEmpty() && !canTransferToAny(leader, level)) {
      List<NodeStatus> previousLevel = level;
      level = unvisited.stream().filter(node -> canTransferToAny(node, previousLevel)).toList();
      unvisited =
          unvisited.stream().filter(node -> !canTransferToAny(node, previousLevel)).toList();
    }
    return level;
  }

  static long countLedShards(NodeStatus node) {
    return node.replicas().stream().filter(LeaderChains::isShardLeader).count();
  }

  private static boolean isShardLeader(ReplicaStatus replica) {
    return replica.isLeader() && replica.groupId() != Frame.CONTROL_GROUP_ID;
  }

  private static boolean canTransferToAny(NodeStatus leader, List<NodeStatus> successors) {
    return leader.replicas().stream()
        .filter(LeaderChains::isShardLeader)
        .anyMatch(
            led ->
                successors.stream()
                    .anyMatch(
                        successor ->
                            led.configuration().voters().contains(successor.getReplicaId())
                                && LeaderPolicy.acceptsBalancing(
                                    led.groupId(), leader, successor)));
  }
}
