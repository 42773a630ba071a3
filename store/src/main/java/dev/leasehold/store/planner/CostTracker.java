package dev.leasehold.store.planner;

/**
 * Follows one object through its executors' reports, and tells whether it is costly. A single long
 * turn, or a pause of the process, does not make it so.
 */
public final class CostTracker {
  /** An object becomes costly at this load, and stops being so at half of it. */
  public static final double MIN_LOAD = 0.05;

  private static final int MIN_REPORT_COUNT = 3;
  private static final double NEW_REPORT_WEIGHT = 0.3;

  private double load;
  private long heapBytes;
  private int reportCount;
  private boolean isHot;

  /** Adds one report of the owner. Both values are 0 if it does not list the object. */
  public void addReport(double reportedLoad, long reportedBytes) {
    load += (reportedLoad - load) * (reportCount == 0 ? 1 : NEW_REPORT_WEIGHT);
    heapBytes = reportedBytes;
    reportCount += reportedLoad > 0 ? 1 : 0;
    isHot = reportCount >= MIN_REPORT_COUNT && load >= (isHot ? MIN_LOAD / 2 : MIN_LOAD);
  }

  public boolean isCostly() {
    return isHot || heapBytes > 0;
  }

  /** Returns whether the object can be forgotten. */
  public boolean isNegligible() {
    return heapBytes == 0 && load < MIN_LOAD / 2;
  }

  /** Returns the lasting load, or 0 if the object is only large. */
  public double getLoad() {
    return isHot ? load : 0;
  }

  /** Returns the size, or 0 if the object is not large. */
  public long getHeapBytes() {
    return heapBytes;
  }
}
