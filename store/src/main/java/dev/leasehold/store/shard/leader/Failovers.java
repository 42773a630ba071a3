package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Begins {@link Handoffs} for all objects of a suspect registration while its lease runs out, and
 * proposes their acquisitions together with its expiry. A wrong suspicion costs only the copies.
 */
final class Failovers {
  private static final int OBJECTS_PER_STEP = 256;

  /** From an expiry until the successors have run the waiting inputs. */
  private static final long RECOVERY_NANOS = 1_000_000_000L;

  private final LeaderTerm term;
  private final Proposer proposer;
  private final ResentBatchGate batches;
  private final ObjectQueues queues;
  private final ExecutorSelector selector;
  private final Handoffs handoffs;
  private final Placement placement;

  /** For each suspect, the objects that have no successor yet, the most urgent first. */
  private final Map<Registration, ArrayDeque<StoredObject>> remainingObjects =
      new LinkedHashMap<>();

  private long recoveryEndNanos;

  Failovers(
      LeaderTerm term,
      Proposer proposer,
      ResentBatchGate batches,
      ObjectQueues queues,
      ExecutorSelector selector,
      Handoffs handoffs,
      Placement placement) {
    this.term = term;
    this.proposer = proposer;
    this.batches = batches;
    this.queues = queues;
    this.selector = selector;
    this.handoffs = handoffs;
    this.placement = placement;
    recoveryEndNanos = term.loop.getNanoTime();
  }

  /** Begins the failover of each new one of {@code suspects}, and cancels all other failovers. */
  void setSuspects(List<Registration> suspects) {
    Set<Registration> recovered = new LinkedHashSet<>(remainingObjects.keySet());
    for (Registration suspect : suspects) {
      if (!recovered.remove(suspect) && !suspect.objects.isEmpty()) {
        ArrayDeque<StoredObject> remaining = new ArrayDeque<>();
        remainingObjects.put(suspect, remaining);
        term.markFailoverStep(FailoverStep.SUSPECTED);
        if (batches.hasUncommittedBatch(suspect)) {
          // It would outdate the copies of the busiest objects.
          proposer.propose(new Command.Barrier(), _ -> chooseSuccessors(suspect, remaining));
        } else {
          chooseSuccessors(suspect, remaining);
        }
      }
    }
    for (Registration registration : recovered) {
      remainingObjects.remove(registration);
      handoffs.cancelFailover(registration);
    }
  }

  /**
   * Ends the leases of {@code registration}, which must have run out, and grants the next epochs in
   * the same commit. {@link Placement} finds owners for the objects without a successor afterwards.
   */
  void expireRegistration(Registration registration) {
    term.markFailoverStep(FailoverStep.EXPIRY_PROPOSED);
    ArrayDeque<StoredObject> remaining = remainingObjects.get(registration);
    if (remaining != null) {
      remaining.clear();
    }
    proposer.propose(
        new Command.Expire(registration.id),
        _ -> term.markFailoverStep(FailoverStep.EXPIRY_APPLIED));
    placement.acquireAfterExpiry(orderByUrgency(registration, /* includesIdle= */ false));
  }

  void removeRegistration(Registration registration) {
    remainingObjects.remove(registration);
    recoveryEndNanos = term.loop.getNanoTime() + RECOVERY_NANOS;
  }

  /** Returns whether executors are preparing copies, or catching up with their objects' work. */
  boolean isInProgress() {
    return !remainingObjects.isEmpty() || term.loop.getNanoTime() - recoveryEndNanos < 0;
  }

  /**
   * Lists large and busy objects, then those with an input, those with other work, and idle ones.
   */
  private List<StoredObject> orderByUrgency(Registration suspect, boolean includesIdle) {
    List<StoredObject> heavy = new ArrayList<>();
    List<StoredObject> withInput = new ArrayList<>();
    List<StoredObject> others = new ArrayList<>();
    List<StoredObject> idle = new ArrayList<>();
    for (StoredObject object : suspect.objects) {
      boolean hasInput = queues.table.hasInput(object.getHandle());
      if (hasInput || object.hasPendingWork()) {
        (selector.needsIdleExecutor(object) ? heavy : hasInput ? withInput : others).add(object);
      } else if (includesIdle) {
        idle.add(object);
      }
    }
    heavy.addAll(withInput);
    heavy.addAll(others);
    heavy.addAll(idle);
    return heavy;
  }

  @SuppressWarnings("ReferenceEquality") // The queue identifies one suspicion.
  private void chooseSuccessors(Registration suspect, ArrayDeque<StoredObject> remaining) {
    // An idle object was used recently, so it may well have a call by the expiry.
    remaining.addAll(orderByUrgency(suspect, /* includesIdle= */ true));
    term.runSteps(() -> remainingObjects.get(suspect) == remaining && runStep(suspect, remaining));
  }

  /** Returns whether objects remain for which an executor may be found. */
  private boolean runStep(Registration suspect, ArrayDeque<StoredObject> remaining) {
    Map<WorkerSession, List<StoredObject>> groups = new LinkedHashMap<>();
    ExecutorSelector.Selection selection = selector.beginFailoverSelection(remaining.size());
    for (int count = 0; count < OBJECTS_PER_STEP && !remaining.isEmpty(); count++) {
      StoredObject object = remaining.removeFirst();
      // A released object may have been evicted, and then this instance is outdated.
      if (!suspect.equals(object.getOwner())
          || handoffs.hasDestination(object)
          || queues.table.getPlacementState(object.getHandle()) != PlacementState.NONE) {
        continue;
      }
      WorkerSession session = selection.selectSession(object);
      if (session == null) {
        remaining.clear();
        break;
      }
      handoffs.beginFailover(object, suspect, session);
      groups.computeIfAbsent(session, _ -> new ArrayList<>()).add(object);
    }
    groups.forEach(
        (session, objects) -> {
          Handoffs.sendPrepare(session, objects, WorkerMessage.Purpose.FAILOVER);
          term.markFailoverStep(FailoverStep.SUCCESSOR_CHOSEN);
        });
    return !remaining.isEmpty();
  }
}
