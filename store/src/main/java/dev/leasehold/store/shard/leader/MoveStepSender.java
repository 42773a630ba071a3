package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.shard.MoveStep;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.state.MoveState;
import dev.leasehold.store.shard.state.Outbox;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.transport.ClusterRouter;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Sends the requests of a move's source to any shard, including its own. It repeats each one while
 * the answer is {@code UNAVAILABLE} or missing.
 */
final class MoveStepSender {
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofSeconds(2);
  private static final long RETRY_DELAY_NANOS = 10_000_000;

  private final LeaderTerm term;
  private final ShardState state;
  private final ClusterRouter router;
  private final BiConsumer<MoveStep, Consumer<ShardResponse>> localHandler;

  MoveStepSender(
      LeaderTerm term,
      ShardState state,
      ClusterRouter router,
      BiConsumer<MoveStep, Consumer<ShardResponse>> localHandler) {
    this.term = term;
    this.state = state;
    this.router = router;
    this.localHandler = localHandler;
  }

  static String formatFailure(int shardId, ShardResponse response) {
    return "shard %d: %s"
        .formatted(
            shardId,
            response instanceof ShardResponse.Failure failure ? failure.message() : response);
  }

  /** After {@code timeoutNanos}, {@code callback} gets the latest failure. */
  void sendStep(int shardId, MoveStep step, long timeoutNanos, Consumer<ShardResponse> callback) {
    repeatAttempt(
        attempt -> attemptStep(shardId, step, attempt),
        term.loop.getNanoTime(),
        timeoutNanos,
        callback);
  }

  /** As {@link #sendStep}, for an encoded {@link ShardRequest} to another shard. */
  void sendEncoded(int shardId, byte[] body, long timeoutNanos, Consumer<ShardResponse> callback) {
    repeatAttempt(
        attempt -> attemptRequest(shardId, body, attempt),
        term.loop.getNanoTime(),
        timeoutNanos,
        callback);
  }

  /**
   * Makes every shard end its hold of {@code slice} and adopt this shard's map, however long that
   * takes.
   *
   * <p>The destination of a committed slice goes first. It must have the messages that this shard
   * has forwarded before any other shard sends it later ones.
   *
   * @param activationCallback runs once the destination owns all committed slices
   */
  void endHolds(
      MoveStep.SliceId slice,
      int destinationShardId,
      Runnable activationCallback,
      Runnable callback) {
    if (state.moves.isForwarding()) {
      sendStep(
          term.shardId,
          new MoveStep.ForwardMessages(),
          Long.MAX_VALUE,
          _ -> endHolds(slice, destinationShardId, activationCallback, callback));
      return;
    }
    ShardMap shardMap = state.getShardMap();
    Runnable endOtherHolds =
        () -> {
          activationCallback.run();
          var step = new MoveStep.EndHold(slice, term.shardId, shardMap, null, 0);
          int[] remainingCount = {shardMap.getShardCount()};
          for (int shardId : shardMap.getShardIds()) {
            sendStep(
                shardId,
                step,
                Long.MAX_VALUE,
                _ -> {
                  if (--remainingCount[0] == 0) {
                    callback.run();
                  }
                });
          }
        };
    MoveState.CommittedSlice committed = state.moves.getOutgoing().committed();
    if (committed == null) {
      endOtherHolds.run();
      return;
    }
    Outbox outbox = state.outboxes[destinationShardId];
    repeatAttempt(
        attempt -> {
          // A destination that has lost log entries would wait forever for messages that it has
          // acknowledged.
          long endSequence =
              outbox.isAcknowledged(committed.endSequence()) ? 0 : committed.endSequence();
          attemptStep(
              destinationShardId,
              new MoveStep.EndHold(
                  slice, term.shardId, shardMap, committed.handover(), endSequence),
              attempt);
        },
        term.loop.getNanoTime(),
        Long.MAX_VALUE,
        _ -> endOtherHolds.run());
  }

  private void repeatAttempt(
      Consumer<Consumer<ShardResponse>> attempt,
      long startNanos,
      long timeoutNanos,
      Consumer<ShardResponse> callback) {
    attempt.accept(
        response -> {
          if (response instanceof ShardResponse.Failure failure
              && (timeoutNanos == Long.MAX_VALUE
                  || (failure.code() == ErrorCode.UNAVAILABLE
                      && term.loop.getNanoTime() - startNanos < timeoutNanos))) {
            term.schedule(
                RETRY_DELAY_NANOS,
                () -> repeatAttempt(attempt, startNanos, timeoutNanos, callback));
          } else {
            callback.accept(response);
          }
        });
  }

  private void attemptStep(int shardId, MoveStep step, Consumer<ShardResponse> callback) {
    if (shardId == term.shardId) {
      localHandler.accept(step, response -> runLater(response, callback));
    } else {
      attemptRequest(
          shardId, ShardRequest.CODEC.encode(new ShardRequest.ApplyMoveStep(step)), callback);
    }
  }

  private void attemptRequest(int shardId, byte[] body, Consumer<ShardResponse> callback) {
    router
        .sendRequest(shardId, body, ATTEMPT_TIMEOUT)
        .thenApply(ShardResponse.CODEC::decode)
        .exceptionally(
            _ -> new ShardResponse.Failure(ErrorCode.UNAVAILABLE, "its leader does not answer"))
        .thenAccept(response -> runLater(response, callback));
  }

  /**
   * Keeps {@code callback} out of the application of a log entry, and of a future that would hide
   * its exception.
   */
  private void runLater(ShardResponse response, Consumer<ShardResponse> callback) {
    term.loop.execute(term.bindToTerm(() -> callback.accept(response)));
  }
}
