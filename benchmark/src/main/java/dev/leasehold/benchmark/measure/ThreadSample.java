package dev.leasehold.benchmark.measure;

import static java.util.Objects.requireNonNull;

import dev.leasehold.benchmark.access.TargetCluster;
import dev.leasehold.benchmark.measure.ProcFiles.ThreadTime;
import dev.leasehold.transport.machine.MachineMetrics;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The CPU times of the nodes' threads at one time. */
public final class ThreadSample {
  /**
   * The threads of one group of nodes whose names differ only in digits.
   *
   * @param maxCores the use of the busiest single thread, which is saturated near 1
   */
  public record ThreadUsage(String name, double cores, double maxCores) {}

  private final long timeNanos = System.nanoTime();
  private final Map<TargetCluster.Node, Map<String, ThreadTime>> timesByNode;

  ThreadSample(Map<TargetCluster.Node, Map<String, ThreadTime>> timesByNode) {
    this.timesByNode = timesByNode;
  }

  /** Samples {@code nodes}, which must run on this machine. */
  public static ThreadSample readProcesses(List<TargetCluster.Node> nodes) {
    Map<TargetCluster.Node, Map<String, ThreadTime>> timesByNode = new HashMap<>();
    for (TargetCluster.Node node : nodes) {
      timesByNode.put(node, ProcFiles.readThreadTimes(requireNonNull(node.process()).pid()));
    }
    return new ThreadSample(timesByNode);
  }

  /**
   * Returns the use since {@code start}, highest first, for each of "leader", "followers" and
   * "workers". The first covers the store nodes in {@code leaders}.
   */
  public Map<String, List<ThreadUsage>> computeUsageSince(
      ThreadSample start, Collection<String> leaders) {
    double seconds = (timeNanos - start.timeNanos) / 1e9;
    Map<String, Map<String, ThreadUsage>> groups = new TreeMap<>();
    timesByNode.forEach(
        (node, times) -> {
          String storeGroup = leaders.contains(node.name()) ? "leader" : "followers";
          Map<String, ThreadUsage> group =
              groups.computeIfAbsent(
                  node.isStore() ? storeGroup : node.isWorker() ? "workers" : "gateways",
                  _ -> new HashMap<>());
          Map<String, ThreadTime> startTimes = start.timesByNode.getOrDefault(node, Map.of());
          times.forEach(
              (id, time) -> {
                ThreadTime startTime = startTimes.getOrDefault(id, new ThreadTime("", 0));
                double cores = (time.cpuSeconds() - startTime.cpuSeconds()) / seconds;
                String name = MachineMetrics.removeThreadNumber(time.name());
                group.merge(name, new ThreadUsage(name, cores, cores), ThreadSample::addUsages);
              });
        });
    Map<String, List<ThreadUsage>> usages = new TreeMap<>();
    groups.forEach(
        (name, group) ->
            usages.put(
                name,
                group.values().stream()
                    .sorted(Comparator.comparingDouble(ThreadUsage::cores).reversed())
                    .toList()));
    return usages;
  }

  private static ThreadUsage addUsages(ThreadUsage first, ThreadUsage second) {
    return new ThreadUsage(
        first.name(),
        first.cores() + second.cores(),
        Math.max(first.maxCores(), second.maxCores()));
  }
}
