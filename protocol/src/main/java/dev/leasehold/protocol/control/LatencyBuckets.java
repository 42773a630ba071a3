package dev.leasehold.protocol.control;

import java.util.Arrays;
import java.util.List;

/** The histogram buckets that all nodes share, so that their counts can be added. */
public final class LatencyBuckets {
  /** Inclusive upper bounds. A histogram has one more bucket, for larger samples. */
  public static final List<Double> UPPER_BOUNDS_MILLIS =
      List.of(
          0.5, 1.0, 2.0, 3.0, 5.0, 7.5, 10.0, 15.0, 25.0, 50.0, 75.0, 100.0, 150.0, 250.0, 500.0,
          1000.0, 2000.0, 3000.0, 5000.0, 10_000.0, 60_000.0);

  private LatencyBuckets() {}

  public static int findBucket(double millis) {
    int index = 0;
    while (index < UPPER_BOUNDS_MILLIS.size() && millis > UPPER_BOUNDS_MILLIS.get(index)) {
      index++;
    }
    return index;
  }

  /**
   * Interpolates linearly within a bucket, as Prometheus does. Returns 0 for an empty histogram,
   * and at most the last bound.
   */
  public static double estimateQuantileMillis(long[] counts, double quantile) {
    double rank = quantile * Arrays.stream(counts).sum();
    double lowerBound = 0;
    for (int index = 0; index < UPPER_BOUNDS_MILLIS.size() && rank > 0; index++) {
      double upperBound = UPPER_BOUNDS_MILLIS.get(index);
      if (rank <= counts[index]) {
        return lowerBound + (upperBound - lowerBound) * rank / counts[index];
      }
      rank -= counts[index];
      lowerBound = upperBound;
    }
    return lowerBound;
  }
}
