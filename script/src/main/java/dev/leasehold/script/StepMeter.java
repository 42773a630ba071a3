package dev.leasehold.script;

import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.lang.management.MemoryType;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Measures a long step from outside its thread, and decides whether it has passed a limit. */
final class StepMeter {
  /**
   * Replay repeats a step that once was within its limits, and a migration may have to visit the
   * whole state.
   */
  private static final int EXTENDED_LIMIT_FACTOR = 10;

  /** Warm-up can extend the CPU limit by at most this multiple of it. */
  private static final int MAX_WARM_UP_FACTOR = 9;

  private static final long MIN_SUSPECT_BYTES = 32L << 20;
  private static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** The heap pools that hold long-lived objects; only those support a usage threshold. */
  private static final List<MemoryPoolMXBean> OLD_POOLS =
      ManagementFactory.getMemoryPoolMXBeans().stream()
          .filter(
              pool ->
                  pool.getType() == MemoryType.HEAP
                      && pool.isUsageThresholdSupported()
                      && !pool.getName().contains("Young"))
          .toList();

  private final long threadId;
  private final long maxCpuNanos;
  private final long maxWarmUpNanos;
  private final long maxAllocatedBytes;
  private final long startCpuNanos;
  private final long startAllocatedBytes;
  private final long startCompilationNanos = getCompilationNanos();
  private final long startRetainedBytes = getRetainedBytes();
  private final long maxRetainedGrowth;
  private long previousCpuNanos;
  private long previousClassCount = getLoadedClassCount();
  private long classLoadingNanos;

  StepMeter(Thread thread, ScriptLimits limits, boolean hasExtendedLimits) {
    int factor = hasExtendedLimits ? EXTENDED_LIMIT_FACTOR : 1;
    threadId = thread.threadId();
    maxCpuNanos = limits.cpuTime().toNanos() * factor;
    maxWarmUpNanos = limits.cpuTime().toNanos() * MAX_WARM_UP_FACTOR;
    maxAllocatedBytes = limits.allocatedBytes() * factor;
    startCpuNanos = getCpuNanos();
    previousCpuNanos = startCpuNanos;
    startAllocatedBytes = THREADS.getThreadAllocatedBytes(threadId);
    maxRetainedGrowth =
        Math.max(MIN_SUSPECT_BYTES, Runtime.getRuntime().maxMemory() / (hasExtendedLimits ? 2 : 4));
  }

  long getCpuNanos() {
    return THREADS.getThreadCpuTime(threadId);
  }

  /** Returns the message for a limit that the step has passed, or null. */
  @Nullable String findViolation() {
    long allocatedBytes = THREADS.getThreadAllocatedBytes(threadId) - startAllocatedBytes;
    if (allocatedBytes > maxAllocatedBytes) {
      return "The turn exceeded its allocation limit of " + (maxAllocatedBytes >> 20) + " MiB";
    } else if (Math.min(allocatedBytes, getRetainedBytes() - startRetainedBytes)
        > maxRetainedGrowth) {
      return "The turn exceeded its memory limit of " + (maxRetainedGrowth >> 20) + " MiB";
    }
    // A cold JVM loads classes on the step's thread, and interprets its code until the compilers
    // have caught up.
    long cpuNanos = getCpuNanos();
    long classCount = getLoadedClassCount();
    classLoadingNanos += classCount != previousClassCount ? cpuNanos - previousCpuNanos : 0;
    previousClassCount = classCount;
    previousCpuNanos = cpuNanos;
    long warmUpNanos =
        Math.min(maxWarmUpNanos, classLoadingNanos + getCompilationNanos() - startCompilationNanos);
    if (cpuNanos - startCpuNanos > maxCpuNanos + warmUpNanos) {
      return "The turn exceeded its CPU limit of "
          + TimeUnit.NANOSECONDS.toMillis(maxCpuNanos)
          + " ms";
    }
    return null;
  }

  private static long getRetainedBytes() {
    return OLD_POOLS.stream().mapToLong(pool -> pool.getUsage().getUsed()).sum();
  }

  private static long getLoadedClassCount() {
    return ManagementFactory.getClassLoadingMXBean().getTotalLoadedClassCount();
  }

  private static long getCompilationNanos() {
    var compilation = ManagementFactory.getCompilationMXBean();
    return compilation == null
        ? 0
        : TimeUnit.MILLISECONDS.toNanos(compilation.getTotalCompilationTime());
  }
}
