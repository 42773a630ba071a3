package dev.leasehold.benchmark.breakdown;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The threads of one name on all nodes of one role.
 *
 * @param runningCoresByNode shows a saturated thread, if each node has one of this name
 */
public record ThreadPoolUsage(
    String role,
    String threadName,
    double runningCores,
    double runQueueCores,
    Spread runningCoresByNode) {
  /** Returns the busiest pools first. */
  static List<ThreadPoolUsage> computeUsages(List<NodeInterval> nodes) {
    Map<List<String>, Map<String, Double>> runningByPool = new HashMap<>();
    Map<List<String>, Double> runnableByPool = new HashMap<>();
    for (NodeInterval node : nodes) {
      mapCores(node, "running")
          .forEach(
              (thread, cores) ->
                  runningByPool
                      .computeIfAbsent(List.of(node.role, thread), _ -> new TreeMap<>())
                      .put(node.name, cores));
      mapCores(node, "runnable")
          .forEach(
              (thread, cores) ->
                  runnableByPool.merge(List.of(node.role, thread), cores, Double::sum));
    }
    return runningByPool.entrySet().stream()
        .map(
            entry ->
                new ThreadPoolUsage(
                    entry.getKey().getFirst(),
                    entry.getKey().getLast(),
                    entry.getValue().values().stream().reduce(0.0, Double::sum),
                    runnableByPool.getOrDefault(entry.getKey(), 0.0),
                    Spread.compute(entry.getValue())))
        .sorted(Comparator.comparingDouble(ThreadPoolUsage::runningCores).reversed())
        .toList();
  }

  private static Map<String, Double> mapCores(NodeInterval node, String state) {
    return node.sumRates(
        "leasehold_thread_seconds_total",
        "thread",
        series -> series.getLabel("state").equals(state));
  }
}
