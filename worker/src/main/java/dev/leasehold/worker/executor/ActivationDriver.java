package dev.leasehold.worker.executor;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.script.AbandonedStepError;
import dev.leasehold.script.HeapGuard;
import dev.leasehold.script.ScriptInstance;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides what an activation does when the scheduler visits it, and when it is visited next. */
final class ActivationDriver implements Scheduler.Tasks {
  private static final Logger LOGGER = LoggerFactory.getLogger(ActivationDriver.class);

  /** Lets a hot object keep up although many objects with one input each share its queue. */
  private static final int MAX_TURNS_PER_VISIT = 32;

  /** Ends a visit under a simulated clock, which stands still during a replay. */
  private static final int MAX_REPLAYED_ENTRIES_PER_VISIT = 256;

  private static final long SNAPSHOT_CHUNK_INTERVAL_MILLIS = 2;

  /** The idle timeout of an ID without an object, which a stray message has activated. */
  private static final long ABSENT_IDLE_TIMEOUT_MILLIS = 1_000;

  /** Covers a call from the item's new holder. See {@link ExchangeBridge#reportOwnMove}. */
  private static final long MOVED_ITEM_IDLE_TIMEOUT_MILLIS = 500;

  /**
   * The idle timeout of queues and their segments, which {@link MemoryBudget} does not limit. It
   * exceeds the 2 s between a consumer's calls.
   */
  private static final long QUEUE_IDLE_TIMEOUT_MILLIS = 3_000;

  /** Limits the rate of activations if a pending input causes an internal error in each. */
  private static final long FAILURE_BACKOFF_NANOS = 1_000_000_000L;

  private final ExecutorContext context;
  private final TurnClock clock;
  private final Turn turn;
  private final Scheduler scheduler;
  private final ReleaseCache releases;
  private final MemoryBudget memory;
  private final CrashLoopDetector crashLoops;
  private final RetainedLogLimit logLimit;
  private final ChainBudget chainBudget;
  private final HandlerRunner handlers;
  private final TurnRunner turns;
  private final ReleaseBinder binder;
  private final LocalDelivery localDelivery;
  private final ViewPublisher views;
  private final VolatileRunner volatiles;
  final ReleasedStates releasedStates;

  /** Whether the current visit may run signals and a frame. */
  private boolean isVolatileVisit;

  /**
   * The excess log at which handlers are saved in a snapshot. A load takes several times as much
   * heap.
   */
  private final long handlerSnapshotThresholdBytes;

  /** Limits the reads in such a snapshot, and the excess log of handlers that have read more. */
  private final long maxReadBytes;

  /** The objects besides the visited one that have run in its turn groups. */
  private final ArrayDeque<Activation> joinedActivations = new ArrayDeque<>();

  private final Set<Activation> activationsInBackoff = new HashSet<>();

  ActivationDriver(
      ExecutorContext context,
      TurnClock clock,
      Turn turn,
      Scheduler scheduler,
      ReleaseCache releases,
      AdmissionControl admission,
      MemoryBudget memory,
      CrashLoopDetector crashLoops,
      RetainedLogLimit logLimit) {
    this.context = context;
    this.clock = clock;
    this.turn = turn;
    this.scheduler = scheduler;
    this.releases = releases;
    this.memory = memory;
    this.crashLoops = crashLoops;
    this.logLimit = logLimit;
    maxReadBytes =
        Math.min(context.limits().maxRetainedLogBytes(), memory.getWorkerHeapBytes() / 16);
    handlerSnapshotThresholdBytes = Math.min(maxReadBytes, memory.getWorkerHeapBytes() / 64);
    chainBudget = new ChainBudget(context.limits().maxChainMessageCount());
    handlers = new HandlerRunner(context, clock, turn, releases, chainBudget, memory);
    turns =
        new TurnRunner(context, clock, turn, releases, admission, chainBudget, logLimit, handlers);
    binder = new ReleaseBinder(clock, turn, releases, turns);
    localDelivery = new LocalDelivery(clock, turn.group, turns, releases, logLimit);
    views = new ViewPublisher(context, clock, turn, scheduler, handlers);
    volatiles = new VolatileRunner(context, clock, turn, scheduler, handlers, views);
    releasedStates = new ReleasedStates(context, clock, memory);
  }

  void forgetInactiveChains() {
    chainBudget.forgetInactiveChains();
  }

