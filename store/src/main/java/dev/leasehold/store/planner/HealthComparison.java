package dev.leasehold.store.planner;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * Finds the workers whose round trips are far longer than their peers'. It marks one at a time,
 * never most of them, and none while the typical worker is late too.
 */
public final class HealthComparison {
  /** A round trip is late above this multiple of the typical one plus the margin. */
  private static final int LATE_FACTOR = 3;

  private static final int MIN_MEAN_FACTOR = 2;
  private static final long LATE_MARGIN_NANOS = 15_000_000;

  // A late round trip adds to a worker's score, and a timely one subtracts a part of the time that
  // it stands for. One pause of any length is not enough.
  private static final long SLOW_SCORE_NANOS = 1_600_000_000L;
  private static final long MAX_SCORE_STEP_NANOS = 600_000_000L;
  private static final double RECOVERY_RATE = 0.35;

  // A round trip counts in full if it is this much too long, or its worker hardly runs. Steal time
  // causes shorter delays for 20 s and more, which cost less than moving all objects away and back.
  private static final long SEVERE_EXCESS_NANOS = 150_000_000;
  private static final int SEVERE_STALL_PERMILLE = 650;
  private static final double MODERATE_RATE = 0.08;

  // So does a steady delay, which comes from the link: the least of this many round trips is late
  // too, and below their median by at most this share, or the peers' round trip. Steal time delays
  // each by a different amount.
  private static final int STEADY_COUNT = 16;
  private static final double MAX_STEADY_SPREAD = 0.1;

  private static final long MIN_CHANGE_INTERVAL_NANOS = 1_000_000_000L;
  private static final long MIN_PROBATION_NANOS = 10_000_000_000L;

  /**
   * A moderate delay often ends with the load, so a worker without objects shows nothing. Each
   * return and evacuation moves all its objects, which costs more than its absence.
   */
  private static final long MIN_MODERATE_PROBATION_NANOS = 150_000_000_000L;

  // If this share of the other workers had a severe delay within this time, the likelier cause is
  // the leader's own link. It exceeds the share of one of three zones.
  private static final double COMMON_DELAY_SHARE = 0.4;
  private static final long COMMON_DELAY_NANOS = 2_500_000_000L;

  // Once this many workers had one, that share has this long to be reached.
  private static final int MIN_SPREADING_COUNT = 3;
  private static final long SPREAD_NANOS = 2_000_000_000L;

  private static final int AVERAGED_COUNT = 8;

  /** The round trips of one worker. */
  public static final class Health {
    private final Backoff probation = new Backoff(MIN_PROBATION_NANOS);
    private final Backoff moderateProbation = new Backoff(MIN_MODERATE_PROBATION_NANOS);

    /** Whether the latest late round trip was only moderately late. */
    private boolean isModerate;

    private final long[] recentNanos = new long[STEADY_COUNT];
    private int nextRecentIndex;

    /** The time since the latest severe delay, as of the latest round trip. */
    private long undelayedNanos = COMMON_DELAY_NANOS;

    private long meanNanos;
    private long scoreNanos;
    private boolean isSlow;

    public boolean isSlow() {
      return isSlow;
    }

    /** Returns whether the latest round trips were late, and not only earlier ones. */
    public boolean isLate() {
      return scoreNanos >= SLOW_SCORE_NANOS;
    }

    /** Returns whether a recent round trip was late. */
    public boolean isSuspect() {
      return isSlow || scoreNanos > 0;
    }

    public long getMeanNanos() {
      return meanNanos;
    }

    /** Returns whether an earlier slowness no longer matters. */
    public boolean isForgotten(long nowNanos) {
      return probation.isForgotten(nowNanos) && moderateProbation.isForgotten(nowNanos);
    }

    private boolean isSteadilyAbove(long limitNanos, long typicalNanos) {
      long[] sorted = recentNanos.clone();
      Arrays.sort(sorted);
      long medianNanos = sorted[STEADY_COUNT / 2];
      return sorted[0] > limitNanos
          && medianNanos - sorted[0]
              <= Math.max((long) (MAX_STEADY_SPREAD * medianNanos), typicalNanos);
    }

    private boolean wasDelayed() {
      return undelayedNanos < COMMON_DELAY_NANOS;
    }

    private boolean isOnProbation(long nowNanos) {
      return probation.isWaiting(nowNanos) || moderateProbation.isWaiting(nowNanos);
    }
  }

  /** The two middle values of the healthy workers. Each worker is compared with the other one. */
  private long lowerMedianNanos;

  private long upperMedianNanos;
  private long nextChangeNanos;
  private long spreadStartNanos;

  public HealthComparison(long nowNanos) {
    nextChangeNanos = nowNanos;
    spreadStartNanos = nowNanos;
  }

  /** Returns the round trip with which {@code health} is compared. */
  public long getTypicalNanos(Health health) {
    return health.meanNanos >= upperMedianNanos && !health.isSlow
        ? lowerMedianNanos
        : upperMedianNanos;
  }

