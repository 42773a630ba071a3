package dev.leasehold.testkit.simulation;

import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The time of a {@link SimulatedCluster}, for a driver that keeps several operations open at once.
 */
public final class VirtualClock {
  public static final long START_TIME_MILLIS = SimulatedProcess.START_TIME_MILLIS;

  private final SimulatedCluster cluster;
  private long skippedMillis;

  public VirtualClock(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  public long getTimeMillis() {
    return START_TIME_MILLIS
        + skippedMillis
        + cluster.scheduler.getNanoTime() / Scheduler.MILLISECOND;
  }

  public CompletableFuture<?> completeAfter(long delayMillis) {
    CompletableFuture<Boolean> elapsed = new CompletableFuture<>();
    cluster.scheduler.schedule(delayMillis * Scheduler.MILLISECOND, () -> elapsed.complete(true));
    return elapsed;
  }

  /** Sets the wall clock of every node forward, without simulating that time. */
  public void skipTime(long durationMillis) {
    skippedMillis += durationMillis;
    cluster
        .listNodeNames()
        .forEach(name -> cluster.getProcess(name).setClockOffsetMillis(skippedMillis));
  }

  /** Has no timeout, so every operation that {@code condition} waits for needs its own. */
  public void runUntil(BooleanSupplier condition) {
    cluster.scheduler.runUntil(condition, Long.MAX_VALUE / 2);
  }
}
