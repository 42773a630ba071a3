package dev.leasehold.benchmark.load;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** Command latencies, grouped by the second in which each command fell due. Thread-safe. */
public final class LatencyTimeline {
  private final long originNanos;
  private final Map<Long, LatencySummary.Recorder> recordersBySecond = new ConcurrentHashMap<>();

  public LatencyTimeline(long originNanos) {
    this.originNanos = originNanos;
  }

  public LatencySummary summarizeSecond(long second) {
    return getRecorder(second).summarize();
  }

  void recordLatency(long dueNanos, long latencyNanos) {
    getRecorder(TimeUnit.NANOSECONDS.toSeconds(dueNanos - originNanos)).recordNanos(latencyNanos);
  }

  private LatencySummary.Recorder getRecorder(long second) {
    return recordersBySecond.computeIfAbsent(second, _ -> new LatencySummary.Recorder());
  }
}
