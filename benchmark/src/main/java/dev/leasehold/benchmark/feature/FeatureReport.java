package dev.leasehold.benchmark.feature;

import dev.leasehold.benchmark.breakdown.HardwareLimit;
import dev.leasehold.benchmark.feature.client.Transport;
import dev.leasehold.benchmark.load.LatencySummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The figures of the feature benchmark. */
public record FeatureReport(
    HardwareLimit hardware, List<Row> rows, long violationCount, List<String> violations) {
  /** One feature at one size. */
  public record Row(
      String feature, int size, double limitMillis, Map<Transport, LatencySummary> latencies) {
    /**
     * Has the median latency through each transport, and the lowest and highest ratio to the limit.
     */
    String formatText() {
      var ratios =
          latencies.values().stream()
              .mapToDouble(latency -> latency.p50Millis() / limitMillis)
              .summaryStatistics();
      String cells =
          Stream.of(Transport.values())
              .map(latencies::get)
              .map(latency -> latency == null ? "" : formatNumber(latency.p50Millis()))
              .map("%11s"::formatted)
              .collect(Collectors.joining());
      return "%-18s %9d %8s%s  %s to %s"
          .formatted(
              feature,
              size,
              formatNumber(limitMillis),
              cells,
              formatNumber(ratios.getMin()),
              formatNumber(ratios.getMax()));
    }
  }

  private static String formatNumber(double value) {
    return String.format(Locale.ROOT, value < 1 ? "%.2f" : value < 10 ? "%.1f" : "%.0f", value);
  }

  public String formatText() {
    List<String> lines = new ArrayList<>();
    lines.add(
        String.format(
            Locale.ROOT,
            "Median latencies in ms. A round trip takes %.3f ms, and a sync %.3f ms.",
            hardware.roundTripMillis(),
            hardware.syncMillis()));
    lines.add(
        "%-18s %9s %8s%s  Ratio"
            .formatted(
                "Feature",
                "Size",
                "Limit",
                Stream.of(Transport.values())
                    .map("%11s"::formatted)
                    .collect(Collectors.joining())));
    rows.forEach(row -> lines.add(row.formatText()));
    violations.forEach(violation -> lines.add("VIOLATION: " + violation));
    lines.add("Violations: " + violationCount + ".");
    return String.join("\n", lines);
  }
}
