package dev.leasehold.store.shard.leader;

import dev.leasehold.store.shard.state.ShardRouting;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Withholds owners from the objects that a range move holds, has staged here, or has assigned to
 * another shard. The applier would refuse their acquisition.
 */
final class OwnershipGate extends LeaderTerm.BufferedOutput {
  private final LeaderTerm term;
  private final ShardState state;
  private final Placement placement;
  private final Consumer<StoredObject> departureHandler;
  private final Set<StoredObject> delayedObjects = new LinkedHashSet<>();

  /** {@code departureHandler} ends the unlogged inputs of an object that has left the shard. */
  OwnershipGate(
      LeaderTerm term,
      ShardState state,
      Placement placement,
      Consumer<StoredObject> departureHandler) {
    this.term = term;
    this.state = state;
    this.placement = placement;
    this.departureHandler = departureHandler;
  }

  /** Returns true if {@code object} must not get an owner now. It is offered again when it may. */
  boolean delayObject(StoredObject object) {
    ShardRouting routing = term.getRouting();
    if (routing.canChange(object.id)) {
      return false;
    }
    delayedObjects.add(object);
    if (hasDeparted(object, routing)) {
      term.requestFlush(this);
    }
    return true;
  }

  /** Call this after each change of the routing. */
  @Override
  void flush() {
    ShardRouting routing = term.getRouting();
    for (StoredObject object : List.copyOf(delayedObjects)) {
      // An object that was evicted has no input, and the TimerScanner finds its timer.
      if (object.isEvicted()) {
        delayedObjects.remove(object);
      } else if (routing.canChange(object.id)) {
        delayedObjects.remove(object);
        placement.requestOwner(object.getHandle());
      } else if (hasDeparted(object, routing)) {
        delayedObjects.remove(object);
        departureHandler.accept(object);
        state.objects.evictIfUnused(object);
      }
    }
  }

  private boolean hasDeparted(StoredObject object, ShardRouting routing) {
    long hash = routing.shardMap().computeRoutingHash(object.id);
    return !routing.isLocalHash(hash) && !state.moves.isStaging(hash);
  }
}
