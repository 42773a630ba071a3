package dev.leasehold.peers.generator;

import static dev.leasehold.peers.generator.Benchmark.formatPercentiles;
import static dev.leasehold.peers.generator.Benchmark.sleepMs;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/**
 * A measurement in intervals of 1 s. It is extended, up to 2.5 times, until enough intervals have
 * little steal time.
 */
final class Measurement {
  record Interval(Usage usage, LongStream.Builder latencies) {}

  final List<Interval> intervals = new ArrayList<>();
  LongStream.Builder currentLatencies = LongStream.builder();

  synchronized void recordLatency(long nanos) {
    currentLatencies.add(nanos);
  }

  synchronized LongStream.Builder takeLatencies() {
    var latencies = currentLatencies;
    currentLatencies = LongStream.builder();
    return latencies;
  }

  String measureIntervals(int seconds, boolean canExtend, double maxStealPercent)
      throws IOException {
    takeLatencies();
    Usage previous = Usage.readUsage();
    Predicate<Interval> hasLowSteal =
        interval -> interval.usage.getStealPercent() <= maxStealPercent;
    while (intervals.stream().filter(hasLowSteal).count() < seconds
        && intervals.size() < seconds * (canExtend ? 2.5 : 1)) {
      sleepMs(1000);
      var latencies = takeLatencies();
      Usage usage = Usage.readUsage();
      intervals.add(new Interval(usage.addUsage(previous, -1), latencies));
      previous = usage;
    }
    IdentityHashMap<Interval, long[]> samples = new IdentityHashMap<>();
    intervals.forEach(interval -> samples.put(interval, interval.latencies.build().toArray()));
    Function<List<Interval>, String> formatIntervals =
        selected -> {
          if (selected.isEmpty()) {
            return "none";
          }
          long[] latencies =
              selected.stream()
                  .flatMapToLong(interval -> Arrays.stream(samples.get(interval)))
                  .toArray();
          return selected.stream()
                  .map(Interval::usage)
                  .reduce(Usage.ZERO, (sum, usage) -> sum.addUsage(usage, 1))
                  .formatUsage(latencies.length)
              + formatPercentiles(Arrays.stream(latencies));
        };
    List<Interval> lowSteal = intervals.stream().filter(hasLowSteal).toList();
    return formatIntervals.apply(intervals)
        + (lowSteal.size() == intervals.size()
            ? ""
            : " | low_steal: " + formatIntervals.apply(lowSteal));
  }
}
