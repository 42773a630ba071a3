package dev.leasehold.store.shard.leader;

import dev.leasehold.protocol.shard.WorkerMessage;
import dev.leasehold.store.shard.state.Command;
import dev.leasehold.store.shard.state.PreparedCommand;
import dev.leasehold.store.shard.state.Registration;
import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StoredObject;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Has the successors of a suspect registration prepare copies while its lease runs out, and encodes
 * the {@link Command.Failover} that passes the objects to them. A wrong suspicion costs only the
 * copies.
 */
final class Failovers {
  /** About a millisecond of the sequencer, and enough for one request for logs per successor. */
  private static final int OBJECTS_PER_STEP = 2_048;

  /** Bounds the size of the command. Further objects are acquired as the idle ones are. */
  private static final int MAX_OBJECTS_PER_COMMAND = 65_536;

  /** From an expiry until the successors have run the waiting inputs. */
  private static final long RECOVERY_NANOS = 1_000_000_000L;

  // Ticks yield for this long after the suspicion, and again after the expiry.
  private static final long YIELD_NANOS_PER_OBJECT = 15_000;
  private static final long MAX_YIELD_NANOS = 300_000_000;

  private final LeaderTerm term;
  private final ShardState state;
  private final Proposer proposer;
  private final ResentBatchGate batches;
  private final ObjectQueues queues;
  private final AttachedSessions attached;
  private final Successors selector;
  private final Handoffs handoffs;
  private final Placement placement;
  private final Map<Registration, Plan> plans = new LinkedHashMap<>();
  private long recoveryEndNanos;

  Failovers(
      LeaderTerm term,
      ShardState state,
      Proposer proposer,
      ResentBatchGate batches,
      ObjectQueues queues,
      AttachedSessions attached,
      Successors selector,
      Handoffs handoffs,
      Placement placement) {
    this.term = term;
    this.state = state;
    this.proposer = proposer;
    this.batches = batches;
    this.queues = queues;
    this.attached = attached;
    this.selector = selector;
    this.handoffs = handoffs;
    this.placement = placement;
    recoveryEndNanos = term.loop.getNanoTime();
  }

  /** Begins the failover of each new one of {@code suspects}, and cancels all other failovers. */
  void setSuspects(List<Registration> suspects) {
    Set<Registration> recovered = new LinkedHashSet<>(plans.keySet());
    for (Registration suspect : suspects) {
      if (!recovered.remove(suspect) && !suspect.objects.isEmpty()) {
        Plan plan = new Plan(suspect);
        plans.put(suspect, plan);
        term.markFailoverStep(FailoverStep.SUSPECTED);
        yieldTicks(suspect.objects.size());
        if (batches.hasUncommittedBatch(suspect)) {
          // It would outdate the copies of the busiest objects.
          proposer.propose(new Command.Barrier(), _ -> term.runSteps(plan::runStep));
        } else {
          term.runSteps(plan::runStep);
        }
      }
    }
    for (Registration registration : recovered) {
      plans.remove(registration);
      handoffs.cancelFailover(registration);
    }
  }

  /**
   * Ends the leases of {@code registration}, which must have run out, and grants the next epochs in
   * the same commit. {@link Placement} finds owners for the objects without a successor afterwards.
   */
  void expireRegistration(Registration registration) {
    plans.computeIfAbsent(registration, Plan::new).proposeExpiry();
  }

  void removeRegistration(Registration registration) {
    Plan plan = plans.remove(registration);
    // A worker on a slow link may register and expire again and again, without objects.
    if (!registration.objects.isEmpty() || (plan != null && plan.transferCount > 0)) {
      recoveryEndNanos = term.loop.getNanoTime() + RECOVERY_NANOS;
    }
  }

  /** Returns whether executors are preparing copies, or catching up with their objects' work. */
  boolean isInProgress() {
    return !plans.isEmpty() || term.loop.getNanoTime() - recoveryEndNanos < 0;
  }

  /** Ticks can wait, and the calls to {@code objectCount} failed objects cannot. */
  private void yieldTicks(int objectCount) {
    if (objectCount >= OBJECTS_PER_STEP) {
      var message =
          new WorkerMessage.YieldTicks(
              Math.min(objectCount * YIELD_NANOS_PER_OBJECT, MAX_YIELD_NANOS));
      attached.listSessions().forEach(session -> session.send(message));
    }
  }

  private boolean hasWork(StoredObject object) {
    return queues.table.hasInput(object.getHandle()) || object.hasPendingWork();
  }

  /** The failover of one suspect. */
  private final class Plan {
    private final Registration suspect;

    /** The objects that have no successor yet, the most urgent first. */
    private final ArrayDeque<StoredObject> remaining = new ArrayDeque<>();

    /** The objects of the command, by successor. */
    private final Map<WorkerSession, List<StoredObject>> transfers = new LinkedHashMap<>();

    /** The objects with one of the {@link Handoffs}. They get an owner only if they have work. */
    private final List<StoredObject> deferred = new ArrayList<>();

    private int transferCount;
    private boolean isListed;
    private boolean isProposed;

    /** The command for {@link #transfers}, once a background thread has prepared it. */
    private @Nullable PreparedCommand prepared;

    Plan(Registration suspect) {
      this.suspect = suspect;
    }

