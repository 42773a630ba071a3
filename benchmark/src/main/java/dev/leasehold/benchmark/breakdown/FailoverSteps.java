package dev.leasehold.benchmark.breakdown;

import static java.util.Objects.requireNonNull;

import dev.leasehold.benchmark.measure.Series;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The steps of one failover, in seconds from its signal. On several machines they are as accurate
 * as the machines' wall clocks.
 *
 * @param lastNodeCause why the node that finished last did so; null if no node exports a step
 * @param machines their use from the start of the phase until 0.5 s after the objects accepted
 *     writes
 */
public record FailoverSteps(
    List<Step> steps, @Nullable String lastNodeCause, List<MachineUsage> machines) {
  /**
   * One step over all nodes that did it.
   *
   * @param firstSeconds for the first object of any node
   * @param lastSecondsByNode for each node's last object
   */
  public record Step(String name, double firstSeconds, Spread lastSecondsByNode) {}

  private static final String METRIC_NAME = "leasehold_failover_step_seconds";

  /** {@code signalSeconds} is a Unix time. Earlier steps belong to an earlier failover. */
  public static FailoverSteps compute(List<NodeInterval> nodes, double signalSeconds) {
    Map<String, Double> firstTimes = new HashMap<>();
    Map<String, Map<String, Double>> lastTimes = new TreeMap<>();
    for (NodeInterval node : nodes) {
      for (Series series : node.listLatest(METRIC_NAME)) {
        String step = node.role + ": " + series.getLabel("step");
        double seconds = series.value() - signalSeconds;
        if (seconds >= 0) {
          firstTimes.merge(step, seconds, Math::min);
          lastTimes
              .computeIfAbsent(step, _ -> new TreeMap<>())
              .merge(node.name, seconds, Math::max);
        }
      }
    }
    List<Step> steps =
        lastTimes.entrySet().stream()
            .map(
                entry ->
                    new Step(
                        entry.getKey(),
                        requireNonNull(firstTimes.get(entry.getKey())),
                        Spread.compute(entry.getValue())))
            .sorted(Comparator.comparingDouble(step -> step.lastSecondsByNode().last()))
            .toList();
    String lastNode = steps.isEmpty() ? null : steps.getLast().lastSecondsByNode().lastNode();
    return new FailoverSteps(
        steps,
        lastNode == null ? null : lastNode + ": " + SlowestNode.explainDelay(lastNode, nodes),
        MachineUsage.computeUsages(nodes));
  }
}
