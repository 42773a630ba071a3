package dev.leasehold.worker.executor;

import dev.leasehold.protocol.control.CostEntry;
import dev.leasehold.protocol.control.CostReport;
import dev.leasehold.protocol.control.FunctionActivity;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.function.Consumer;

/** Builds the reports of which objects and functions use the executors' time. */
public final class CostReports {
  private CostReports() {}

  /** Sums the entries of equal name, and keeps the {@code limit} largest of each kind. */
  public static CostReport mergeReports(List<CostReport> reports, int limit) {
    return new CostReport(
        CostEntry.mergeEntries(
            reports.stream().flatMap(report -> report.objects().stream()), limit),
        CostEntry.mergeEntries(
            reports.stream().flatMap(report -> report.methods().stream()), limit));
  }

  /** Returns one executor's report. Runs on its loop. */
  static CostReport createReport(
      TurnClock clock, ReleaseCache releases, List<ShardRegistration> registrations, int limit) {
    clock.refresh();
    long uptimeMillis = clock.getUptimeMillis();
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
        releases.listActiveTypes().stream()
            .flatMap(type -> type.listFunctions().stream())
            .filter(method -> method.cost.getRecentNanos(uptimeMillis) > 0)
            .map(method -> method.cost.createEntry(method.qualifiedName, uptimeMillis))
            .toList());
  }

  /** Lists the functions of an active release that ran recently. Runs on the executor's loop. */
  static List<FunctionActivity> listActivity(
      TurnClock clock, ReleaseCache releases, int releaseNumber) {
    clock.refresh();
    long uptimeMillis = clock.getUptimeMillis();
    return releases.listActiveTypes().stream()
        .filter(type -> type.releaseNumber == releaseNumber)
        .flatMap(type -> type.listFunctions().stream())
        .filter(method -> method.cost.getRecentNanos(uptimeMillis) > 0)
        .map(
            method ->
                new FunctionActivity(
                    method.cost.createEntry(method.qualifiedName, uptimeMillis),
                    method.errors.createEntry(method.qualifiedName, uptimeMillis).turnsPerSecond()))
        .toList();
  }
}
