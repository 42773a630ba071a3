package dev.leasehold.object.schedule;

import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.shard.TickClock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** An object's durable tick schedule and timers. Times are wall-clock milliseconds. */
public final class Schedule {
  /** The largest difference between a worker's clock and that of the store. */
  public static final long CLOCK_TOLERANCE_MILLIS = 1_000;

  /**
   * After a longer stop, the schedule restarts. An object that is late but still ticks catches up.
   */
  private static final long MAX_STOP_MILLIS = 3_600_000;

  /** The limit of {@link #getTimerBytes}. A snapshot writes all timers in one record. */
  public static final int MAX_TIMER_BYTES = 32 << 20;

  public static final int TIMER_OVERHEAD_BYTES = 256;

  /** The clock skew between workers that delays a tick without restarting the schedule. */
  private static final long MAX_CLOCK_SKEW_MILLIS = 2 * CLOCK_TOLERANCE_MILLIS;

  private static final Comparator<ObjectTimer> DUE_ORDER =
      Comparator.comparingLong(ObjectTimer::dueTimeMillis).thenComparing(ObjectTimer::name);

  private record TimerIndex(Map<String, ObjectTimer> byName, TreeSet<ObjectTimer> byDueTime) {}

  private boolean isStopped;

  /** 0 while no tick is planned. */
  private int intervalMillis;

  private long nextTickMillis;
  private long lastTickMillis;
  private long elapsedMillis;

  /**
   * 0 unless a failed tick or a pause has followed the latest tick; see {@link #getPacingMillis}.
   */
  private long lastAttemptMillis;

  // The state of the TickClock under which nextTickMillis was planned.
  private long clockOffsetMillis;
  private int clockGeneration;

  private int probeCount;
  private long creatorTypes;
  private long timerBytes;
  private boolean hasUnwrittenTicks;

  /**
   * Whether a tick with {@link #latenessMillis} precedes {@link #unwrittenChanges}. Storing a list
   * in every tick would make each young collection scan every schedule.
   */
  private boolean hasUnwrittenCompletion;

  private long latenessMillis;

  /** Null while there is no timer. */
  private @Nullable TimerIndex timers;

  private @Nullable List<ScheduleChange> unwrittenChanges;

  /**
   * Returns whether ticks were stopped. An object that never stopped them ticks if its type does.
   */
  public boolean isStopped() {
    return isStopped;
  }

  public void setStopped(boolean stopped) {
    if (isStopped != stopped) {
      isStopped = stopped;
      intervalMillis = 0;
      hasUnwrittenTicks = true;
    }
  }

  /** Makes {@link #planNextTick} restart the schedule, so that no tick falls due until then. */
  public void cancelPlannedTick() {
    hasUnwrittenTicks |= intervalMillis != 0;
    intervalMillis = 0;
  }

  /** Postpones the planned tick, which may be late, by the pauses since it was planned. */
  public void followClock(TickClock clock, long nowMillis) {
    long shiftMillis = clock.computeOffsetMillis(nowMillis) - clockOffsetMillis;
    if (shiftMillis == 0 && clock.generation() == clockGeneration) {
      return;
    }
    if (clock.generation() != clockGeneration) {
      cancelPlannedTick();
    }
    nextTickMillis += shiftMillis;
    lastAttemptMillis = getPacingMillis() + shiftMillis;
    clockOffsetMillis += shiftMillis;
    clockGeneration = clock.generation();
    hasUnwrittenTicks = true;
  }

  /**
   * Returns the time until the next tick may run, which is not positive if it is due. Restarts the
   * schedule if there is none, the wall clock has gone back, or the object was stopped for long. A
   * new interval applies from the first tick that has not run.
   */
  public long planNextTick(String objectId, int typeIntervalMillis, long nowMillis) {
    long pacingMillis = getPacingMillis();
    long delayMillis = nextTickMillis - nowMillis;
    long stopMillis = nowMillis - Math.max(nextTickMillis, pacingMillis);
    if (intervalMillis == 0
        || stopMillis > MAX_STOP_MILLIS
        || delayMillis > intervalMillis + MAX_CLOCK_SKEW_MILLIS) {
      restartTicks(objectId, typeIntervalMillis, nowMillis);
    } else if (intervalMillis != typeIntervalMillis) {
      restartTicks(objectId, typeIntervalMillis, Math.min(nowMillis, nextTickMillis - 1));
    }
    // Late ticks run at twice the normal rate at most.
    long earliestMillis = pacingMillis > nowMillis ? nowMillis : pacingMillis + intervalMillis / 2;
    return Math.max(nextTickMillis, earliestMillis) - nowMillis;
  }

