package dev.leasehold.worker.executor;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import org.junit.jupiter.api.Test;

class WorkerMetricsTest {
  @Test
  void keepsScriptErrorsOfTheReleasesThatFailedLast() {
    SimpleMeterRegistry registry = new SimpleMeterRegistry();
    WorkerMetrics metrics = new WorkerMetrics(registry);
    for (int release = 2; release <= 100; release++) {
      metrics.countScriptError(1);
      metrics.countScriptError(release);
    }
    assertThat(registry.find("leasehold.script.errors").counters())
        .map(counter -> counter.getId().getTag("release") + "=" + (int) counter.count())
        .containsExactlyInAnyOrder("1=99", "98=1", "99=1", "100=1");
  }
}
