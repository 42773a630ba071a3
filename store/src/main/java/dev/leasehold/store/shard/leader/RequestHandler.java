package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.protocol.shard.MoveStep;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.RuntimeRecord;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.ImportOrigins;
import dev.leasehold.store.shard.state.ObjectKeys;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import dev.leasehold.transport.ClusterRouter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Answers administrative requests. */
final class RequestHandler {
  private static final long MOVE_POLL_NANOS = 20_000_000L;
  private static final int MOVE_POLL_COUNT = 400;
  private static final Duration FORWARDING_TIMEOUT = Duration.ofSeconds(2);

  private final LeaderTerm term;
  private final ShardState state;
  private final ReplicatedLog log;
  private final Proposer proposer;
  private final ObjectQueues queues;
  private final Placement placement;
  private final WorkerSessions sessions;
  private final CallDispatcher calls;
  private final CutService cuts;
  private final ImageReader images;
  private final Backpressure backpressure;
  private final ShardReports reports;
  private final RangeMoves moves;
  private final Redirects redirects;
  private final IndexFinder indexes;
  private final ClusterRouter router;

  RequestHandler(
      LeaderTerm term,
      ShardState state,
      ReplicatedLog log,
      Proposer proposer,
      ObjectQueues queues,
      Placement placement,
      WorkerSessions sessions,
      CallDispatcher calls,
      CutService cuts,
      ImageReader images,
      Backpressure backpressure,
      ShardReports reports,
      RangeMoves moves,
      Redirects redirects,
      IndexFinder indexes,
      ClusterRouter router) {
    this.indexes = indexes;
    this.moves = moves;
    this.redirects = redirects;
    this.reports = reports;
    this.router = router;
    this.backpressure = backpressure;
    this.calls = calls;
    this.term = term;
    this.state = state;
    this.log = log;
    this.proposer = proposer;
    this.queues = queues;
    this.placement = placement;
    this.sessions = sessions;
    this.cuts = cuts;
    this.images = images;
  }

  void handleRequest(ShardRequest request, Consumer<ShardResponse> callback) {
    dispatchRequest(
        request,
        response -> {
          // During a hold, the object may be about to arrive or to stay.
          if (!(response instanceof ShardResponse.WrongShard)
              || state.moves.getHold() == null
              || !redirects.tryDefer(() -> handleRequest(request, callback))) {
            callback.accept(response);
          }
        });
  }

