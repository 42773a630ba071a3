package dev.leasehold.benchmark;

import dev.leasehold.benchmark.WorldReport.Phase;
import dev.leasehold.benchmark.breakdown.BreakdownMarkdown;
import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.load.LoadGenerator;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.measure.ClusterUsage;
import dev.leasehold.benchmark.measure.Scrape;
import dev.leasehold.benchmark.measure.ThreadSample.ThreadUsage;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** Formats a {@link WorldReport} as text, in order of rising importance. */
public final class WorldSummary {
  private static final int MAX_THREAD_NAME_COUNT = 7;
  private static final int FINAL_VIOLATION_COUNT = 3;
  private static final int FINAL_TEXT_LENGTH = 250;

  private final StringBuilder text = new StringBuilder();
  private final WorldReport report;

  private WorldSummary(WorldReport report) {
    this.report = report;
  }

  public static String formatReport(WorldReport report) {
    var summary = new WorldSummary(report);
    summary.appendDetails();
    report.findSteadyStatePhase().ifPresent(summary::appendResources);
    report.listFaultPhases().forEach(summary::appendFault);
    report.findSteadyStatePhase().ifPresent(summary::appendSteadyStatePhase);
    summary.appendResult();
    return summary.text.toString();
  }

  private void appendDetails() {
    report.violations().forEach(violation -> appendText("VIOLATION: %s%n", violation));
    for (Phase phase : report.phases()) {
      appendText(
          "%s: %d commands, %s, %s%n",
          phase.name(),
          phase.commands().count(),
          phase.commands().formatPercentiles(),
          phase.outcomeCounts());
    }
    report
        .findSteadyStatePhase()
        .ifPresent(
            steadyState ->
                steadyState
                    .commandsByMethod()
                    .forEach(
                        (method, latency) ->
                            appendText("%-10s %s%n", method, formatRate(latency, steadyState))));
    appendText("%n%s", BreakdownMarkdown.formatBreakdown(report.breakdown()));
    appendText(
        "%n%s, scale %s, seed %d, %d cores, %d workers, %d shards; %d objects (import %.0f s), %d ticking, %d connections. Times are p50/p99/p99.9/max ms; a p99 is normal up to %.0f.%n",
        report.description(),
        report.scale(),
        report.seed(),
        report.coreCount(),
        report.workerCount(),
        report.shardCount(),
        report.storedObjectCount(),
        report.importSeconds(),
        report.tickingObjectCount(),
        report.connectionCount(),
        report.normalMillis());
  }

  private void appendResources(Phase steadyState) {
    ClusterUsage usage = steadyState.usage();
    if (usage.sumGibibytes() > 0) {
      appendText(
          "Memory %.1f GiB (workers %.1f, stores %.1f), peak %.1f; disk %.1f GiB, %.1f MB/s; loopback %.1f MB/s%n",
          usage.sumGibibytes(),
          usage.workerGibibytes(),
          usage.storeGibibytes(),
          report.findPeak(0, Double.MAX_VALUE, ClusterUsage::sumGibibytes),
          usage.diskGibibytes(),
          usage.diskWriteMegabytesPerSecond(),
          usage.networkMegabytesPerSecond());
    }
    report.threadUsage().forEach(this::appendThreads);
    appendFigures("Frames per turn", "%s %.3f", usage.framesPerTurn());
  }

  /** Gives the busiest single thread in brackets, if several share a name. */
  private void appendThreads(String group, List<ThreadUsage> threads) {
    appendText("Cores of %s %.2f:", group, threads.stream().mapToDouble(ThreadUsage::cores).sum());
    for (ThreadUsage thread : threads.subList(0, Math.min(threads.size(), MAX_THREAD_NAME_COUNT))) {
      appendText(
          thread.maxCores() < thread.cores() ? " %s %.2f[%.2f]" : " %s %.2f",
          thread.name(),
          thread.cores(),
          thread.maxCores());
    }
    appendText("%n");
  }

  private void appendFigures(String title, String format, Map<String, Double> figures) {
    if (!figures.isEmpty()) {
      appendText(
          "%s: %s%n",
          title,
          figures.entrySet().stream()
              .map(entry -> String.format(Locale.ROOT, format, entry.getKey(), entry.getValue()))
              .collect(Collectors.joining(", ")));
    }
  }

  private void appendFault(Phase phase) {
    appendText("%s: ", phase.name());
    if (phase.adminRequests().count() > 0) {
      appendBurst(phase);
    } else {
      if (phase.recovery() != null) {
        appendText("%s; ", phase.recovery().formatText());
      }
      if (phase.probes() != null) {
        appendText("%s; ", phase.probes().formatText());
      }
      if (phase.name().equals(Fault.AUCTION_PEAK.toString())) {
        appendText("hot object %s; ", formatRate(phase.auctionCommands(), phase));
      }
      if (phase.unaffectedCommands().count() > 0) {
        appendText("unaffected p99 %.0f; ", phase.unaffectedCommands().p99Millis());
      }
      appendText(
          "all %s, %s; tick p99.9 %.0f",
          phase.commands().formatPercentiles(),
          formatTimeToNormal(phase, 0),
          phase.usage().tickLateness().p999Millis());
    }
    appendFailures(phase);
    report
        .findRepairPhase(phase)
        .ifPresent(
            repair -> {
              appendText(
                  " | then p99 %.0f, %s",
                  repair.commands().p99Millis(),
                  formatTimeToNormal(repair, repair.startSecond() - phase.computeEndSecond()));
              appendFailures(repair);
            });
    appendText("%n");
  }

