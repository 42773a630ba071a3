package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Answers {@link ShardRequest.PrepareSlice} on a move's destination: its executors load copies of
 * the staged objects, which {@link Handoffs} then assigns to them. No promise depends on it.
 */
final class SliceArrivals {
  /** More objects without an owner mean that the executors are still loading the previous slice. */
  private static final int MAX_UNOWNED_COUNT = 256;

  private static final long POLL_INTERVAL_NANOS = 5_000_000;

  /** The source then copies the objects' latest changes, and asks again. */
  private static final long MAX_WAIT_NANOS = 1_500_000_000;

  private final LeaderTerm term;
  private final ShardState state;
  private final Placement placement;
  private final Handoffs handoffs;
  private final AttachedSessions attached;

  SliceArrivals(
      LeaderTerm term,
      ShardState state,
      Placement placement,
      Handoffs handoffs,
      AttachedSessions attached) {
    this.term = term;
    this.state = state;
    this.placement = placement;
    this.handoffs = handoffs;
    this.attached = attached;
  }

  void prepareSlice(List<String> objectIds, Consumer<ShardResponse> callback) {
    if (!objectIds.isEmpty()
        && (placement.getUnownedCount() > MAX_UNOWNED_COUNT
            || attached.listSessions().stream()
                .noneMatch(session -> session.isAvailable() && session.hasCredit()))) {
      callback.accept(
          new ShardResponse.Failure(ErrorCode.UNAVAILABLE, "no worker can take more objects"));
      return;
    }
    List<StoredObject> arriving = new ArrayList<>();
    for (String objectId : objectIds) {
      // An object that has been evicted since it was staged has no work.
      StoredObject object = state.objects.getCached(objectId);
      if (object != null
          && object.hasAnyFlag(ObjectFlags.EXISTS)
          && !term.getRouting().isLocal(objectId)) {
        arriving.add(object);
      }
    }
    placement.prepareArrivals(arriving);
    awaitCopies(arriving, term.loop.getNanoTime() + MAX_WAIT_NANOS, callback);
  }

  private void awaitCopies(
      List<StoredObject> remaining, long deadlineNanos, Consumer<ShardResponse> callback) {
    remaining.removeIf(object -> !handoffs.isPreparing(object));
    if (remaining.isEmpty() || term.loop.getNanoTime() - deadlineNanos >= 0) {
      callback.accept(new ShardResponse.Done());
    } else {
      term.schedule(POLL_INTERVAL_NANOS, () -> awaitCopies(remaining, deadlineNanos, callback));
    }
  }
}
