package dev.leasehold.worker.executor;

import dev.leasehold.protocol.shard.WorkerMessage;
import it.unimi.dsi.fastutil.objects.Object2LongLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells the leaders an executor's load and memory, and its hot and large objects. It finds the hot
 * ones by sampling the time of turns, so its cost does not grow with the number of objects.
 */
final class LoadReporter {
  private static final long INTERVAL_NANOS = 450_000_000;
  private static final long SAMPLE_NANOS = 500_000;
  private static final int MIN_REPORTED_PERMILLE = 25;

  /** An object is also charged for the I/O between turns, up to this multiple of its turns. */
  private static final double MAX_OVERHEAD_FACTOR = 2;

  private final Object2LongLinkedOpenHashMap<Activation> sampledNanos =
      new Object2LongLinkedOpenHashMap<>();
  private long unsampledNanos;
  private long turnNanos;
  private long reportNanos;
  private long reportedBusyNanos;

  LoadReporter(long nowNanos) {
    reportNanos = nowNanos;
  }

  void addTurn(Activation activation, long elapsedNanos) {
    unsampledNanos += elapsedNanos;
    if (unsampledNanos >= SAMPLE_NANOS) {
      long nanos = unsampledNanos - unsampledNanos % SAMPLE_NANOS;
      unsampledNanos -= nanos;
      turnNanos += nanos;
      sampledNanos.addTo(activation, nanos);
    }
  }

  /** {@code busyNanos} is the total of {@link Scheduler#getBusyNanos}. */
  void reportIfDue(
      long nowNanos, long busyNanos, MemoryBudget memory, List<ShardRegistration> registrations) {
    long elapsedNanos = nowNanos - reportNanos;
    if (elapsedNanos < INTERVAL_NANOS) {
      return;
    }
    long recentBusyNanos = Math.clamp(busyNanos - reportedBusyNanos, 0, elapsedNanos);
    double permillePerNano =
        1000.0
            / elapsedNanos
            * Math.min(MAX_OVERHEAD_FACTOR, (double) recentBusyNanos / Math.max(1, turnNanos));
    sampledNanos.values().removeIf((long nanos) -> nanos * permillePerNano < MIN_REPORTED_PERMILLE);
    memory.listLargeActivations().forEach(activation -> sampledNanos.addTo(activation, 0));
    for (ShardRegistration registration : registrations) {
      List<WorkerMessage.ObjectCost> costs = new ArrayList<>();
      for (Activation activation : sampledNanos.keySet()) {
        if (activation.registration.equals(registration)) {
          costs.add(
              new WorkerMessage.ObjectCost(
                  activation.objectId,
                  (int) (sampledNanos.getLong(activation) * permillePerNano),
                  memory.listLargeActivations().contains(activation)
                      ? activation.getHeapBytes()
                      : 0));
        }
      }
      registration.sendLoadReport(
          new WorkerMessage.LoadReport(
              (int) (1000 * recentBusyNanos / elapsedNanos),
              memory.getUsedBytes(),
              memory.getLimitBytes(),
              costs));
    }
    sampledNanos.clear();
    turnNanos = 0;
    reportNanos = nowNanos;
    reportedBusyNanos = busyNanos;
  }
}
