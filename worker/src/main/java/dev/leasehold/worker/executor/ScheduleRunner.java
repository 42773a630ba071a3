package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.object.schedule.Schedule;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.script.StepResult;
import java.util.concurrent.TimeUnit;

/** Runs an activation's ticks and timers when they are due. */
final class ScheduleRunner {
  private final TurnClock clock;
  private final WorkerMetrics metrics;
  private final Turn turn;
  private final HandlerRunner handlers;
  private final InputRunner inputs;

  ScheduleRunner(
      TurnClock clock,
      WorkerMetrics metrics,
      Turn turn,
      HandlerRunner handlers,
      InputRunner inputs) {
    this.clock = clock;
    this.metrics = metrics;
    this.turn = turn;
    this.handlers = handlers;
    this.inputs = inputs;
  }

  /** Returns the time until a tick or timer may run, or {@link TimerWheel#NEVER}. */
  long getDelayMillis(Activation activation) {
    return Math.min(getTickDelayMillis(activation), getTimerDelayMillis(activation));
  }

  /** Runs the tick or timer that has been due longest. Returns false if none is due. */
  boolean runDueWork(Activation activation) {
    long tickDelayMillis = getTickDelayMillis(activation);
    long timerDelayMillis = getTimerDelayMillis(activation);
    if (Math.min(tickDelayMillis, timerDelayMillis) > 0) {
      return false;
    }
    if (timerDelayMillis < tickDelayMillis) {
      runTimer(activation, requireNonNull(activation.getSchedule().getEarliestTimer()));
    } else if (activation.registration.getSettings().ticksPaused()) {
      activation.getSchedule().skipDueTicks(activation.objectId, clock.getWallTimeMillis());
    } else {
      runTick(activation);
    }
    return true;
  }

  private long getTickDelayMillis(Activation activation) {
    TypeBinding type = activation.type;
    if (!activation.isTicking
        || type == null
        || !type.hasTick()
        || !mayRunSchedule(activation)
        || (activation.isTickSuspended && activation.getScript().getHandlerCount() > 0)) {
      return TimerWheel.NEVER;
    }
    long delayMillis =
        activation
            .getSchedule()
            .planNextTick(
                activation.objectId, type.manifest.tickIntervalMillis(), clock.getWallTimeMillis());
    long nowNanos = clock.getNanoTime();
    long pauseNanos =
        Math.max(
            activation.tickNotBeforeNanos - nowNanos,
            type.tick.breaker.getOpenNanos(activation.objectId, nowNanos));
    return applyPause(delayMillis, pauseNanos);
  }

  private static long applyPause(long delayMillis, long pauseNanos) {
    return pauseNanos > 0
        ? Math.max(delayMillis, Math.ceilDiv(pauseNanos, TurnClock.NANOS_PER_MILLI))
        : delayMillis;
  }

  private long getTimerDelayMillis(Activation activation) {
    ObjectTimer timer = activation.getSchedule().getEarliestTimer();
    // A world that is imported while ticks are paused stays as the file describes it.
    boolean isPaused =
        activation.isFreshImport && activation.registration.getSettings().ticksPaused();
    if (timer == null
        || isPaused
        || activation.isAwaitingMigration
        || !mayRunSchedule(activation)) {
      return TimerWheel.NEVER;
    }
    return applyPause(
        timer.dueTimeMillis() - clock.getWallTimeMillis(),
        activation.tickNotBeforeNanos - clock.getNanoTime());
  }

  private boolean mayRunSchedule(Activation activation) {
    return activation.acceptsTick()
        && !requireNonNull(activation.type)
            .multiplication
            .isOpen(activation.getSchedule().getAncestry(), clock.getNanoTime());
  }

  private void runTick(Activation activation) {
    Schedule schedule = activation.getSchedule();
    long nowMillis = clock.getWallTimeMillis();
    long latenessMillis = nowMillis - schedule.getNextTickMillis();
    turn.begin(activation);
    StepResult result =
        handlers.startRootHandler(
            requireNonNull(activation.type).tick, HandlerRunner.NO_ARGUMENTS, ReplyAddress.TICK);
    if (result.failure() == null) {
      activation.tickNumber++;
      turn.consumeInput(new TurnInput.Tick(activation.tickNumber));
      schedule.completeTick(nowMillis);
      activation.hasTickDelayedMigration = activation.isAwaitingMigration && !result.finished();
      metrics.ticks.increment();
      metrics.tickLateness.record(latenessMillis, TimeUnit.MILLISECONDS);
    } else {
      schedule.skipDueTicks(activation.objectId, nowMillis);
    }
    turn.finish();
  }

  private void runTimer(Activation activation, ObjectTimer timer) {
    turn.begin(activation);
    activation.isFreshImport = false;
    activation.getSchedule().removeTimer(timer.name());
    inputs.invokeMethod(
        timer.method(),
        timer.arguments(),
        null,
        false,
        handlers.createOwnChain(),
        new ReplyAddress.OneWay(null, timer.arguments()));
    turn.finish();
    activation.lastUseNanos = clock.getNanoTime();
  }
}
