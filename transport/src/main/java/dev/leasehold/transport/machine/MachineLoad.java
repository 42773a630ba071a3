package dev.leasehold.transport.machine;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicLong;

/** Tells loops how much latency to trade for CPU: the busier the machine, the more. Thread-safe. */
public final class MachineLoad {
  private static final long SAMPLE_INTERVAL_NANOS = 500_000_000L;
  private static final double REFERENCE_LOAD = 0.55;
  private static final double LOAD_PER_DOUBLING = 0.2;
  private static final double MIN_FACTOR = 0.25;
  private static final double MAX_FACTOR = 4;

  private static final AtomicLong NEXT_SAMPLE_NANOS = new AtomicLong(System.nanoTime());
  private static volatile double factor = 1;

  private MachineLoad() {}

  /** Returns the multiplier of wake-up intervals, and has it updated if it is old. */
  public static double getIntervalFactor(long nowNanos) {
    long sampleNanos = NEXT_SAMPLE_NANOS.get();
    if (nowNanos - sampleNanos >= 0
        && NEXT_SAMPLE_NANOS.compareAndSet(sampleNanos, nowNanos + SAMPLE_INTERVAL_NANOS)) {
      ForkJoinPool.commonPool().execute(MachineLoad::updateFactor);
    }
    return factor;
  }

  private static void updateFactor() {
    double load = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad();
    if (load >= 0) {
      factor =
          Math.clamp(
              Math.pow(2, (load - REFERENCE_LOAD) / LOAD_PER_DOUBLING), MIN_FACTOR, MAX_FACTOR);
    }
  }
}
