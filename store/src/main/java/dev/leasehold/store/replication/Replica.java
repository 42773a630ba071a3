package dev.leasehold.store.replication;

import com.alipay.sofa.jraft.core.NodeImpl;
import com.alipay.sofa.jraft.core.State;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.error.RaftError;
import com.google.protobuf.Message;
import dev.leasehold.store.group.GroupHost;
import dev.leasehold.store.group.StorageView;
import dev.leasehold.store.peer.GroupConfiguration;
import dev.leasehold.store.peer.PeerTransport;
import dev.leasehold.store.peer.ReplicaId;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.storage.CorruptDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a group, from opening its files until its first failure or {@link #close}. It
 * answers only recovery queries until its {@link RecoveryGate} opens, and then runs a JRaft node.
 * Public methods are thread-safe unless stated otherwise.
 */
public final class Replica implements AutoCloseable {
  /** The interval at which the node calls {@link #checkElection}. */
  public static final long CHECK_INTERVAL_NANOS = 20_000_000L;

  /** The advice for a group that waits for a store node. */
  public static final String LOST_NODE_REMEDY =
      "Start the missing store nodes. If one is permanently lost, start a node under its name with an empty data directory;"
          + " that loses no acknowledged write if the other nodes have their current disks";

  private static final Logger LOGGER = LoggerFactory.getLogger(Replica.class);

  private final int groupId;
  private final ReplicaContext context;
  private final GroupHost host;
  private final Set<String> lostNames;
  private final boolean isDataLossAccepted;
  private final AcknowledgementBound bound;
  private final ReplicaFiles files;
  private final RecoveryReport initialReport;
  private final Checkpointer checkpointer;
  private final RaftStateMachine stateMachine;
  private final NodeImpl node;
  private final ReplicaLeadership leadership;
  private final ReplicaExecutor executor;
  private final Elections elections;
  private final AppendRegulator regulator;
  private final RaftEndpoint endpoint;
  private final LogRetention retention;
  private final ReplayHandover replayHandover;

  /** Set once the JRaft node runs. */
  private volatile boolean isStarted;

  private volatile boolean isWritingCheckpoint;
  private volatile @Nullable RecoveryReport finalReport;

  // Written on the transport's loop.
  private ReplicaRecovery recovery;
  private volatile boolean hasCaughtUp;

  /** See {@link RecoveryReport#lostPosition}. */
  private volatile LogPosition lostPosition;

  // Written on the group's loop.
  private final CheckpointSchedule checkpointSchedule;

  /**
   * Opens the files in {@code directory}, which may take seconds.
   *
   * @param lostNames the nodes that an operator declared lost
   * @param isDataLossAccepted whether an operator allowed the group to continue from this replica
   */
  public Replica(
      ReplicaContext context,
      GroupHost host,
      Path directory,
      Set<String> lostNames,
      boolean isDataLossAccepted,
      AcknowledgementBound bound)
      throws IOException {
    this.groupId = host.getGroupId();
    this.context = context;
    this.host = host;
    this.lostNames = lostNames;
    this.isDataLossAccepted = isDataLossAccepted;
    this.bound = bound;
    executor = new ReplicaExecutor(host.getLoop(), () -> getLeadership().stopLeading());
    files =
        new ReplicaFiles(
            directory,
            context.databaseOptions(),
            context.blockingExecutor(),
            executor::reportFailure);
    try {
      if (files.isLogTooLarge(context.freeDiskBytes().getAsLong())) {
        files.deleteCoveredLog();
      }
      RecoveryReport stored = files.createReport();
      lostPosition =
          stored.lastPosition().equals(LogPosition.NONE) ? bound.getPosition() : LogPosition.NONE;
      initialReport = completeReport(stored, LogPosition.NONE);
    } catch (IOException error) {
      files.close();
      throw error;
    }
    recovery = createRecovery(this::finishRecovery);
    checkpointer =
        new Checkpointer(host, executor, context.blockingExecutor(), executor::reportFailure);
    checkpointSchedule = new CheckpointSchedule(context.checkpointLogBytes(), System.nanoTime());
    node =
        new NodeImpl(
            RaftTaskRouter.registerGroup(groupId, context), PeerIds.toPeerId(context.getLocalId()));
    leadership =
        new ReplicaLeadership(
            context, host, node, executor, files, checkpointer, this::getEndpoint);
    stateMachine =
        new RaftStateMachine(
            executor, leadership, host, files, checkpointer, context.heapBytes().getAsLong());
    elections = new Elections(groupId, context, node, leadership::getCandidateRanking);
    regulator =
        new AppendRegulator(node, files, stateMachine, executor, context.heapBytes().getAsLong());
    retention = new LogRetention(groupId);
    endpoint =
        new RaftEndpoint(
            groupId,
            context,
            node,
            files,
            elections,
            regulator,
            retention,
            () ->
                executor.execute(
                    () -> checkpointer.startVerification(_ -> files.verifySnapshot())));
    replayHandover = new ReplayHandover(groupId, node, leadership);
  }

  public static boolean isRecoveryQuery(Message request) {
    return ReplicaRecovery.isQuery(request);
  }

  /** Returns the answer to a recovery query for a group of which the node stores nothing. */
  public static Message createEmptyReport(ReplicaContext context) {
    return new RecoveryResponse(context, RecoveryReport.EMPTY).encode();
  }

  /** Detects a failed leader and advances the election. Runs on the transport's loop. */
  public void checkElection() {
    if (isRunning()) {
      elections.checkTimeouts();
      if (leadership.isLeading()) {
        regulator.resetLag();
      }
    }
  }

  private boolean isRunning() {
    return isStarted && !executor.isStopped();
  }

  /**
   * Does periodic work. Runs on the transport's loop. {@code peerNames} are all other store nodes.
   */
  public void runMaintenance(Collection<String> peerNames) {
    boolean wasStarted = isStarted;
    if (wasStarted) {
      retention.recordStatuses(context.transport().listStatuses(), System.nanoTime());
      executor.execute(this::maintainGroup);
      executor.runUnlessStopped(
          () -> replayHandover.checkReplay(getTerm(), files.log.getLastIndex()));
      hasCaughtUp |= getStatus().isCurrent();
      if (elections.isLeaderless()
          && isHalfReplaced(files.getConfiguration())
          && isHalfReplaced(leadership.getConfiguration())) {
        executor.reportFailure(
            new IOException(
                "Half of the voters have new data directories, which needs a recovery"));
      }
    }
    if (hasCaughtUp || (recovery.isComplete() && context.transport().findLeader(groupId) != null)) {
      return;
    }
    if (wasStarted && recovery.isComplete()) {
      // The most complete log may have been lost since it was reported, and no candidate could then
      // match it. New reports are as valid as those that another restart would collect.
      recovery =
          createRecovery(
              gate -> elections.lowerMinCandidatePosition(gate.mergeReports().lastPosition()));
    }
    recovery.queryPeers(peerNames);
  }

  /** The other half has every committed entry, but no quorum for a configuration change. */
  private boolean isHalfReplaced(GroupConfiguration configuration) {
    long replacedCount =
        context.transport().listStatuses().stream()
            .filter(
                peer ->
                    peer.hasJoined()
                        && configuration.voters().stream()
                            .anyMatch(peer.getReplicaId()::conflictsWith))
            .count();
    return 2 * replacedCount == configuration.voters().size()
        && configuration.voters().contains(context.getLocalId());
  }

  private void finishRecovery(RecoveryGate gate) {
    RecoveryReport merged = gate.mergeReports();
    if (!gate.listEmptyVoters().isEmpty() && context.transport().findLeader(groupId) == null) {
      LOGGER.warn(
          "Group {} continues from {} without the data of {}. If another store node's disk is an earlier copy, acknowledged writes may be lost",
          groupId,
          merged.lastPosition(),
          gate.listEmptyVoters());
    }
    lostPosition = Collections.min(List.of(lostPosition, merged.lastPosition()));
    List<ReplicaId> forcedVoters = gate.listForcedVoters();
    context.blockingExecutor().execute(() -> startUnlessStopped(merged, forcedVoters));
  }

  private ReplicaRecovery createRecovery(Consumer<RecoveryGate> resultConsumer) {
    return new ReplicaRecovery(
        groupId,
        context.transport(),
        new RecoveryGate(context.getLocalId(), initialReport, lostNames),
        resultConsumer);
  }

  private synchronized void startUnlessStopped(
      RecoveryReport merged, List<ReplicaId> forcedVoters) {
    executor.runUnlessStopped(() -> startRaft(merged, forcedVoters));
  }

  private void startRaft(RecoveryReport merged, List<ReplicaId> forcedVoters) {
    // A vote for itself keeps the replica from voting again in a term that it may have voted in.
    if (!files.votes.setTermAndVotedFor(merged.term(), node.getServerId())) {
      return;
    }
    List<ReplicaId> onlyThisNode = List.of(context.getLocalId());
    boolean isBehind = initialReport.lastPosition().compareTo(merged.lastPosition()) < 0;
    if (isBehind
        && (initialReport.voters().equals(onlyThisNode) || merged.voters().equals(onlyThisNode))) {
      // A sole voter elects itself without a message that Elections could refuse.
      executor.reportFailure(
          new CorruptDataException(
              "The replica is its group's only voter, but a peer has a more complete log"));
      return;
    }
    elections.setMinCandidatePosition(merged.lastPosition());
    if (!new RaftNodeOptions(context, files, stateMachine, endpoint, elections, merged.voters())
        .initializeNode(node)) {
      executor.reportFailure(new IOException("JRaft failed to start"));
      return;
    }
    if (!forcedVoters.isEmpty()) {
      if (isDataLossAccepted) {
        LOGGER.warn(
            "Group {} lost its majority and continues with {}; acknowledged writes may be lost",
            groupId,
            forcedVoters);
      }
      node.resetPeers(PeerIds.toConfiguration(forcedVoters, List.of()));
    }
    isStarted = true;
  }

  /** Handles a peer's request. Runs on the transport's loop. */
  public void handleRequest(Message request, Consumer<Message> responder) {
    if (!executor.isStopped() && isRecoveryQuery(request)) {
      context
          .blockingExecutor()
          .execute(
              () ->
                  executor.runUnlessStopped(
                      () ->
                          responder.accept(
                              new RecoveryResponse(context, createReport()).encode())));
    } else if (isRunning()) {
      endpoint.handleRequest(request, responder);
    } else {
      responder.accept(PeerTransport.createError(RaftError.EAGAIN, "The replica is recovering"));
    }
  }

  private RecoveryReport createReport() {
    // A leader may hold the peer's acknowledgement of entries that it has not synced itself, and
    // commits them when it has. Its report must cover those too.
    long term;
    LogPosition leaderPosition;
    do {
      term = getTerm();
      State state = node.getNodeState();
      boolean isLeader = state == State.STATE_LEADER || state == State.STATE_TRANSFERRING;
      leaderPosition = isLeader ? new LogPosition(term, node.getLastLogIndex()) : LogPosition.NONE;
    } while (term != getTerm());
    try {
      return completeReport(files.createReport(), leaderPosition);
    } catch (IOException error) {
      throw new UncheckedIOException(error);
    }
  }

  private RecoveryReport completeReport(RecoveryReport stored, LogPosition leaderPosition) {
    SnapshotMeta snapshot = files.getSnapshot();
    boolean isUnwritten =
        snapshot != null
            && snapshot.getLastIncludedIndex() == 1
            && !files.logStorage.hasDataEntries();
    return new RecoveryReport(
        stored.term(),
        Collections.max(List.of(stored.lastPosition(), leaderPosition)),
        stored.voters(),
        stored.oldVoters(),
        lostPosition,
        isUnwritten || (isDataLossAccepted && !hasCaughtUp));
  }

  private CheckpointSchedule.Truncation assessTruncation(boolean isLogTooLarge) {
    if (isLogTooLarge) {
      return CheckpointSchedule.Truncation.URGENT;
    }
    // A new snapshot drops the entries that the current one covers. JRaft then cannot send the next
    // one either, because it lacks the preceding term.
    return leadership.isLeading()
            && retention.isNeeded(
                files.log.getFirstIndex(), files.getSnapshotIndex() + 1, System.nanoTime())
        ? CheckpointSchedule.Truncation.HARMS_PEER
        : CheckpointSchedule.Truncation.ALLOWED;
  }

  private void maintainGroup() {
    boolean isLogTooLarge = files.isLogTooLarge(context.freeDiskBytes().getAsLong());
    long nowNanos = System.nanoTime();
    leadership.runMaintenance(nowNanos);
    context
        .databaseOptions()
        .setLagging(
            groupId,
            host.getUnsavedFraction() >= 1
                || isLogTooLarge
                || checkpointSchedule.isOverdue(stateMachine.getAppliedBytes()));
    if (isWritingCheckpoint) {
      return;
    }
    switch (checkpointSchedule.takeDueAction(
        stateMachine.getAppliedBytes(), nowNanos, assessTruncation(isLogTooLarge))) {
      case NONE -> {}
      case CHECKPOINT -> {
        isWritingCheckpoint = true;
        checkpointer.writeCheckpoint(StorageView::close, _ -> isWritingCheckpoint = false);
      }
      case SNAPSHOT -> {
        isWritingCheckpoint = true;
        context
            .blockingExecutor()
            .execute(
                () ->
                    node.snapshot(
                        _ -> {
                          files.measureSnapshot();
                          isWritingCheckpoint = false;
                        }));
      }
    }
  }

  public ReplicaLeadership getLeadership() {
    return leadership;
  }

  public ReplicaStatus getStatus() {
    boolean isLeader = isRunning() && leadership.isLeading();
    boolean isChanging = leadership.isChangingConfiguration();
    long lagMillis = isRunning() ? regulator.getLagMillis() : Long.MAX_VALUE;
    return new ReplicaStatus(
        groupId,
        getTerm(),
        isLeader,
        isLeader ? 0 : lagMillis,
        leadership.hasResigned(),
        files.log.getLastIndex(),
        isLeader ? leadership.getConfiguration() : files.getConfiguration(),
        isLeader && isChanging);
  }

  /** Returns the error that stopped this replica, if any. */
  public @Nullable Throwable getFailure() {
    return executor.getFailure();
  }

  /** Returns the answer to a recovery query as of {@link #close}, unless the log was unreadable. */
  public @Nullable Supplier<Message> getFinalReport() {
    RecoveryReport report = finalReport;
    return report == null ? null : () -> new RecoveryResponse(context, report).encode();
  }

  private RaftEndpoint getEndpoint() {
    return endpoint;
  }

  private long getTerm() {
    return files.votes.getTerm();
  }

  /** Stops the replica and waits for its threads. Must not run on a loop. */
  @Override
  public synchronized void close() throws IOException {
    executor.stop();
    CompletableFuture<?> release =
        CompletableFuture.supplyAsync(
                () -> {
                  leadership.stopLeading();
                  return checkpointer.releaseDatabase();
                },
                host.getLoop())
            .join();
    node.shutdown();
    try {
      node.join();
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
    }
    elections.interruptStep();
    release.join();
    try {
      RecoveryReport report = completeReport(files.createReport(), LogPosition.NONE);
      finalReport = report;
      bound.setPosition(Collections.max(List.of(lostPosition, report.lastPosition())));
    } catch (IOException _) {
      bound.setPosition(LogPosition.MAX);
    }
    files.close();
  }
}
