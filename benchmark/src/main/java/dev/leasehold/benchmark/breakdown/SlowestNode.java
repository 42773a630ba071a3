package dev.leasehold.benchmark.breakdown;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/**
 * The node of one role with the longest delays, and the likely reason.
 *
 * @param stages the stages whose means add up to {@code delayMillisByNode}
 */
public record SlowestNode(
    String role, List<String> stages, Spread delayMillisByNode, String cause) {
  /** The stages that a node of each role causes itself, or that it waits for. */
  private static final Map<String, List<String>> STAGES_BY_ROLE =
      Map.of(
          "leader", List.of("sequencer_queue", "commit"),
          "follower", List.of("log_sync"),
          "worker", List.of("command_queue", "message_queue", "batch_acknowledgement"),
          "gateway", List.of(NodeInterval.GATEWAY_STAGE));

  /** A figure explains a delay if it is this many times the median of the node's peers. */
  private static final double MIN_RATIO = 1.25;

  /** A figure that can explain a delay, if it is at least {@code minValue}. */
  private record Symptom(
      String cause, String format, double minValue, ToDoubleFunction<NodeInterval> getValue) {}

  private static final List<Symptom> SYMPTOMS =
      List.of(
          new Symptom(
              "a fault",
              "%.2f expired registrations/s",
              Double.MIN_VALUE,
              node -> node.sumRate("leasehold_registrations_expired_total")),
          new Symptom(
              "a slower machine",
              "%.2f cores stolen",
              0.25,
              node -> node.sumRate("leasehold_machine_cpu_seconds_total", "mode", "steal")),
          new Symptom(
              "a slower disk",
              "%.2f ms per sync",
              0.1,
              node -> sumMeanMillis(node, List.of("log_sync"))),
          new Symptom(
              "garbage collection",
              "%.2f of the time in collections",
              0.05,
              node -> node.sumRate("jvm_gc_collection_seconds_total")),
          new Symptom(
              "more work",
              "%.2f cores used",
              0.1,
              node -> node.sumRate("process_cpu_seconds_total")),
          new Symptom(
              "waiting for a processor",
              "%.2f threads in the run queue",
              0.1,
              node -> node.sumThreadCores("runnable")));

  static List<SlowestNode> findForEachRole(List<NodeInterval> nodes) {
    List<SlowestNode> slowestNodes = new ArrayList<>();
    new TreeMap<>(STAGES_BY_ROLE)
        .forEach(
            (role, stages) -> {
              Map<String, Double> delaysByNode = new TreeMap<>();
              nodes.stream()
                  .filter(node -> node.role.equals(role))
                  .forEach(node -> delaysByNode.put(node.name, sumMeanMillis(node, stages)));
              delaysByNode.values().removeIf(delayMillis -> delayMillis == 0);
              if (!delaysByNode.isEmpty()) {
                Spread spread = Spread.compute(delaysByNode);
                String cause =
                    spread.nodeCount() > 1 && spread.last() < MIN_RATIO * spread.half()
                        ? "none: it is like its peers"
                        : explainDelay(
                            spread.lastNode(),
                            nodes.stream()
                                .filter(node -> delaysByNode.containsKey(node.name))
                                .toList());
                slowestNodes.add(new SlowestNode(role, stages, spread, cause));
              }
            });
    return slowestNodes;
  }

  /** Lists the figures in which a node is worse than the others of its role. */
  static String explainDelay(String nodeName, List<NodeInterval> nodes) {
    NodeInterval node =
        nodes.stream().filter(other -> other.name.equals(nodeName)).findFirst().orElseThrow();
    List<NodeInterval> peers =
        nodes.stream()
            .filter(other -> other.role.equals(node.role) && !other.name.equals(nodeName))
            .toList();
    List<String> causes = new ArrayList<>();
    for (Symptom symptom : SYMPTOMS) {
      double value = symptom.getValue().applyAsDouble(node);
      double[] peerValues = peers.stream().mapToDouble(symptom.getValue()).sorted().toArray();
      double median = peers.isEmpty() ? 0 : peerValues[peerValues.length / 2];
      if (value >= symptom.minValue() && value > MIN_RATIO * median) {
        String figure = String.format(Locale.ROOT, symptom.format(), value);
        causes.add(
            peers.isEmpty()
                ? figure
                : String.format(
                    Locale.ROOT, "%s (%s; peers %.2f)", symptom.cause(), figure, median));
      }
    }
    if (peers.isEmpty()) {
      causes.addFirst("it has no peer");
    }
    return causes.isEmpty()
        ? "waiting for other nodes: its own figures are like its peers'"
        : String.join("; ", causes);
  }

  private static double sumMeanMillis(NodeInterval node, List<String> stages) {
    return node.mapStages().entrySet().stream()
        .filter(entry -> stages.contains(entry.getKey()))
        .mapToDouble(entry -> entry.getValue().getMeanMillis())
        .sum();
  }
}
