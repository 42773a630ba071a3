package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.ExchangeAgent;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.js.AbandonedStepError;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Decides what an activation does when the scheduler visits it, and when it is visited next. */
final class ActivationDriver implements Scheduler.Tasks {
  private static final Logger LOGGER = LoggerFactory.getLogger(ActivationDriver.class);

  /** Lets a hot object keep up although many objects with one input each share its queue. */
  private static final int MAX_TURNS_PER_VISIT = 32;

  private static final long SNAPSHOT_CHUNK_INTERVAL_MILLIS = 2;
  private static final long OUTAGE_POLL_INTERVAL_MILLIS = 100;
  private static final long OUTAGE_GRACE_NANOS = 60_000_000_000L;

  /** The idle timeout of an ID without an object, which a stray message has activated. */
  private static final long ABSENT_IDLE_TIMEOUT_MILLIS = 1_000;

  private final ExecutorContext context;
  private final ExecutorServices services;
  private final Scheduler scheduler;
  private final TurnClock clock;
  private final Turn turn;
  private final HandlerRunner handlers;
  private final ExchangeBridge exchangeHost;
  private final InputRunner inputs;
  private final ScheduleRunner schedules;
  private final ReleaseBinder binder;
  private final BooleanSupplier areAllShardsReachable;

  ActivationDriver(
      ExecutorContext context, ExecutorServices services, BooleanSupplier areAllShardsReachable) {
    this.areAllShardsReachable = areAllShardsReachable;
    this.context = context;
    this.services = services;
    scheduler = services.scheduler();
    clock = services.clock();
    turn = services.turn();
    handlers = new HandlerRunner(context, services);
    exchangeHost = handlers.getExchangeHost();
    inputs = new InputRunner(context, services, handlers);
    schedules = new ScheduleRunner(clock, context.metrics(), turn, handlers, inputs);
    binder = new ReleaseBinder(services, handlers);
  }

  @Override
  public void runInputs(Activation activation) {
    visitActivation(activation, true);
  }

  @Override
  public void runScheduledWork(Activation activation) {
    visitActivation(activation, false);
  }

  private void visitActivation(Activation activation, boolean isForInputs) {
    try {
      // The lease is checked before every turn.
      for (int turnCount = 0; prepareTurn(activation); turnCount++) {
        boolean mayRun =
            turnCount == 0 || (turnCount < MAX_TURNS_PER_VISIT && !scheduler.isSliceOver());
        if (!mayRun || !runTurn(activation, isForInputs)) {
          endVisit(activation, isForInputs);
          return;
        }
      }
    } catch (RuntimeException error) {
      LOGGER.error("Internal error in a turn of {}", activation.objectId, error);
      containFailure(activation, "Internal error: " + error, 0);
    } catch (AbandonedStepError error) {
      clock.refresh();
      MethodBinding method = turn.getChargedMethod();
      if (method != null) {
        method.breaker.recordAbandonment(activation.objectId, clock.getNanoTime());
      }
      containFailure(
          activation,
          String.valueOf(error.getMessage()),
          method == null ? 0 : handlers.getCurrentHandlerId());
    }
  }

  /** Returns whether a turn may run. If not, the activation is gone or will be woken. */
  private boolean prepareTurn(Activation activation) {
    if (activation.isDiscarded) {
      return false;
    }
    ShardRegistration registration = activation.registration;
    if (!registration.canRunTurns()) {
      registration.blockActivation(activation);
      return false;
    }
    if (!activation.isLoaded()) {
      loadActivation(activation);
    }
    if (activation.shouldRelease) {
      releaseActivation(activation);
      return false;
    }
    if (activation.probe != null
        && !services
            .isolation()
            .advanceProbe(activation, activation.probe, turn, services.releases())) {
      return false;
    }
    return binder.isBound(activation) || bindRelease(activation);
  }

  private void loadActivation(Activation activation) {
    activation.registration.getActivations().loadActivation(activation);
    if (activation.getScript().getHandlerCount() > 0) {
      activation.isTickSuspended =
          activation.getScript().listHandlers().stream()
              .anyMatch(handler -> handler.invocation().kind() == HandlerKind.TICK);
      if (activation.getScript().getRetainedLogBytes() > context.limits().maxRetainedLogBytes()) {
        // The previous owner was in a grace period.
        activation.outageGraceEndNanos = clock.getNanoTime() + OUTAGE_GRACE_NANOS;
      }
    }
    clock.refresh();
  }

  private boolean bindRelease(Activation activation) {
    boolean isFirstBinding = activation.type == null;
    if (!binder.bindRelease(activation)) {
      return false;
    }
    if (isFirstBinding && activation.isTicking && activation.probe != null) {
      context.metrics().lastRecoveryMillis.lazySet(clock.getWallTimeMillis());
    }
    return true;
  }

  /** Returns false if there was nothing to run. */
  private boolean runTurn(Activation activation, boolean isForInputs) {
    long retainedLogBytes = activation.getScript().getRetainedLogBytes();
    updateOutageWait(activation, retainedLogBytes);
    if (retainedLogBytes > getRetainedLogLimit(activation)) {
      turn.begin(activation);
      handlers.expireOldestHandler();
      turn.finish();
      return true;
    }
    Quarantine quarantine = activation.quarantine;
    if (quarantine != null
        && activation.getScript().getAttachment(quarantine.handlerId()) != null) {
      turn.begin(activation);
      activation.mailbox.restoreHeld();
      handlers.cancelHandler(quarantine.handlerId(), requireNonNull(activation.blockingFailure));
      turn.finish();
      return true;
    }
    return isForInputs
        ? runInput(activation)
        : (!activation.isAwaitingShard && schedules.runDueWork(activation));
  }