  private void dispatchRequest(ShardRequest request, Consumer<ShardResponse> callback) {
    switch (request) {
      case ShardRequest.GetStatus _ -> readState(this::getStatus, callback);
      case ShardRequest.ListWorkers(boolean includesNames) ->
          callback.accept(reports.listWorkers(includesNames));
      case ShardRequest.ListObjects list ->
          proposer.confirmLeadership(
              () -> new ObjectLister(term, state.objects, list, callback).start());
      case ShardRequest.ReadObjects read ->
          readObjects(
              read.objectIds(),
              callback,
              keys -> ObjectLister.readObjects(images, state.objects, keys, callback));
      case ShardRequest.Find find
          when find.release() != 0 && find.release() < state.getSettings().activeRelease() ->
          callback.accept(new ShardResponse.NewerSettings(state.getSettings()));
      case ShardRequest.Find find -> indexes.findEntries(find.query(), callback);
      case ShardRequest.ScanIndex scan -> indexes.scanEntries(scan.query(), callback);
      case ShardRequest.ContinueLog read -> images.continueLog(read, callback);
      case ShardRequest.FindObjects find ->
          readObjects(
              find.objectIds(),
              callback,
              keys -> callback.accept(ObjectLister.findObjects(state.objects, keys)));
      case ShardRequest.FindImportConflicts find ->
          readObjects(
              List.copyOf(find.originDigestsById().keySet()),
              callback,
              keys ->
                  callback.accept(
                      ImportOrigins.findConflicts(state, keys, find.originDigestsById())));
      case ShardRequest.ListDeadLetters list ->
          readState(
              () ->
                  new ShardResponse.DeadLetterPage(
                      state.deadLetters.listPage(list, term.getRouting()::isLocal)),
              callback);
      case ShardRequest.SetSettings set ->
          proposer.propose(
              new Command.SetSettings(set.settings()),
              SettingsBarrier.delayResponse(term, state, sessions, callback));
      case ShardRequest.SetQuarantine set ->
          proposer.propose(new Command.SetQuarantine(set.objectId(), set.quarantine()), callback);
      case ShardRequest.ReportSurvivedProbe report ->
          proposer.propose(new Command.ResetProbes(report.objectId()), callback);
      case ShardRequest.DeleteDeadLetter delete ->
          proposer.propose(
              new Command.DeleteDeadLetter(delete.objectId(), delete.version()), callback);
      case ShardRequest.ImportObjects imported -> importObjects(imported.objects(), callback);
      case ShardRequest.ImportRuntimeRecords imported ->
          proposeForObjects(
              imported.records().stream().map(RuntimeRecord::objectId).toList(),
              new Command.ImportRuntimeRecords(
                  imported.records().stream().map(RuntimeRecord::normalize).toList(),
                  imported.exportDigest()),
              callback);
      case ShardRequest.ImportExpiredPeriods imported ->
          proposer.propose(new Command.ImportExpiredPeriods(imported.periods()), callback);
      case ShardRequest.SetImportPhase set ->
          placement.getImportGate().setPhase(set.importId(), set.phase(), callback);
      case ShardRequest.RenewImportPhase renew ->
          placement.getImportGate().renewPhase(renew.importId(), callback);
      case ShardRequest.ReserveHolders reserve ->
          proposeForObjects(
              reserve.objectIds(),
              new Command.ReserveHolders(reserve.objectIds(), reserve.isReserved()),
              callback);
      case ShardRequest.ReserveIds reserve ->
          proposeForObjects(
              reserve.objectIds(),
              new Command.ReserveIds(reserve.objectIds(), reserve.isReserved()),
              callback);
      case ShardRequest.ForwardControlRequest forward ->
          forwardControlRequest(forward.body(), callback);
      case ShardRequest.MoveObject move -> moveObject(move, MOVE_POLL_COUNT, callback);
      case ShardRequest.DelayNewWork delay -> callback.accept(delayNewWork(delay.delayMillis()));
      case ShardRequest.HoldChannels hold -> callback.accept(cuts.holdChannels(hold.cutId()));
      case ShardRequest.CaptureCut capture -> callback.accept(captureCut(capture));
      case ShardRequest.ResumeChannels resume -> {
        ShardResponse response = cuts.resumeChannels(resume.cutId());
        readState(() -> response, callback);
      }
      case ShardRequest.ReadCutEntries read -> cuts.readEntries(read, callback);
      case ShardRequest.ReadCutChanges read -> cuts.readChanges(read, callback);
      case ShardRequest.ListCutPages list -> cuts.listPages(list, callback);
      case ShardRequest.ReadCutObjects read -> cuts.readObjects(read, callback);
      case ShardRequest.ReadCutRuntimeRecords read -> cuts.readRuntimeRecords(read, callback);
      case ShardRequest.ReadCutSegmentWrites read -> cuts.readSegmentWrites(read, callback);
      case ShardRequest.FindQueuedRequest find -> cuts.findQueuedRequest(find, callback);
      case ShardRequest.MeasureLoad _ -> LoadMeasurement.measureLoad(term, state, callback);
      case ShardRequest.GetUpgradeReport _, ShardRequest.ReadOutbox _ ->
          callback.accept(
              new ShardResponse.Failure(
                  ErrorCode.REFUSED, "Shard " + term.shardId + " is not being upgraded"));
      case ShardRequest.SetShardMap set ->
          moves.applyStep(new MoveStep.SetMap(set.shardMap()), callback);
      case ShardRequest.MoveRange move -> moves.beginMove(move, callback);
      case ShardRequest.GetMoveStatus _ -> readState(moves::getStatus, callback);
      case ShardRequest.AbortMove abort -> moves.abortMove(abort.moveId(), callback);
      case ShardRequest.SuspendMove suspend -> moves.suspendMove(suspend, callback);
      case ShardRequest.ApplyMoveStep apply -> moves.receiveStep(apply.step(), callback);
      case ShardRequest.PrepareSlice prepare -> moves.prepareSlice(prepare, callback);
      case ShardRequest.MeasureHashLoad _ -> new HashLoadMeasurement(term, state).start(callback);
      case ShardRequest.ReleaseCut release -> callback.accept(cuts.releaseCut(release.cutId()));
    }
  }

  private void importObjects(
      List<ShardRequest.ImportedObject> objects, Consumer<ShardResponse> callback) {
    long maxBytes = log.getMaxEntryBytes();
    for (ShardRequest.ImportedObject object : objects) {
      if (object.data().length > maxBytes) {
        callback.accept(
            new ShardResponse.Failure(
                ErrorCode.TOO_LARGE,
                "%s has %d bytes; the store nodes' heaps allow %d. Give them larger heaps and repeat the import"
                    .formatted(object.objectId(), object.data().length, maxBytes)));
        return;
      }
    }
    proposeForObjects(
        objects.stream().map(ShardRequest.ImportedObject::objectId).toList(),
        new Command.Import(objects),
        callback);
  }

  private void forwardControlRequest(byte[] body, Consumer<ShardResponse> callback) {
    router
        .sendRequest(Frame.CONTROL_GROUP_ID, body, FORWARDING_TIMEOUT)
        .<ShardResponse>thenApply(ShardResponse.ForwardedControlResponse::new)
        .exceptionally(error -> new ShardResponse.Failure(ErrorCode.UNAVAILABLE, error.toString()))
        .thenAccept(callback);
  }

