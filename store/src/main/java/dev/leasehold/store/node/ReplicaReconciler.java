package dev.leasehold.store.node;

import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.PeerTransport;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.replication.Replica;
import dev.leasehold.store.replication.ReplicaLeadership;
import dev.leasehold.transport.netty.NettyEventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves this node's replicas and leaderships toward the {@link ReplicaPlacement}, and away from
 * this node while it drains or its disk is slow. Methods run on the transport's loop unless stated
 * otherwise.
 */
final class ReplicaReconciler {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaReconciler.class);
  private static final long SLOW_DISK_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(60);
  private static final long DELETION_DELAY_NANOS = 1_000_000_000L;

  /** Keeps a successor that cannot win an election from interrupting its group all the time. */
  private static final long TRANSFER_RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * A peer may offer leadership until this node's status tells it of the drain, and its own status
   * may be one interval old. A handover therefore counts only once it has lasted this long.
   */
  private static final long HANDOVER_CONFIRMATION_NANOS = 2 * NodeCoordinator.READY_INTERVAL_NANOS;

  private final String nodeName;
  private final PeerTransport transport;
  private final NettyEventLoop loop;
  private final Map<Integer, Long> nextTransferNanos = new HashMap<>();
  private long refuseLeadershipUntilNanos = System.nanoTime();
  private long handedOverSinceNanos = System.nanoTime();
  private ReplicaPlacement placement;
  private volatile boolean isDraining;
  private volatile boolean isDrained;

  ReplicaReconciler(String nodeName, PeerTransport transport, ReplicaPlacement placement) {
    this.nodeName = nodeName;
    this.transport = transport;
    this.placement = placement;
    loop = transport.getLoop();
  }

  ReplicaPlacement getPlacement() {
    return placement;
  }

  void setPlacement(ReplicaPlacement newPlacement) {
    placement = newPlacement;
    nextTransferNanos.clear();
  }

  /** Thread-safe. */
  void startDraining() {
    isDraining = true;
  }

  boolean isDraining() {
    return isDraining;
  }

  /** Thread-safe. */
  boolean isDrained() {
    return isDrained;
  }

  boolean acceptsLeadership() {
    return !isDraining && loop.getNanoTime() - refuseLeadershipUntilNanos >= 0;
  }

  void maintainReplica(ReplicaSupervisor supervisor, Set<String> peerNames) {
    int groupId = supervisor.getGroupId();
    boolean isTarget = placement.getReplicaNames(groupId).contains(nodeName);
    if (isTarget) {
      supervisor.assignReplica();
    }
    supervisor.runMaintenance(peerNames);
    Replica replica = supervisor.getReplica();
    if (replica == null) {
      return;
    }
    ReplicaStatus status = replica.getStatus();
    if (!status.isLeader()) {
      // A new leader first waits for its predecessor's status, which tells whether it resigned.
      nextTransferNanos.merge(
          groupId,
          loop.getNanoTime() + 3 * NodeCoordinator.READY_INTERVAL_NANOS,
          (first, second) -> first - second > 0 ? first : second);
    }
    if (!status.voters().isEmpty()) {
      rebalanceGroup(replica.getLeadership(), status);
    } else if (!isTarget && supervisor.getIdleNanos() > DELETION_DELAY_NANOS) {
      ReplicaStatus leader = transport.findLeader(groupId);
      if (leader != null
          && leader.term() >= status.term()
          && !leader.voters().isEmpty()
          && !leader.voters().contains(nodeName)) {
        supervisor.deleteReplica();
      }
    }
  }

  void updateDrainState(List<ReplicaStatus> replicas) {
    long nowNanos = loop.getNanoTime();
    if (!isDraining || !replicas.stream().allMatch(this::isHandedOver)) {
      handedOverSinceNanos = nowNanos;
    }
    isDrained = nowNanos - handedOverSinceNanos >= HANDOVER_CONFIRMATION_NANOS;
  }

  /**
   * Returns whether the group's running replicas on other nodes are up to date and have a leader. A
   * peer that has just restarted needs this node's report to pass its recovery gate, and this
   * node's acknowledgements until it has caught up.
   */
  private boolean isHandedOver(ReplicaStatus local) {
    int groupId = local.groupId();
    List<NodeStatus> remainingPeers =
        transport.listStatuses().stream()
            .filter(
                peer ->
                    peer.acceptsLeadership()
                        && placement.getReplicaNames(groupId).contains(peer.name()))
            .toList();
    return remainingPeers.isEmpty()
        || (!local.isLeader()
            && transport.findLeader(groupId) != null
            && remainingPeers.stream().allMatch(peer -> peer.hasCurrentReplica(groupId)));
  }

  private void rebalanceGroup(ReplicaLeadership leader, ReplicaStatus status) {
    int groupId = status.groupId();
    long nowNanos = loop.getNanoTime();
    if (leader.isDiskSlow() && acceptsLeadership()) {
      LOGGER.warn(
          "The log of group {} has not been synced for 2 s; this node gives up its leaderships for 60 s",
          groupId);
      refuseLeadershipUntilNanos = nowNanos + SLOW_DISK_PENALTY_NANOS;
    }
    if (!acceptsLeadership()) {
      leader.transferLeadership(findPreferredSuccessor(leader, groupId));
      return;
    }
    switch (RebalancingStep.chooseStep(
        nodeName,
        status.voters(),
        placement.getReplicaNames(groupId),
        name -> transport.findStatus(name) != null,
        name -> transport.hasCurrentReplica(name, groupId))) {
      case RebalancingStep.None _ -> {}
      case RebalancingStep.ChangeVoters change -> leader.changeVoters(change.voters());
      case RebalancingStep.TransferLeadership transfer -> {
        String successorName = findPreferredSuccessor(leader, groupId);
        if (nowNanos - nextTransferNanos.getOrDefault(groupId, nowNanos) >= 0
            && (transfer.successorName() == null || successorName != null)) {
          nextTransferNanos.put(groupId, nowNanos + TRANSFER_RETRY_NANOS);
          leader.transferLeadership(successorName);
        }
      }
    }
  }

  /**
   * Returns the group's preferred leader if it can take over now. Any other successor would
   * transfer the leadership again, and each transfer interrupts the group.
   */
  private @Nullable String findPreferredSuccessor(ReplicaLeadership leader, int groupId) {
    return placement.getReplicaNames(groupId).stream()
        .findFirst()
        .filter(name -> leader.findSuccessors().contains(name) && !leader.hasPeerResigned(name))
        .orElse(null);
  }
}
