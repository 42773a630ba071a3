package dev.leasehold.benchmark.breakdown;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One stage of a command over all nodes that time it.
 *
 * @param p50Millis null, like {@code p99Millis}, if the nodes export no histogram
 * @param meanMillisByNode the spread of the nodes' means
 */
public record Stage(
    String name,
    double meanMillis,
    @Nullable Double p50Millis,
    @Nullable Double p99Millis,
    Spread meanMillisByNode) {
  /** In the order of a command's path. Stages with other names follow. */
  private static final List<String> ORDER =
      List.of(
          NodeInterval.GATEWAY_STAGE,
          "frame_period",
          "round_trip",
          "command_queue",
          "message_queue",
          "batch_acknowledgement",
          "sequencer_queue",
          "commit",
          "log_sync");

  static List<Stage> computeStages(List<NodeInterval> nodes) {
    Map<String, Durations> totals = new TreeMap<>();
    Map<String, Map<String, Double>> meansByStage = new HashMap<>();
    for (NodeInterval node : nodes) {
      node.mapStages()
          .forEach(
              (stage, durations) -> {
                // A follower's frames carry no command.
                if (!node.role.equals("follower") || stage.equals("log_sync")) {
                  totals.computeIfAbsent(stage, _ -> new Durations()).addAll(durations);
                  meansByStage
                      .computeIfAbsent(stage, _ -> new TreeMap<>())
                      .put(node.name, durations.getMeanMillis());
                }
              });
    }
    return totals.entrySet().stream()
        .map(
            entry ->
                new Stage(
                    entry.getKey(),
                    entry.getValue().getMeanMillis(),
                    entry.getValue().estimateQuantileMillis(0.5),
                    entry.getValue().estimateQuantileMillis(0.99),
                    Spread.compute(requireNonNull(meansByStage.get(entry.getKey())))))
        .sorted(Comparator.comparing(stage -> ORDER.indexOf(stage.name), Integer::compareUnsigned))
        .toList();
  }
}
