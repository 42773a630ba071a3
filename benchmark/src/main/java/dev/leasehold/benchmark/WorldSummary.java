package dev.leasehold.benchmark;

import dev.leasehold.benchmark.load.LoadGenerator;
import dev.leasehold.benchmark.measure.ClusterUsage;
import java.util.Locale;
import java.util.OptionalLong;

/** Formats a {@link WorldReport} as text, with the main figures in the last 1,800 characters. */
public final class WorldSummary {
  private final StringBuilder text = new StringBuilder();

  private WorldSummary() {}

  public static String formatReport(WorldReport report) {
    var summary = new WorldSummary();
    summary.appendReport(report);
    return summary.text.toString().stripTrailing();
  }

  private void appendReport(WorldReport report) {
    WorldReport.Phase steadyState = report.findSteadyStatePhase();
    steadyState
        .commandsByMethod()
        .forEach(
            (method, latency) ->
                appendLine(
                    "%-10s %7.0f/s  %s",
                    method,
                    latency.count() / steadyState.usage().seconds(),
                    latency.formatPercentiles()));
    for (WorldReport.Phase phase : report.phases()) {
      appendLine(
          "%s: %d commands, %s, %s",
          phase.name(),
          phase.commands().count(),
          phase.commands().formatPercentiles(),
          phase.outcomeCounts());
    }
    report.violations().forEach(violation -> appendLine("VIOLATION: %s", violation));

    appendLine(
        "%nScale %s, seed %d, %d cores, %d workers, %d shards; %d objects (import %.0f s), %d ticking, %d connections. Times are p50/p99/p99.9/max ms.",
        report.scale(),
        report.seed(),
        report.coreCount(),
        report.workerCount(),
        report.shardCount(),
        report.storedObjectCount(),
        report.importSeconds(),
        report.tickingObjectCount(),
        report.connectionCount());
    appendSteadyStatePhase(steadyState);
    for (WorldReport.Phase phase : report.listFaultPhases()) {
      appendFaultPhase(phase);
      if (phase.name().equals(Fault.BURST.toString())) {
        appendBurst(report, phase);
      } else if (phase.name().equals(Fault.AUCTION_PEAK.toString())) {
        appendAuctionCommands("Auction house at its peak", phase);
      }
    }
    appendLine(
        "Peak memory %.1f GiB. Load held: %s. Violations: %d.",
        report.timeline().stream()
            .mapToDouble(point -> point.usage().sumGibibytes())
            .max()
            .orElse(0),
        report.loadHeld() ? "yes" : "NO",
        report.violationCount());
  }

  private void appendSteadyStatePhase(WorldReport.Phase steadyState) {
    ClusterUsage usage = steadyState.usage();
    appendLine(
        "Commands %.0f/s: %s, %d retries",
        (steadyState.commands().count() - steadyState.sumOutcomes(LoadGenerator.UNSENT))
            / usage.seconds(),
        steadyState.commands().formatPercentiles(),
        steadyState.sumOutcomes(LoadGenerator.RETRY_PREFIX));
    appendAuctionCommands("Auction house", steadyState);
    appendLine(
        "Ticks %.0f/s: late by %s",
        usage.ticksPerSecond(), usage.tickLateness().formatPercentiles());
    appendLine(
        "Object calls %.0f/s, turns %.0f/s, %d expired registrations",
        usage.objectCallsPerSecond(), usage.turnsPerSecond(), usage.expiredRegistrationCount());
    if (usage.sumCores() > 0) {
      appendLine(
          "CPU %.2f cores (workers %.2f, stores %.2f), %.1f us/turn; load generator %.2f",
          usage.sumCores(),
          usage.workerCores(),
          usage.storeCores(),
          1e6 * usage.sumCores() / usage.turnsPerSecond(),
          usage.generatorCores());
      appendLine(
          "Memory %.1f GiB (workers %.1f, stores %.1f); disk writes %.1f MB/s; loopback %.1f MB/s",
          usage.sumGibibytes(),
          usage.workerGibibytes(),
          usage.storeGibibytes(),
          usage.diskWriteMegabytesPerSecond(),
          usage.networkMegabytesPerSecond());
    }
  }

  private void appendAuctionCommands(String label, WorldReport.Phase phase) {
    appendLine(
        "%s %.0f/s: %s",
        label,
        phase.auctionCommands().count() / phase.usage().seconds(),
        phase.auctionCommands().formatPercentiles());
  }

  private void appendFaultPhase(WorldReport.Phase phase) {
    text.append(phase.name()).append(": ");
    if (phase.recovery() != null) {
      text.append(
          String.format(
              Locale.ROOT,
              "%.2f s for %s; ",
              phase.recovery().seconds(),
              phase.recovery().subject()));
    }
    if (phase.unaffectedCommands().count() > 0) {
      text.append(
          String.format(
              Locale.ROOT, "unaffected p99 %.0f; ", phase.unaffectedCommands().p99Millis()));
    }
    appendLine(
        "commands %s; ticks %.0f/s, p99.9 %.0f; %d expired",
        phase.commands().formatPercentiles(),
        phase.usage().ticksPerSecond(),
        phase.usage().tickLateness().p999Millis(),
        phase.usage().expiredRegistrationCount());
  }

  private void appendBurst(WorldReport report, WorldReport.Phase burst) {
    WorldReport.Phase after = report.phases().get(report.phases().indexOf(burst) + 1);
    double normalMillis =
        BurstRecovery.computeNormalMillis(report.listSeconds(report.findSteadyStatePhase()));
    OptionalLong recoverySeconds =
        BurstRecovery.findRecoverySeconds(report.listSeconds(after), normalMillis);
    appendLine(
        "burst: %.0f commands/s answered, %.0f turns/s; extra commands: %d overloaded, %d too late to send; p99 %s %.0f ms after %.1f s",
        burst.commands().count() / burst.usage().seconds(),
        burst.usage().turnsPerSecond(),
        burst.sumOutcomes(LoadGenerator.DROPPED_OVERLOADED),
        burst.sumOutcomes(LoadGenerator.DROPPED_LATE),
        recoverySeconds.isPresent() ? "below" : "STILL ABOVE",
        normalMillis,
        recoverySeconds.isPresent()
            ? Math.ceil(after.startSecond()) - after.startSecond() + recoverySeconds.getAsLong()
            : after.usage().seconds());
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void appendLine(String format, Object... arguments) {
    text.append(String.format(Locale.ROOT, format, arguments)).append('\n');
  }
}
