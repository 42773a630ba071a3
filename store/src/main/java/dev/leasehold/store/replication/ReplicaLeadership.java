package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.Task;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import dev.leasehold.store.group.GroupHost;
import dev.leasehold.store.group.StoreTime;
import dev.leasehold.store.peer.PeerMessage;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.peer.StoreMember;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts, ends and transfers one replica's periods of leadership, and changes the group's voters.
 * Public methods are thread-safe.
 */
public final class ReplicaLeadership {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReplicaLeadership.class);
  private static final long RESIGNATION_NANOS = TimeUnit.SECONDS.toNanos(30);
  private static final long CATCH_UP_CHECK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A leader reports no voters during a change, and commands and peers poll for them. */
  private static final long VOTER_CHANGE_RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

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
  private volatile boolean isChangingVoters;
  private volatile long nextVoterChangeNanos = System.nanoTime();
  private volatile List<String> candidateRanking = List.of();
  private volatile long resignedUntilNanos = System.nanoTime();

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

  /** Returns the other voters that can take over now. Call it on a leader only. */
  public List<PeerMessage.NodeStatus> findSuccessors() {
    List<String> voters = getVoters();
    return context.transport().listStatuses().stream()
        .filter(status -> voters.contains(status.name()) && canLead(status))
        .toList();
  }

  Optional<String> findBestSuccessor(Predicate<PeerMessage.NodeStatus> filter) {
    List<String> names =
        findSuccessors().stream().filter(filter).map(PeerMessage.NodeStatus::name).toList();
    return candidateRanking.stream().filter(names::contains).findFirst();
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
   * Starts a configuration change on a leader. A new voter first catches up. A failure or a
   * transfer of leadership before that leaves the voters unchanged. Does nothing for {@link
   * #VOTER_CHANGE_RETRY_NANOS} after a failure.
   */
  public void changeVoters(List<String> voters) {
    if (System.nanoTime() - nextVoterChangeNanos < 0) {
      return;
    }
    isChangingVoters = true;
    context
        .blockingExecutor()
        .execute(
            () ->
                node.changePeers(
                    PeerIds.toConfiguration(voters),
                    status -> {
                      LOGGER.info(
                          "Changing the voters of group {} to {}: {}", groupId, voters, status);
                      if (!status.isOk()) {
                        nextVoterChangeNanos = System.nanoTime() + VOTER_CHANGE_RETRY_NANOS;
                      }
                      isChangingVoters = false;
                    }));
  }

  boolean isLeading() {
    LeaderLog log = leaderLog;
    return log != null && log.getTerm() == files.votes.getTerm();
  }

  boolean hasResigned() {
    return System.nanoTime() - resignedUntilNanos < 0;
  }

  boolean isChangingVoters() {
    return isChangingVoters;
  }

  /** Runs on the group's loop. */
  void runMaintenance(long nowNanos) {
    LeaderLog log = leaderLog;
    isDiskSlow = log != null && log.isDiskSlow(nowNanos);
    if (log != null) {
      log.retryPendingWork();
    }
    if (log == null || !isChangingVoters) {
      catchUpCheckNanos = nowNanos;
    } else if (nowNanos - catchUpCheckNanos > CATCH_UP_CHECK_NANOS) {
      // JRaft 1.4.1 notices that a new voter has caught up only in a response to entries, and
      // misses one that arrives between two of its waits.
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
    List<PeerId> voters = node.getCurrentConf().getPeers();
    long[] times = new long[voters.size()];
    for (int index = 0; index < times.length; index++) {
      String name = voters.get(index).getIp();
      times[index] =
          name.equals(context.nodeName())
              ? host.getLoop().getTimeMillis()
              : context.transport().estimateTimeMillis(name);
    }
    return StoreTime.computeMedian(times);
  }

  long getMaxEntryBytes() {
    List<String> voters = getVoters();
    // A stopped voter counts too, because it must take the entries that are written in its absence.
    long heapBytes =
        Math.min(
            Runtime.getRuntime().maxMemory(),
            StoreMember.getMinHeapBytes(context.members().get(), voters));
    // A smaller group can grow, and needs the same reserve for its checkpoints.
    int copyCount =
        LEADER_COPY_COUNT
            + COPIES_PER_FOLLOWER * (Math.max(StoreMember.MIN_REPLICA_COUNT, voters.size()) - 1);
    return heapBytes / 100 * ENTRY_HEAP_PERCENT / copyCount;
  }

  List<String> getVoters() {
    return PeerIds.toNames(node.getCurrentConf().getPeers());
  }

  private void resumeLeading(long term) {
    if (node.isLeader() && files.votes.getTerm() == term) {
      executor.execute(() -> startLeading(term));
    }
  }

  /** Asks {@code successorName} to end {@code term} with an election, which is always safe. */
  void requestElection(String successorName, long term) {
    endpoint
        .get()
        .sendRequest(
            successorName,
            TimeoutNowRequest.newBuilder()
                .setGroupId(node.getGroupId())
                .setServerId(node.getServerId().toString())
                .setPeerId(PeerIds.toPeerId(successorName).toString())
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
                .ifPresent(name -> startTransfer(log, PeerIds.toPeerId(name)));
          }
        });
  }

  /**
   * JRaft rejects proposals during a transfer and resumes the same term if it fails. A barrier
   * entry commits all proposals of this period first, so none is skipped or applied in the next.
   */
  private void startTransfer(LeaderLog log, PeerId successor) {
    long term = log.getTerm();
    log.deactivate();
    node.apply(
        new Task(
            ByteBuffer.allocate(0),
            status -> {
              if (status.isOk() && !node.transferLeadershipTo(successor).isOk()) {
                // JRaft refuses during a change of the voters, which lasts as long as copying a
                // replica.
                requestElection(successor.getIp(), term);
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