  /**
   * Stops the growth of the log while its oldest handler may be waiting for an unreachable shard,
   * so that an outage does not fail that handler. The wait ends with the outage, so it cannot
   * deadlock.
   */
  private void updateOutageWait(Activation activation, long retainedLogBytes) {
    if (retainedLogBytes > context.limits().maxRetainedLogBytes() / 2
        && !areAllShardsReachable.getAsBoolean()) {
      activation.isAwaitingShard = true;
      activation.outageGraceEndNanos = clock.getNanoTime() + OUTAGE_GRACE_NANOS;
    } else if (activation.isAwaitingShard) {
      activation.isAwaitingShard = false;
      activation.runnableSinceNanos = clock.getNanoTime();
      activation.mailbox.restoreHeld();
    }
  }

  /** After an outage, the inputs that were held back run before the delayed responses arrive. */
  private long getRetainedLogLimit(Activation activation) {
    boolean isInGracePeriod = clock.getNanoTime() - activation.outageGraceEndNanos < 0;
    return context.limits().maxRetainedLogBytes() * (isInGracePeriod ? 2 : 1);
  }

  private boolean runInput(Activation activation) {
    if (tryBeginExchangeTurn(activation)) {
      activation.getLog().getExchanges().runPendingTurn(exchangeHost);
      turn.finish();
      return true;
    }
    return inputs.runNextInput(activation);
  }

  /** Returns whether the exchange agent has a pending turn, which has then begun. */
  private boolean tryBeginExchangeTurn(Activation activation) {
    ExchangeAgent agent = activation.getLog().getExchanges();
    if (!agent.hasOpenWork()) {
      return false;
    }
    turn.begin(activation);
    return agent.hasPendingTurn(exchangeHost);
  }

  private void endVisit(Activation activation, boolean isForInputs) {
    ObjectLog log = activation.getLog();
    services.memory().setSize(activation, log.estimateHeapBytes());
    long idleDelayMillis = getIdleDelayMillis(activation);
    if (!isForInputs) {
      if (log.hasSnapshotChunk()) {
        turn.writeSnapshotChunk(activation);
      } else if (idleDelayMillis <= 0) {

        releaseActivation(activation);
        return;
      }
      if (activation.mailbox.hasHeldInput()) {
        services.admission().expireHeldCalls(activation);
      }
    }
    if (activation.mailbox.hasRunnableInput() || tryBeginExchangeTurn(activation)) {
      scheduler.scheduleInputs(activation);
    }
    long maintenanceDelayMillis =
        log.hasSnapshotChunk() ? SNAPSHOT_CHUNK_INTERVAL_MILLIS : idleDelayMillis;
    long workDelayMillis =
        activation.isAwaitingShard
            ? OUTAGE_POLL_INTERVAL_MILLIS
            : schedules.getDelayMillis(activation);
    scheduler.wakeAfter(activation, Math.min(workDelayMillis, maintenanceDelayMillis));
    if (activation.probe != null) {
      services.isolation().finishProbeIfDone(activation, activation.probe, turn);
    }
  }

  /** Returns the time until the activation may be released as idle, or {@link TimerWheel#NEVER}. */
  private long getIdleDelayMillis(Activation activation) {
    if (activation.isTicking
        || activation.probe != null
        || activation.getLog().hasOpenWork()
        || activation.mailbox.hasRunnableInput()
        || activation.mailbox.hasHeldInput()) {
      return TimerWheel.NEVER;
    }
    long timeoutMillis = context.limits().idleTimeoutMillis();
    long wakeTimeMillis = activation.getLog().getWakeTimeMillis();
    if (wakeTimeMillis != 0 && wakeTimeMillis - clock.getWallTimeMillis() < timeoutMillis) {
      return TimerWheel.NEVER;
    }
    long idleMillis = (clock.getNanoTime() - activation.lastUseNanos) / TurnClock.NANOS_PER_MILLI;
    return (activation.exists ? timeoutMillis : Math.min(timeoutMillis, ABSENT_IDLE_TIMEOUT_MILLIS))
        - idleMillis;
  }

  private void releaseActivation(Activation activation) {
    turn.begin(activation);
    exchangeHost.clearDestroyedState();
    Isolation.withdrawProbe(activation);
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
      services
          .isolation()
          .quarantine(
              activation, new Quarantine(services.releases().getActiveNumber(), reason, handlerId));
    } else if (activation.isLogUnusable || activation.isDiscarded) {
      activation.registration.discardActivation(activation);
    } else {
      continueWithoutLog(activation);
    }
  }

  /**
   * Lets a quarantined object reject its requests, so that their senders do not wait for a repair.
   */
  private void continueWithoutLog(Activation activation) {
    activation.isLogUnusable = true;
    if (activation.isLoaded()) {
      activation.setLog(ObjectLog.createEmpty(activation.objectId));
    } else {
      // The failed attempt has taken the granted log, so this loads an empty one.
      loadActivation(activation);
    }
    activation.boundRelease = Activation.UNBOUND;
    scheduler.wakeNow(activation);
  }
}
