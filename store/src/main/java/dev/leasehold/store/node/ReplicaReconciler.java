package dev.leasehold.store.node;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.peer.GroupConfiguration;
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
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves this node's replicas toward the {@link ReplicaPlacement}. Moves its leaderships as the
 * {@link LeaderPolicy} says, and away from it while it drains or its disk is slow. Methods run on
 * the transport's loop unless stated otherwise.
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
  private static final long HANDOVER_CONFIRMATION_NANOS = 500_000_000L;

  private final String nodeName;
  private final PeerTransport transport;
  private final NettyEventLoop loop;
  private final PlacementTracker tracker;
  private final ProcessorMonitor processors;
  private final Map<Integer, TransferAttempt> lastTransfers = new HashMap<>();
  private final Map<Integer, SlownessHistory> slownessHistories = new HashMap<>();

  /** For each group with a reason for a transfer, the rounds for which it has had one. */
  private final Map<Integer, Integer> elapsedRounds = new HashMap<>();

  private long refuseLeadershipUntilNanos = System.nanoTime();
  private long handedOverSinceNanos = System.nanoTime();

  private volatile boolean isDraining;
  private volatile boolean isDrained;

  private record TransferAttempt(long term, long startNanos) {}

  ReplicaReconciler(
      String nodeName,
      PeerTransport transport,
      PlacementTracker tracker,
      ProcessorMonitor processors) {
    this.processors = processors;
    this.nodeName = nodeName;
    this.transport = transport;
    this.tracker = tracker;
    loop = transport.getLoop();
  }

  List<String> getTargetNames(int groupId) {
    return tracker.getPlacement().getReplicaNames(groupId);
  }

  /** Thread-safe. */
  void startDraining() {
    isDraining = true;
  }

  /** Thread-safe. */
  boolean isDrained() {
    return isDrained;
  }

  boolean acceptsLeadership() {
    return !isDraining && loop.getNanoTime() - refuseLeadershipUntilNanos >= 0;
  }

  /** A group that no member has gets empty replicas, whose recovery reports the loss. */
  void assignTargetReplica(ReplicaSupervisor supervisor) {
    int groupId = supervisor.getGroupId();
    if (getTargetNames(groupId).contains(nodeName)
        && (tracker.hasConfiguration(groupId)
            || tracker.haveAllMembersReported(loop.getNanoTime()))) {
      supervisor.assignReplica();
    }
  }

  void maintainReplica(ReplicaSupervisor supervisor, NodeStatus localNode, Set<String> peerNames) {
    int groupId = supervisor.getGroupId();
    boolean isTarget = getTargetNames(groupId).contains(nodeName);
    supervisor.runMaintenance(peerNames);
    Replica replica = supervisor.getReplica();
    ReplicaStatus status = localNode.findReplica(groupId);
    if (replica == null || status == null) {
      return;
    }
    List<NodeStatus> nodes = listNodes(localNode);
    LeaderPolicy policy =
        new LeaderPolicy(
            groupId,
            nodes.stream()
                .filter(
                    node ->
                        node.findReplica(groupId) != null
                            && status.configuration().voters().contains(node.getReplicaId()))
                .toList(),
            nodes,
            LeaderPolicy.Demand.measure(localNode, processors.isSaturated(groupId)));
    replica.getLeadership().setCandidateRanking(policy.rankNodes());
    if (status.isLeader()) {
      rebalanceGroup(replica.getLeadership(), localNode, status, policy);
      return;
    }
    elapsedRounds.remove(groupId);
    if (!isTarget && supervisor.getIdleNanos() > DELETION_DELAY_NANOS) {
      ReplicaStatus leader = transport.findLeader(groupId);
      if (leader != null
          && leader.term() >= status.term()
          && leader.isStableLeader()
          && !leader.configuration().includesNode(nodeName)) {
        supervisor.deleteReplica();
      }
    }
  }

  private List<NodeStatus> listNodes(NodeStatus localNode) {
    return Stream.concat(Stream.of(localNode), transport.listStatuses().stream()).toList();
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
                peer -> peer.acceptsLeadership() && getTargetNames(groupId).contains(peer.name()))
            .toList();
    return remainingPeers.isEmpty()
        || (!local.isLeader()
            && transport.findLeader(groupId) != null
            && remainingPeers.stream().allMatch(peer -> peer.hasReadyReplica(groupId)));
  }

  private void rebalanceGroup(
      ReplicaLeadership leader, NodeStatus localNode, ReplicaStatus status, LeaderPolicy policy) {
    int groupId = status.groupId();
    long nowNanos = loop.getNanoTime();
    if (leader.isDiskSlow() && acceptsLeadership()) {
      LOGGER.warn(
          "The log of group {} has not been synced for 2 s; this node gives up its leaderships for 60 s",
          groupId);
      refuseLeadershipUntilNanos = nowNanos + SLOW_DISK_PENALTY_NANOS;
    }
    if (!acceptsLeadership()) {
      leader.transferLeadership(null);
      return;
    }
    LeaderPolicy.Transfer transfer = policy.chooseTransfer(localNode, leader.findSuccessors());
    SlownessHistory history =
        slownessHistories.computeIfAbsent(groupId, _ -> new SlownessHistory());
    history.recordRound(status.term(), policy.hasAnyNodeResigned(), nowNanos);
    if (transfer != null && mayWait(transfer, policy, localNode)) {
      boolean isCausedByLoad =
          transfer.reason() == LeaderPolicy.Reason.SPEED
              && history.isCausedByLoad(requireNonNull(policy.findSymptom(localNode)), nowNanos);
      transfer = isCausedByLoad || leader.isRecovering() ? null : transfer;
    }
    // A transfer would make a learner's copy start again, which balance does not justify.
    boolean isAddingVoter =
        status.isChangingConfiguration()
            || status.configuration().learners().stream()
                .anyMatch(
                    learner ->
                        transport.isReachable(learner.nodeName())
                            && !transport.hasCurrentReplica(learner.nodeName(), groupId));
    if (transfer == null || (isAddingVoter && transfer.reason().isOptional())) {
      elapsedRounds.remove(groupId);
    } else if (isTransferAllowed(status)) {
      if (confirmTransfer(groupId, policy.countConfirmationRounds(localNode, transfer))) {
        LOGGER.info(
            "Transferring the leadership of group {} to {}, because {} ({})",
            groupId,
            transfer.successorName(),
            transfer.reason().description,
            policy.formatFigures());
        // A slow node also misses workers and leaders, which then becomes the reason.
        if (policy.findSymptom(localNode) != null) {
          leader.declineLeadership();
        }
        startTransfer(leader, status, transfer.successorName());
        if (transfer.reason().isOptional()) {
          // The other shards' decisions did not count this transfer.
          elapsedRounds.clear();
        }
      }
      return;
    }
    if (status.isChangingConfiguration()) {
      return;
    }
    GroupConfiguration next =
        createPlanner(localNode, status).planConfiguration(status.configuration());
    if (!next.voters().contains(localNode.getReplicaId())) {
      if (isTransferAllowed(status) && !leader.findSuccessors().isEmpty()) {
        startTransfer(leader, status, null);
      }
    } else if (!next.equals(status.configuration())) {
      leader.changeConfiguration(next);
    }
  }

  /** Returns whether the group is served without {@code transfer}, if more slowly. */
  private static boolean mayWait(
      LeaderPolicy.Transfer transfer, LeaderPolicy policy, NodeStatus localNode) {
    return transfer.reason().isOptional()
        || (transfer.reason() == LeaderPolicy.Reason.SPEED
            && requireNonNull(policy.findSymptom(localNode)).onsetNanos > 0);
  }

  private ConfigurationPlanner createPlanner(NodeStatus localNode, ReplicaStatus status) {
    int groupId = status.groupId();
    List<NodeStatus> nodes =
        listNodes(localNode).stream()
            .filter(
                node ->
                    node.hasJoined()
                        && (node.name().equals(nodeName) || transport.isReachable(node.name())))
            .toList();
    return new ConfigurationPlanner(
        localNode.getReplicaId(),
        getTargetNames(groupId),
        nodes.stream().collect(Collectors.toMap(NodeStatus::name, NodeStatus::getReplicaId)),
        nodes.stream()
            .filter(node -> node.hasCurrentReplica(groupId))
            .map(NodeStatus::getReplicaId)
            .collect(Collectors.toSet()),
        tracker.listLostNames(loop.getNanoTime()));
  }

  /** The random extra rounds keep two leaders from repeatedly moving at the same time. */
  private boolean confirmTransfer(int groupId, int minRoundCount) {
    int extraCount = groupId == Frame.CONTROL_GROUP_ID ? 0 : ThreadLocalRandom.current().nextInt(3);
    return elapsedRounds.merge(groupId, -extraCount, (rounds, _) -> rounds + 1) >= minRoundCount;
  }

  private boolean isTransferAllowed(ReplicaStatus status) {
    TransferAttempt last = lastTransfers.get(status.groupId());
    return last == null
        || last.term() != status.term()
        || loop.getNanoTime() - last.startNanos() > TRANSFER_RETRY_NANOS;
  }

  private void startTransfer(
      ReplicaLeadership leader, ReplicaStatus status, @Nullable String successorName) {
    lastTransfers.put(status.groupId(), new TransferAttempt(status.term(), loop.getNanoTime()));
    leader.transferLeadership(successorName);
  }
}
