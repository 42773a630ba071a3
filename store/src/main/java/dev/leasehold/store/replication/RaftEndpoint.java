package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.rpc.RpcRequestClosure;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.InstallSnapshotRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.ReadIndexRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteResponse;
import com.alipay.sofa.jraft.rpc.RpcRequests.TimeoutNowRequest;
import com.alipay.sofa.jraft.storage.FileService;
import com.google.protobuf.Message;
import dev.leasehold.store.peer.PeerTransport;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes Raft messages between one JRaft node and the peer transport, and enforces the vote
 * restriction of the {@link RecoveryGate} in both directions.
 *
 * <p>AppendEntries is handled on the transport's loop, without a thread hand-off. Elections and
 * snapshot transfers wait for the disk, so they run on other threads.
 */
final class RaftEndpoint {
  private static final Logger LOGGER = LoggerFactory.getLogger(RaftEndpoint.class);
  private static final long MAX_UNSYNCED_BYTES = 64L << 20;
  private static final long FOLLOWER_APPLY_INTERVAL_NANOS = 10_000_000L;
  private static final long TIE_BREAK_NANOS = 300_000_000L;
  private static final long MAX_LAG_NANOS = 1_500_000_000L;
  private static final ErrorResponse INCOMPLETE_LOG =
      PeerTransport.createError(
          RaftError.EPERM, "The candidate's log is behind one that was reported during recovery");

  private static final ErrorResponse FAILED_LOG =
      PeerTransport.createError(RaftError.EIO, "The replica cannot write its log");

  private final int groupId;
  private final ReplicaContext context;
  private final NodeImpl node;
  private final ReplicaFiles files;
  private final RaftStateMachine stateMachine;

  private final Runnable snapshotFailureListener;
  private final Executor electionExecutor;
  private final AtomicLong unsyncedBytes = new AtomicLong();
  private final AtomicInteger snapshotTransferCount = new AtomicInteger();
  private volatile @Nullable String leaderName;
  private volatile long leaderTerm;
  private volatile LogPosition minCandidatePosition;

  /**
   * A commit index that the leader sent at {@link #lagProbeNanos}. Used on the transport's loop.
   */
  private long lagProbeIndex = Long.MAX_VALUE;

  private long lagProbeNanos;
  private long nextApplyNanos = System.nanoTime();

  /** The log stores everything that was committed at this time. */
  private volatile long currentAsOfNanos = System.nanoTime() - MAX_LAG_NANOS;

  /** Until this time, the replica leaves the election to a peer. Used on the election executor. */
  private long deferUntilNanos = System.nanoTime() - TIE_BREAK_NANOS;

  RaftEndpoint(
      int groupId,
      ReplicaContext context,
      NodeImpl node,
      ReplicaFiles files,
      RaftStateMachine stateMachine,
      LogPosition minCandidatePosition,
      Runnable snapshotFailureListener) {
    this.groupId = groupId;
    this.context = context;
    this.node = node;
    this.files = files;
    this.stateMachine = stateMachine;
    this.minCandidatePosition = minCandidatePosition;
    this.snapshotFailureListener = snapshotFailureListener;
    this.electionExecutor =
        new SerialExecutor(
            context.blockingExecutor(),
            error -> LOGGER.warn("Group {} failed to handle an election message", groupId, error));
  }

  /**
   * Returns whether this replica has yet to hear from a leader, or the current one has closed its
   * connection, as a dead process does.
   */
  boolean isLeaderDisconnected() {
    String name = leaderName;
    if (name == null) {
      return node.getNodeState() == State.STATE_FOLLOWER;
    }
    return leaderTerm == files.votes.getTerm() && !context.transport().isConnected(name);
  }

  /** Returns whether this replica follows a leader and stores what it had committed recently. */
  boolean isCurrentFollower() {
    return System.nanoTime() - currentAsOfNanos < MAX_LAG_NANOS;
  }

  /** Relaxes the vote restriction after a repeated recovery. Runs on the transport's loop. */
  void lowerMinCandidatePosition(LogPosition position) {
    if (position.compareTo(minCandidatePosition) < 0) {
      LOGGER.warn(
          "No replica of group {} has {} any more; elections now require {}",
          groupId,
          minCandidatePosition,
          position);
      minCandidatePosition = position;
    }
  }

  boolean isSendingSnapshot() {
    return snapshotTransferCount.get() > 0;
  }

  void sendRequest(String peerName, Message request, Consumer<Message> callback) {
    Consumer<Message> responseHandler =
        switch (request) {
          case AppendEntriesRequest _ -> callback;
          case RequestVoteRequest vote ->
              response -> electionExecutor.execute(() -> callback.accept(breakTie(vote, response)));
          case InstallSnapshotRequest _ -> {
            snapshotTransferCount.incrementAndGet();
            yield response -> {
              snapshotTransferCount.decrementAndGet();
              if (response instanceof ErrorResponse error
                  && (error.getErrorCode() == RaftError.UNKNOWN.getNumber()
                      || error.getErrorCode() == RaftError.EIO.getNumber())) {
                // The peer could not copy or load the files.
                snapshotFailureListener.run();
              }
              context.blockingExecutor().execute(() -> callback.accept(response));
            };
          }
          default ->
              response -> context.blockingExecutor().execute(() -> callback.accept(response));
        };
    if (request instanceof RequestVoteRequest vote && !isEligible(vote)) {
      responseHandler.accept(INCOMPLETE_LOG);
    } else if (request instanceof ReadIndexRequest) {
      // A deposed leader must not have its successor confirm a read.
      responseHandler.accept(
          PeerTransport.createError(RaftError.EPERM, "This replica is not the leader"));
    } else {
      context.transport().sendRequest(peerName, groupId, request, responseHandler);
    }
  }

