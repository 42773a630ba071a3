package dev.leasehold.benchmark.feature;

import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.measure.ClusterUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The figures of a benchmark that times single kinds of operation, one kind at a time. */
public record OperationReport(List<Row> rows, long violationCount, List<String> violations) {
  /**
   * One measurement.
   *
   * @param cpuMicrosPerOperation the CPU of all workers and store nodes, their idle cost included
   */
  public record Row(
      String name,
      double operationsPerSecond,
      double cpuMicrosPerOperation,
      LatencySummary latency) {
    static Row create(String name, LatencySummary latency, ClusterUsage usage) {
      double rate = latency.count() / usage.seconds();
      return new Row(name, rate, 1e6 * usage.sumCores() / rate, latency);
    }

    String formatText() {
      return String.format(
          Locale.ROOT,
          "%-32s %7.0f %9.0f  %s",
          name,
          operationsPerSecond,
          cpuMicrosPerOperation,
          latency.formatPercentiles());
    }
  }

  public String formatText() {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%-32s %7s %9s  %s".formatted("Operation", "per s", "CPU us", "p50/p99/p99.9/max ms"));
    rows.forEach(row -> lines.add(row.formatText()));
    violations.forEach(violation -> lines.add("VIOLATION: " + violation));
    lines.add("Violations: " + violationCount + ".");
    return String.join("\n", lines);
  }
}