  /** Returns the time of the latest tick, even a failed one, plus the pauses since. */
  private long getPacingMillis() {
    return Math.max(lastTickMillis, lastAttemptMillis);
  }

  /**
   * Moves the planned tick to the object's first phase after {@code startMillis}. Phases are spread
   * evenly, so that ticks cause no bursts.
   */
  private void restartTicks(String objectId, int newIntervalMillis, long startMillis) {
    intervalMillis = newIntervalMillis;
    long phaseMillis =
        clockOffsetMillis + Math.floorMod(ObjectIds.computeHash(objectId), intervalMillis);
    nextTickMillis =
        startMillis + intervalMillis - Math.floorMod(startMillis - phaseMillis, intervalMillis);
    hasUnwrittenTicks = true;
  }

  /** Returns 0 while no tick is planned. */
  public int getIntervalMillis() {
    return intervalMillis;
  }

  public long getNextTickMillis() {
    return nextTickMillis;
  }

  /** Returns by how much the planned tick is late on {@code clock}; 0 or less if it is not. */
  public long computeLatenessMillis(TickClock clock, long nowMillis) {
    return intervalMillis == 0 || clock.generation() != clockGeneration
        ? 0
        : nowMillis - nextTickMillis - (clock.computeOffsetMillis(nowMillis) - clockOffsetMillis);
  }

  /** Returns {@code ctx.elapsedMs} of the latest tick. */
  public long getElapsedMillis() {
    return elapsedMillis;
  }

  /** Returns {@code ctx.elapsedMs} of a tick that runs at {@code nowMillis}. */
  public long computeElapsedMillis(long nowMillis) {
    return lastTickMillis == 0 ? intervalMillis : Math.max(0, nowMillis - lastTickMillis);
  }

  /** Records that the planned tick ran at {@code nowMillis}. The next one keeps the phase. */
  public void completeTick(long nowMillis) {
    var completion = new ScheduleChange.CompleteTick(nowMillis - nextTickMillis);
    if (hasChanges()) {
      recordChange(completion);
    } else {
      hasUnwrittenCompletion = true;
      latenessMillis = completion.latenessMillis();
      advanceTick(nowMillis);
    }
  }

  /** Records that the planned tick failed at {@code nowMillis}. Later missed ticks stay due. */
  public void failTick(long nowMillis) {
    lastAttemptMillis = nowMillis;
    nextTickMillis += intervalMillis;
    hasUnwrittenTicks = true;
  }

  private void advanceTick(long timeMillis) {
    lastAttemptMillis = 0;
    elapsedMillis = computeElapsedMillis(timeMillis);
    lastTickMillis = timeMillis;
    nextTickMillis += intervalMillis;
  }

  /** Sets {@code timer}, replacing one with the same name. */
  public void setTimer(ObjectTimer timer) {
    recordChange(timer);
  }

  public void removeTimer(String name) {
    if (timers != null && timers.byName().containsKey(name)) {
      recordChange(new ScheduleChange.RemoveTimer(name));
    }
  }

  public @Nullable ObjectTimer findTimer(String name) {
    return timers == null ? null : timers.byName().get(name);
  }

  /** Returns whether one timer is due before {@code timeMillis}, and another is not. */
  public boolean hasTimersAround(long timeMillis) {
    return timers != null
        && timers.byDueTime().first().dueTimeMillis() < timeMillis
        && timers.byDueTime().last().dueTimeMillis() >= timeMillis;
  }

  public @Nullable ObjectTimer getEarliestTimer() {
    return timers == null ? null : timers.byDueTime().first();
  }

  public @Nullable ObjectTimer findEarliestTimer(Predicate<ObjectTimer> filter) {
    return timers == null
        ? null
        : timers.byDueTime().stream().filter(filter).findFirst().orElse(null);
  }

  /** Lists the timers, earliest first. */
  public List<ObjectTimer> listTimers() {
    return timers == null ? List.of() : List.copyOf(timers.byDueTime());
  }

  /** Returns the approximate heap use of the timers. */
  public long getTimerBytes() {
    return timerBytes;
  }

  /**
   * Returns the share of the timer {@code name} in {@link #getTimerBytes()}, or 0 if it is not set.
   */
  public int getTimerBytes(String name) {
    ObjectTimer timer = findTimer(name);
    return timer == null ? 0 : measureTimer(timer);
  }

  /**
   * Returns the types whose ticks, timers or hooks led to this object's creation, as the executor
   * encodes them.
   */
  public long getCreatorTypes() {
    return creatorTypes;
  }

