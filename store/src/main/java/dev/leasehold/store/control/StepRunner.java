package dev.leasehold.store.control;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.HashRange;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ControlResponse;
import dev.leasehold.protocol.control.ShardPlan;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.transport.ClusterRouter;
import dev.leasehold.transport.EventLoop;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one logged {@link ShardPlan.Step} on the shards. Every request is idempotent, so a
 * new leader starts a step from its beginning. A move is suspended while an operation has the
 * {@link ShardMapLocks}.
 */
final class StepRunner {

  /** A move runs this long between two suspensions. */
  private static final long MIN_TURN_NANOS = 500_000_000L;

  /**
   * The source tracks every change of a range that it has copied, so a long suspension ends a move.
   */
  private static final long MAX_SUSPENSION_NANOS = 10_000_000_000L;

  /** How long a repair lets an aborted move end by itself. */
  private static final long ABORT_TIMEOUT_NANOS = 5_000_000_000L;

  /** {@code failure} is null if the step has done all that it should. */
  record Outcome(ShardMap shardMap, @Nullable String failure) {}

  private final ClusterRouter router;
  private final EventLoop loop;
  private final ShardHosts hosts;
  private final ShardMapLocks locks;
  private final ShardPlan plan;
  private final ShardPlan.Step step;
  private final long startNanos;
  private long lastRequestNumber;
  private long turnStartNanos;
  private long maxPauseMillis;
  private boolean hasBegun;
  private boolean isAborting;

  /** The map of all shards while the move is suspended, and otherwise null. */
  private @Nullable ShardMap suspendedMap;

  /** Whether a request may have suspended the move since its last resumption. */
  private boolean mayBeSuspended;

  private String activity;

  /**
   * @param isInherited whether an earlier leader has logged the step of {@code plan}
   */
  StepRunner(
      ClusterRouter router,
      ShardHosts hosts,
      ShardMapLocks locks,
      ShardPlan plan,
      boolean isInherited) {
    this.router = router;
    this.hosts = hosts;
    this.locks = locks;
    this.plan = plan;
    loop = router.getLoop();
    step = requireNonNull(plan.step());
    startNanos = loop.getNanoTime();
    turnStartNanos = isInherited ? startNanos - MIN_TURN_NANOS : startNanos;
    mayBeSuspended = isInherited;
    lastRequestNumber = (long) plan.leaderNumber() << Integer.SIZE;
    activity = describeStep(step);
  }

  static String describeStep(ShardPlan.Step step) {
    return switch (step) {
      case ShardPlan.AddShard(int shardId) -> "adding shard " + shardId + " to the map";
      case ShardPlan.RemoveShard(int shardId) -> "removing shard " + shardId + " from the map";
      case ShardPlan.MoveRange(HashRange range, int sourceId, int destinationId) ->
          "moving %s from shard %d to shard %d".formatted(range, sourceId, destinationId);
      case ShardPlan.RepairMaps _ -> "comparing the shards' maps after a loss of data";
    };
  }

  /** Ends a move after its current slice. Other steps are short, and run to their end. */
  void abortMove() {
    isAborting = true;
  }

  long getMaxPauseMillis() {
    return maxPauseMillis;
  }

  private static String describeStage(ShardResponse.MoveStage stage) {
    return switch (stage) {
      case COPYING -> "copying";
      case HANDING_OVER -> "handing over";
      case ENDING, ENDED -> "deleting the source's rows";
    };
  }

  String getActivity() {
    return activity;
  }

  /** Returns the map and a token of the current suspension, or null if the step is running. */
  ControlResponse.@Nullable StableShardMap findStableMap() {
    return suspendedMap == null
        ? null
        : new ControlResponse.StableShardMap(suspendedMap, -lastRequestNumber);
  }

  /** Sends the next requests. The result is empty while the step is open. */
  CompletableFuture<Optional<Outcome>> advanceStep() {
    return switch (step) {
      case ShardPlan.AddShard(int shardId) -> publishMap(plan.shardMap().addShard(shardId));
      case ShardPlan.RemoveShard(int shardId) -> {
        ShardMap reduced = plan.shardMap().removeShard(shardId);
        // The shard has no data left, so it may as well be down.
        sendRequest(shardId, new ShardRequest.SetShardMap(reduced));
        yield publishMap(reduced);
      }
      case ShardPlan.MoveRange move -> advanceMove(move);
      case ShardPlan.RepairMaps _ -> repairMaps();
    };
  }

  private CompletableFuture<Optional<Outcome>> publishMap(ShardMap shardMap) {
    return sendToAll(shardMap, new ShardRequest.SetShardMap(shardMap))
        .thenApply(answers -> answers.map(_ -> new Outcome(shardMap, null)));
  }

  private CompletableFuture<Optional<Outcome>> advanceMove(ShardPlan.MoveRange move) {
    isAborting |=
        locks.needsAbort()
            || (suspendedMap != null && loop.getNanoTime() - turnStartNanos > MAX_SUSPENSION_NANOS);
    ShardRequest request = new ShardRequest.GetMoveStatus();
    if (!hasBegun) {
      request =
          new ShardRequest.MoveRange(
              plan.stepNumber(),
              move.range(),
              move.destinationShardId(),
              plan.shardMap().version());
    } else if (isAborting) {
      request = new ShardRequest.AbortMove(plan.stepNumber());
    }
    return sendRequest(move.sourceShardId(), request)
        .thenCompose(
            response ->
                response instanceof ShardResponse.Failure(ErrorCode code, String reason)
                        && code == ErrorCode.REFUSED
                    // An earlier attempt may still be in transit, and must not begin the move
                    // later.
                    ? sendRequest(
                            move.sourceShardId(), new ShardRequest.AbortMove(plan.stepNumber()))
                        .thenCompose(aborted -> followMove(move, aborted, reason))
                    : followMove(move, response, null));
  }

