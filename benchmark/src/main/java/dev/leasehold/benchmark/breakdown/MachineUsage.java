package dev.leasehold.benchmark.breakdown;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/**
 * What the processors, network and disks of one machine did.
 *
 * @param kernelCores system calls and interrupts, which are mostly sending and receiving
 * @param diskWaitCores idle while a thread waited for a disk
 * @param runQueueCores the threads of {@code nodeNames} that were runnable and did not run
 * @param sentMegabytesPerSecond on all devices, loopback included
 * @param diskBusyFraction of the busiest disk
 */
public record MachineUsage(
    String host,
    List<String> nodeNames,
    int coreCount,
    double computingCores,
    double kernelCores,
    double diskWaitCores,
    double idleCores,
    double stealCores,
    double runQueueCores,
    double sentMegabytesPerSecond,
    double diskMegabytesPerSecond,
    double diskBusyFraction) {
  static List<MachineUsage> computeUsages(List<NodeInterval> nodes) {
    Map<String, List<NodeInterval>> nodesByHost = new TreeMap<>();
    for (NodeInterval node : nodes) {
      String host = node.findHost();
      if (host != null) {
        nodesByHost.computeIfAbsent(host, _ -> new ArrayList<>()).add(node);
      }
    }
    return nodesByHost.entrySet().stream()
        .map(entry -> computeUsage(entry.getKey(), entry.getValue()))
        .toList();
  }

  private static MachineUsage computeUsage(String host, List<NodeInterval> nodes) {
    NodeInterval first = nodes.getFirst();
    ToDoubleFunction<String> getCores =
        mode -> first.sumRate("leasehold_machine_cpu_seconds_total", "mode", mode);
    return new MachineUsage(
        host,
        nodes.stream().map(node -> node.name).toList(),
        (int) first.listLatest("leasehold_machine_cores").getFirst().value(),
        Stream.of("user", "nice").mapToDouble(getCores).sum(),
        Stream.of("system", "irq", "softirq").mapToDouble(getCores).sum(),
        getCores.applyAsDouble("iowait"),
        getCores.applyAsDouble("idle"),
        getCores.applyAsDouble("steal"),
        nodes.stream().mapToDouble(node -> node.sumThreadCores("runnable")).sum(),
        first.sumRate("leasehold_machine_network_bytes_total", "direction", "sent") / 1e6,
        first.sumRate("leasehold_machine_disk_bytes_total") / 1e6,
        first
            .sumRates("leasehold_machine_disk_busy_seconds_total", "device", _ -> true)
            .values()
            .stream()
            .reduce(0.0, Math::max));
  }
}
