package dev.leasehold.benchmark.measure;

import static java.util.Objects.requireNonNull;

import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.load.LatencyTimeline;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Samples a cluster every second and joins the samples with command latencies. */
public final class TimelineRecorder implements AutoCloseable {
  /** One second of a run. {@code commands} covers the commands that fell due in it. */
  public record Point(long second, LatencySummary commands, ClusterUsage usage) {}

  private final long originNanos = System.nanoTime();
  private final LatencyTimeline latencies = new LatencyTimeline(originNanos, Duration.ofSeconds(1));
  private final NavigableMap<Long, Sample> samplesBySecond = new ConcurrentSkipListMap<>();
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

  public TimelineRecorder(ClusterSampler sampler) {
    samplesBySecond.put(0L, sampler.takeSample());
    executor.scheduleAtFixedRate(
        () ->
            samplesBySecond.computeIfAbsent((long) getElapsedSeconds(), _ -> sampler.takeSample()),
        1,
        1,
        TimeUnit.SECONDS);
  }

  public LatencyTimeline getLatencies() {
    return latencies;
  }

  public double getElapsedSeconds() {
    return (System.nanoTime() - originNanos) / 1e9;
  }

  /** Returns the points so far. Where sampling fell behind, usage is averaged over the gap. */
  public List<Point> listPoints() {
    List<Point> points = new ArrayList<>();
    for (long second = 0; second < samplesBySecond.lastKey(); second++) {
      Sample start = requireNonNull(samplesBySecond.floorEntry(second)).getValue();
      Sample end = requireNonNull(samplesBySecond.higherEntry(second)).getValue();
      points.add(
          new Point(
              second,
              latencies.summarizeInterval(second),
              ClusterUsage.computeBetween(start, end)));
    }
    return points;
  }

  /** Stops sampling. Latencies of commands still in flight continue to be recorded. */
  public void stopSampling() {
    executor.close();
  }

  @Override
  public void close() {
    stopSampling();
  }
}
