package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.PingRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.google.protobuf.BoolValue;
import com.google.protobuf.Message;
import dev.leasehold.store.peer.PeerTransport;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a replica starts an election and which candidates it supports; JRaft only counts the
 * votes. It enforces the vote restriction of the {@link RecoveryGate} in both directions. Apart
 * from that, nothing here affects safety. See journal/decisions/store/store-elections.md.
 */
final class Elections {
  private static final Logger LOGGER = LoggerFactory.getLogger(Elections.class);

  // These count checks, of Replica.CHECK_INTERVAL_NANOS each.
  private static final int FAST_RETRY_INTERVAL = 3;
  private static final int FAST_RETRY_PERIOD = 50;
  private static final int SLOW_RETRY_INTERVAL = 10;
  private static final int SPLIT_VOTE_TIMEOUT = 4;
  private static final int VOTE_TIMEOUT = 200;
  private static final int MAX_SPLIT_VOTE_TIMEOUT = 1_000;

  /** A voter syncs its pending entries, the term and the vote. One more sync is the margin. */
  private static final int SYNCS_PER_VOTE = 4;

  private static final long TIE_BREAK_NANOS = 300_000_000L;

  /** A supported candidate needs this long for its first votes on a busy machine. */
  private static final long CANDIDATE_LEAD_NANOS = 80_000_000L;

  private static final PingRequest PROBE = PingRequest.newBuilder().setSendTimestamp(0).build();
  private static final ErrorResponse INCOMPLETE_LOG =
      PeerTransport.createError(
          RaftError.EPERM, "The candidate's log is behind one that was reported during recovery");
  private static final ErrorResponse HAS_LEADER =
      PeerTransport.createError(RaftError.EPERM, "The group has a leader or a candidate");

  /** Runs the steps of elections, which wait for the disk. */
  final Executor executor;

  private final int groupId;
  private final ReplicaContext context;
  private final NodeImpl node;
  private final Supplier<List<String>> candidateRanking;
  private final LeaderMonitor monitor;
  private final ManualTimer electionTimer = new ManualTimer();
  private final ManualTimer voteTimer = new ManualTimer();
  private volatile LogPosition minCandidatePosition = LogPosition.NONE;

  /** Whether a voter has refused this replica's latest candidacy. */
  private volatile boolean isVoteRefused;

  /** Whether this replica has synced its own vote and sent the requests of its candidacy. */
  private volatile boolean hasRequestedVotes;

  private volatile @Nullable Future<?> latestStep;

  // Used on the transport's loop.
  private int leaderlessCheckCount;
  private int candidateCheckCount;
  private int splitVoteTimeout = SPLIT_VOTE_TIMEOUT;

  /** Until this time, the replica leaves the election to a peer. Used on {@link #executor}. */
  private long deferUntilNanos = System.nanoTime() - TIE_BREAK_NANOS;

  /** Until this time, the replica starts no election, because it has supported another one. */
  private volatile long postponeUntilNanos = System.nanoTime() - TIE_BREAK_NANOS;

  Elections(
      int groupId, ReplicaContext context, NodeImpl node, Supplier<List<String>> candidateRanking) {
    this.groupId = groupId;
    this.context = context;
    this.node = node;
    this.candidateRanking = candidateRanking;
    monitor = new LeaderMonitor(context.transport()::isConnected, this::sendProbe);
    Executor serialExecutor = new SerialExecutor(context.blockingExecutor(), this::logFailedStep);
    executor = step -> serialExecutor.execute(() -> runStep(step));
  }

  private void runStep(Runnable step) {
    FutureTask<Boolean> task = new FutureTask<>(step, true);
    latestStep = task;
    task.run();
    if (task.state() == Future.State.FAILED) {
      logFailedStep(task.exceptionNow());
    }
  }

  private void logFailedStep(Throwable error) {
    LOGGER.warn("A step of an election in group {} failed", groupId, error);
  }

  /**
   * Call it once the JRaft node has shut down. JRaft never wakes a step that waits for a log whose
   * write has failed.
   */
  void interruptStep() {
    Future<?> step = latestStep;
    if (step != null) {
      step.cancel(true);
    }
  }

  /** Returns the bindings with which the JRaft node must be initialized. */
  ScopedValue.Carrier bindTimers() {
    return ScopedValue.where(ElectionTimerFactory.ELECTION_TIMER, electionTimer)
        .where(ElectionTimerFactory.VOTE_TIMER, voteTimer);
  }

  void setMinCandidatePosition(LogPosition position) {
    minCandidatePosition = position;
  }

  /** Relaxes the vote restriction after a repeated recovery. Runs on the transport's loop. */
  void lowerMinCandidatePosition(LogPosition position) {
    if (position.compareTo(minCandidatePosition) < 0) {
      LOGGER.warn(
          "No replica of group {} has {} any more. Elections now require {}; any acknowledged write after that is lost",
          groupId,
          minCandidatePosition,
          position);
      minCandidatePosition = position;
    }
  }

  /** Records that {@code peerName} leads, or is about to. */
  void recordLeader(String peerName) {
    monitor.recordContact(peerName);
  }

  boolean isLeaderless() {
    return node.getNodeState() == State.STATE_FOLLOWER && !monitor.isLeaderAlive();
  }