  public void setCreatorTypes(long newCreatorTypes) {
    if (newCreatorTypes != creatorTypes) {
      recordChange(new ScheduleChange.SetCreatorTypes(newCreatorTypes));
    }
  }

  /** Returns how many consecutive owners began to probe the object without finishing. */
  public int getProbeCount() {
    return probeCount;
  }

  public void setProbeCount(int count) {
    if (count != probeCount) {
      recordChange(new ScheduleChange.SetProbeCount(count));
    }
  }

  public boolean hasChanges() {
    return hasUnwrittenCompletion || unwrittenChanges != null;
  }

  /**
   * Restates the whole schedule after the unwritten changes. It cannot replace them: the earlier
   * log is loaded too until the snapshot is complete, so it would restore a removed timer.
   */
  public void takeSnapshot() {
    hasUnwrittenTicks |= isStopped || nextTickMillis != 0;
    if (unwrittenChanges == null) {
      unwrittenChanges = new ArrayList<>();
    }
    unwrittenChanges.removeIf(change -> change instanceof ObjectTimer);
    unwrittenChanges.addAll(listTimers());
    if (creatorTypes != 0) {
      unwrittenChanges.add(new ScheduleChange.SetCreatorTypes(creatorTypes));
    }
    if (probeCount != 0) {
      unwrittenChanges.add(new ScheduleChange.SetProbeCount(probeCount));
    }
  }

  /** Writes each unwritten change as a section that begins with {@code sectionTag}. */
  public void writeChanges(ByteWriter output, int sectionTag) {
    if (hasUnwrittenCompletion) {
      output.writeByte(sectionTag);
      ScheduleChange.CODEC.write(output, new ScheduleChange.CompleteTick(latenessMillis));
      hasUnwrittenCompletion = false;
    }
    if (hasUnwrittenTicks) {
      // It comes last and is absolute, so it corrects a CompleteTick that had another base.
      recordChange(
          new ScheduleChange.SetTicks(
              isStopped,
              intervalMillis,
              nextTickMillis,
              lastTickMillis,
              elapsedMillis,
              lastAttemptMillis,
              clockOffsetMillis,
              clockGeneration));
      hasUnwrittenTicks = false;
    }
    if (unwrittenChanges != null) {
      for (ScheduleChange change : unwrittenChanges) {
        output.writeByte(sectionTag);
        ScheduleChange.CODEC.write(output, change);
      }
      unwrittenChanges = null;
    }
  }

  public void applyChange(ScheduleChange change) {
    switch (change) {
      case ScheduleChange.CompleteTick tick -> advanceTick(nextTickMillis + tick.latenessMillis());
      case ScheduleChange.SetTicks ticks -> {
        isStopped = ticks.isStopped();
        intervalMillis = ticks.intervalMillis();
        nextTickMillis = ticks.nextTickMillis();
        lastTickMillis = ticks.lastTickMillis();
        elapsedMillis = ticks.elapsedMillis();
        lastAttemptMillis = ticks.lastAttemptMillis();
        clockOffsetMillis = ticks.clockOffsetMillis();
        clockGeneration = ticks.clockGeneration();
      }
      case ObjectTimer timer -> {
        removeFromIndex(timer.name());
        if (timers == null) {
          timers = new TimerIndex(new HashMap<>(), new TreeSet<>(DUE_ORDER));
        }
        timers.byName().put(timer.name(), timer);
        timers.byDueTime().add(timer);
        timerBytes += measureTimer(timer);
      }
      case ScheduleChange.RemoveTimer(String name) -> removeFromIndex(name);
      case ScheduleChange.SetProbeCount(int count) -> probeCount = count;
      case ScheduleChange.SetCreatorTypes(long types) -> creatorTypes = types;
    }
  }

  private void removeFromIndex(String name) {
    if (timers != null) {
      ObjectTimer removed = timers.byName().remove(name);
      if (removed != null) {
        timers.byDueTime().remove(removed);
        timerBytes -= measureTimer(removed);
        timers = timers.byName().isEmpty() ? null : timers;
      }
    }
  }

  private static int measureTimer(ObjectTimer timer) {
    return TIMER_OVERHEAD_BYTES
        + timer.name().length()
        + timer.method().length()
        + timer.arguments().length;
  }

  private void recordChange(ScheduleChange change) {
    if (unwrittenChanges == null) {
      unwrittenChanges = new ArrayList<>(2);
    }
    unwrittenChanges.add(change);
    applyChange(change);
  }
}
