package dev.leasehold.benchmark.measure;

import dev.leasehold.transport.machine.MachineMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * The metrics of one node or load generator at one time, in the Prometheus text format.
 *
 * @param host the name or address by which the benchmark knows the machine
 */
public record Scrape(String nodeName, String role, String host, long timeNanos, String text) {
  /** The role of the benchmark's own processes. */
  public static final String GENERATOR_ROLE = "generator";

  private static final PrometheusMeterRegistry OWN_REGISTRY = createOwnRegistry();

  /** Returns the metrics of this process and its machine. */
  public static String readOwnMetrics() {
    return OWN_REGISTRY.scrape();
  }

  public Stream<Series> parseSeries() {
    return Series.parseLines(text);
  }

  private static PrometheusMeterRegistry createOwnRegistry() {
    var registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    registry.getPrometheusRegistry().register(new MachineMetrics(Path.of("/")));
    return registry;
  }
}
