package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.OperationId;
import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.object.schedule.Schedule;
import dev.leasehold.object.schedule.SleepTable;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.script.StepResult;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Finds when an activation's next tick, timer or end of a sleep is due, and runs it. */
final class ScheduleRunner {
  private static final byte[] JSON_NULL = "null".getBytes(UTF_8);

  // The limits of the window in alignTickDelay.
  private static final int MAX_WINDOW_MILLIS = 16;
  private static final int MIN_WINDOWS_PER_INTERVAL = 100;
  private static final int OBJECTS_PER_WINDOW_MILLI = 256;

  private final WorkerMetrics metrics;
  private final TurnClock clock;
  private final Turn turn;
  private final HandlerRunner handlers;
  private final MethodInvoker invoker;
  private final SessionHooks sessions;
  private final boolean pausesImportedTimers;

  ScheduleRunner(
      ExecutorContext context,
      TurnClock clock,
      Turn turn,
      HandlerRunner handlers,
      MethodInvoker invoker,
      SessionHooks sessions) {
    this.clock = clock;
    this.turn = turn;
    this.handlers = handlers;
    this.invoker = invoker;
    this.sessions = sessions;
    metrics = context.metrics();
    pausesImportedTimers = context.limits().pausesImportedTimers();
  }

  /**
   * Returns the time until a tick, timer, sleep or held input may run, or {@link TimerWheel#NEVER}.
   */
  long getScheduleDelayMillis(Activation activation) {
    if (SessionHooks.findSessionToBegin(activation) != null) {
      return 0;
    }
    long delayMillis =
        Math.min(
            getSleepDelayMillis(activation),
            Math.min(
                alignTickDelay(activation, getTickDelayMillis(activation)),
                getTimerDelayMillis(activation)));
    MigrationWait wait = activation.getMigrationWait();
    return wait == null
        ? delayMillis
        : Math.min(delayMillis, wait.getHoldMillis(clock.getNanoTime()));
  }

  /**
   * Ends a sleep, or runs the tick or timer, that has been due longest. Returns false if none is
   * due.
   */
  boolean runDueWork(Activation activation) {
    long tickDelayMillis = getTickDelayMillis(activation);
    long timerDelayMillis = getTimerDelayMillis(activation);
    long sleepDelayMillis = getSleepDelayMillis(activation);
    long delayMillis = Math.min(sleepDelayMillis, Math.min(tickDelayMillis, timerDelayMillis));
    if (delayMillis > 0) {
      return false;
    }
    if (sleepDelayMillis == delayMillis) {
      endSleep(activation, requireNonNull(activation.getLog().findEarliestSleep()));
    } else if (timerDelayMillis < tickDelayMillis) {
      runTimer(activation, requireNonNull(findNextTimer(activation)));
    } else {
      ShardRegistration registration = activation.registration;
      registration.catchUp.countTick(
          activation.getSchedule().getIntervalMillis(),
          registration.getActivations().getTickingCount(),
          clock.getNanoTime());
      runTick(activation);
    }
    return true;
  }

  /**
   * Extends the wait for a tick to the end of a window that other ticks share, so that they run
   * with their code in the processor's cache. The window grows with the number of ticking objects.
   * See journal/decisions/execution/cold-turns.md.
   */
  private long alignTickDelay(Activation activation, long delayMillis) {
    if (delayMillis <= 0 || delayMillis == TimerWheel.NEVER) {
      return delayMillis;
    }
    int limitMillis =
        Math.min(
            activation.getSchedule().getIntervalMillis() / MIN_WINDOWS_PER_INTERVAL,
            activation.registration.getActivations().getTickingCount() / OBJECTS_PER_WINDOW_MILLI);
    // With powers of two, the windows of different intervals end together.
    int windowMillis = Integer.highestOneBit(Math.clamp(limitMillis, 1, MAX_WINDOW_MILLIS));
    return delayMillis + (-(clock.getUptimeMillis() + delayMillis) & (windowMillis - 1));
  }

  private long getTickDelayMillis(Activation activation) {
    TypeBinding type = activation.getType();
    if (type == null || !type.hasTick()) {
      return TimerWheel.NEVER;
    }
    MigrationWait wait = activation.getMigrationWait();
    if (!activation.isTicking()
        || activation.registration.getSettings().ticksPaused()
        || !activation.acceptsTick()
        || activation.hasSuspendedTick()
        || (wait != null && wait.holdsTick(type.tick))) {
      return TimerWheel.NEVER;
    }
    long delayMillis = activation.planNextTick(clock.getWallTimeMillis());
    long nowNanos = clock.getNanoTime();
    long pauseNanos =
        Math.max(
            getSchedulePauseNanos(activation),
            type.tick.overruns.getWaitNanos(activation.objectId, nowNanos));
    return applyPause(delayMillis, pauseNanos);
  }

  private static long applyPause(long delayMillis, long pauseNanos) {
    return pauseNanos > 0
        ? Math.max(delayMillis, Math.ceilDiv(pauseNanos, TurnClock.NANOS_PER_MILLI))
        : delayMillis;
  }

  private long getTimerDelayMillis(Activation activation) {
    ObjectTimer timer = activation.acceptsTick() ? findNextTimer(activation) : null;
    // A world that is imported while ticks are paused stays as the file describes it.
    boolean isPaused =
        pausesImportedTimers
            && activation.isFreshImport()
            && activation.registration.getSettings().ticksPaused();
    if (timer == null || isPaused) {
      return TimerWheel.NEVER;
    }
    return applyPause(
        timer.dueTimeMillis() - clock.getWallTimeMillis(),
        isSessionTimer(timer) ? 0 : getSchedulePauseNanos(activation));
  }