  /** Answers only if this node still leads, so that a deposed leader reports nothing stale. */
  private void readState(Supplier<ShardResponse> reader, Consumer<ShardResponse> callback) {
    proposer.confirmLeadership(() -> callback.accept(reader.get()));
  }

  /** As {@link #readState}, after another thread has read the headers. */
  private void readObjects(
      List<String> objectIds, Consumer<ShardResponse> callback, Consumer<ObjectKeys> reader) {
    term.runInBackground(
        () -> state.objects.prepareLoads(ObjectKeys.of(objectIds)),
        keys ->
            proposer.confirmLeadership(
                () -> {
                  if (objectIds.stream().allMatch(term.getRouting()::isLocal)) {
                    reader.accept(keys);
                  } else {
                    callback.accept(new ShardResponse.WrongShard(term.getShardMap()));
                  }
                }));
  }

  private ShardResponse.Status getStatus() {
    List<ShardResponse.RegistrationStatus> registrations = new ArrayList<>();
    for (Registration registration : state.registrations.values()) {
      WorkerSession session = sessions.getSession(registration);
      registrations.add(
          new ShardResponse.RegistrationStatus(
              registration.id,
              registration.workerName,
              registration.objects.size(),
              session == null ? 0 : session.loadPermille,
              session != null && session.isAttached()));
    }
    return new ShardResponse.Status(
        state.getSettings(),
        registrations,
        state.getObjectCount(),
        placement.getUnownedCount(),
        state.countOpenWork(term.getRouting()),
        calls.getQueuedInputCount(),
        state.getOutboxSize(),
        state.getSentMessageCount(),
        state.getRejectedRecordCount(),
        state.getExpiredRegistrationCount(),
        state.messages.getCount(),
        log.getMaxEntryBytes());
  }

  private ShardResponse captureCut(ShardRequest.CaptureCut request) {
    if (state.moves.getHold() != null) {
      return new ShardResponse.Failure(
          ErrorCode.UNAVAILABLE, "Shard " + term.shardId + " holds messages for a range move");
    }
    return request.requiresSettledState() && !getStatus().isSettled()
        ? new ShardResponse.Failure(ErrorCode.REFUSED, "Shard " + term.shardId + " has open work")
        : cuts.captureCut(request);
  }

  private ShardResponse delayNewWork(int delayMillis) {
    calls.delayNewCalls(delayMillis);
    backpressure.throttleSchedules(object -> object.hasAnyFlag(ObjectFlags.TICKING), delayMillis);
    return new ShardResponse.Done();
  }

  private void proposeForObjects(
      List<String> objectIds, Command command, Consumer<ShardResponse> callback) {
    for (String objectId : objectIds) {
      if (!ObjectIds.isValid(objectId)) {
        callback.accept(
            new ShardResponse.Failure(
                ErrorCode.INVALID_REQUEST, objectId + " is not a valid object ID"));
        return;
      }
    }
    term.runInBackground(
        () -> state.prepareCommand(command, term.shardId),
        prepared -> proposer.propose(prepared, callback));
  }

  private void moveObject(
      ShardRequest.MoveObject move, int remainingPolls, Consumer<ShardResponse> callback) {
    if (!term.getRouting().isLocal(move.objectId())) {
      placement.setRequestedWorker(move.objectId(), null);
      callback.accept(new ShardResponse.WrongShard(term.getShardMap()));
      return;
    }
    StoredObject object = state.objects.load(move.objectId());
    WorkerSession session = queues.findSession(object);
    WorkerSession destination = placement.findAvailableSession(move.workerName());
    ShardResponse response;
    if (!object.hasAnyFlag(ObjectFlags.EXISTS)) {
      response =
          new ShardResponse.Failure(ErrorCode.NOT_FOUND, "Object " + object.id + " does not exist");
    } else if (session != null && session.registration.workerName.equals(move.workerName())) {
      response = new ShardResponse.Done();
    } else if (destination == null) {
      response =
          new ShardResponse.Failure(
              ErrorCode.UNAVAILABLE,
              "Worker "
                  + move.workerName()
                  + " is unknown, down, draining or outside the cell of shard "
                  + term.shardId);
    } else if (remainingPolls == 0) {
      response =
          new ShardResponse.Failure(
              ErrorCode.UNAVAILABLE, "The owner of " + object.id + " did not release it in time");
    } else {
      placement.setRequestedWorker(object.id, move.workerName());
      placement.requestOwner(object.getHandle());
      if (session != null) {
        placement.moveObject(object, session, destination);
      }
      term.schedule(MOVE_POLL_NANOS, () -> moveObject(move, remainingPolls - 1, callback));
      return;
    }
    placement.setRequestedWorker(object.id, null);
    state.objects.evictIfUnused(object);
    callback.accept(response);
  }
}
