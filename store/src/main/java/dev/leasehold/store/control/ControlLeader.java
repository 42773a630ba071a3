package dev.leasehold.store.control;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.auth.TokenKey;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.control.CellAssignment;
import dev.leasehold.protocol.control.ControlChange;
import dev.leasehold.protocol.control.ControlRequest;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.ShardPlan;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.LinkMessage;
import dev.leasehold.protocol.shard.Message;
import dev.leasehold.store.group.Leader;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Link;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Serves {@link ControlRequest}s for one term. */
final class ControlLeader implements Leader {
  private static final Duration MAINTENANCE_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_PROPOSALS_IN_FLIGHT = 64;

  /** Idle polls are answered at this multiple of the interval, well within the client's timeout. */
  private static final int POLL_INTERVAL_COUNT = 8;

  /** How long a new leader waits for heartbeats before it reports a node as down. */
  private static final Duration HEARTBEAT_GRACE_PERIOD = Duration.ofMillis(500);

  private final ControlStateMachine machine;
  private final ControlState state;
  private final ReplicatedLog log;
  private final ClusterRouter router;
  private final EventLoop loop;
  private final SettingsPublisher publisher;
  private final NodeMonitor monitor;
  private final CommandRelay relay;
  private final ShardController shards;
  private final CellMembers cellMembers;
  private final Set<ClientSession> sessions = new LinkedHashSet<>();

  /** One per proposal in flight, in log order. */
  private final Deque<Consumer<ControlResponse>> responders = new ArrayDeque<>();

  /** The source of change and command IDs, which must differ from those of every other leader. */
  private final SecureRandom random = new SecureRandom();

  private final long graceDeadlineNanos;
  private long maintenanceCount;
  private boolean isStopped;

  /** A shard may have newer settings, whose version and release number a change would reuse. */
  private boolean mayLackSettings;

  /** No gateway may get the event number offset from before a data loss. */
  private boolean isRecordingLoss;

  /** As of the latest {@link #checkDataLoss}. */
  private boolean isDataLossAccepted;

  private final List<Runnable> deferredRequests = new ArrayList<>();

  ControlLeader(ControlStateMachine machine, ReplicatedLog log, ClusterRouter router) {
    this.machine = machine;
    this.state = machine.getState();
    this.log = log;
    this.router = router;
    this.loop = router.getLoop();
    this.publisher =
        new SettingsPublisher(
            router,
            newer -> {
              awaitShardSettings();
              proposeOwnChange(new ControlChange.AdoptSettings(newer, loop.getTimeMillis()));
            });
    this.monitor = new NodeMonitor(router, machine.getNodes(), machine::getCells, sessions);
    this.shards =
        new ShardController(
            machine,
            router,
            publisher,
            monitor,
            change -> {
              CompletableFuture<ControlResponse> result = new CompletableFuture<>();
              proposeChange(new ControlRequest.Change(random.nextLong(), change), result::complete);
              return result.thenRun(() -> {});
            });
    this.cellMembers = new CellMembers(loop.getNanoTime());
    this.relay = new CommandRelay(loop);
    this.graceDeadlineNanos = loop.getNanoTime() + HEARTBEAT_GRACE_PERIOD.toNanos();
  }

  void start() {
    router.start();
    // The previous leader may have failed between committing settings and publishing them.
    publisher.publishSettings(state.getConfiguration().settings());
    checkDataLoss();
    if (state.getConfiguration().tokenKeys().isEmpty()) {
      proposeOwnChange(new ControlChange.AddTokenKey(TokenKey.generate(Role.ADMIN)));
    }
    shards.start();
    runMaintenance();
  }

  /** Records each accepted data loss once, also if it has cost this group no election. */
  private void checkDataLoss() {
    boolean wasAccepted = isDataLossAccepted;
    isDataLossAccepted = machine.isDataLossAccepted();
    if (isDataLossAccepted && !wasAccepted) {
      isRecordingLoss = true;
      shards.requestRepair();
      proposeChange(
          new ControlRequest.Change(
              random.nextLong(), new ControlChange.RecordDataLoss(loop.getTimeMillis())),
          result -> {
            isRecordingLoss = false;
            // A refused proposal is repeated.
            isDataLossAccepted = result instanceof ControlResponse.Done;
            deferredRequests.forEach(Runnable::run);
            deferredRequests.clear();
          });
      awaitShardSettings();
    }
  }