  private void appendBurst(Phase burst) {
    double seconds = burst.usage().seconds();
    appendText(
        "offered %.0f/s, useful %.0f/s, p99 %.0f; %.0f ticks/s; admin max %.0f; peak memory %.1f, disk %.1f GiB",
        burst.commands().count() / seconds,
        burst.sumOutcomes(LoadGenerator.ANSWERED_IN_TIME) / seconds,
        burst.answeredCommands().p99Millis(),
        burst.usage().ticksPerSecond(),
        burst.adminRequests().maxMillis(),
        report.findPeak(burst.startSecond(), burst.computeEndSecond(), ClusterUsage::sumGibibytes),
        report.findPeak(
            burst.startSecond(), burst.computeEndSecond(), ClusterUsage::diskGibibytes));
  }

  private void appendFailures(Phase phase) {
    appendCount(phase.commands().count() - phase.answeredCommands().count(), "failed");
    appendCount(phase.sumOutcomes(LoadGenerator.SKIPPED), "beyond the generator");
    appendCount(phase.sumOutcomes(WorldReport.ADMIN_FAILURE), "admin requests failed");
    appendCount(phase.sumOutcomes(LoadGenerator.EVENT_GAP), "gaps");
    appendCount(phase.usage().expiredRegistrationCount(), "expired");
  }

  private void appendCount(long count, String label) {
    if (count != 0) {
      appendText("; %d %s", count, label);
    }
  }

  private void appendSteadyStatePhase(Phase steadyState) {
    ClusterUsage usage = steadyState.usage();
    appendText(
        "Ticks %.0f/s late by %s; calls %.0f/s, turns %.0f/s (%.0f local), activations %.0f/s%n",
        usage.ticksPerSecond(),
        usage.tickLateness().formatPercentiles(),
        usage.objectCallsPerSecond(),
        usage.turnsPerSecond(),
        usage.localMessagesPerSecond(),
        usage.activationCount() / usage.seconds());
    appendText("Hot object %s", formatRate(steadyState.auctionCommands(), steadyState));
    if (steadyState.events().count() > 0) {
      appendText("; events %s", formatRate(steadyState.events(), steadyState));
    }
    if (report.idleChain() != null) {
      appendText("; idle chain of 5: p50 %.1f", report.idleChain().p50Millis());
    }
    appendText(
        "%nCPU %.2f cores (workers %.2f, stores %.2f), %.1f us/turn; steal %.2f, idle %.1f; %d generators %.2f, clocks within %.1f, add p50 %.1f, p99 %.1f%n",
        usage.sumCores(),
        usage.workerCores(),
        usage.storeCores(),
        1e6 * usage.sumCores() / usage.turnsPerSecond(),
        usage.stealCores(),
        usage.idleCores(),
        report.generatorCount(),
        report.breakdown().sumRunningCores(Scrape.GENERATOR_ROLE),
        report.clockUncertaintyMillis(),
        steadyState.generatorDelay().p50Millis(),
        steadyState.generatorDelay().p99Millis());
    appendText(
        "Commands %s, %d retries",
        formatRate(steadyState.commands(), steadyState),
        steadyState.sumOutcomes(LoadGenerator.RETRY_PREFIX));
    appendFailures(steadyState);
    appendText("%n");
  }

  private void appendResult() {
    report.violations().stream()
        .limit(FINAL_VIOLATION_COUNT)
        .forEach(
            violation ->
                appendText(
                    "VIOLATION: %s%n", Violations.abbreviateText(violation, FINAL_TEXT_LENGTH)));
    if (report.failure() != null) {
      appendText(
          "NO FINAL CHECK: %s%n", Violations.abbreviateText(report.failure(), FINAL_TEXT_LENGTH));
    }
    appendText(
        "Load held: %s. Violations: %d.",
        report.loadHeld() ? "yes" : "NO", report.violationCount());
  }

  private static String formatRate(LatencySummary latency, Phase phase) {
    return String.format(
        Locale.ROOT,
        "%.0f/s: %s",
        latency.count() / phase.usage().seconds(),
        latency.formatPercentiles());
  }

  /** {@code offsetSeconds} is the time that had passed when {@code phase} started. */
  private static String formatTimeToNormal(Phase phase, double offsetSeconds) {
    Double seconds = phase.secondsToNormal();
    return seconds == null
        ? "NOT normal"
        : String.format(Locale.ROOT, "normal at %.1f s", Math.max(0, offsetSeconds) + seconds);
  }

  @SuppressWarnings("AnnotateFormatMethod") // The annotation is not on the class path.
  private void appendText(String format, Object... arguments) {
    text.append(String.format(Locale.ROOT, format, arguments));
  }
}
