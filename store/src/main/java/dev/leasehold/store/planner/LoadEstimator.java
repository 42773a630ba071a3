package dev.leasehold.store.planner;

import dev.leasehold.store.planner.ExecutorState.Load;
import java.util.Arrays;

/**
 * Estimates the load of one executor's ordinary objects from its reports, which arrive twice a
 * second. It scales each report to the present object count, so a move counts at once.
 */
public final class LoadEstimator {
  /** A saturated executor sheds objects after this many reports. */
  private static final int RECENT_COUNT = 4;

  /** Any other imbalance costs little, so it must show in this many. */
  private static final int HISTORY_COUNT = 20;

  /** Busy time cannot show a demand above 1, so its last tenth counts three times. */
  private static final double SATURATED_LOAD = 0.9;

  private static final double SATURATION_FACTOR = 3;
  private static final double MAX_LOAD = SATURATED_LOAD + SATURATION_FACTOR * (1 - SATURATED_LOAD);

  /** The error of a load that does not fluctuate. */
  private static final double MARGIN = 0.07;

  /** A few objects say little about the next ones, so counts get this share of the mean added. */
  private static final double DAMPING_SHARE = 0.1;

  // Speed is measured only with this much work.
  private static final int MIN_MEASURED_OBJECT_COUNT = 20;
  private static final double MIN_MEASURED_LOAD = 0.05;

  // A load below this is largely fixed overhead, by which an executor with more objects would seem
  // faster. It counts only near the mean object count.
  private static final double MIN_PROPORTIONAL_LOAD = 0.2;
  private static final double MAX_COUNT_DEVIATION = 0.2;

  /** A smaller rise of the costly load is within the planner's tolerance. */
  private static final double MIN_COSTLY_RISE = 0.1;

  private final double[] costlyLoads = new double[HISTORY_COUNT];
  private final double[] loads = new double[HISTORY_COUNT];
  private final int[] objectCounts = new int[HISTORY_COUNT];
  private int reportCount;
  private int saturatedCount;
  private double loadPerObject;
  private double latestMeanCount;

  static double dampCount(double objectCount, double meanCount) {
    return objectCount + Math.max(1, DAMPING_SHARE * meanCount);
  }

  /**
   * Adds a report.
   *
   * @param load the share of the interval in which the executor was busy
   * @param costlyLoad the part of {@code load} that costly objects caused
   * @param hasHotObject whether the report lists one, even if that does not count as costly yet
   * @param objectCount the number of ordinary objects
   */
  public void addReport(double load, double costlyLoad, boolean hasHotObject, int objectCount) {
    double demand = load + (SATURATION_FACTOR - 1) * Math.max(0, load - SATURATED_LOAD);
    double ordinaryShare = load <= costlyLoad ? 0 : 1 - costlyLoad / load;
    loads[reportCount % HISTORY_COUNT] = demand * ordinaryShare;
    costlyLoads[reportCount % HISTORY_COUNT] = costlyLoad;
    objectCounts[reportCount % HISTORY_COUNT] = objectCount;
    reportCount++;
    saturatedCount = load >= SATURATED_LOAD ? saturatedCount + 1 : 0;
    boolean isComparable =
        load >= MIN_PROPORTIONAL_LOAD
            || Math.abs(objectCount - latestMeanCount) <= MAX_COUNT_DEVIATION * latestMeanCount;
    if (isComparable
        && !hasHotObject
        && objectCount >= MIN_MEASURED_OBJECT_COUNT
        && load >= MIN_MEASURED_LOAD) {
      double sample = demand / objectCount;
      loadPerObject += (sample - loadPerObject) / (loadPerObject == 0 ? 1 : HISTORY_COUNT);
    }
  }

  /** Adds objects that are moving here to the earlier reports, which cannot predict their load. */
  public void addArrivals(int objectCount, double load) {
    for (int index = 0; index < HISTORY_COUNT; index++) {
      loads[index] += load;
      objectCounts[index] += objectCount;
    }
  }

  /** Returns the load with {@code objectCount} objects, if executors average {@code meanCount}. */
  public Load estimateLoad(int objectCount, double meanCount) {
    latestMeanCount = meanCount;
    int lowCount = saturatedCount >= RECENT_COUNT ? RECENT_COUNT : HISTORY_COUNT;
    double low = reportCount < RECENT_COUNT ? 0 : MAX_LOAD;
    double[] recent = new double[Math.min(RECENT_COUNT, reportCount)];
    for (int age = 0; age < Math.min(lowCount, reportCount); age++) {
      int index = (reportCount - 1 - age) % HISTORY_COUNT;
      double growth = dampCount(objectCount, meanCount) / dampCount(objectCounts[index], meanCount);
      double load = Math.min(MAX_LOAD, loads[index] * growth);
      low = Math.min(low, load);
      if (age < RECENT_COUNT) {
        recent[age] = load;
      }
    }
    Arrays.sort(recent);
    double median =
        recent.length == 0 ? 0 : (recent[(recent.length - 1) / 2] + recent[recent.length / 2]) / 2;
    return new Load(
        Math.max(0, low - computeMargin(lowCount)),
        median,
        reportCount >= RECENT_COUNT,
        saturatedCount > 0,
        hasCostlyLoadRisen());
  }

  /** Compares the least of the latest reports with the greatest of the oldest, to ignore noise. */
  private boolean hasCostlyLoadRisen() {
    double latestLoad = MAX_LOAD;
    double oldestLoad = 0;
    for (int offset = 0; offset < RECENT_COUNT; offset++) {
      latestLoad =
          Math.min(latestLoad, costlyLoads[Math.floorMod(reportCount - 1 - offset, HISTORY_COUNT)]);
      oldestLoad = Math.max(oldestLoad, costlyLoads[(reportCount + offset) % HISTORY_COUNT]);
    }
    return latestLoad >= oldestLoad + MIN_COSTLY_RISE;
  }

  /** The error grows while there are fewer than {@code expectedCount} reports. */
  private double computeMargin(int expectedCount) {
    return MARGIN * Math.sqrt((double) expectedCount / Math.clamp(reportCount, 1, expectedCount));
  }

  /** See {@link ExecutorState#loadPerObject}. It keeps its value while a costly object runs. */
  public double getLoadPerObject() {
    return loadPerObject;
  }
}