    /** Returns whether objects remain. */
    boolean runStep() {
      if (isProposed || !equals(plans.get(suspect))) {
        return false;
      }
      listObjects();
      chooseSuccessors();
      if (remaining.isEmpty()) {
        Map<WorkerSession, List<StoredObject>> copied = new LinkedHashMap<>();
        transfers.forEach((session, objects) -> copied.put(session, List.copyOf(objects)));
        term.runInBackground(() -> prepareCommand(copied), command -> prepared = command);
      }
      return !remaining.isEmpty();
    }

    /** Completes the plan at once: the placement of unowned objects is many times slower. */
    void proposeExpiry() {
      isProposed = true;
      listObjects();
      remaining.removeIf(object -> !isOwned(object) || !hasWork(object));
      for (var entries = transfers.entrySet().iterator(); entries.hasNext(); ) {
        var entry = entries.next();
        if (!entry.getKey().isAvailable()) {
          transferCount -= entry.getValue().size();
          remaining.addAll(entry.getValue());
          entries.remove();
          prepared = null;
        }
      }
      while (!remaining.isEmpty()) {
        chooseSuccessors();
      }
      term.markFailoverStep(FailoverStep.EXPIRY_PROPOSED);
      proposer.propose(prepared != null ? prepared : prepareCommand(transfers), _ -> sendGrants());
      deferred.removeIf(object -> !isOwned(object) || !hasWork(object));
      placement.acquireAfterExpiry(deferred);
    }

    /** Queues large and busy objects, then those with an input, with other work, and idle ones. */
    private void listObjects() {
      if (isListed) {
        return;
      }
      isListed = true;
      List<StoredObject> withInput = new ArrayList<>();
      List<StoredObject> others = new ArrayList<>();
      // An idle object was used recently, so it may well have a call by the expiry.
      List<StoredObject> idle = new ArrayList<>();
      for (int index = 0; index < suspect.objects.size(); index++) {
        queues.prefetchOwned(suspect.objects, index);
        StoredObject object = suspect.objects.get(index);
        if (!hasWork(object)) {
          idle.add(object);
        } else if (selector.needsIdleExecutor(object)) {
          remaining.add(object);
        } else {
          (queues.table.hasInput(object.getHandle()) ? withInput : others).add(object);
        }
      }
      remaining.addAll(withInput);
      remaining.addAll(others);
      remaining.addAll(idle);
    }

    /** A released object may have been evicted, and then this instance is outdated. */
    private boolean isOwned(StoredObject object) {
      return suspect.equals(object.getOwner());
    }

    private void chooseSuccessors() {
      Map<WorkerSession, List<StoredObject>> groups = new LinkedHashMap<>();
      List<StoredObject> selected = new ArrayList<>();
      while (selected.size() < OBJECTS_PER_STEP && !remaining.isEmpty()) {
        selected.add(remaining.removeFirst());
      }
      for (int index = 0; index < selected.size(); index++) {
        queues.prefetchOwned(selected, index);
        StoredObject object = selected.get(index);
        WorkerSession session = isOwned(object) ? chooseSuccessor(object) : null;
        if (session != null) {
          groups.computeIfAbsent(session, _ -> new ArrayList<>()).add(object);
        }
      }
      groups.forEach(
          (session, objects) -> {
            Handoffs.sendPrepare(session, objects, WorkerMessage.Purpose.FAILOVER);
            term.markFailoverStep(FailoverStep.SUCCESSOR_CHOSEN);
          });
    }

    /** Returns the executor that must prepare a copy of {@code object}, if any. */
    private @Nullable WorkerSession chooseSuccessor(StoredObject object) {
      if (queues.table.getPlacementState(object.getHandle()) != PlacementState.NONE) {
        return null;
      }
      if (handoffs.hasDestination(object)) {
        deferred.add(object);
        return null;
      }
      WorkerSession session =
          selector.needsIdleExecutor(object)
              ? selector.reserveSuccessor(object)
              : selector.findSuccessor(object);
      if (session == null) {
        return null;
      }
      // An import may have to withhold an owner, which only the placement decides.
      if (hasWork(object)
          && transferCount < MAX_OBJECTS_PER_COMMAND
          && state.importPhases.isEmpty()) {
        transfers.computeIfAbsent(session, _ -> new ArrayList<>()).add(object);
        transferCount++;
      } else {
        handoffs.beginFailover(object, suspect, session);
        deferred.add(object);
      }
      return session;
    }

    /** Callable from any thread. */
    private PreparedCommand prepareCommand(Map<WorkerSession, List<StoredObject>> bySuccessor) {
      List<Command.Acquire> acquisitions = new ArrayList<>();
      bySuccessor.forEach(
          (session, objects) ->
              acquisitions.add(
                  new Command.Acquire(
                      session.registration.id,
                      objects.stream().map(object -> object.id).toList())));
      return state.prepareCommand(new Command.Failover(suspect.id, acquisitions), term.shardId);
    }

    /** Runs after the command, which has skipped the objects whose leases had ended otherwise. */
    private void sendGrants() {
      term.markFailoverStep(FailoverStep.EXPIRY_APPLIED);
      yieldTicks(transferCount);
      transfers.forEach(
          (session, objects) -> {
            List<StoredObject> transferred = new ArrayList<>(objects.size());
            for (int index = 0; index < objects.size(); index++) {
              queues.prefetchOwned(objects, index);
              StoredObject object = objects.get(index);
              if (session.registration.equals(object.getOwner())
                  && !session.equals(queues.findSession(object))) {
                transferred.add(object);
              }
            }
            placement.sendGrants(session, transferred);
            term.markFailoverStep(FailoverStep.GRANT_SENT);
          });
    }
  }
}
