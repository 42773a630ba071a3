package dev.leasehold.benchmark.breakdown;

import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.benchmark.load.RecoveryMeter;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Formats a {@link TimeBreakdown} as Markdown. */
public final class BreakdownMarkdown {
  private static final int MAX_THREAD_POOL_COUNT = 14;
  private static final int MAX_LISTED_NAME_COUNT = 3;
  private static final List<ToDoubleFunction<MachineUsage>> MACHINE_FIGURES =
      List.of(
          MachineUsage::computingCores,
          MachineUsage::kernelCores,
          MachineUsage::diskWaitCores,
          MachineUsage::idleCores,
          MachineUsage::stealCores,
          MachineUsage::runQueueCores,
          MachineUsage::sentMegabytesPerSecond,
          MachineUsage::diskMegabytesPerSecond,
          machine -> 100 * machine.diskBusyFraction());

  private final StringBuilder text = new StringBuilder();

  private BreakdownMarkdown() {}

  public static String formatBreakdown(TimeBreakdown breakdown) {
    var markdown = new BreakdownMarkdown();
    markdown.text.append("## Where the time goes\n");
    markdown.appendLimits(breakdown);
    markdown.appendStages(breakdown);
    markdown.appendResources(breakdown);
    markdown.appendSlowestNodes(breakdown.slowestNodes());
    breakdown.failovers().forEach(markdown::appendFailover);
    return markdown.text.toString();
  }

  private void appendLimits(TimeBreakdown breakdown) {
    HardwareLimit limit = breakdown.limit();
    if (limit == null) {
      appendParagraph("The run ended before the limit was measured.");
      return;
    }
    appendHeader("Command, ms", "Hops", "Limit", "p50", "p50 / limit", "p99");
    for (TimeBreakdown.CommandLimit command : breakdown.commands()) {
      appendRow(
          command.name(),
          command.hopCount(),
          command.limitMillis(),
          command.latency().p50Millis(),
          command.latency().p50Millis() / command.limitMillis(),
          command.latency().p99Millis());
    }
    appendParagraph(
        ("On the idle cluster, a round trip (a TCP handshake from the benchmark) took %s ms, and a sync %s ms%s."
                + " The limit counts %d network traversals and a sync for a write, %d traversals for a hop within a"
                + " shard, and %d and a sync for a hop between shards. It counts no computing.")
            .formatted(
                formatCell(limit.roundTripMillis()),
                formatCell(limit.syncMillis()),
                limit.syncStage().equals("log_sync")
                    ? ""
                    : " (these nodes time no sync, so this is a commit less a round trip)",
                HardwareLimit.WRITE_TRAVERSAL_COUNT,
                HardwareLimit.LOCAL_HOP_TRAVERSAL_COUNT,
                HardwareLimit.REMOTE_HOP_TRAVERSAL_COUNT));
  }

  private void appendStages(TimeBreakdown breakdown) {
    appendHeader(
        "Stage, ms",
        "Mean",
        "p50",
        "p99",
        "Nodes",
        "Their means: half",
        "90%",
        "Last",
        "Last node");
    LatencySummary generator = breakdown.generatorDelay();
    appendRow("`generator`", "", generator.p50Millis(), generator.p99Millis(), "", "", "", "", "");
    for (Stage stage : breakdown.stages()) {
      Spread spread = stage.meanMillisByNode();
      appendRow(
          "`" + stage.name() + "`",
          stage.meanMillis(),
          stage.p50Millis(),
          stage.p99Millis(),
          spread.nodeCount(),
          spread.half(),
          spread.ninety(),
          spread.last(),
          spread.lastNode());
    }
    appendParagraph(
        "`gateway` is a whole command. `batch_acknowledgement` contains `sequencer_queue` and `commit`,"
            + " which contains `log_sync`.");
  }

  private void appendResources(TimeBreakdown breakdown) {
    appendMachines(breakdown.machines(), /* listsEach= */ true);
    if (!breakdown.nodesWithoutMachineMetrics().isEmpty()) {
      appendParagraph(
          "NOT MEASURED: the machines, threads and missing stages of %s, which export no such metrics."
              .formatted(abbreviateNames(breakdown.nodesWithoutMachineMetrics())));
    }
    appendHeader(
        "Threads, cores",
        "Running",
        "In the run queue",
        "Running per node: half",
        "Last",
        "Last node");
    for (ThreadPoolUsage pool :
        breakdown.threadPools().stream().limit(MAX_THREAD_POOL_COUNT).toList()) {
      Spread spread = pool.runningCoresByNode();
      appendRow(
          pool.role() + ": `" + pool.threadName() + "`",
          pool.runningCores(),
          pool.runQueueCores(),
          spread.half(),
          spread.last(),
          spread.lastNode());
    }
  }

