package dev.leasehold.benchmark.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.leasehold.benchmark.load.LatencySummary;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterUsageTest {
  @Test
  void countsTicksThatDidNotRunAsLate() {
    String buckets =
        """
        leasehold_tick_lateness_seconds_bucket{le="1.0E-9"} %1$d
        leasehold_tick_lateness_seconds_bucket{le="60.0"} %1$d
        leasehold_tick_lateness_seconds_bucket{le="+Inf"} %1$d
        """;
    Sample start = Sample.parseMetrics(buckets.formatted(0), /* isWorker= */ true);
    Sample end = Sample.parseMetrics(buckets.formatted(900), /* isWorker= */ true);
    end.addValue(Quantity.DUE_TICKS, 900);
    assertThat(ClusterUsage.computeBetween(start, end).tickLateness().maxMillis()).isLessThan(1);

    end.addValue(Quantity.DUE_TICKS, 100);
    LatencySummary lateness = ClusterUsage.computeBetween(start, end).tickLateness();
    assertThat(lateness.count()).isEqualTo(1000);
    assertThat(lateness.p50Millis()).isLessThan(1);
    assertThat(lateness.p99Millis()).isEqualTo(60_000);
  }

  @Test
  void reportsTheFramesAndStagesThatNodesExport() {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    registry.timer("leasehold.hop", "stage", "unused", "shard", "0").record(Duration.ofSeconds(1));
    Sample start = Sample.parseMetrics(registry.scrape(), /* isWorker= */ true);
    registry.counter("leasehold.turns").increment(100);
    registry.counter("leasehold.shard.frames.sent").increment(25);
    registry.timer("leasehold.hop", "stage", "queue", "shard", "0").record(Duration.ofMillis(1));
    registry.timer("leasehold.hop", "stage", "queue", "shard", "1").record(Duration.ofMillis(3));

    ClusterUsage usage =
        ClusterUsage.computeBetween(
            start, Sample.parseMetrics(registry.scrape(), /* isWorker= */ true));

    assertThat(usage.framesPerTurn()).isEqualTo(Map.of("worker sent", 0.25));
    assertThat(usage.hopMicrosByStage()).containsOnlyKeys("worker queue");
    assertThat(usage.hopMicrosByStage().get("worker queue")).isCloseTo(2000, within(0.01));
  }
}
