package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.control.LatencyBuckets;
import java.time.Duration;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NodeMetricsTest {
  @Test
  void reportsOnlySamplesSincePreviousHeartbeat() {
    NodeMetrics metrics = new NodeMetrics();
    var lateness = metrics.getRegistry().timer("leasehold.tick.lateness");
    lateness.record(Duration.ofSeconds(4));
    metrics.sampleStatistics(true, false, 0);
    IntStream.range(0, 98).forEach(_ -> lateness.record(Duration.ofMillis(4)));
    lateness.record(Duration.ofMillis(200));
    lateness.record(Duration.ofMinutes(5));

    long[] counts =
        metrics.sampleStatistics(true, false, 0).histograms().get("tickLateness").stream()
            .mapToLong(Long::longValue)
            .toArray();

    assertThat(Arrays.stream(counts).sum()).isEqualTo(100);
    assertThat(LatencyBuckets.estimateQuantileMillis(counts, 0.5)).isBetween(3.0, 5.0);
    assertThat(LatencyBuckets.estimateQuantileMillis(counts, 0.99)).isBetween(150.0, 250.0);
    assertThat(LatencyBuckets.estimateQuantileMillis(counts, 1)).isEqualTo(60_000);
  }
}