  private static boolean isSessionTimer(ObjectTimer timer) {
    return timer.name().startsWith(RuntimeTypes.SESSION_TIMER_PREFIX);
  }

  private static boolean holdsTimer(MigrationWait wait, ObjectTimer timer) {
    return wait.holdsMethod(isSessionTimer(timer) ? TypeManifest.ON_DISCONNECT : timer.method());
  }

  /** Returns the earliest timer, apart from due ones that a waiting migration holds back. */
  private @Nullable ObjectTimer findNextTimer(Activation activation) {
    Schedule schedule = activation.getSchedule();
    MigrationWait wait = activation.getMigrationWait();
    long nowMillis = clock.getWallTimeMillis();
    long pauseNanos = getSchedulePauseNanos(activation);
    if (pauseNanos > 0) {
      // A session must end although the object's ticks and other timers are delayed.
      long pauseEndMillis = nowMillis + pauseNanos / TurnClock.NANOS_PER_MILLI;
      ObjectTimer timer =
          schedule.findEarliestTimer(
              next ->
                  next.dueTimeMillis() > pauseEndMillis
                      || (isSessionTimer(next) && (wait == null || !holdsTimer(wait, next))));
      if (timer != null && timer.dueTimeMillis() <= pauseEndMillis) {
        return timer;
      }
    }
    return wait == null
        ? schedule.getEarliestTimer()
        : schedule.findEarliestTimer(
            timer -> timer.dueTimeMillis() > nowMillis || !holdsTimer(wait, timer));
  }

  /** Returns for how long backpressure or the creation limit stops ticks and scripts' timers. */
  private long getSchedulePauseNanos(Activation activation) {
    long nowNanos = clock.getNanoTime();
    return Math.max(
        activation.getTickNotBeforeNanos() - nowNanos,
        requireNonNull(activation.getType())
            .creationLimit
            .getWaitNanos(activation.getSchedule().getCreatorTypes(), nowNanos));
  }

  private void runTick(Activation activation) {
    Schedule schedule = activation.getSchedule();
    long nowMillis = clock.getWallTimeMillis();
    long latenessMillis = nowMillis - schedule.getNextTickMillis();
    turn.begin(activation);
    StepResult result =
        handlers.startRootHandler(
            requireNonNull(activation.getType()).tick,
            HandlerRunner.NO_ARGUMENTS,
            ReplyAddress.TICK);
    if (!result.hasReply()) {
      activation.suspendTick(result.handlerId());
    }
    if (result.failure() == null) {
      turn.consumeInput(new TurnInput.Tick(activation.advanceTickNumber()));
      schedule.completeTick(nowMillis);
      metrics.ticks.increment();
      metrics.tickLateness.record(latenessMillis, TimeUnit.MILLISECONDS);
      turn.finish();
    } else {
      schedule.failTick(nowMillis);
      turn.finish();
      if (!turn.group.hasRecord()) {
        // The next owner would otherwise take the failed tick for a missed one.
        turn.writeRecord(activation, 0);
      }
    }
  }

  private void runTimer(Activation activation, ObjectTimer timer) {
    turn.begin(activation);
    activation.markInputConsumed();
    activation.getSchedule().removeTimer(timer.name());
    StoredSession session = StoredSession.fromTimer(timer);
    if (session != null) {
      sessions.runTimer(session);
    } else if (!SubscriberAdmissions.isAdmission(timer)
        && !postponeForPlayerBudget(activation, timer)) {
      invoker.invokeMethod(
          timer.method(),
          timer.arguments(),
          null,
          false,
          handlers.createOwnChain().withPlayer(timer.player()),
          new ReplyAddress.OneWay(null, timer.arguments()));
    }
    turn.finish();
    activation.markUsed(clock.getNanoTime());
  }

  /**
   * Sets {@code timer} again and returns true if its player's overrun budget is used up. Failing it
   * would let that player cancel work on which others depend.
   */
  private boolean postponeForPlayerBudget(Activation activation, ObjectTimer timer) {
    MethodBinding method = invoker.findFunction(timer.method(), /* isHook= */ false);
    long waitNanos =
        method == null
            ? 0
            : method.overruns.getPlayerWaitNanos(
                activation.objectId, timer.player(), clock.getNanoTime());
    if (waitNanos > 0) {
      long dueTimeMillis = clock.getWallTimeMillis() + applyPause(0, waitNanos);
      activation
          .getSchedule()
          .setTimer(
              new ObjectTimer(
                  timer.name(), dueTimeMillis, timer.method(), timer.arguments(), timer.player()));
    }
    return waitNanos > 0;
  }

  private long getSleepDelayMillis(Activation activation) {
    SleepTable.Sleep sleep = activation.getLog().findEarliestSleep();
    return sleep == null || !activation.canResumeHandlers()
        ? TimerWheel.NEVER
        : sleep.dueTimeMillis() - clock.getWallTimeMillis();
  }

  private void endSleep(Activation activation, SleepTable.Sleep sleep) {
    turn.begin(activation);
    activation.getLog().getOrCreateSleeps().removeSleep(sleep);
    OperationId operation = new OperationId(sleep.handlerId(), sleep.operationIndex());
    if (sleep.requestId() == null) {
      handlers.resolveOperation(operation, JSON_NULL);
    } else {
      handlers.rejectOperation(operation, QueueBridge.createTimeoutFailure(sleep.requestId()));
    }
    turn.finish();
    activation.markUsed(clock.getNanoTime());
  }
}
