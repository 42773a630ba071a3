package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.MoveStep;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.WorldSettings;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Applies the {@link MoveStep}s that decide which shard owns a range, and where its messages go.
 */
final class MoveApplier {
  private static final ShardResponse DONE = new ShardResponse.Done();

  private final ShardState state;
  private final MoveState moves;
  private final ShardObserver observer;
  private final LeaseApplier leases;
  private final ForeignRowApplier rows;
  private final MovedMessages messages;
  private final Consumer<WorldSettings> settingsUpdater;

  MoveApplier(
      ShardState state,
      LeaseApplier leases,
      ShardObserver observer,
      Consumer<WorldSettings> settingsUpdater) {
    this.state = state;
    this.leases = leases;
    this.observer = observer;
    this.settingsUpdater = settingsUpdater;
    moves = state.moves;
    rows = new ForeignRowApplier(state, observer);
    messages = new MovedMessages(state, observer);
  }

  ShardResponse applyStep(MoveStep step, PreparedCommand prepared) {
    ShardRouting routing = prepared.routing;
    ShardResponse response =
        switch (step) {
          case MoveStep.SetMap set -> setMap(set.shardMap(), prepared);
          case MoveStep.BeginMove move -> beginMove(move, routing);
          case MoveStep.RejectMove reject -> rejectMove(reject.moveId());
          case MoveStep.BeginCopy copy -> beginCopy(copy, routing);
          case MoveStep.StorePage page -> rows.storePage(page, prepared);
          case MoveStep.Hold hold -> beginHold(hold, routing.localShardId());
          case MoveStep.Commit commit -> commitSlice(commit, prepared);
          case MoveStep.ForwardMessages _ -> forwardMessages(prepared);
          case MoveStep.EndHold end -> endHold(end, prepared);
          case MoveStep.DropRows drop -> rows.dropRows(drop, prepared);
          case MoveStep.EndMove end -> endMove(end);
        };
    // A new map may lack the shard of a chunk that the end of the entry would otherwise end.
    Arrays.stream(state.outboxes).forEach(outbox -> outbox.endChunk(observer));
    if (!state.isCurrent(routing)) {
      observer.onRoutingChanged(routing);
    }
    return response;
  }

  private ShardResponse beginMove(MoveStep.BeginMove move, ShardRouting routing) {
    ShardMap shardMap = routing.shardMap();
    if (move.moveId() == moves.outgoing.moveId() && move.moveId() > 0) {
      return DONE;
    }
    if (move.moveId() <= Math.max(moves.outgoing.moveId(), moves.endedSlice.moveId())) {
      return refuse("moveId (%d) is not above that of every earlier move".formatted(move.moveId()));
    }
    if (moves.outgoing.move() != null || moves.hold != null || !state.importPhases.isEmpty()) {
      return refuse("another move or an import is open");
    }
    if (move.mapVersion() != shardMap.version()) {
      return refuseMapVersion(move.mapVersion());
    }
    if (!shardMap.ownsRange(routing.localShardId(), move.range())) {
      return refuse(
          "shard %d does not own all of range %s".formatted(routing.localShardId(), move.range()));
    }
    if (!shardMap.hasShard(move.destinationShardId())
        || move.destinationShardId() == routing.localShardId()) {
      return refuse(
          "destinationShardId (%d) is not another shard".formatted(move.destinationShardId()));
    }
    moves.outgoing = new MoveState.Outgoing(move.moveId(), move, null, null);
    return DONE;
  }

  private ShardResponse rejectMove(long moveId) {
    if (moveId > moves.outgoing.moveId() && moves.outgoing.move() == null) {
      moves.outgoing = new MoveState.Outgoing(moveId, null, null, "it was aborted before it began");
    }
    return DONE;
  }

  private ShardResponse endMove(MoveStep.EndMove end) {
    if (end.moveId() == moves.outgoing.moveId()) {
      moves.outgoing = new MoveState.Outgoing(end.moveId(), null, null, end.failure());
    }
    return DONE;
  }

  private ShardResponse beginCopy(MoveStep.BeginCopy copy, ShardRouting routing) {
    if (moves.staging != null && moves.staging.moveId() == copy.moveId()) {
      return DONE;
    }
    if (copy.moveId() <= moves.endedSlice.moveId()
        || (moves.staging != null && copy.moveId() < moves.staging.moveId())) {
      return refuse("move %d has ended".formatted(copy.moveId()));
    }
    endStaging(routing.localShardId());
    // An obsolete row would come back to life if the source has deleted it meanwhile.
    if (moves.needsSweep()) {
      return postpone("the rows of an earlier move are not deleted yet");
    }
    moves.staging = new MoveState.Staging(copy.moveId(), copy.range(), 0);
    return DONE;
  }

