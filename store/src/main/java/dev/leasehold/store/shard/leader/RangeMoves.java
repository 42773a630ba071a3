package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.shard.MoveStep;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.group.ReplicatedLog;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.MoveState;
import dev.leasehold.store.shard.state.MoveStepChecks;
import dev.leasehold.store.shard.state.PreparedCommand;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import dev.leasehold.transport.ClusterRouter;
import java.util.ArrayDeque;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Answers the requests of range moves, as their source, their destination or any other shard. */
final class RangeMoves {
  /** The last pages of a slice, and its copies in the executors, must fit into memory. */
  private static final int HEAP_BYTES_PER_SLICE_OBJECT = 32 << 10;

  private static final long POLL_INTERVAL_NANOS = 1_000_000;
  private static final int MAX_POLL_COUNT = 500;

  private final LeaderTerm term;
  private final ShardState state;
  private final Proposer proposer;
  private final SliceArrivals arrivals;
  private final ForeignRowSweeper sweeper;
  private final MoveContext context;

  /** For each page, the task that proposes it, once a reader thread has prepared that. */
  private final ArrayDeque<CompletableFuture<Runnable>> receivedPages = new ArrayDeque<>();

  /** The latest move of this term. */
  private @Nullable MoveSource source;

  RangeMoves(
      LeaderTerm term,
      ShardState state,
      ReplicatedLog log,
      Proposer proposer,
      ObjectQueues queues,
      Placement placement,
      Handoffs handoffs,
      AttachedSessions attached,
      ClusterRouter router,
      long heapBytes) {
    this.term = term;
    this.state = state;
    this.proposer = proposer;
    arrivals = new SliceArrivals(term, state, placement, handoffs, attached);
    sweeper = new ForeignRowSweeper(term, state, log, proposer);
    context =
        new MoveContext(
            term,
            state,
            log,
            queues,
            handoffs,
            new MoveStepSender(term, state, router, this::applyStep),
            Math.clamp(heapBytes / HEAP_BYTES_PER_SLICE_OBJECT, 1, Integer.MAX_VALUE));
  }

  /** Completes what earlier leaders have left open. */
  void start() {
    MoveStep.BeginMove move = state.moves.getOutgoing().move();
    if (move != null) {
      source = new MoveSource(context, move);
      source.abort("the leader of shard %d has changed".formatted(term.shardId));
    }
    sweeper.startIfNeeded();
  }

  void close() {
    if (source != null) {
      source.close();
    }
  }

  void onUnowned(StoredObject object) {
    if (source != null) {
      source.onUnowned(object);
    }
  }

  void beginMove(ShardRequest.MoveRange request, Consumer<ShardResponse> callback) {
    var move =
        new MoveStep.BeginMove(
            request.moveId(), request.range(), request.destinationShardId(), request.mapVersion());
    applyStep(
        move,
        response -> {
          if (move.equals(state.moves.getOutgoing().move()) && findSource(move.moveId()) == null) {
            source = new MoveSource(context, move);
            source.start();
          }
          callback.accept(response instanceof ShardResponse.Failure ? response : getStatus());
        });
  }

  void abortMove(long moveId, Consumer<ShardResponse> callback) {
    applyStep(
        new MoveStep.RejectMove(moveId),
        _ -> {
          MoveSource aborted = findSource(moveId);
          if (aborted != null) {
            aborted.abort("it was aborted");
          }
          callback.accept(getStatus());
        });
  }

  void suspendMove(ShardRequest.SuspendMove request, Consumer<ShardResponse> callback) {
    // The barrier follows a proposal that begins the move, and proves that this node still leads.
    proposer.propose(
        new Command.Barrier(),
        done -> {
          MoveSource suspended = findSource(request.moveId());
          if (suspended != null) {
            suspended.setSuspended(request, () -> callback.accept(done));
          } else if (request.moveId() == state.moves.getOutgoing().moveId()) {
            callback.accept(done);
          } else {
            callback.accept(
                new ShardResponse.Failure(
                    ErrorCode.REFUSED,
                    "moveId (%d) is not the latest move of shard %d"
                        .formatted(request.moveId(), term.shardId)));
          }
        });
  }

