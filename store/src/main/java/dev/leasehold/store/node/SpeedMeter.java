package dev.leasehold.store.node;

import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;

/**
 * Measures the CPU time of a fixed task, which includes what steal time omits: a lower clock rate,
 * and cores, caches and memory that are shared with other machines. The task is the same on a
 * leader and a follower, unlike their work on a record. Thread-safe.
 */
final class SpeedMeter {
  /** The task takes about 0.3 ms, half of it in cache misses, as the sequencer's work does. */
  private static final int STEP_COUNT = 1_000;

  private static final int ROUNDS_PER_STEP = 128;

  /**
   * A cache line of the table is read about every 13 s, so it misses the cache on every busy node.
   * A smaller table would stay cached on a follower, and not on a leader.
   */
  private static final int TABLE_BYTES = 8 << 20;

  /** The JIT compiles the task during these samples. */
  private static final int SKIPPED_SAMPLE_COUNT = 20;

  /** The first result needs this many samples, and later ones forget at the same rate. */
  private static final int AVERAGED_SAMPLE_COUNT = 30;

  /** A sample counts as at most this multiple of the mean, since interrupts are charged to it. */
  private static final int MAX_SAMPLE_FACTOR = 3;

  private final Executor executor;
  private final LongSupplier taskTimer;
  private final AtomicBoolean isSampling = new AtomicBoolean();
  private int sampleCount = -SKIPPED_SAMPLE_COUNT;
  private double meanNanos;

  /** The samples run on {@code executor}. */
  SpeedMeter(Executor executor) {
    this(executor, new FixedTask());
  }

  /** {@code taskTimer} runs the task once, and returns its CPU time. */
  SpeedMeter(Executor executor, LongSupplier taskTimer) {
    this.executor = executor;
    this.taskTimer = taskTimer;
  }

  /** Takes a sample unless one is in progress. Call it about ten times a second. */
  void startSample() {
    if (isSampling.compareAndSet(false, true)) {
      executor.execute(
          () -> {
            addSample(taskTimer.getAsLong());
            isSampling.set(false);
          });
    }
  }

  /** Discards the result. */
  synchronized void reset() {
    sampleCount = Math.min(sampleCount, 0);
  }

  /** Returns the task's recent CPU time, or 0 if there are too few samples. */
  synchronized int getTaskNanos() {
    return sampleCount < AVERAGED_SAMPLE_COUNT ? 0 : (int) meanNanos;
  }

  private synchronized void addSample(long nanos) {
    sampleCount = Math.min(sampleCount + 1, AVERAGED_SAMPLE_COUNT);
    if (sampleCount == 1 || meanNanos == 0) {
      meanNanos = (double) nanos;
    } else if (sampleCount > 1) {
      meanNanos +=
          (Math.min((double) nanos, MAX_SAMPLE_FACTOR * meanNanos) - meanNanos) / sampleCount;
    }
  }

  /** Alternates a cache miss with independent arithmetic, which a busy sibling thread slows. */
  private static final class FixedTask implements LongSupplier {
    private byte[] table = new byte[0];
    private long state = 1;

    @Override
    public long getAsLong() {
      if (table.length == 0) {
        table = new byte[TABLE_BYTES];
      }
      long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int step = 0; step < STEP_COUNT; step++) {
        runStep();
      }
      return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
    }

    private void runStep() {
      long first = state + table[(int) (state >>> 32) & (TABLE_BYTES - 1)];
      long second = first + 1;
      long third = first + 2;
      long fourth = first + 3;
      for (int round = 0; round < ROUNDS_PER_STEP; round++) {
        first = Long.rotateLeft(first, 7) + round;
        second = Long.rotateLeft(second, 13) ^ first;
        third = Long.rotateLeft(third, 19) + second;
        fourth = Long.rotateLeft(fourth, 29) ^ third;
      }
      state = (state + fourth + 1) * 0x9E3779B97F4A7C15L;
    }
  }
}