  private ShardResponse beginHold(MoveStep.Hold hold, int localShardId) {
    if (!hold.equals(moves.hold)) {
      if (!hold.slice().isAfter(moves.endedSlice)) {
        return refuse("slice %s has ended".formatted(hold.slice()));
      }
      if (moves.hold != null || !state.importPhases.isEmpty()) {
        return refuse("another slice or an import is open");
      }
      if (hold.mapVersion() != state.shardMap.version()) {
        return refuseMapVersion(hold.mapVersion());
      }
      if (!state.shardMap.ownsRange(hold.sourceShardId(), hold.range())
          || !state.shardMap.hasShard(hold.destinationShardId())
          || !state.shardMap.hasShard(localShardId)) {
        return refuse(
            "the map does not have the shards and range of slice %s".formatted(hold.slice()));
      }
      moves.hold = hold;
      moves.outgoing = moves.outgoing.withCommitted(null);
    }
    return new ShardResponse.Held(
        state.outboxes[hold.sourceShardId()].getPendingEndSequence(),
        state.getReceivedEnd(hold.destinationShardId()));
  }

  private ShardResponse commitSlice(MoveStep.Commit commit, PreparedCommand prepared) {
    MoveStep.Hold hold = moves.hold;
    if (hold == null || !hold.slice().equals(commit.slice())) {
      return refuse("slice %s is not held".formatted(commit.slice()));
    }
    // New settings change objects that have no owner, such as quarantined ones.
    if (!commit.handover().settings().equals(state.settings)) {
      return refuse("the settings have changed since the last page");
    }
    commit.handover().runningCalls().forEach(state.calls::removeRunningCall);
    moves.outgoing =
        moves.outgoing.withCommitted(new MoveState.CommittedSlice(commit.handover(), 0));
    moves.endedSlice = hold.slice();
    state.setShardMap(state.shardMap.reassignRange(hold.range(), hold.destinationShardId()));
    forwardMessages(prepared);
    return DONE;
  }

  /** Until the last step, the source holds its own later messages like any other shard. */
  private ShardResponse forwardMessages(PreparedCommand prepared) {
    MoveStep.Hold hold = moves.hold;
    MoveState.CommittedSlice committed = moves.outgoing.committed();
    if (hold == null || committed == null) {
      return DONE;
    }
    Outbox outbox = state.outboxes[hold.destinationShardId()];
    long previousEnd = outbox.getNextSequence();
    boolean isComplete =
        messages.forwardSliceMessages() && messages.releaseHeldMessages(state.shardMap, prepared);
    if (outbox.getNextSequence() > previousEnd) {
      moves.outgoing =
          moves.outgoing.withCommitted(
              new MoveState.CommittedSlice(committed.handover(), outbox.getNextSequence()));
    }
    moves.hold = isComplete ? null : hold;
    return isComplete ? DONE : postpone("more messages wait");
  }

  private ShardResponse endHold(MoveStep.EndHold end, PreparedCommand prepared) {
    MoveStep.Hold hold = moves.hold;
    boolean endsHold =
        hold != null
            && hold.slice().moveId() == end.slice().moveId()
            && !hold.slice().isAfter(end.slice());
    boolean hasNewMap =
        end.shardMap().version() > state.shardMap.version() && (hold == null || endsHold);
    if (end.shardMap().usesPartitionKeys() != state.shardMap.usesPartitionKeys()) {
      return refuse("usesPartitionKeys cannot change");
    }
    // The messages that the source has forwarded are older than the held ones, and than all later
    // ones.
    if (hasNewMap && state.getReceivedEnd(end.sourceShardId()) < end.endSequence()) {
      return postpone("the messages of the slice have not arrived");
    }
    if (endsHold
        && !messages.releaseHeldMessages(hasNewMap ? end.shardMap() : state.shardMap, prepared)) {
      return postpone("more messages are held");
    }
    if (hasNewMap) {
      if (end.handover() != null) {
        acceptHandover(end.handover());
      } else {
        checkGainedRanges(end.shardMap(), prepared.routing);
      }
      giveUpLostRanges(new ShardRouting(end.shardMap(), prepared.routing.localShardId()));
      state.setShardMap(end.shardMap());
    }
    moves.hold = endsHold ? null : hold;
    if (end.slice().isAfter(moves.endedSlice)) {
      moves.endedSlice = end.slice();
      if (end.slice().isEnd() && end.sourceShardId() == prepared.routing.localShardId()) {
        moves.requestedSweep++;
      }
    }
    if (moves.staging != null
        && !MoveStep.SliceId.createEnd(moves.staging.moveId()).isAfter(end.slice())) {
      endStaging(prepared.routing.localShardId());
    }
    return DONE;
  }

