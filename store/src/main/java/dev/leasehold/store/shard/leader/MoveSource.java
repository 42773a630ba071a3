package dev.leasehold.store.shard.leader;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.HashRange;
import dev.leasehold.protocol.shard.MoveStep;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.protocol.shard.ShardResponse.MoveStage;
import dev.leasehold.store.shard.state.MoveState;
import dev.leasehold.store.shard.state.MovedMessages;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives one range move on the leader of its source: it copies the range once, hands it over in
 * slices from its lowest hash on, and ends the move on all shards. What has changed since the copy
 * is known only to this leader, so the next one ends the move where it is.
 */
final class MoveSource {
  private static final Logger LOGGER = LoggerFactory.getLogger(MoveSource.class);

  /** The destination's executors load this much in about a second. */
  private static final long MAX_SLICE_LOG_BYTES = 32 << 20;

  // The number of active objects in a slice follows the previous pause. Below the minimum, a pause
  // is nearly all commits.
  private static final int MIN_SLICE_OBJECT_COUNT = 1_000;
  private static final int MAX_SLICE_OBJECT_COUNT = 8_000;
  private static final double MAX_GROWTH_FACTOR = 1.5;

  /**
   * The destination then needs another commit to grant the objects, and time to read their tails.
   */
  private static final long TARGET_PAUSE_NANOS = 350_000_000;

  /** Each failed attempt doubles this timeout and the delay of the next, and halves its slice. */
  private static final long HOLD_TIMEOUT_NANOS = 1_000_000_000L;

  private static final long RETRY_DELAY_NANOS = 100_000_000;
  private static final int MAX_FAILURE_COUNT = 5;

  /** Covers the destination's sweep after an earlier move. */
  private static final long COPY_START_TIMEOUT_NANOS = 60_000_000_000L;

  private static final long POLL_INTERVAL_NANOS = 20_000_000;

  private final MoveContext context;
  private final LeaderTerm term;
  private final ShardState state;
  private final MoveStep.BeginMove move;
  private final RangeCopier copier;
  private final MoveActivities activities;
  private final List<Runnable> suspensionCallbacks = new ArrayList<>();
  private MoveStage stage = MoveStage.COPYING;
  private @Nullable SliceHandover slice;
  private @Nullable String failure;
  private long nextHash;
  private int sliceObjectCount = MIN_SLICE_OBJECT_COUNT;
  private int sliceCount;
  private int failureCount;
  private long maxPauseNanos;
  private long suspensionNumber = Long.MIN_VALUE;
  private boolean isSuspended;

  MoveSource(MoveContext context, MoveStep.BeginMove move) {
    this.context = context;
    this.move = move;
    term = context.term();
    state = context.state();
    copier = new RangeCopier(term, state, context.sender(), move, this::abort);
    nextHash = move.range().firstHash();
    activities = new MoveActivities(term.loop);
  }

  long getMoveId() {
    return move.moveId();
  }

  /** {@code outgoing} is the replicated state of this move. */
  ShardResponse.MoveStatus createStatus(MoveState.Outgoing outgoing) {
    boolean hasEnded = outgoing.move() == null;
    return new ShardResponse.MoveStatus(
        move.moveId(),
        hasEnded ? MoveStage.ENDED : stage,
        state.getShardMap(),
        findFailure(),
        copier.getCopiedRowCount(),
        maxPauseNanos / 1_000_000);
  }

  void start() {
    LOGGER.info(
        "Shard {} begins to move range {} to shard {}",
        term.shardId,
        move.range(),
        move.destinationShardId());
    var step = new MoveStep.BeginCopy(move.moveId(), move.range());
    context
        .sender()
        .sendStep(
            move.destinationShardId(),
            step,
            COPY_START_TIMEOUT_NANOS,
            response -> {
              if (response instanceof ShardResponse.Failure) {
                abort(MoveStepSender.formatFailure(move.destinationShardId(), response));
              } else if (stage == MoveStage.COPYING) {
                copier.start(context.log());
                continueMove();
              }
            });
  }

  void abort(String reason) {
    if (failure != null || stage == MoveStage.ENDING) {
      return;
    }
    failure = reason;
    if (slice == null) {
      endMove();
    } else {
      slice.cancel(reason);
    }
  }

  /** Runs {@code callback} once no slice is open, or at once for a resumption. */
  void setSuspended(ShardRequest.SuspendMove request, Runnable callback) {
    if (request.requestNumber() > suspensionNumber) {
      suspensionNumber = request.requestNumber();
      isSuspended = request.isSuspended();
    }
    boolean isSettled =
        stage == MoveStage.ENDING ? state.moves.getOutgoing().move() == null : slice == null;
    if (!request.isSuspended() || isSettled) {
      callback.run();
    } else {
      suspensionCallbacks.add(callback);
    }
  }

