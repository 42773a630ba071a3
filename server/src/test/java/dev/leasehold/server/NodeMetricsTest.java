package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.control.LatencyBuckets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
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

  @Test
  void countsNoConcurrentSampleAboveTheHighestBound() throws InterruptedException {
    NodeMetrics metrics = new NodeMetrics();
    var lateness = metrics.getRegistry().timer("leasehold.tick.lateness");
    lateness.record(Duration.ofMillis(4));
    Thread recorder =
        Thread.ofPlatform()
            .start(
                () -> {
                  while (!Thread.currentThread().isInterrupted()) {
                    lateness.record(Duration.ofMillis(4));
                  }
                });
    try {
      for (int scrapeCount = 0; scrapeCount < 100; scrapeCount++) {
        List<String> bucketCounts =
            metrics
                .getRegistry()
                .scrape()
                .lines()
                .filter(line -> line.startsWith("leasehold_tick_lateness_seconds_bucket"))
                .map(line -> line.substring(line.lastIndexOf(' ')))
                .toList();
        assertThat(bucketCounts).hasSize(LatencyBuckets.UPPER_BOUNDS_MILLIS.size() + 1);
        assertThat(bucketCounts.getLast()).isEqualTo(bucketCounts.get(bucketCounts.size() - 2));
        assertThat(metrics.sampleStatistics(true, false, 0).histograms().get("tickLateness"))
            .last()
            .isEqualTo(0L);
      }
    } finally {
      recorder.interrupt();
      recorder.join();
    }
  }
}
