package dev.leasehold.protocol.shard;

/**
 * The clock on which ticks fall due: wall time without the periods in which ticks were paused. Any
 * owner of an object can therefore tell an outage, whose ticks catch up, from a pause.
 *
 * @param generation rises when all schedules must restart without catching up
 * @param pausedMillis the total duration of the pauses that have ended
 * @param pauseStartMillis the wall time at which the current pause began, or 0
 */
public record TickClock(int generation, long pausedMillis, long pauseStartMillis) {
  public static final TickClock INITIAL = new TickClock(0, 0, 0);

  /** Returns by how much this clock is behind the wall time {@code nowMillis}. */
  public long computeOffsetMillis(long nowMillis) {
    return pausedMillis + (pauseStartMillis == 0 ? 0 : Math.max(0, nowMillis - pauseStartMillis));
  }

  TickClock beginPause(long nowMillis) {
    return new TickClock(generation, pausedMillis, nowMillis);
  }

  /** A pause that began before format version 4 has no start, so schedules restart after it. */
  TickClock endPause(long nowMillis) {
    return pauseStartMillis == 0
        ? restartSchedules()
        : new TickClock(generation, computeOffsetMillis(nowMillis), 0);
  }

  TickClock restartSchedules() {
    return new TickClock(generation + 1, pausedMillis, pauseStartMillis);
  }
}
