package dev.leasehold.benchmark.overload;

import dev.leasehold.benchmark.load.LatencySummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** The figures of an {@link OverloadBenchmark}. */
public record OverloadReport(List<Row> rows, long violationCount, List<String> violations) {
  /**
   * One overload of one scenario. Rates are per second.
   *
   * @param offeredRate the new commands that the generator sent, without resends
   * @param goodput the commands that were answered within 3 s
   * @param secondsToNormal after the overload; null if the latency did not become normal
   */
  public record Row(
      OverloadBenchmark.Scenario scenario,
      double peakGoodput,
      double offeredRate,
      double goodput,
      LatencySummary answerLatency,
      long expiredRegistrationCount,
      @Nullable Double secondsToNormal) {
    static final String HEADER =
        "Scenario    Peak/s  Offered  Goodput  p50/p99 ms   Expired  Normal after";

    String formatText() {
      return String.format(
          Locale.ROOT,
          "%-10s %7.0f  %6.1fx  %6.0f%%  %-12s %7d  %s",
          scenario.name().toLowerCase(Locale.ROOT),
          peakGoodput,
          offeredRate / peakGoodput,
          100 * goodput / peakGoodput,
          Math.round(answerLatency.p50Millis()) + "/" + Math.round(answerLatency.p99Millis()),
          expiredRegistrationCount,
          secondsToNormal == null ? "NOT normal" : secondsToNormal + " s");
    }
  }

  public String formatText() {
    List<String> lines = new ArrayList<>(List.of(Row.HEADER));
    rows.forEach(row -> lines.add(row.formatText()));
    violations.forEach(violation -> lines.add("VIOLATION: " + violation));
    lines.add("Violations: " + violationCount + ".");
    return String.join("\n", lines);
  }
}
