package dev.leasehold.benchmark;

import dev.leasehold.benchmark.load.Command;
import dev.leasehold.benchmark.load.CommandSender;
import dev.leasehold.benchmark.load.LatencySummary;
import dev.leasehold.transport.machine.Polling;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/** Times writes of one turn to chosen objects, at a constant rate beside the players' load. */
final class ProbeLoad implements AutoCloseable {
  private static final long INTERVAL_NANOS = 10_000_000;
  private static final Duration TIMEOUT = Duration.ofMinutes(3);

  private final CommandSender sender;
  private final Map<String, Long> lastCounts;
  private final int objectCount;

  /** An object has at most one open probe, so that its results arrive in order. */
  private final Queue<String> idleObjects;

  /** {@code lastCounts} is as for {@link Prober}. */
  ProbeLoad(CommandSender sender, List<String> objects, Map<String, Long> lastCounts) {
    this.sender = sender;
    this.lastCounts = lastCounts;
    objectCount = objects.size();
    idleObjects = new ConcurrentLinkedQueue<>(objects);
  }

  int getObjectCount() {
    return objectCount;
  }

  /** Sends 100 probes a second for {@code duration}, and returns once all are acknowledged. */
  LatencySummary measureLatency(Duration duration) {
    var latencies = new LatencySummary.Recorder();
    long startNanos = System.nanoTime();
    for (long offsetNanos = 0; offsetNanos < duration.toNanos(); offsetNanos += INTERVAL_NANOS) {
      long dueNanos = startNanos + offsetNanos;
      Polling.sleepUntil(dueNanos);
      Polling.requireWithin(TIMEOUT, "an acknowledged probe", () -> !idleObjects.isEmpty());
      sender.sendCommands(
          List.of(createProbe(idleObjects.remove(), dueNanos, latencies)), dueNanos);
    }
    Polling.requireWithin(TIMEOUT, "the last probes", () -> idleObjects.size() == objectCount);
    return latencies.summarize();
  }

  private Command createProbe(String object, long dueNanos, LatencySummary.Recorder latencies) {
    return Prober.createProbe(
        object,
        lastCounts,
        () -> {
          latencies.recordNanos(System.nanoTime() - dueNanos);
          idleObjects.add(object);
        });
  }

  @Override
  public void close() {
    sender.close();
  }
}
