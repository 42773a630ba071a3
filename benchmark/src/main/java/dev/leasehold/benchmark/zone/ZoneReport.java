package dev.leasehold.benchmark.zone;

import dev.leasehold.benchmark.load.LatencySummary;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** The figures of a {@link ZoneBenchmark}. */
public record ZoneReport(
    int playerCount,
    int zoneCount,
    double meanEntitiesInSight,
    List<Phase> phases,
    long violationCount,
    List<String> violations) {
  /**
   * One measurement.
   *
   * @param signalsPerSecond the moves that players have sent, and the flood's signals that have run
   * @param cores those of workers, gateways and store nodes
   * @param moves from a move until another client has it
   * @param maxOwnMoveMillis the longest time, of all clients, until one had its own move
   * @param commands durable calls, to a flooded or moving zone too
   */
  public record Phase(
      String name,
      double signalsPerSecond,
      double cores,
      double generatorCores,
      double bytesPerClientSecond,
      LatencySummary moves,
      double maxOwnMoveMillis,
      LatencySummary commands) {
    private static final String FORMAT = "%-14s %9s %6s %9s %10s %22s %11s %22s";

    String formatText() {
      return FORMAT.formatted(
          name,
          Math.round(signalsPerSecond),
          String.format(Locale.ROOT, "%.2f", cores),
          String.format(Locale.ROOT, "%.2f", generatorCores),
          Math.round(bytesPerClientSecond),
          moves.formatPercentiles(),
          Math.round(maxOwnMoveMillis),
          commands.formatPercentiles());
    }
  }

  public String formatText() {
    List<String> lines = new ArrayList<>();
    lines.add(
        "%d players in %d zones, with %d entities in sight. Times are p50/p99/p99.9/max in ms."
            .formatted(playerCount, zoneCount, Math.round(meanEntitiesInSight)));
    lines.add(
        Phase.FORMAT.formatted(
            "Phase",
            "Signals/s",
            "Cores",
            "Generator",
            "Client B/s",
            "Move to other client",
            "Own, worst",
            "Commands"));
    phases.forEach(phase -> lines.add(phase.formatText()));
    violations.forEach(violation -> lines.add("VIOLATION: " + violation));
    lines.add("Violations: " + violationCount + ".");
    return String.join("\n", lines);
  }
}