  private CompletableFuture<Optional<Outcome>> followMove(
      ShardPlan.MoveRange move, ShardResponse response, @Nullable String refusal) {
    if (!(response instanceof ShardResponse.MoveStatus status)) {
      reportFailure(List.of(response));
      return CompletableFuture.completedFuture(Optional.empty());
    }
    hasBegun = true;
    if (status.moveId() == plan.stepNumber()) {
      maxPauseMillis = Math.max(maxPauseMillis, status.maxPauseMillis());
    }
    hosts.adoptShardMap(status.shardMap());
    if (status.stage() == ShardResponse.MoveStage.ENDED) {
      boolean isComplete = status.shardMap().ownsRange(move.destinationShardId(), move.range());
      String failure =
          requireNonNullElse(refusal, requireNonNullElse(status.failure(), "it was interrupted"));
      return CompletableFuture.completedFuture(
          Optional.of(new Outcome(status.shardMap(), isComplete || isAborting ? null : failure)));
    }
    activity =
        "%s: %s, %d rows sent"
            .formatted(describeStep(step), describeStage(status.stage()), status.copiedRowCount());
    return status.stage() == ShardResponse.MoveStage.ENDING
        ? CompletableFuture.completedFuture(Optional.empty())
        : takeTurns(move).thenApply(_ -> Optional.empty());
  }

  private CompletableFuture<?> takeTurns(ShardPlan.MoveRange move) {
    if (suspendedMap == null
        && locks.hasWaiters()
        && loop.getNanoTime() - turnStartNanos >= MIN_TURN_NANOS) {
      return suspendMove(move);
    }
    if (mayBeSuspended) {
      String holder = locks.tryBeginChange(move);
      if (holder != null) {
        activity = describeStep(step) + "; waiting for " + holder;
      } else {
        suspendedMap = null;
        turnStartNanos = loop.getNanoTime();
        return sendSuspension(move, false).thenAccept(isDone -> mayBeSuspended = !isDone);
      }
    }
    return CompletableFuture.completedFuture(true);
  }

  private CompletableFuture<?> suspendMove(ShardPlan.MoveRange move) {
    mayBeSuspended = true;
    return sendSuspension(move, true)
        .thenCompose(
            isDone ->
                isDone
                    ? sendRequest(move.sourceShardId(), new ShardRequest.GetMoveStatus())
                    : CompletableFuture.completedFuture(new ShardResponse.Done()))
        .thenAccept(
            response -> {
              if (response instanceof ShardResponse.MoveStatus status) {
                suspendedMap = status.shardMap();
                turnStartNanos = loop.getNanoTime();
                locks.suspendChange();
              }
            });
  }

  private CompletableFuture<Boolean> sendSuspension(ShardPlan.MoveRange move, boolean isSuspended) {
    return sendRequest(
            move.sourceShardId(),
            new ShardRequest.SuspendMove(plan.stepNumber(), ++lastRequestNumber, isSuspended))
        .thenApply(ShardResponse.Done.class::isInstance);
  }

  private CompletableFuture<Optional<Outcome>> repairMaps() {
    hosts.adoptShardMap(plan.shardMap());
    ShardMap known = hosts.getShardMap();
    return sendToAll(known, new ShardRequest.GetMoveStatus())
        .thenCompose(
            answers ->
                answers.isEmpty()
                    ? CompletableFuture.completedFuture(Optional.empty())
                    : alignMaps(known, answers.orElseThrow()));
  }

  private CompletableFuture<Optional<Outcome>> alignMaps(
      ShardMap known, Map<Integer, ShardResponse> statuses) {
    boolean hasOpenMove = false;
    boolean needsNewMap = false;
    for (var entry : statuses.entrySet()) {
      ShardResponse.MoveStatus status = (ShardResponse.MoveStatus) entry.getValue();
      hosts.adoptShardMap(status.shardMap());
      // A shard that has lost the end of a move may still hold messages for it, under an equal map.
      needsNewMap |= status.moveId() != 0 || !status.shardMap().equals(known);
      if (status.stage() != ShardResponse.MoveStage.ENDED) {
        hasOpenMove = true;
        sendRequest(entry.getKey(), new ShardRequest.AbortMove(status.moveId()));
      }
    }
    if (!hosts.getShardMap().equals(known)
        || (hasOpenMove && loop.getNanoTime() - startNanos < ABORT_TIMEOUT_NANOS)) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    return needsNewMap
        ? publishMap(known.withVersion(known.version() + 1))
        : CompletableFuture.completedFuture(Optional.of(new Outcome(known, null)));
  }

  /** The result is empty unless every shard of {@code shardMap} has answered without a failure. */
  private CompletableFuture<Optional<Map<Integer, ShardResponse>>> sendToAll(
      ShardMap shardMap, ShardRequest request) {
    return ShardQueries.askShards(router, shardMap.getShardIds(), request)
        .thenApply(
            responses ->
                reportFailure(responses.values()) ? Optional.empty() : Optional.of(responses));
  }

  private boolean reportFailure(Collection<ShardResponse> responses) {
    String failure = ShardQueries.findFailure(responses);
    if (failure != null) {
      activity = describeStep(step) + "; " + failure;
    }
    return failure != null;
  }

  private CompletableFuture<ShardResponse> sendRequest(int shardId, ShardRequest request) {
    return ShardQueries.askShard(router, shardId, request);
  }
}
