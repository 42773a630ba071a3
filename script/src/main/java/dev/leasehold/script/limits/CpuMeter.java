package dev.leasehold.script.limits;

import dev.leasehold.script.ScriptLimits;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.concurrent.TimeUnit;

/** Compares a thread's CPU time with a multiple of the CPU limit, and allows for JVM warm-up. */
final class CpuMeter {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();

  /** Warm-up can extend the CPU limit by at most this multiple of it. */
  private static final int MAX_WARM_UP_FACTOR = 9;

  private final long threadId;
  private final long maxCpuNanos;
  private final long maxWarmUpNanos;
  private final long startCpuNanos;
  private final long startCompilationNanos = getCompilationNanos();
  private long previousCpuNanos;
  private long previousClassCount = getLoadedClassCount();
  private long classLoadingNanos;

  CpuMeter(long threadId, ScriptLimits limits, int factor) {
    this.threadId = threadId;
    maxCpuNanos = limits.cpuTime().toNanos() * factor;
    maxWarmUpNanos = limits.cpuTime().toNanos() * MAX_WARM_UP_FACTOR;
    startCpuNanos = getCpuNanos();
    previousCpuNanos = startCpuNanos;
  }

  long getCpuNanos() {
    return THREADS.getThreadCpuTime(threadId);
  }

  long getLimitMillis() {
    return TimeUnit.NANOSECONDS.toMillis(maxCpuNanos);
  }

  boolean isLimitExceeded() {
    // A cold JVM loads classes on the step's thread, and interprets its code until the compilers
    // have caught up.
    long cpuNanos = getCpuNanos();
    long classCount = getLoadedClassCount();
    classLoadingNanos += classCount != previousClassCount ? cpuNanos - previousCpuNanos : 0;
    previousClassCount = classCount;
    previousCpuNanos = cpuNanos;
    long warmUpNanos =
        Math.min(maxWarmUpNanos, classLoadingNanos + getCompilationNanos() - startCompilationNanos);
    return cpuNanos - startCpuNanos > maxCpuNanos + warmUpNanos;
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