  /** Starts or repeats an election if that is due. Runs on the transport's loop. */
  void checkTimeouts() {
    monitor.checkLeader();
    if (node.getNodeState() == State.STATE_CANDIDATE) {
      checkVoteTimeout();
      return;
    }
    candidateCheckCount = 0;
    if (!isLeaderless()) {
      leaderlessCheckCount = 0;
      splitVoteTimeout = SPLIT_VOTE_TIMEOUT;
      return;
    }
    if (System.nanoTime() - postponeUntilNanos < 0) {
      return;
    }
    long overdueCount = leaderlessCheckCount++ - computeRank();
    int interval = overdueCount < FAST_RETRY_PERIOD ? FAST_RETRY_INTERVAL : SLOW_RETRY_INTERVAL;
    if (overdueCount >= 0 && overdueCount % interval == 0) {
      electionTimer.expireTimeout(executor);
    }
  }

  /**
   * A refusal suggests a split vote. The timeout allows for voters that sync as slowly as this
   * replica, and doubles for slower ones.
   */
  private void checkVoteTimeout() {
    candidateCheckCount++;
    if (!hasRequestedVotes) {
      splitVoteTimeout =
          Math.clamp(
              (long) SYNCS_PER_VOTE * candidateCheckCount,
              splitVoteTimeout,
              MAX_SPLIT_VOTE_TIMEOUT);
    }
    if (candidateCheckCount > splitVoteTimeout + (isVoteRefused ? computeRank() : VOTE_TIMEOUT)) {
      splitVoteTimeout = Math.min(2 * candidateCheckCount, MAX_SPLIT_VOTE_TIMEOUT);
      candidateCheckCount = 0;
      voteTimer.expireTimeout(executor);
    }
  }

  /** Returns the number of peers that should start an election before this replica. */
  private long computeRank() {
    return candidateRanking.get().stream()
        .takeWhile(name -> !name.equals(context.nodeName()))
        .filter(name -> !name.equals(monitor.getLeaderName()))
        .count();
  }

  private void sendProbe(String peerName, Runnable callback) {
    context
        .transport()
        .sendRequest(
            peerName,
            groupId,
            PROBE,
            response -> {
              if (response instanceof BoolValue isLeader && isLeader.getValue()) {
                callback.run();
              }
            });
  }

  Message handleProbe() {
    return BoolValue.of(isLeaderOrCandidate());
  }

  private boolean isLeaderOrCandidate() {
    State state = node.getNodeState();
    return state.isActive() && state != State.STATE_FOLLOWER;
  }

  void sendVoteRequest(String peerName, RequestVoteRequest request, Consumer<Message> callback) {
    isVoteRefused = false;
    hasRequestedVotes = !request.getPreVote();
    Consumer<Message> responseHandler =
        response -> executor.execute(() -> callback.accept(filterResponse(request, response)));
    if (isEligible(request)) {
      context.transport().sendRequest(peerName, groupId, request, responseHandler);
    } else {
      responseHandler.accept(INCOMPLETE_LOG);
    }
  }

  /** Discards a granted pre-vote if this replica has since found a leader or withdrawn. */
  private Message filterResponse(RequestVoteRequest request, Message response) {
    if (response instanceof RequestVoteResponse vote) {
      if (!request.getPreVote()) {
        if (!vote.getGranted()) {
          isVoteRefused = true;
        }
      } else if (monitor.isLeaderAlive() || System.nanoTime() - deferUntilNanos < 0) {
        return vote.toBuilder().setGranted(false).build();
      }
    }
    return response;
  }

  /** Runs on {@link #executor}. */
  Message handleVoteRequest(RequestVoteRequest request) {
    if (!isEligible(request)) {
      return INCOMPLETE_LOG;
    }
    String candidateName = PeerIds.parseName(request.getServerId());
    if (request.getPreVote()) {
      return handlePreVoteRequest(candidateName, request);
    }
    Message response = node.handleRequestVoteRequest(request);
    if (isGranted(response)) {
      monitor.recordContact(candidateName);
    }
    return response;
  }

  private Message handlePreVoteRequest(String candidateName, RequestVoteRequest request) {
    monitor.recordStepDown(candidateName);
    monitor.checkConnection();
    if (!isLeaderless()) {
      return HAS_LEADER;
    }
    // JRaft refuses a candidate that this replica's log does not list as a voter. Only a leader
    // could
    // update that log, so the request gets the name of a listed one; nothing else depends on it.
    String listedId = node.getCurrentConf().getPeers().getFirst().toString();
    Message response = node.handlePreVoteRequest(request.toBuilder().setServerId(listedId).build());
    // A later candidacy could win the tie below against a better candidate.
    if (isGranted(response) && System.nanoTime() - postponeUntilNanos > TIE_BREAK_NANOS) {
      postponeUntilNanos = System.nanoTime() + CANDIDATE_LEAD_NANOS;
    }
    // Two replicas that grant each other's pre-votes would split the vote, so the higher name
    // withdraws. It does so at most half of the time, in case the peer cannot receive.
    if (isGranted(response)
        && candidateName.compareTo(context.nodeName()) < 0
        && System.nanoTime() - deferUntilNanos > TIE_BREAK_NANOS) {
      deferUntilNanos = System.nanoTime() + TIE_BREAK_NANOS;
    }
    return response;
  }

  private static boolean isGranted(Message response) {
    return response instanceof RequestVoteResponse vote && vote.getGranted();
  }

  private boolean isEligible(RequestVoteRequest vote) {
    return new LogPosition(vote.getLastLogTerm(), vote.getLastLogIndex())
            .compareTo(minCandidatePosition)
        >= 0;
  }
}