  /** Creates no settings version until no shard has a newer one, and then one for all shards. */
  private void awaitShardSettings() {
    if (!mayLackSettings) {
      mayLackSettings = true;
      publisher.runWhenCommitted(
          () -> {
            mayLackSettings = false;
            proposeOwnChange(new ControlChange.RepublishSettings());
          });
    }
  }

  @Override
  public LinkHandler acceptLink(Link link) {
    ClientSession session = new ClientSession(state::getConfiguration);
    sessions.add(session);
    return new LinkHandler() {
      @Override
      public void onMessage(Message message) {
        if (message instanceof LinkMessage.Request(long requestId, byte[] body)) {
          Consumer<ControlResponse> responder =
              response ->
                  link.send(
                      new LinkMessage.Response(requestId, ControlResponse.CODEC.encode(response)));
          try {
            handleRequest(session, ControlRequest.CODEC.decode(body), responder);
          } catch (DecodingException error) {
            responder.accept(
                new ControlResponse.Failure(ErrorCode.INVALID_REQUEST, error.toString()));
          }
        }
      }

      @Override
      public void onClosed() {
        sessions.remove(session);
        relay.removeSession(session);
      }
    };
  }

  @Override
  public void stop() {
    isStopped = true;
    machine.detachLeader();
    publisher.stop();
    shards.stop();
    relay.stop();
    router.close();
  }

  void onApplied(ControlRequest.Change request, ControlResponse result) {
    Consumer<ControlResponse> responder = responders.removeFirst();
    publisher.publishSettings(state.getConfiguration().settings());
    sessions.forEach(ClientSession::answerIfUpdated);
    switch (request.change()) {
      case ControlChange.ActivateRelease _,
          ControlChange.ActivateFormat _,
          ControlChange.AdoptSettings _,
          ControlChange.RecordImport _,
          ControlChange.SetTicksPaused _,
          ControlChange.SetMethodDisabled _ ->
          publisher.runWhenCommitted(() -> responder.accept(result));
      case ControlChange.AddRelease _,
          ControlChange.AddTokenKey _,
          ControlChange.AssignCells _,
          ControlChange.RecordDataLoss _,
          ControlChange.RepublishSettings _,
          ControlChange.SetShardPlan _,
          ControlChange.RecordArchivedCut _,
          ControlChange.RemoveTokenKey _ ->
          responder.accept(result);
      case ControlChange.UpdateNodes update -> {
        update.removedNames().forEach(monitor::forgetNode);
        responder.accept(result);
      }
    }
  }

  private void handleRequest(
      ClientSession session, ControlRequest request, Consumer<ControlResponse> responder) {
    switch (request) {
      case ControlRequest.Poll _, ControlRequest.GetConfiguration _ when isRecordingLoss ->
          deferredRequests.add(() -> handleRequest(session, request, responder));
      case ControlRequest.Poll poll -> session.acceptPoll(poll.knownVersion(), responder);
      case ControlRequest.Heartbeat heartbeat ->
          responder.accept(monitor.answerHeartbeat(heartbeat, session));
      case ControlRequest.Change _ when mayLackSettings ->
          publisher.runWhenCommitted(() -> handleRequest(session, request, responder));
      case ControlRequest.Change change -> proposeChange(addPauseTime(change), responder);
      case ControlRequest.GetConfiguration _ ->
          log.confirmLeadership(
              () ->
                  responder.accept(new ControlResponse.Update(state.getConfiguration(), Map.of())));
      case ControlRequest.GetRelease get ->
          log.confirmLeadership(() -> responder.accept(readRelease(get.number())));
      case ControlRequest.CheckRelease check ->
          log.confirmLeadership(() -> responder.accept(state.checkStateVersions(check.release())));
      case ControlRequest.ListReleases _ ->
          log.confirmLeadership(() -> responder.accept(state.listReleases()));
      case ControlRequest.ReadEntries read ->
          log.confirmLeadership(
              () ->
                  responder.accept(
                      new ControlResponse.EntryPage(machine.readEntries(read.afterKey()))));
      case ControlRequest.LockShardMap lock -> shards.lockShardMap(lock, responder);
      case ControlRequest.UnlockShardMap(long lockId) ->
          log.confirmLeadership(() -> responder.accept(shards.unlockShardMap(lockId)));
      case ControlRequest.AddShards _, ControlRequest.RemoveShards _ ->
          shards.resizeCluster(request, responder);
      case ControlRequest.GetShardProgress _ ->
          log.confirmLeadership(() -> responder.accept(shards.getProgress()));
      case ControlRequest.ListNodes _ ->
          runAfterGracePeriod(() -> responder.accept(monitor.listNodes()));
      case ControlRequest.RunOnNodes run ->
          runAfterGracePeriod(
              () ->
                  relay.relayCommand(
                      random.nextLong(), run, monitor.findLiveSessions(run.nodeName()), responder));
      case ControlRequest.ReportResult report -> {
        relay.acceptResult(session, report);
        responder.accept(new ControlResponse.Done());
      }
    }
  }

