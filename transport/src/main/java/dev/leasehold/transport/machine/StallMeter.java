package dev.leasehold.transport.machine;

import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/**
 * Measures the share of time in which this process wants a processor and gets none, because it is
 * throttled, or other processes or virtual machines run. The process's own load hardly counts: the
 * kernel prefers a thread that has slept. Thread-safe.
 */
public final class StallMeter implements AutoCloseable {
  private static final long SLEEP_NANOS = 5_000_000;
  private static final long STEAL_INTERVAL_NANOS = 500_000_000;

  /** One long pause counts only as this much. */
  private static final long MAX_STALL_NANOS = 500_000_000;

  // The time constants of two averages. Steal time often leaves a machine within 20 s, and moving
  // work off it takes seconds, so the short one counts only for a severe stall.
  private static final double LONG_AVERAGE_NANOS = 20e9;
  private static final double SHORT_AVERAGE_NANOS = 1e9;
  public static final double SEVERE_SHARE = 0.65;

  /** An idle machine's few clock ticks say nothing, so this many are added as unstolen. */
  private static final double MIN_DEMAND_TICKS = 10;

  private final Path root;
  private long[] previousTicks;
  private volatile double lateShare;
  private volatile double recentLateShare;
  private volatile double stealShare;
  private volatile boolean isClosed;

  /** {@code root} contains the directory proc. */
  StallMeter(Path root) {
    this.root = root;
    previousTicks = MachineMetrics.readProcessorTicks(root);
  }

  /** Starts a thread that measures until {@link #close}. */
  public static StallMeter startMeter() {
    StallMeter meter = new StallMeter(Path.of("/"));
    Thread.ofPlatform().daemon().name("stall-meter").start(meter::measureStalls);
    return meter;
  }

  public int getStallPermille() {
    double recentShare = recentLateShare;
    return (int)
        (1000
            * Math.max(
                recentShare >= SEVERE_SHARE ? recentShare : 0, Math.max(lateShare, stealShare)));
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void measureStalls() {
    long stealNanos = System.nanoTime();
    while (!isClosed) {
      long startNanos = System.nanoTime();
      LockSupport.parkNanos(SLEEP_NANOS);
      addSleep(System.nanoTime() - startNanos);
      if (startNanos - stealNanos >= STEAL_INTERVAL_NANOS) {
        stealNanos = startNanos;
        sampleSteal();
      }
    }
  }

  /** Adds a sleep of {@link #SLEEP_NANOS} that has taken {@code elapsedNanos}. */
  synchronized void addSleep(long elapsedNanos) {
    double lateNanos = (double) Math.clamp(elapsedNanos - SLEEP_NANOS, 0, MAX_STALL_NANOS);
    lateShare += (lateNanos - lateShare * (SLEEP_NANOS + lateNanos)) / LONG_AVERAGE_NANOS;
    recentLateShare +=
        (lateNanos - recentLateShare * (SLEEP_NANOS + lateNanos)) / SHORT_AVERAGE_NANOS;
  }

  /** A hypervisor may wake an idle processor at once, and still preempt the busy ones. */
  synchronized void sampleSteal() {
    long[] ticks = MachineMetrics.readProcessorTicks(root);
    long[] previous = previousTicks;
    previousTicks = ticks;
    if (ticks.length > 0 && previous.length > 0) {
      int stealIndex = MachineMetrics.CPU_MODES.indexOf("steal");
      double demandTicks =
          IntStream.range(0, ticks.length)
              .filter(
                  index -> !MachineMetrics.IDLE_MODES.contains(MachineMetrics.CPU_MODES.get(index)))
              .mapToLong(index -> ticks[index] - previous[index])
              .sum();
      double share = (ticks[stealIndex] - previous[stealIndex]) / (demandTicks + MIN_DEMAND_TICKS);
      stealShare +=
          (Math.clamp(share, 0, 1) - stealShare) * STEAL_INTERVAL_NANOS / LONG_AVERAGE_NANOS;
    }
  }
}