  @Override
  public void runInputs(Activation activation) {
    visitActivation(activation, true);
  }

  @Override
  public void runScheduledWork(Activation activation) {
    // The inputs that have waited for a load do not wait again, behind those of other objects.
    boolean isForInputs = !activation.isLoaded() && activation.mailbox.hasRunnableInput();
    visitActivation(activation, isForInputs);
    if (isForInputs && activation.isTicking() && !CrashLoopDetector.isProbing(activation)) {
      // Nor does a missed tick wait for credit, which a failover withholds.
      visitActivation(activation, false);
    }
  }

  @Override
  public void runVolatileWork(Activation activation) {
    isVolatileVisit = true;
    runTurns(activation, /* isForInputs= */ true, 0);
    isVolatileVisit = false;
  }

  private void visitActivation(Activation activation, boolean isForInputs) {
    runTurns(activation, isForInputs, MAX_TURNS_PER_VISIT);
    while (!joinedActivations.isEmpty()) {
      runTurns(joinedActivations.removeFirst(), /* isForInputs= */ true, 0);
    }
  }

  /** Runs up to {@code maxTurnCount} turn groups, and then plans the next visit. */
  private void runTurns(Activation activation, boolean isForInputs, int maxTurnCount) {
    try {
      // The lease is checked before every turn.
      for (int turnCount = 0; prepareTurn(activation); turnCount++) {
        boolean mayRun = turnCount < maxTurnCount && (turnCount == 0 || !scheduler.isSliceOver());
        if (!mayRun || !turns.runTurn(activation, isForInputs)) {
          endVisit(activation, isForInputs);
          return;
        }
        completeGroup();
      }
    } catch (HeapGuard.FullHeapException _) {
      Activation failed = findFailedActivation(activation);
      turn.discard();
      failed.registration.declineLease(failed);
    } catch (RuntimeException error) {
      Activation failed = findFailedActivation(activation);
      LOGGER.error("Internal error in a turn of {}", failed.objectId, error);
      containFailure(failed, "Internal error: " + error, 0);
    } catch (AbandonedStepError error) {
      Activation failed = findFailedActivation(activation);
      clock.refresh();
      MethodBinding method = turn.getChargedMethod();
      handlers.chargeOverrun(OverrunBudget.ABANDONMENT_TOKEN_COUNT);
      containFailure(
          failed,
          String.valueOf(error.getMessage()),
          method == null ? 0 : handlers.getCurrentHandlerId());
    }
  }

  private void completeGroup() {
    TurnGroup group = turn.group;
    if (group.getMemberCount() > 0) {
      localDelivery.deliverMessages();
      for (int index = 1; index < group.getMemberCount(); index++) {
        joinedActivations.addLast(group.getMember(index));
      }
      group.complete();
    }
  }

  private Activation findFailedActivation(Activation visited) {
    return turn.group.getMemberCount() > 1 ? turn.group.getCurrent().getActivation() : visited;
  }

  /** Returns whether a turn may run. If not, the activation is gone or will be woken. */
  private boolean prepareTurn(Activation activation) {
    if (activation.isDiscarded() || !checkLease(activation)) {
      return false;
    }
    // A load and a migration can each outlast the lease.
    if (!activation.isLoaded()) {
      loadActivation(activation);
      if (!checkLease(activation)) {
        return false;
      }
    }
    if (!volatiles.fetchState(activation)) {
      return false;
    }
    if (activation.isDeactivationRequested()) {
      if (!activationsInBackoff.contains(activation)) {
        releasedStates.keepState(activation);
        deactivateObject(activation);
      }
      return false;
    }
    if (!crashLoops.admitTurn(activation)) {
      return false;
    }
    boolean isBound =
        activation.isBoundTo(releases.getActiveNumber())
            || (binder.bindRelease(activation) && checkLease(activation));
    return isBound
        && (activation.getBlockingFailure() != null
            || (replayHandlers(activation)
                && compactLog(activation)
                && initVolatileState(activation)));
  }

  /** Returns whether a turn may follow. If not, the activation will be woken. */
  private boolean initVolatileState(Activation activation) {
    if (!VolatileObject.needsInit(activation)) {
      return true;
    }
    volatiles.initState(activation);
    return checkLease(activation);
  }

