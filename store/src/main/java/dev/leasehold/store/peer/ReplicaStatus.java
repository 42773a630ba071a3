package dev.leasehold.store.peer;

import dev.leasehold.protocol.shard.LinkMessage;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One replica's state as of a node's last status message.
 *
 * @param lagMillis it has stored and applied the entries that were committed this long ago
 * @param hasResigned whether it recently gave up leadership and should not be offered it
 * @param configuration the latest one that the replica knows, which may be uncommitted
 * @param isChangingConfiguration whether it leads, and has a configuration change in progress
 */
public record ReplicaStatus(
    int groupId,
    long term,
    boolean isLeader,
    long lagMillis,
    boolean hasResigned,
    long lastIndex,
    GroupConfiguration configuration,
    boolean isChangingConfiguration) {
  private static final long MAX_CURRENT_LAG_MILLIS = 1_500;

  /** Returns whether this is a leader whose {@link #configuration} is not being changed. */
  public boolean isStableLeader() {
    return isLeader && !isChangingConfiguration;
  }

  /** Returns whether the group has replaced the voter {@code id} by a later data directory. */
  public boolean hasReplacedVoter(ReplicaId id) {
    return !isChangingConfiguration
        && configuration.oldVoters().isEmpty()
        && configuration.voters().stream()
            .anyMatch(voter -> voter.conflictsWith(id) && voter.directoryId() > id.directoryId());
  }

  public boolean isCurrent() {
    return lagMillis < MAX_CURRENT_LAG_MILLIS;
  }

  /**
   * Returns what {@code local} tells its clients of the replicas that it and {@code peers} have.
   */
  public static LinkMessage.ReplicaLocations locateReplicas(
      PeerMessage.NodeStatus local, List<PeerMessage.NodeStatus> peers) {
    Map<String, List<Integer>> groupIdsByAddress = new TreeMap<>();
    peers.forEach(peer -> groupIdsByAddress.put(peer.address(), listGroupIds(peer)));
    return new LinkMessage.ReplicaLocations(listGroupIds(local), groupIdsByAddress);
  }

  private static List<Integer> listGroupIds(PeerMessage.NodeStatus node) {
    return node.replicas().stream().map(ReplicaStatus::groupId).toList();
  }

  /**
   * Returns the replica among {@code nodes} that leads the group in the highest term, if any does.
   */
  public static @Nullable ReplicaStatus findLeader(
      List<PeerMessage.NodeStatus> nodes, int groupId) {
    return nodes.stream()
        .map(node -> node.findReplica(groupId))
        .filter(Objects::nonNull)
        .filter(ReplicaStatus::isLeader)
        .max(Comparator.comparingLong(ReplicaStatus::term))
        .orElse(null);
  }
}