  /** Adds a round trip that stands for the last {@code intervalNanos}. */
  public void addRoundTrip(
      Health health, long roundTripNanos, long intervalNanos, int stallPermille) {
    health.recentNanos[health.nextRecentIndex] = roundTripNanos;
    health.nextRecentIndex = (health.nextRecentIndex + 1) % STEADY_COUNT;
    long typicalNanos = getTypicalNanos(health);
    long limitNanos = LATE_FACTOR * typicalNanos + LATE_MARGIN_NANOS;
    long excessNanos = roundTripNanos - limitNanos;
    long stepNanos;
    if (excessNanos <= 0) {
      stepNanos = (long) (-RECOVERY_RATE * intervalNanos);
    } else if (stallPermille >= SEVERE_STALL_PERMILLE) {
      stepNanos = MAX_SCORE_STEP_NANOS;
    } else if (excessNanos >= SEVERE_EXCESS_NANOS
        || health.isSteadilyAbove(limitNanos, typicalNanos)) {
      stepNanos = Math.min(MAX_SCORE_STEP_NANOS, intervalNanos + roundTripNanos);
    } else {
      stepNanos = (long) (MODERATE_RATE * intervalNanos);
    }
    if (excessNanos > 0) {
      health.isModerate =
          stallPermille < SEVERE_STALL_PERMILLE && excessNanos < SEVERE_EXCESS_NANOS;
    }
    health.undelayedNanos =
        excessNanos >= SEVERE_EXCESS_NANOS ? 0 : health.undelayedNanos + intervalNanos;
    health.scoreNanos = Math.clamp(health.scoreNanos + stepNanos, 0, SLOW_SCORE_NANOS * 5 / 4);
    health.meanNanos +=
        (roundTripNanos - health.meanNanos) / (health.meanNanos == 0 ? 1 : AVERAGED_COUNT);
  }

  /**
   * Updates {@link Health#isSlow} of {@code workers}, which are all that could take objects.
   *
   * @param isDispensable tells whether the others would serve a worker's objects better
   */
  public void compareWorkers(List<Health> workers, long nowNanos, Predicate<Health> isDispensable) {
    for (Health health : workers) {
      if (health.isSlow && health.isLate()) {
        health.probation.beginPeriod(nowNanos);
      } else if (health.scoreNanos == 0 && !health.isOnProbation(nowNanos)) {
        health.isSlow = false;
      }
    }
    // Healthy workers have failed or left, so the best of the slow ones are needed again.
    workers.stream()
        .filter(Health::isSlow)
        .sorted(Comparator.comparingLong(Health::getMeanNanos).reversed())
        .skip(workers.size() / 2)
        .forEach(health -> health.isSlow = false);
    List<Health> healthy = workers.stream().filter(health -> !health.isSlow).toList();
    if (healthy.isEmpty()) {
      return;
    }
    long[] means = sortValues(healthy, Health::getMeanNanos);
    lowerMedianNanos = means[Math.max(0, means.length / 2 - 1)];
    upperMedianNanos = means[means.length / 2];
    long typicalScore = sortValues(healthy, health -> health.scoreNanos)[(healthy.size() - 1) / 2];
    if (checkCommonDelay(healthy, nowNanos)
        || nowNanos - nextChangeNanos < 0
        || typicalScore > SLOW_SCORE_NANOS / 4
        || workers.size() - healthy.size() >= workers.size() / 2) {
      return;
    }
    healthy.stream()
        // When the leader itself slows down, the scores rise before the typical round trip does.
        .filter(
            health ->
                health.isLate() && health.meanNanos > MIN_MEAN_FACTOR * getTypicalNanos(health))
        .filter(isDispensable)
        .max(Comparator.comparingLong(Health::getMeanNanos))
        .ifPresent(
            health -> {
              health.isSlow = true;
              (health.isModerate ? health.moderateProbation : health.probation)
                  .beginPeriod(nowNanos);
              nextChangeNanos = nowNanos + MIN_CHANGE_INTERVAL_NANOS;
            });
  }

  /** Returns whether the recent delays of {@code healthy} are, or may turn out to be, common. */
  private boolean checkCommonDelay(List<Health> healthy, long nowNanos) {
    long delayedCount = healthy.stream().filter(Health::wasDelayed).count();
    if (delayedCount < MIN_SPREADING_COUNT) {
      spreadStartNanos = nowNanos;
    } else if (nowNanos - spreadStartNanos < SPREAD_NANOS) {
      return true;
    }
    return delayedCount - 1 > COMMON_DELAY_SHARE * (healthy.size() - 1);
  }

  private static long[] sortValues(List<Health> workers, ToLongFunction<Health> getValue) {
    long[] values = workers.stream().mapToLong(getValue).toArray();
    Arrays.sort(values);
    return values;
  }
}
