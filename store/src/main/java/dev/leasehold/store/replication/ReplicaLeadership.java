package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.Status;
import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import dev.leasehold.store.group.GroupHost;
import dev.leasehold.store.group.StoreTime;
import dev.leasehold.store.peer.GroupConfiguration;
import dev.leasehold.store.peer.PeerMessage;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.peer.StoreMember;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts, ends and transfers one replica's periods of leadership, and changes the group's
 * configuration. Public methods are thread-safe.
 */
public final class ReplicaLeadership {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaLeadership.class);
  private static final long RESIGNATION_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long MAX_RESIGNATION_NANOS = TimeUnit.MINUTES.toNanos(16);
  private static final long CATCH_UP_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Commands and peers poll for a leader that has no change in progress. */
  private static final long CHANGE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A leader holds an entry's commands, its encoding and its compressed form. */
  private static final int LEADER_COPY_COUNT = 3;

  /** JRaft copies an entry into a request, and the transport that into a frame. */
  private static final int COPIES_PER_FOLLOWER = 2;

  private static final int ENTRY_HEAP_PERCENT = 76;

  private final ReplicaExecutor executor;
  private final ReplicaFiles files;
  private final Checkpointer checkpointer;
  private final ReplicaContext context;
  private final GroupHost host;
  private final NodeImpl node;
  private final Supplier<RaftEndpoint> endpoint;
  private final int groupId;
  private volatile boolean isChangingConfiguration;
  private volatile long nextChangeNanos = System.nanoTime();
  private volatile List<String> candidateRanking = List.of();
  private volatile long resignedUntilNanos = System.nanoTime();
  private volatile long declinedNanos;

  // Written on the group's loop.
  private volatile @Nullable LeaderLog leaderLog;
  private volatile boolean isDiskSlow;
  private volatile long lastStartedTerm;
  private long catchUpCheckNanos = System.nanoTime();

  ReplicaLeadership(
      ReplicaContext context,
      GroupHost host,
      NodeImpl node,
      ReplicaExecutor executor,
      ReplicaFiles files,
      Checkpointer checkpointer,
      Supplier<RaftEndpoint> endpoint) {
    this.endpoint = endpoint;
    this.executor = executor;
    this.files = files;
    this.checkpointer = checkpointer;
    this.context = context;
    this.host = host;
    this.node = node;
    groupId = host.getGroupId();
  }

  /** Returns whether this replica leads while its disk is far behind those of its followers. */
  public boolean isDiskSlow() {
    return isDiskSlow;
  }

  public boolean isRecovering() {
    return host.isRecovering();
  }

  /** Sets the order in which nodes start elections and are chosen as successors. */
  public void setCandidateRanking(List<String> nodeNames) {
    candidateRanking = nodeNames;
  }

  List<String> getCandidateRanking() {
    return candidateRanking;
  }

  /**
   * Hands leadership to the successor {@code preferredName}, or to the best one if that is null.
   */
  public void transferLeadership(@Nullable String preferredName) {
    transferToAny(name -> preferredName == null || name.equals(preferredName));
  }

  /** Hands leadership to a successor, and keeps leader balancing from returning it for 30 s. */
  public void resignLeadership() {
    resignedUntilNanos = System.nanoTime() + RESIGNATION_NANOS;
    transferToAny(name -> !hasPeerResigned(name));
  }

  /**
   * Keeps leadership from returning for 30 s, or for twice as long as the last time if it has
   * returned promptly. A load that slows down every leader therefore causes ever fewer transfers.
   */
  public void declineLeadership() {
    long nowNanos = System.nanoTime();
    declinedNanos =
        nowNanos - resignedUntilNanos < declinedNanos
            ? Math.min(2 * declinedNanos, MAX_RESIGNATION_NANOS)
            : RESIGNATION_NANOS;
    resignedUntilNanos = nowNanos + declinedNanos;
  }

  /** Returns the other voters that can take over now. Call it on a leader only. */
  public List<PeerMessage.NodeStatus> findSuccessors() {
    List<ReplicaId> voters = getConfiguration().voters();
    return context.transport().listStatuses().stream()
        .filter(status -> voters.contains(status.getReplicaId()) && canLead(status))
        .toList();
  }

  Optional<ReplicaId> findBestSuccessor(Predicate<PeerMessage.NodeStatus> filter) {
    List<PeerMessage.NodeStatus> successors = findSuccessors().stream().filter(filter).toList();
    return candidateRanking.stream()
        .flatMap(name -> successors.stream().filter(peer -> peer.name().equals(name)))
        .map(PeerMessage.NodeStatus::getReplicaId)
        .findFirst();
  }

  private boolean canLead(PeerMessage.NodeStatus status) {
    ReplicaStatus peer = status.findReplica(groupId);
    // A status from an earlier term may be the last one of a leader that has just failed.
    return peer != null
        && peer.isCurrent()
        && peer.term() == files.votes.getTerm()
        && status.acceptsLeadership()
        && context.transport().isReachable(status.name());
  }

  private boolean hasPeerResigned(String peerName) {
    PeerMessage.NodeStatus status = context.transport().findStatus(peerName);
    ReplicaStatus peer = status == null ? null : status.findReplica(groupId);
    return peer != null && peer.hasResigned();
  }

  /**
   * Starts a configuration change on a leader. A new voter must be up to date: JRaft waits only
   * until it is within 1,000 entries, and gives up after 1 s of silence. Does nothing for {@link
   * #CHANGE_RETRY_NANOS} after a failure.
   */
  public void changeConfiguration(GroupConfiguration configuration) {
    if (System.nanoTime() - nextChangeNanos < 0) {
      return;
    }
    isChangingConfiguration = true;
    executor.execute(
        () -> {
          LeaderLog log = leaderLog;
          if (log == null) {
            isChangingConfiguration = false;
            return;
          }
          log.setChangingConfiguration(true);
          context.blockingExecutor().execute(() -> requestChange(log, configuration));
        });
  }

  private void requestChange(LeaderLog log, GroupConfiguration configuration) {
    if (log.getTerm() != files.votes.getTerm()) {
      isChangingConfiguration = false;
      return;
    }
    node.changePeers(
        PeerIds.toConfiguration(configuration.voters(), configuration.learners()),
        status -> finishChange(log, configuration, status));
    // JRaft notices that a new voter has caught up only in a response to entries.
    log.proposeEmptyEntry();
  }

  private void finishChange(LeaderLog log, GroupConfiguration configuration, Status status) {
    LOGGER.info(
        "Changing group {} to the voters {} and the learners {}: {}",
        groupId,
        configuration.voters(),
        configuration.learners(),
        status);
    if (!status.isOk()) {
      nextChangeNanos = System.nanoTime() + CHANGE_RETRY_NANOS;
    }
    executor.execute(() -> log.setChangingConfiguration(false));
    isChangingConfiguration = false;
  }

  boolean isLeading() {
    LeaderLog log = leaderLog;
    return log != null && log.getTerm() == files.votes.getTerm();
  }

  boolean hasResigned() {
    return System.nanoTime() - resignedUntilNanos < 0;
  }

  boolean isChangingConfiguration() {
    return isChangingConfiguration;
  }

  /** Runs on the group's loop. */
  void runMaintenance(long nowNanos) {
    LeaderLog log = leaderLog;
    isDiskSlow = log != null && log.isDiskSlow(nowNanos);
    if (log != null) {
      log.retryPendingWork();
    }
    if (log == null || !isChangingConfiguration) {
      catchUpCheckNanos = nowNanos;
    } else if (nowNanos - catchUpCheckNanos > CATCH_UP_CHECK_NANOS) {
      // JRaft 1.4.1 misses a new voter's response that arrives between two of its waits.
      catchUpCheckNanos = nowNanos;
      log.proposeEmptyEntry();
    }
  }

  /** Returns the latest term in which this replica, as leader, had applied all earlier entries. */
  long getLastStartedTerm() {
    return lastStartedTerm;
  }

  void startLeading(long term) {
    stopLeading();
    if (term != files.votes.getTerm()) {
      return; // The replica was deposed while it applied earlier entries.
    }
    lastStartedTerm = term;
    LeaderLog log =
        new LeaderLog(
            this,
            executor,
            files,
            checkpointer,
            node,
            term,
            new SerialExecutor(context.blockingExecutor(), executor::reportFailure));
    leaderLog = log;
    LOGGER.info("Leading group {} in term {}", groupId, term);
    host.startLeading(term, log);
  }

  void stopLeading() {
    LeaderLog log = leaderLog;
    if (log != null) {
      leaderLog = null;
      log.deactivate();
      LOGGER.info("Stopped leading group {} in term {}", groupId, log.getTerm());
      host.stopLeading();
    }
  }

  StoreTime getStoreTime() {
    List<String> voters = getConfiguration().listVoterNames();
    long[] times = new long[voters.size()];
    for (int index = 0; index < times.length; index++) {
      String name = voters.get(index);
      times[index] =
          name.equals(context.nodeName())
              ? host.getLoop().getTimeMillis()
              : context.transport().estimateTimeMillis(name);
    }
    return StoreTime.computeMedian(times);
  }

  long getMaxEntryBytes() {
    GroupConfiguration configuration = getConfiguration();
    List<String> names =
        Stream.concat(configuration.voters().stream(), configuration.learners().stream())
            .map(ReplicaId::nodeName)
            .distinct()
            .toList();
    // A stopped replica counts too, because it must take the entries that are written in its
    // absence.
    long heapBytes =
        Math.min(
            Runtime.getRuntime().maxMemory(),
            StoreMember.getMinHeapBytes(context.members().get(), names));
    // A smaller group can grow, and needs the same reserve for its checkpoints.
    int copyCount =
        LEADER_COPY_COUNT
            + COPIES_PER_FOLLOWER * (Math.max(StoreMember.MIN_REPLICA_COUNT, names.size()) - 1);
    return heapBytes / 100 * ENTRY_HEAP_PERCENT / copyCount;
  }

  /** Returns JRaft's configuration, or the new half of a joint one. */
  GroupConfiguration getConfiguration() {
    Configuration configuration = node.getCurrentConf();
    return new GroupConfiguration(
        PeerIds.toReplicaIds(configuration.getPeers()),
        PeerIds.toReplicaIds(configuration.getLearners()));
  }

  private void resumeLeading(long term) {
    if (node.isLeader() && files.votes.getTerm() == term) {
      executor.execute(() -> startLeading(term));
    }
  }

  /** Asks {@code successor} to end {@code term} with an election, which is always safe. */
  void requestElection(ReplicaId successor, long term) {
    endpoint
        .get()
        .sendRequest(
            successor.nodeName(),
            TimeoutNowRequest.newBuilder()
                .setGroupId(node.getGroupId())
                .setServerId(node.getServerId().toString())
                .setPeerId(PeerIds.toPeerId(successor).toString())
                .setTerm(term)
                .build(),
            _ -> {});
  }

  private void transferToAny(Predicate<String> successorFilter) {
    executor.execute(
        () -> {
          LeaderLog log = leaderLog;
          if (log != null) {
            findBestSuccessor(peer -> successorFilter.test(peer.name()))
                .ifPresent(successor -> startTransfer(log, successor));
          }
        });
  }

  /**
   * JRaft rejects proposals during a transfer and resumes the same term if it fails. A barrier
   * entry commits all proposals of this period first, so none is skipped or applied in the next.
   */
  private void startTransfer(LeaderLog log, ReplicaId successor) {
    long term = log.getTerm();
    log.deactivate();
    node.apply(
        new Task(
            ByteBuffer.allocate(0),
            status -> {
              if (status.isOk() && !node.transferLeadershipTo(PeerIds.toPeerId(successor)).isOk()) {
                // JRaft refuses during a configuration change.
                requestElection(successor, term);
                CompletableFuture.delayedExecutor(
                        RaftNodeOptions.BASE_TIMEOUT_MILLIS,
                        TimeUnit.MILLISECONDS,
                        context.blockingExecutor())
                    .execute(() -> resumeLeading(term));
              }
            },
            term));
    // The state machine's leader may be slow to stop, so the election does not wait for that.
    stopLeading();
  }
}
