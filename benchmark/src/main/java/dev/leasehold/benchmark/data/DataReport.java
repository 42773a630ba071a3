package dev.leasehold.benchmark.data;

import dev.leasehold.benchmark.measure.PeakUsage;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The result of {@link DataBenchmark}. {@code fileBytes} is the size of the imported file. */
public record DataReport(int objectCount, long fileBytes, List<Row> rows, List<String> violations) {
  private static final String ROW_FORMAT = "%-17s %7s %7s %6s  %-15s %-18s %s";

  /** {@code limitSeconds} is 0 for a command that need not read all objects. */
  public record Row(String name, double seconds, double limitSeconds, PeakUsage.Summary usage) {
    String formatText() {
      return ROW_FORMAT.formatted(
          name,
          formatNumber("%.1f", seconds),
          limitSeconds == 0 ? "-" : formatNumber("%.2f", limitSeconds),
          limitSeconds == 0 ? "-" : formatNumber("%.0f", seconds / limitSeconds),
          formatRoles(usage.cpuSeconds()),
          formatRoles(usage.residentMemory()),
          formatRoles(usage.heapMemory()));
    }
  }

  public String formatText() {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%d objects, %d MiB as JSON Lines. CPU and peak memory are of the command/stores/workers."
            .formatted(objectCount, fileBytes >> 20));
    lines.add(
        ROW_FORMAT.formatted(
            "Operation", "Time s", "Limit s", "Ratio", "CPU s", "Resident MiB", "Heap MiB"));
    rows.forEach(row -> lines.add(row.formatText()));
    violations.forEach(violation -> lines.add("VIOLATION: " + violation));
    lines.add("Violations: " + violations.size() + ".");
    return String.join("\n", lines);
  }

  private static String formatRoles(Map<String, ? extends Number> valuesByRole) {
    return Stream.of("command", "store", "worker")
        .map(valuesByRole::get)
        .map(value -> value == null ? "-" : formatNumber("%.0f", value.doubleValue()))
        .collect(Collectors.joining("/"));
  }

  private static String formatNumber(String format, double value) {
    return String.format(Locale.ROOT, format, value);
  }
}