  private void appendMachines(List<MachineUsage> machines, boolean listsEach) {
    appendHeader(
        "Machine, cores",
        "Computing",
        "Kernel (sending)",
        "Disk wait",
        "Idle",
        "Steal",
        "Run queue",
        "Sent MB/s",
        "Disk MB/s",
        "Disk busy %");
    if (machines.size() > 1) {
      List<Spread> spreads =
          MACHINE_FIGURES.stream().map(figure -> computeSpread(machines, figure)).toList();
      appendLabelledRow("Half of " + machines.size(), spreads.stream().map(Spread::half));
      appendLabelledRow("90%", spreads.stream().map(Spread::ninety));
      appendLabelledRow("Highest", spreads.stream().map(Spread::last));
    }
    for (MachineUsage machine :
        listsEach || machines.size() == 1 ? machines : List.<MachineUsage>of()) {
      appendLabelledRow(
          "%s, %d cores (%s)"
              .formatted(machine.host(), machine.coreCount(), abbreviateNames(machine.nodeNames())),
          MACHINE_FIGURES.stream().map(figure -> figure.applyAsDouble(machine)));
    }
  }

  private static Spread computeSpread(
      List<MachineUsage> machines, ToDoubleFunction<MachineUsage> figure) {
    return Spread.compute(
        machines.stream().collect(Collectors.toMap(MachineUsage::host, figure::applyAsDouble)));
  }

  private void appendSlowestNodes(List<SlowestNode> slowestNodes) {
    appendHeader("Slowest", "Node", "Stages", "Their means, ms", "Half of its role", "Cause");
    for (SlowestNode node : slowestNodes) {
      Spread spread = node.delayMillisByNode();
      appendRow(
          node.role(),
          spread.lastNode(),
          String.join(" + ", node.stages()),
          spread.last(),
          spread.half(),
          node.cause());
    }
  }

  private void appendFailover(TimeBreakdown.Failover failover) {
    appendParagraph("### " + failover.phaseName());
    appendParagraph(
        "Recovery took "
            + failover.recovery().formatText()
            + "."
            + (failover.limitSeconds() == null
                ? ""
                : " The limit is %s s: %s."
                    .formatted(formatCell(failover.limitSeconds()), failover.limitFormula())));
    appendHeader(
        "Step, s from the signal",
        "Nodes",
        "First object",
        "Last object: half of the nodes",
        "90%",
        "Last",
        "Last node");
    for (FailoverSteps.Step step : failover.steps().steps()) {
      Spread spread = step.lastSecondsByNode();
      appendRow(
          step.name(),
          spread.nodeCount(),
          step.firstSeconds(),
          spread.half(),
          spread.ninety(),
          spread.last(),
          spread.lastNode());
    }
    RecoveryMeter.Probes probes = failover.probes();
    appendRow(
        "client: write acknowledged, by object",
        "",
        "",
        probes.halfSeconds(),
        probes.ninetySeconds(),
        probes.lastSeconds(),
        "");
    String cause = failover.steps().lastNodeCause();
    appendParagraph(
        cause == null
            ? "NOT MEASURED: no node exported a step of this failover."
            : "Last was " + cause + ".");
    appendMachines(failover.steps().machines(), /* listsEach= */ false);
  }

  private static String abbreviateNames(List<String> names) {
    return names.size() <= MAX_LISTED_NAME_COUNT
        ? String.join(", ", names)
        : names.getFirst() + " and " + (names.size() - 1) + " more";
  }

  private void appendParagraph(String paragraph) {
    text.append('\n').append(paragraph).append('\n');
  }

  private void appendHeader(String... titles) {
    text.append("\n| ").append(String.join(" | ", titles)).append(" |\n");
    text.append("|---".repeat(titles.length)).append("|\n");
  }

  private void appendLabelledRow(String label, Stream<Double> values) {
    appendRow(Stream.<Object>concat(Stream.of(label), values).toArray());
  }

  private void appendRow(@Nullable Object... cells) {
    for (Object cell : cells) {
      text.append("| ").append(formatCell(cell)).append(' ');
    }
    text.append("|\n");
  }

  private static String formatCell(@Nullable Object cell) {
    if (cell instanceof Double value) {
      return String.format(
          Locale.ROOT,
          value < 0.01 && value > 0 ? "%.3f" : value < 10 ? "%.2f" : value < 100 ? "%.1f" : "%.0f",
          value);
    }
    return Objects.toString(cell, "n/a");
  }
}
