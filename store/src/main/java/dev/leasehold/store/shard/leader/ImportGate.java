package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.shard.ImportPhase;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Withholds owners from the objects that must wait for an import. Their inputs stay queued.
 *
 * <p>A reserved ID waits until it is imported or released, across any failure. Other objects wait
 * only while an import renews its {@link ImportPhase}, so a killed command cannot stop the world.
 */
final class ImportGate {
  private static final long PHASE_TIMEOUT_NANOS = 6_000_000_000L;

  private final LeaderTerm term;
  private final ShardState state;
  private final Proposer proposer;

  private final Map<Long, ImportPhase> phases;
  private final Consumer<StoredObject> resumeObject;
  private Predicate<StoredObject> otherGate = _ -> false;
  private final Map<Long, Long> renewalCounts = new HashMap<>();
  private Set<StoredObject> delayedObjects = new LinkedHashSet<>();

  ImportGate(
      LeaderTerm term, ShardState state, Proposer proposer, Consumer<StoredObject> resumeObject) {
    this.term = term;
    this.state = state;
    this.proposer = proposer;

    this.phases = state.importPhases;
    this.resumeObject = resumeObject;
    phases.keySet().forEach(this::restartTimeout);
  }

  /**
   * Returns true if {@code object} must not get an owner now. It is offered again when that may
   * have changed.
   */
  boolean delayObject(StoredObject object, boolean hasInput) {
    if (otherGate.test(object) || object.hasAnyFlag(ObjectFlags.IMPORT_RESERVED)) {
      return true;
    }
    if (phases.isEmpty()) {
      return false;
    }
    boolean isDelayed =
        mayHaveLine(object)
            ? phases.containsValue(ImportPhase.RESERVING)
            : (object.getRelease() == 0 && !hasInput && !object.hasAnyFlag(ObjectFlags.OPEN_WORK));
    if (isDelayed) {
      delayedObjects.add(object);
    }
    return isDelayed;
  }

  /** Makes {@link #delayObject} ask {@code gate} first. */
  void setOtherGate(Predicate<StoredObject> gate) {
    otherGate = gate;
  }

  /** Returns whether an unfinished import may still create {@code object}. */
  boolean mayBeImported(StoredObject object) {
    return object.hasAnyFlag(ObjectFlags.IMPORT_RESERVED)
        || (mayHaveLine(object) && phases.containsValue(ImportPhase.RESERVING));
  }

  void setPhase(long importId, ImportPhase phase, Consumer<ShardResponse> callback) {
    restartTimeout(importId);
    boolean isChange = phases.get(importId) != phase;
    proposer.propose(
        new Command.SetImportPhase(importId, phase),
        _ -> {
          if (phase == ImportPhase.ENDED || (isChange && phase == ImportPhase.WRITING)) {
            resumeDelayedObjects();
          }
          // The barrier follows every acquisition that was proposed before the phase took effect.
          proposer.propose(
              new Command.Barrier(),
              _ -> {
                if (isChange && phase == ImportPhase.RESERVING) {
                  revokeAbsentObjects();
                }
                proposer.propose(new Command.Barrier(), callback);
              });
        });
  }

  /** Never begins a phase, so success proves that it has held since {@link #setPhase}. */
  void renewPhase(long importId, Consumer<ShardResponse> callback) {
    restartTimeout(importId);
    // The barrier follows an expiry that was proposed already.
    proposer.propose(
        new Command.Barrier(),
        response ->
            callback.accept(
                phases.containsKey(importId)
                    ? response
                    : new ShardResponse.Failure(
                        ErrorCode.REFUSED, "The import phase has ended on shard " + term.shardId)));
  }

  private void restartTimeout(long importId) {
    Long renewalCount = renewalCounts.merge(importId, 1L, Long::sum);
    term.schedule(
        PHASE_TIMEOUT_NANOS,
        () -> {
          if (renewalCounts.remove(importId, renewalCount) && phases.containsKey(importId)) {
            setPhase(importId, ImportPhase.ENDED, _ -> {});
          }
        });
  }

  /**
   * An absent object that has an owner, because a query reached it, could otherwise be created by
   * its next call.
   */
  private void revokeAbsentObjects() {
    for (Registration registration : state.registrations.values()) {
      for (StoredObject object : registration.objects) {
        if (mayHaveLine(object)) {
          proposer.propose(new Command.Revoke(object.id, object.getEpoch()));
        }
      }
    }
  }

  private void resumeDelayedObjects() {
    Set<StoredObject> resumed = delayedObjects;
    delayedObjects = new LinkedHashSet<>();
    for (StoredObject object : resumed) {
      // An object that was evicted has no work.
      if (!object.isEvicted() && object.getOwner() == null) {
        resumeObject.accept(object);
        state.objects.evictIfUnused(object);
      }
    }
  }

  /** A running gateway creates its objects under random IDs, which no file can have. */
  private boolean mayHaveLine(StoredObject object) {
    return object.isImportable(state.getSettings())
        && !ObjectIds.getType(object.id).equals(RuntimeTypes.GATEWAY.name());
  }
}