  /**
   * Replays suspended handlers until the slice ends, because that takes as long as they have run.
   * Returns whether a turn may follow. If not, the activation will be woken.
   */
  private boolean replayHandlers(Activation activation) {
    ScriptInstance script = activation.getScript();
    if (!script.needsReplay()) {
      return true;
    }
    long recordedBytes = activation.getLog().isHandlerSnapshotRequested() ? maxReadBytes : 0;
    for (int entryCount = 0; script.needsReplay(); entryCount++) {
      if (entryCount == MAX_REPLAYED_ENTRIES_PER_VISIT
          || (entryCount > 0 && scheduler.isSliceOver())) {
        activation.markRunnable(clock.getNanoTime());
        scheduler.wakeAfter(activation, 0);
        return false;
      }
      script.continueReplay(releases::getScripts, recordedBytes);
      clock.refresh();
    }
    return checkLease(activation);
  }

  /**
   * Drops the log that suspended handlers retain, by a reload and a snapshot that includes them.
   * Returns whether a turn may follow. None does before that snapshot ends, because each could
   * cause a reload, which would abandon it.
   */
  private boolean compactLog(Activation activation) {
    ObjectLog log = activation.getLog();
    if (log.hasHandlerSnapshotChunk()) {
      turn.writeSnapshotChunk(activation);
      activation.markRunnable(clock.getNanoTime());
      scheduler.wakeAfter(activation, SNAPSHOT_CHUNK_INTERVAL_MILLIS);
      return false;
    }
    ScriptInstance script = activation.getScript();
    if (!log.needsHandlerSnapshot(handlerSnapshotThresholdBytes)
        || script.findDeferredHandler() != 0) {
      return true;
    }
    if (!script.hasExcessReaders()) {
      if (activation.hasQueryBeforeReload() && !log.needsHandlerSnapshot(maxReadBytes)) {
        return true;
      }
      log.requestHandlerSnapshot();
      releasedStates.keepState(activation);
      deactivateObject(activation);
      return false;
    }
    if (log.needsHandlerSnapshot(maxReadBytes)) {
      script.cancelExcessReaders(maxReadBytes);
    }
    return true;
  }

  /**
   * Returns whether the registration can run turns. If not, it wakes the activation when it can.
   */
  private static boolean checkLease(Activation activation) {
    if (activation.registration.canRunTurns()) {
      return true;
    }
    activation.registration.blockActivation(activation);
    return false;
  }

  private void loadActivation(Activation activation) {
    activation.registration.getActivations().loadActivation(activation);
    crashLoops.beginRecovery(activation);
    logLimit.restoreGracePeriod(activation);
    SessionHooks.scheduleConnectionChecks(activation);
    activation.registration.finds.resumeFinds(activation);
    clock.refresh();
  }

  private void endVisit(Activation activation, boolean isForInputs) {
    if (activation.indexKeys != null && activation.indexKeys.takeRefreshRequest()) {
      refreshIndexKeys(activation);
    }
    VolatileObject volatileObject = activation.volatileObject;
    if (volatileObject != null) {
      if (isVolatileVisit) {
        volatiles.runWork(activation, volatileObject);
      }
      volatiles.exposeChanges(activation, volatileObject);
    }
    if (activation.watches != null) {
      views.publishUpdates(activation, activation.watches);
    }
    if (volatileObject != null) {
      volatiles.endVisit(activation, volatileObject);
    }
    context.memory().declinedLoads.clearDeclines(activation.objectId);
    ObjectLog log = activation.getLog();
    memory.setSize(
        activation,
        log.estimateHeapBytes()
            + (volatileObject == null ? 0 : volatileObject.inbox.getHeapBytes()));
    long idleDelayMillis = getIdleDelayMillis(activation);
    if (!isForInputs) {
      if (log.hasSnapshotChunk()) {
        turn.writeSnapshotChunk(activation);
      } else if (idleDelayMillis <= 0) {
        deactivateObject(activation);
        return;
      }
    }
    if (activation.mailbox.hasRunnableInput() || turns.tryBeginExchangeTurn(activation)) {
      scheduler.scheduleInputs(activation);
    }
    long maintenanceDelayMillis =
        log.hasSnapshotChunk() ? SNAPSHOT_CHUNK_INTERVAL_MILLIS : idleDelayMillis;
    long workDelayMillis =
        activation.isAwaitingShard()
            ? RetainedLogLimit.OUTAGE_POLL_INTERVAL_MILLIS
            : turns.getScheduleDelayMillis(activation);
    scheduler.wakeAfter(activation, Math.min(workDelayMillis, maintenanceDelayMillis));
    crashLoops.endVisit(activation);
    if (activation.dominantPeerId != null) {
      activation.registration.affinity.requestMove(activation);
    }
  }

