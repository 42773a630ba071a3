package dev.leasehold.transport.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MachineMetricsTest {
  @TempDir Path root;

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);

  @BeforeEach
  void registerMetrics() {
    registry.getPrometheusRegistry().register(new MachineMetrics(root));
  }

  @Test
  void exportsNoSeriesWithoutTheKernelsFiles() {
    assertThat(registry.scrape()).doesNotContain("{");
  }

  @Test
  void exportsProcessorsNetworkAndPhysicalDisks() throws IOException {
    writeFile("proc/stat", "cpu  100 0 200 300 400 0 0 550 0 0\ncpu0 1\ncpu1 1\nintr 5\n");
    writeFile("proc/net/dev", "header\nheader\n  eth0:11 1 0 0 0 0 0 0 22 2 0 0 0 0 0 0\n");
    writeFile("sys/block/vda/stat", " 1 0 2 0 1 0 4 0 0 1500 0\n");
    writeFile("sys/block/vda/device", "");
    writeFile("sys/block/dm-0/stat", " 1 0 2 0 1 0 4 0 0 1500 0\n");

    assertThat(registry.scrape())
        .contains(
            "leasehold_machine_cpu_seconds_total{mode=\"steal\"} 5.5",
            "leasehold_machine_cores 2.0",
            "leasehold_machine_network_bytes_total{device=\"eth0\",direction=\"sent\"} 22.0",
            "leasehold_machine_disk_bytes_total{device=\"vda\",direction=\"written\"} 2048.0",
            "leasehold_machine_disk_busy_seconds_total{device=\"vda\"} 1.5")
        .doesNotContain("dm-0");
  }

  @Test
  void keepsTheTimesOfEndedThreads() throws IOException {
    writeThread("7", "executor-1", "1000000000 2000000000 5");
    writeThread("8", "executor-2", "3000000000 0 5");
    assertThat(registry.scrape()).contains("{state=\"running\",thread=\"executor\"} 4.0");

    writeThread("7", "executor-1", "2000000000 3000000000 9");
    Files.delete(root.resolve("proc/self/task/8/schedstat"));
    assertThat(registry.scrape())
        .contains(
            "{state=\"running\",thread=\"executor\"} 5.0",
            "{state=\"runnable\",thread=\"executor\"} 3.0");
  }

  private void writeThread(String id, String name, String statistics) throws IOException {
    writeFile("proc/self/task/" + id + "/comm", name + "\n");
    writeFile("proc/self/task/" + id + "/schedstat", statistics + "\n");
  }

  private void writeFile(String path, String text) throws IOException {
    Files.createDirectories(root.resolve(path).resolveSibling(""));
    Files.writeString(root.resolve(path), text);
  }
}