  private void acceptHandover(MoveStep.Handover handover) {
    state.maxDeletedEpoch = Math.max(state.maxDeletedEpoch, handover.maxDeletedEpoch());
    state.maxDeletedVersion = Math.max(state.maxDeletedVersion, handover.maxDeletedVersion());
    state.calls.mergeExpiry(handover.callExpiry());
    state.indexes.adoptObjects(handover.completeIndexIds());
    handover
        .receivedEnds()
        .forEach((shardId, end) -> state.outboxes[shardId].skipTo(end, observer));
    for (MoveStep.RunningCall call : handover.runningCalls()) {
      state.calls.startCall(new StoredCallKey(call.objectId(), call.key()), call.digest());
    }
    settingsUpdater.accept(handover.settings());
    // After a data loss, the source has raised its offset without a new version.
    state.settings =
        state.settings.withEventNumberOffset(
            Math.max(state.settings.eventNumberOffset(), handover.settings().eventNumberOffset()));
  }

  private void endStaging(int localShardId) {
    if (moves.staging != null && !state.shardMap.ownsRange(localShardId, moves.staging.range())) {
      moves.requestedSweep++;
    }
    moves.staging = null;
  }

  /** Only after a loss of log entries does {@code shardMap} change a range, or end a hold. */
  private ShardResponse setMap(ShardMap shardMap, PreparedCommand prepared) {
    ShardMap previous = state.shardMap;
    if (shardMap.version() <= previous.version()) {
      return DONE;
    }
    if (moves.outgoing.move() != null) {
      return refuse("move %d is open".formatted(moves.outgoing.moveId()));
    }
    if (shardMap.usesPartitionKeys() != previous.usesPartitionKeys()) {
      return refuse("usesPartitionKeys cannot change");
    }
    ShardRouting routing = new ShardRouting(shardMap, prepared.routing.localShardId());

    if (moves.hold != null && !messages.releaseHeldMessages(shardMap, prepared)) {
      return postpone("more messages are held");
    }
    for (int shardId : previous.getShardIds()) {
      if (!shardMap.hasShard(shardId)) {
        // It had received them before its last slice was committed.
        state.outboxes[shardId].endChunk(observer);
        state.outboxes[shardId].trim(Long.MAX_VALUE);
      }
    }
    checkGainedRanges(shardMap, prepared.routing);
    giveUpLostRanges(routing);
    if (!previous.hasShard(routing.localShardId())) {
      joinCluster(shardMap.version());
    }
    moves.hold = null;
    state.setShardMap(shardMap);
    endStaging(routing.localShardId());
    return DONE;
  }

  /**
   * A removed shard may have had this ID, and its executors would claim the registrations with
   * their numbers.
   */
  private void joinCluster(long mapVersion) {
    moves.joinedMapVersion = mapVersion;
    List.copyOf(state.registrations.keySet()).forEach(leases::expireRegistration);
    state.lastRegistrationId = Math.max(state.lastRegistrationId, moves.getBaseRegistrationId());
  }

  /**
   * Ends the work on the objects that other shards own by {@code routing}. There are such only if
   * this shard has lost the entry of a commit.
   */
  private void giveUpLostRanges(ShardRouting routing) {
    if (!routing.hasLostRangeSince(state.shardMap)) {
      return;
    }
    Predicate<String> isForeign = objectId -> !routing.isLocal(objectId);
    state.registrations.values().stream()
        .flatMap(registration -> registration.objects.stream())
        .filter(object -> isForeign.test(object.id))
        .toList()
        .forEach(leases::revokeLease);
    state.calls.listRunningCalls(isForeign).forEach(state.calls::removeRunningCall);
    messages.forwardMessages(isForeign, routing.shardMap(), Long.MAX_VALUE);
    moves.requestedSweep++;
  }

  /** A range that arrives without a handover, after a loss of log entries, may lack index keys. */
  private void checkGainedRanges(ShardMap newMap, ShardRouting previous) {
    if (previous.hasLostRangeSince(newMap)) {
      state.indexes.adoptObjects(List.of());
    }
  }

  private ShardResponse refuseMapVersion(long mapVersion) {
    return refuse(
        "mapVersion is %d; the shard has %d".formatted(mapVersion, state.shardMap.version()));
  }

  static ShardResponse refuse(String message) {
    return new ShardResponse.Failure(ErrorCode.REFUSED, message);
  }

  static ShardResponse postpone(String message) {
    return new ShardResponse.Failure(ErrorCode.UNAVAILABLE, message);
  }
}
