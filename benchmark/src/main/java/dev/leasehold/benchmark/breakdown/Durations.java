package dev.leasehold.benchmark.breakdown;

import dev.leasehold.benchmark.measure.Series;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The samples of one or several timers in an interval. */
final class Durations {
  private final NavigableMap<Double, Double> cumulativeCountsByBound = new TreeMap<>();
  private double count;
  private double totalSeconds;

  /** {@code series} is the increase of a timer's sum, count or bucket. */
  void addSeries(Series series) {
    if (series.name().endsWith("_sum")) {
      totalSeconds += series.value();
    } else if (series.name().endsWith("_count")) {
      count += series.value();
    } else {
      cumulativeCountsByBound.merge(series.getUpperBound(), series.value(), Double::sum);
    }
  }

  void addAll(Durations other) {
    count += other.count;
    totalSeconds += other.totalSeconds;
    other.cumulativeCountsByBound.forEach(
        (bound, bucketCount) -> cumulativeCountsByBound.merge(bound, bucketCount, Double::sum));
  }

  long getCount() {
    return (long) count;
  }

  double getMeanMillis() {
    return 1000 * totalSeconds / count;
  }

  /** Interpolates within a bucket. Returns null if the timer has no histogram. */
  @Nullable Double estimateQuantileMillis(double quantile) {
    double rank = quantile * cumulativeCountsByBound.getOrDefault(Double.POSITIVE_INFINITY, 0.0);
    double lowerBound = 0;
    double lowerCount = 0;
    for (Map.Entry<Double, Double> bucket : cumulativeCountsByBound.entrySet()) {
      if (rank > 0 && bucket.getValue() >= rank) {
        double width = bucket.getKey().isInfinite() ? 0 : bucket.getKey() - lowerBound;
        return 1000 * (lowerBound + width * (rank - lowerCount) / (bucket.getValue() - lowerCount));
      }
      lowerBound = bucket.getKey();
      lowerCount = bucket.getValue();
    }
    return null;
  }
}