  void onUnowned(StoredObject object) {
    if (stage != MoveStage.ENDING && term.getRouting().isLocal(object.id)) {
      copier.changes.addObject(object.id);
    }
  }

  void close() {
    copier.stop();
  }

  private void continueMove() {
    if (stage == MoveStage.ENDING) {
      return;
    }
    if (isSuspended || !copier.hasScannedStorage()) {
      activities.beginActivity(isSuspended ? "suspensions" : "the copy of the stored rows");
      term.schedule(POLL_INTERVAL_NANOS, this::continueMove);
      return;
    }
    stage = MoveStage.HANDING_OVER;
    var hold =
        new MoveStep.Hold(
            new MoveStep.SliceId(move.moveId(), ++sliceCount),
            MovedMessages.limitSlice(state, selectSlice()),
            term.shardId,
            move.destinationShardId(),
            state.getShardMap().version());
    slice =
        new SliceHandover(
            context,
            copier,
            activities,
            hold,
            HOLD_TIMEOUT_NANOS << failureCount,
            reason -> completeSlice(hold.range(), reason));
    slice.start();
  }

  /** The objects of one hash, such as those of a partition, are never split. */
  private HashRange selectSlice() {
    HashRange remaining = new HashRange(nextHash, move.range().endHash());
    long remainingCount =
        Math.max(1, Math.min(sliceObjectCount, context.maxSliceObjectCount()) >> failureCount);
    long remainingBytes = MAX_SLICE_LOG_BYTES >> failureCount;
    long lastHash = -1;
    for (ChangedRows.ChangedObject changed : copier.changes.listObjects(remaining)) {
      StoredObject object = state.objects.getCached(changed.id);
      if (object == null || object.getOwner() == null) {
        continue;
      }
      remainingBytes -= object.getLogLength();
      if ((--remainingCount < 0 || remainingBytes < 0)
          && lastHash >= 0
          && changed.hash != lastHash) {
        return new HashRange(nextHash, changed.hash);
      }
      lastHash = changed.hash;
    }
    return remaining;
  }

  private void completeSlice(HashRange range, @Nullable String sliceFailure) {
    long pauseNanos = requireNonNull(slice).getPauseNanos();
    maxPauseNanos = Math.max(maxPauseNanos, pauseNanos);
    if (pauseNanos > 0) {
      double factor = Math.min(MAX_GROWTH_FACTOR, (double) TARGET_PAUSE_NANOS / pauseNanos);
      sliceObjectCount =
          Math.clamp(
              Math.round(sliceObjectCount * factor),
              MIN_SLICE_OBJECT_COUNT,
              MAX_SLICE_OBJECT_COUNT);
    }
    slice = null;
    runSuspensionCallbacks();
    if (sliceFailure == null) {
      nextHash = range.endHash();
      failureCount = Math.max(0, failureCount - 1);
    } else if (failure == null) {
      LOGGER.info("Shard {} keeps range {} for now: {}", term.shardId, range, sliceFailure);
      failure = ++failureCount == MAX_FAILURE_COUNT ? sliceFailure : null;
    }
    if (failure != null || nextHash == move.range().endHash()) {
      endMove();
    } else {
      term.schedule(
          sliceFailure == null ? 0 : RETRY_DELAY_NANOS << failureCount, this::continueMove);
    }
  }

  private void endMove() {
    stage = MoveStage.ENDING;
    copier.stop();
    context
        .sender()
        .endHolds(
            MoveStep.SliceId.createEnd(move.moveId()),
            move.destinationShardId(),
            () -> activities.beginActivity("the deletion of the moved rows"),
            this::awaitSweep);
  }

  private void awaitSweep() {
    // A shard without a range is usually removed next.
    if (state.moves.needsSweep() && !state.getShardMap().listRanges(term.shardId).isEmpty()) {
      term.schedule(POLL_INTERVAL_NANOS, this::awaitSweep);
      return;
    }
    LOGGER.info(
        "Shard {} has ended the move of range {} after {} slices and {} rows, with pauses of up to {} ms: {}. It took {}",
        term.shardId,
        move.range(),
        sliceCount,
        copier.getCopiedRowCount(),
        maxPauseNanos / 1_000_000,
        Objects.requireNonNullElse(findFailure(), "complete"),
        activities.formatTotals());
    context
        .sender()
        .sendStep(
            term.shardId,
            new MoveStep.EndMove(move.moveId(), findFailure()),
            0,
            _ -> runSuspensionCallbacks());
  }

  /** An abort may arrive when the last slice is already committed. */
  private @Nullable String findFailure() {
    return state.getShardMap().ownsRange(move.destinationShardId(), move.range()) ? null : failure;
  }

  private void runSuspensionCallbacks() {
    suspensionCallbacks.forEach(Runnable::run);
    suspensionCallbacks.clear();
  }
}
