package dev.leasehold.benchmark.load;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Command latencies, grouped by the interval in which each command fell due. Thread-safe. */
public final class LatencyTimeline {
  /** The intervals of a timeline, on the coordinator's clock. */
  public record Intervals(long originNanos, long intervalNanos) {}

  private final long originNanos;
  private final long intervalNanos;
  private final Map<Long, LatencySummary.Recorder> recordersByIndex = new ConcurrentHashMap<>();

  public LatencyTimeline(long originNanos, Duration interval) {
    this.originNanos = originNanos;
    intervalNanos = interval.toNanos();
  }

  public LatencySummary summarizeInterval(long index) {
    return getRecorder(index).summarize();
  }

  Intervals getIntervals() {
    return new Intervals(originNanos, intervalNanos);
  }

  Map<Long, byte[]> drainEncoded() {
    return LatencySummary.Recorder.drainAll(recordersByIndex);
  }

  void addEncoded(Map<Long, byte[]> encodedByIndex) {
    LatencySummary.Recorder.addAll(recordersByIndex, encodedByIndex);
  }

  void recordLatency(long dueNanos, long latencyNanos) {
    getRecorder((dueNanos - originNanos) / intervalNanos).recordNanos(latencyNanos);
  }

  private LatencySummary.Recorder getRecorder(long index) {
    return recordersByIndex.computeIfAbsent(index, _ -> new LatencySummary.Recorder());
  }
}
