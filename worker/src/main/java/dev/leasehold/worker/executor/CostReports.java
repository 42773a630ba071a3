package dev.leasehold.worker.executor;

import dev.leasehold.protocol.control.CostEntry;
import dev.leasehold.protocol.control.CostReport;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the reports of which objects and functions use the executors' time. */
public final class CostReports {
  private CostReports() {}

  /** Sums the entries of equal name, and keeps the {@code limit} largest of each kind. */
  public static CostReport mergeReports(List<CostReport> reports, int limit) {
    return new CostReport(
        mergeEntries(reports.stream().flatMap(report -> report.objects().stream()), limit),
        mergeEntries(reports.stream().flatMap(report -> report.methods().stream()), limit));
  }

  /** Returns one executor's report. Runs on its loop. */
  static CostReport createReport(
      ExecutorServices services, List<ShardRegistration> registrations, int limit) {
    services.clock().refresh();
    long uptimeMillis = services.clock().getUptimeMillis();
    PriorityQueue<Activation> largest =
        new PriorityQueue<>(
            Comparator.comparingLong(activation -> activation.cost.getRecentNanos(uptimeMillis)));
    Consumer<Activation> offerActivation =
        activation -> {
          long thresholdNanos =
              largest.isEmpty() || largest.size() < limit
                  ? 0
                  : largest.element().cost.getRecentNanos(uptimeMillis);
          if (activation.cost.getRecentNanos(uptimeMillis) > thresholdNanos) {
            largest.add(activation);
            if (largest.size() > limit) {
              largest.remove();
            }
          }
        };
    registrations.forEach(registration -> registration.getActivations().forEach(offerActivation));
    return new CostReport(
        largest.stream()
            .map(activation -> activation.cost.createEntry(activation.objectId, uptimeMillis))
            .toList(),
        services.releases().listActiveTypes().stream()
            .flatMap(type -> type.listFunctions().stream())
            .filter(method -> method.cost.getRecentNanos(uptimeMillis) > 0)
            .map(method -> method.cost.createEntry(method.qualifiedName, uptimeMillis))
            .toList());
  }

  private static List<CostEntry> mergeEntries(Stream<CostEntry> entries, int limit) {
    return entries
        .collect(Collectors.toMap(CostEntry::name, entry -> entry, CostReports::sumEntries))
        .values()
        .stream()
        .sorted(Comparator.comparingDouble(CostEntry::cpuMillisPerSecond).reversed())
        .limit(limit)
        .toList();
  }

  private static CostEntry sumEntries(CostEntry first, CostEntry second) {
    return new CostEntry(
        first.name(),
        first.turnsPerSecond() + second.turnsPerSecond(),
        first.cpuMillisPerSecond() + second.cpuMillisPerSecond());
  }
}