  private void refreshIndexKeys(Activation activation) {
    turn.begin(activation);
    handlers.getIndexKeys().updateIndexKeys();
    turn.writeRecord(activation, 0);
    activation.markBackgroundUse();
    activation.markUsed(activation.getLastUseNanos());
  }

  boolean canReleaseAsIdle(Activation activation) {
    return activation.isLoaded()
        // The next activation would begin the snapshot again, after these chunks.
        && !activation.getLog().hasSnapshotChunk()
        && !CrashLoopDetector.isProbing(activation)
        && getIdleDelayMillis(activation) != TimerWheel.NEVER;
  }

  /** Returns the time until the activation may be released as idle, or {@link TimerWheel#NEVER}. */
  private long getIdleDelayMillis(Activation activation) {
    if (activation.isTicking()
        || activation.watches != null
        || activation.getLog().hasOpenWork()
        || activation.mailbox.hasRunnableInput()
        || activation.mailbox.hasHeldInput()
        || !activation.getScript().listUnloggedQueries().isEmpty()) {
      return TimerWheel.NEVER;
    }
    long timeoutMillis = context.limits().idleTimeoutMillis();
    TypeBinding type = activation.getType();
    if (type != null && (type.isQueue || type.isQueueSegment)) {
      timeoutMillis = Math.min(timeoutMillis, QUEUE_IDLE_TIMEOUT_MILLIS);
    }
    long wakeTimeMillis = activation.getLog().getWakeTimeMillis();
    if (wakeTimeMillis != 0 && wakeTimeMillis - clock.getWallTimeMillis() < timeoutMillis) {
      return TimerWheel.NEVER;
    }
    if (activation.hasOnlyBackgroundUse()) {
      boolean isItem = activation.getLog().getExchanges().getLedger().getHolder() != null;
      timeoutMillis = isItem ? Math.min(timeoutMillis, MOVED_ITEM_IDLE_TIMEOUT_MILLIS) : 0;
    }
    long idleMillis =
        (clock.getNanoTime() - activation.getLastUseNanos()) / TurnClock.NANOS_PER_MILLI;
    return (activation.exists()
            ? timeoutMillis
            : Math.min(timeoutMillis, ABSENT_IDLE_TIMEOUT_MILLIS))
        - idleMillis;
  }

  private void deactivateObject(Activation activation) {
    turn.begin(activation);
    handlers.getExchangeHost().clearDestroyedState();
    crashLoops.prepareDeactivation(activation);
    turn.writeRecord(activation, ObjectFlags.RELEASE);
    activation.registration.discardActivation(activation);
  }

  /**
   * Handles an abandoned step, a defect of the runtime or an undecodable log. The activation's
   * memory may be ahead of its records, so it is discarded, and the quarantine keeps the failure
   * from repeating.
   */
  private void containFailure(Activation activation, String reason, long handlerId) {
    turn.discard();
    if (activation.quarantine == null) {
      crashLoops.quarantine(
          activation, new Quarantine(releases.getActiveNumber(), reason, handlerId));
    } else if (!activation.isDiscarded()) {
      if (!activation.isLogUnusable()) {
        continueWithoutLog(activation);
      } else if (!activation.isDeactivationRequested()) {
        deactivateAfterBackoff(activation);
      } else {
        // The record that ends the lease cannot be written, so the shard must revoke it.
        crashLoops.quarantine(activation, activation.quarantine);
      }
    }
  }

  /** Runs no further turn, and then ends the lease, so that the shard delivers the inputs again. */
  private void deactivateAfterBackoff(Activation activation) {
    activation.requestDeactivation();
    activationsInBackoff.add(activation);
    context
        .getLoop()
        .schedule(
            FAILURE_BACKOFF_NANOS,
            () -> {
              activationsInBackoff.remove(activation);
              scheduler.wakeNow(activation);
            });
  }

  /**
   * Lets a quarantined object reject its requests, so that their senders do not wait for a repair.
   */
  private void continueWithoutLog(Activation activation) {
    activation.abandonLog();
    if (!activation.isLoaded()) {
      // The failed attempt has taken the granted log, so this loads an empty one.
      loadActivation(activation);
    }
    scheduler.wakeNow(activation);
  }
}
