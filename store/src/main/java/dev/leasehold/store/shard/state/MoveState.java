package dev.leasehold.store.shard.state;

import dev.leasehold.protocol.HashRange;
import dev.leasehold.protocol.shard.MoveStep;
import org.jspecify.annotations.Nullable;

/**
 * A shard's replicated part in range moves, which {@link MoveApplier} changes.
 *
 * <p>A <i>foreign</i> row belongs to an object that the shard's map assigns to another shard. It is
 * either <i>staged</i> for the open {@link Staging}, or waits for a <i>sweep</i> to delete it.
 */
public final class MoveState {
  /** The heap that an object takes from its staging or deletion until the next checkpoint. */
  private static final int OBJECT_HEAP_BYTES = 512;

  /** A shard ID is used again two map versions later at the earliest. */
  private static final int REGISTRATION_BITS = 24;

  /** Other threads read it, to prepare commands. */
  volatile MoveStep.@Nullable Hold hold;

  /** No hold up to this slice can begin any more. */
  MoveStep.SliceId endedSlice;

  @Nullable Staging staging;
  Outgoing outgoing;
  long requestedSweep;
  long completedSweep;

  /** The version of the map that added this shard, or 0 for one of the first. */
  long joinedMapVersion;

  private long uncapturedObjectCount;
  private long capturedObjectCount;

  /** The move of which this shard is the destination. */
  public record Staging(long moveId, HashRange range, long lastPageNumber) {}

  /**
   * The latest move of which this shard was the source.
   *
   * @param move null once it has ended
   * @param committed the latest slice, until all shards are known to have ended its hold
   */
  public record Outgoing(
      long moveId,
      MoveStep.@Nullable BeginMove move,
      @Nullable CommittedSlice committed,
      @Nullable String failure) {
    static final Outgoing NONE = new Outgoing(0, null, null, null);

    Outgoing withCommitted(@Nullable CommittedSlice slice) {
      return new Outgoing(moveId, move, slice, failure);
    }
  }

  /** The slice's messages are in the outbox to the destination, below {@code endSequence}. */
  public record CommittedSlice(MoveStep.Handover handover, long endSequence) {}

  public record Row(
      MoveStep.@Nullable Hold hold,
      MoveStep.SliceId endedSlice,
      @Nullable Staging staging,
      Outgoing outgoing,
      long requestedSweep,
      long completedSweep,
      long joinedMapVersion) {
    static final Row INITIAL = new Row(null, MoveStep.SliceId.NONE, null, Outgoing.NONE, 0, 0, 0);
  }

  MoveState(Row row) {
    hold = row.hold();
    endedSlice = row.endedSlice();
    staging = row.staging();
    outgoing = row.outgoing();
    requestedSweep = row.requestedSweep();
    completedSweep = row.completedSweep();
    joinedMapVersion = row.joinedMapVersion();
  }

  Row toRow() {
    return new Row(
        hold, endedSlice, staging, outgoing, requestedSweep, completedSweep, joinedMapVersion);
  }

  public MoveStep.@Nullable Hold getHold() {
    return hold;
  }

  /** Returns whether this shard has committed a slice, and still has messages to it. */
  public boolean isForwarding() {
    return hold != null && outgoing.committed() != null;
  }

  public Outgoing getOutgoing() {
    return outgoing;
  }

  public long getJoinedMapVersion() {
    return joinedMapVersion;
  }

  /** Returns the number above which the shard's registration IDs begin. */
  long getBaseRegistrationId() {
    return joinedMapVersion << REGISTRATION_BITS;
  }

  public long getRequestedSweep() {
    return requestedSweep;
  }

  public boolean needsSweep() {
    return completedSweep < requestedSweep;
  }

  public boolean mayHaveForeignObjects() {
    return staging != null || outgoing.move() != null || needsSweep();
  }

  public boolean isStaging(long hash) {
    return staging != null && staging.range().contains(hash);
  }

  void countChangedObjects(int objectCount) {
    uncapturedObjectCount += objectCount;
  }

  /** Returns the heap that completed checkpoints would free. */
  long getUnsavedBytes() {
    return OBJECT_HEAP_BYTES * (uncapturedObjectCount + capturedObjectCount);
  }

  /** Returns the task to run once the checkpoint is complete. */
  Runnable captureObjectCount() {
    long objectCount = uncapturedObjectCount;
    uncapturedObjectCount = 0;
    capturedObjectCount += objectCount;
    return () -> capturedObjectCount -= objectCount;
  }
}