  private boolean isEligible(RequestVoteRequest vote) {
    return new LogPosition(vote.getLastLogTerm(), vote.getLastLogIndex())
            .compareTo(minCandidatePosition)
        >= 0;
  }

  /**
   * Two replicas that grant each other's pre-votes would split the vote, so the higher name
   * withdraws.
   */
  private Message breakTie(RequestVoteRequest request, Message response) {
    if (request.getPreVote()
        && response instanceof RequestVoteResponse vote
        && System.nanoTime() - deferUntilNanos < 0) {
      return vote.toBuilder().setGranted(false).build();
    }
    return response;
  }

  void handleRequest(Message request, Consumer<Message> responder) {
    switch (request) {
      case AppendEntriesRequest append -> handleAppend(append, responder);
      case RequestVoteRequest vote ->
          electionExecutor.execute(() -> invokeHandler(responder, _ -> handleVote(vote)));
      case TimeoutNowRequest timeout ->
          electionExecutor.execute(
              () -> invokeHandler(responder, done -> node.handleTimeoutNowRequest(timeout, done)));
      case InstallSnapshotRequest install ->
          context
              .blockingExecutor()
              .execute(
                  () ->
                      invokeHandler(responder, done -> node.handleInstallSnapshot(install, done)));
      case GetFileRequest file ->
          context
              .blockingExecutor()
              .execute(
                  () ->
                      invokeHandler(
                          responder, done -> FileService.getInstance().handleGetFile(file, done)));
      default -> responder.accept(PeerTransport.createError(RaftError.EINVAL, "Not a request"));
    }
  }

  private Message handleVote(RequestVoteRequest request) {
    if (!isEligible(request)) {
      return INCOMPLETE_LOG;
    }
    if (!request.getPreVote()) {
      return node.handleRequestVoteRequest(request);
    }
    if (node.isLeader()) {
      return PeerTransport.createError(RaftError.EPERM, "This replica is the leader");
    }
    Message response = node.handlePreVoteRequest(request);
    if (response instanceof RequestVoteResponse vote
        && vote.getGranted()
        && PeerIds.parseName(request.getServerId()).compareTo(context.nodeName()) < 0
        // Deferring at most half of the time keeps a peer that cannot receive from blocking
        // elections.
        && System.nanoTime() - deferUntilNanos > TIE_BREAK_NANOS) {
      deferUntilNanos = System.nanoTime() + TIE_BREAK_NANOS;
    }
    return response;
  }

  private void handleAppend(AppendEntriesRequest request, Consumer<Message> responder) {
    if (request.getTerm() > leaderTerm) {
      leaderName = PeerIds.parseName(request.getServerId());
      leaderTerm = request.getTerm();
    }
    if (request.getTerm() >= files.votes.getTerm()) {
      measureLag(request.getCommittedIndex());
    }
    int byteCount = request.getData().size();
    if (byteCount > 0
        && (stateMachine.isBacklogFull() || unsyncedBytes.get() > MAX_UNSYNCED_BYTES)) {
      responder.accept(
          PeerTransport.createError(
              RaftError.EBUSY, "The replica is behind with applying or syncing"));
      return;
    }
    unsyncedBytes.addAndGet(byteCount);
    invokeHandler(
        response -> {
          unsyncedBytes.addAndGet(-byteCount);
          // JRaft acknowledges a resent entry that it has in memory, even if writing it has failed.
          responder.accept(files.logStorage.hasFailed() ? FAILED_LOG : response);
        },
        done -> node.handleAppendEntriesRequest(throttleCommitIndex(request), done));
  }

  /**
   * Hides the commit index in most requests, so that a follower applies entries in batches. No
   * client waits for a follower to apply, and each batch wakes two threads.
   */
  private AppendEntriesRequest throttleCommitIndex(AppendEntriesRequest request) {
    long nowNanos = System.nanoTime();
    if (nowNanos - nextApplyNanos < 0) {
      return request.toBuilder().setCommittedIndex(0).build();
    }
    nextApplyNanos = nowNanos + FOLLOWER_APPLY_INTERVAL_NANOS;
    return request;
  }

  private void measureLag(long commitIndex) {
    long storedIndex = files.log.getLastIndex();
    if (storedIndex > 0 && storedIndex >= Math.min(commitIndex, lagProbeIndex)) {
      currentAsOfNanos = storedIndex >= commitIndex ? System.nanoTime() : lagProbeNanos;
      lagProbeIndex = Long.MAX_VALUE;
    }
    if (lagProbeIndex == Long.MAX_VALUE) {
      lagProbeIndex = commitIndex;
      lagProbeNanos = System.nanoTime();
    }
  }

  /** Runs a JRaft handler, which either returns its response or passes it to the closure later. */
  private void invokeHandler(
      Consumer<Message> responder, Function<RpcRequestClosure, @Nullable Message> handler) {
    RpcRequestClosure done =
        new RpcRequestClosure(null) {
          private final AtomicBoolean hasResponded = new AtomicBoolean();

          @Override
          public void sendResponse(Message response) {
            if (hasResponded.compareAndSet(false, true)) {
              responder.accept(response);
            }
          }
        };
    try {
      Message response = handler.apply(done);
      if (response != null) {
        done.sendResponse(response);
      }
    } catch (RuntimeException error) {
      if (node.getNodeState().isActive()) {
        LOGGER.warn("Group {} failed to handle a Raft request", groupId, error);
      }
      done.sendResponse(PeerTransport.createError(RaftError.EINTERNAL, error.toString()));
    }
  }
}
