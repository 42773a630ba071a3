package dev.leasehold.worker.executor;

import dev.leasehold.object.schedule.Schedule;
import dev.leasehold.protocol.shard.TickClock;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Adds the ticks that do not start to the lateness histogram, which would otherwise show nothing
 * while they are stopped. For an object that has not ticked for an interval, each tick that has
 * become overdue meanwhile is one sample, with the object's present lateness.
 */
final class OverdueTicks {
  private static final long SCAN_INTERVAL_MILLIS = 2000;

  /** A tick that is less late than this may merely wait for its turn. */
  private static final long MIN_LATENESS_MILLIS = 1000;

  private final TurnClock clock;
  private final WorkerMetrics metrics;
  private long previousScanMillis;

  OverdueTicks(TurnClock clock, WorkerMetrics metrics) {
    this.clock = clock;
    this.metrics = metrics;
    previousScanMillis = clock.getUptimeMillis();
  }

  void scanIfDue(List<ShardRegistration> registrations) {
    long elapsedMillis = clock.getUptimeMillis() - previousScanMillis;
    if (elapsedMillis < SCAN_INTERVAL_MILLIS) {
      return;
    }
    previousScanMillis += elapsedMillis;
    long nowMillis = clock.getWallTimeMillis();
    for (ShardRegistration registration : registrations) {
      ActivationTable activations = registration.getActivations();
      if (activations.getTickingCount() > 0 && !registration.getSettings().ticksPaused()) {
        TickClock tickClock = registration.getSettings().getTickClock();
        activations.forEach(
            activation -> {
              if (activation.isTicking() && activation.isLoaded()) {
                recordTicks(activation.getSchedule(), tickClock, nowMillis, elapsedMillis);
              }
            });
      }
    }
  }

  private void recordTicks(
      Schedule schedule, TickClock tickClock, long nowMillis, long elapsedMillis) {
    long latenessMillis = schedule.computeLatenessMillis(tickClock, nowMillis);
    if (latenessMillis <= MIN_LATENESS_MILLIS
        || schedule.computeElapsedMillis(nowMillis) < schedule.getIntervalMillis()) {
      return;
    }
    long tickCount =
        countOverdueTicks(schedule, latenessMillis)
            - countOverdueTicks(schedule, latenessMillis - elapsedMillis);
    for (long count = 0; count < tickCount; count++) {
      metrics.tickLateness.record(latenessMillis, TimeUnit.MILLISECONDS);
    }
  }

  private static long countOverdueTicks(Schedule schedule, long latenessMillis) {
    return Math.ceilDiv(
        Math.max(0, latenessMillis - MIN_LATENESS_MILLIS), schedule.getIntervalMillis());
  }
}