  ShardResponse.MoveStatus getStatus() {
    MoveState.Outgoing outgoing = state.moves.getOutgoing();
    MoveSource latest = findSource(outgoing.moveId());
    return latest != null
        ? latest.createStatus(outgoing)
        : new ShardResponse.MoveStatus(
            outgoing.moveId(),
            ShardResponse.MoveStage.ENDED,
            state.getShardMap(),
            outgoing.failure(),
            0,
            0);
  }

  void prepareSlice(ShardRequest.PrepareSlice request, Consumer<ShardResponse> callback) {
    arrivals.prepareSlice(request.objectIds(), callback);
  }

  /** Applies a step that another shard has sent. */
  void receiveStep(MoveStep step, Consumer<ShardResponse> callback) {
    if (step instanceof MoveStep.StorePage page) {
      receivePage(page, callback);
      return;
    }
    String error = MoveStepChecks.findError(step, term.getRouting());
    if (error == null) {
      applyStep(step, callback);
    } else {
      callback.accept(createInvalidFailure(error));
    }
  }

  private static ShardResponse createInvalidFailure(String message) {
    return new ShardResponse.Failure(ErrorCode.INVALID_REQUEST, message);
  }

  void applyStep(MoveStep step, Consumer<ShardResponse> callback) {
    var command = new Command.ApplyMoveStep(step);
    Runnable propose = () -> proposeStep(state.prepareCommand(command, term.shardId), callback);
    switch (step) {

      // The applier would postpone these steps, and each attempt would cost a log entry.
      case MoveStep.EndHold end ->
          runWhen(
              () -> state.getReceivedEnd(end.sourceShardId()) >= end.endSequence(),
              MAX_POLL_COUNT,
              propose);
      case MoveStep.BeginCopy _ ->
          runWhen(() -> !state.moves.needsSweep(), MAX_POLL_COUNT, propose);
      default -> propose.run();
    }
  }

  /** Reader threads prepare several pages at once, which must be proposed in their order. */
  private void receivePage(MoveStep.StorePage page, Consumer<ShardResponse> callback) {
    CompletableFuture<Runnable> task = new CompletableFuture<>();
    receivedPages.addLast(task);
    term.runInBackground(
        () -> preparePage(page, callback),
        prepared -> {
          task.complete(prepared);
          while (!receivedPages.isEmpty() && receivedPages.getFirst().isDone()) {
            receivedPages.removeFirst().join().run();
          }
        });
  }

  private Runnable preparePage(MoveStep.StorePage page, Consumer<ShardResponse> callback) {
    String error = MoveStepChecks.findError(page, term.getRouting());
    if (error != null) {
      return () -> callback.accept(createInvalidFailure(error));
    }
    PreparedCommand prepared = state.prepareCommand(new Command.ApplyMoveStep(page), term.shardId);
    return () -> {
      if (MoveStepChecks.replacesOwnObject(page, state, term.getRouting())) {
        callback.accept(
            createInvalidFailure(
                "page %d has an object that the shard owns".formatted(page.pageNumber())));
      } else {
        proposeStep(prepared, callback);
      }
    };
  }

  private void proposeStep(PreparedCommand prepared, Consumer<ShardResponse> callback) {
    proposer.propose(
        prepared,
        response -> {
          sweeper.startIfNeeded();
          callback.accept(response);
        });
  }

  /** Runs {@code task} once {@code condition} holds, or after {@code pollCount} polls. */
  private void runWhen(BooleanSupplier condition, int pollCount, Runnable task) {
    if (pollCount == 0 || condition.getAsBoolean()) {
      task.run();
    } else {
      term.schedule(POLL_INTERVAL_NANOS, () -> runWhen(condition, pollCount - 1, task));
    }
  }

  private @Nullable MoveSource findSource(long moveId) {
    return source != null && source.getMoveId() == moveId ? source : null;
  }
}