  private ControlResponse readRelease(int number) {
    Release release = machine.findReleaseWithHistory(number);
    return release == null
        ? ControlStateMachine.describeMissingRelease(number)
        : new ControlResponse.ReleaseFound(release);
  }

  /** Dates a pause or resumption of ticks by the store's time, which the workers follow. */
  private ControlRequest.Change addPauseTime(ControlRequest.Change request) {
    if (!(request.change() instanceof ControlChange.SetTicksPaused change)) {
      return request;
    }
    long majorityTimeMillis = log.getMajorityTimeMillis();
    return new ControlRequest.Change(
        request.changeId(),
        new ControlChange.SetTicksPaused(
            change.isPaused(),
            majorityTimeMillis == 0 ? loop.getTimeMillis() : majorityTimeMillis));
  }

  private void proposeOwnChange(ControlChange change) {
    proposeChange(new ControlRequest.Change(random.nextLong(), change), _ -> {});
  }

  private void proposeChange(ControlRequest.Change change, Consumer<ControlResponse> responder) {
    if (responders.size() >= MAX_PROPOSALS_IN_FLIGHT) {
      // An earlier leader may have applied the same request, so "not executed" cannot be promised.
      responder.accept(
          new ControlResponse.Failure(
              ErrorCode.OUTCOME_UNKNOWN,
              "the control group already has " + MAX_PROPOSALS_IN_FLIGHT + " changes in progress"));
      return;
    }
    responders.add(responder);
    log.propose(ControlRequest.CODEC.encode(change));
  }

  private void runAfterGracePeriod(Runnable task) {
    loop.schedule(
        Math.max(0, graceDeadlineNanos - loop.getNanoTime()),
        () -> {
          if (!isStopped) {
            task.run();
          }
        });
  }

  private void assignCells() {
    if (loop.getNanoTime() - graceDeadlineNanos >= 0) {
      ShardPlan plan = shards.getPlan();
      CellAssignment cells =
          cellMembers.planCells(
              machine.getCells(),
              plan.listFinalShardIds(),
              monitor.listRunningWorkers(),
              loop.getNanoTime());
      if (plan.isResizing()) {
        cells =
            CellPlanner.keepPreviousShards(
                machine.getCells(), cells, plan.shardMap().getShardIds());
      }
      if (cells.version() != machine.getCells().version()) {
        proposeOwnChange(new ControlChange.AssignCells(cells));
      }
    }
  }

  private void runMaintenance() {
    if (isStopped) {
      return;
    }
    loop.schedule(MAINTENANCE_INTERVAL.toNanos(), this::runMaintenance);
    if (++maintenanceCount % POLL_INTERVAL_COUNT == 0) {
      sessions.forEach(ClientSession::answerPoll);
    }
    checkDataLoss();
    if (!responders.isEmpty()) {
      return;
    }
    assignCells();
    ControlChange update = monitor.computeRegistryUpdate();
    int commonVersion = monitor.computeCommonFormatVersion();
    if (update != null) {
      proposeOwnChange(update);
    } else if (!mayLackSettings
        && commonVersion > state.getConfiguration().settings().getFormatVersion()) {
      proposeOwnChange(new ControlChange.ActivateFormat(commonVersion));
    }
  }
}
