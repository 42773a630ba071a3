package dev.leasehold.benchmark.measure;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterUsageTest {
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
