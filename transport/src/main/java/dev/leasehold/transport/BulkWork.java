package dev.leasehold.transport;

import java.util.function.BooleanSupplier;

/** Gives long work a share of a loop's time, so that the loop's other tasks wait only briefly. */
public final class BulkWork {
  /** A busy loop runs other tasks for twice as long between two slices. */
  private static final long SLICE_NANOS = 500_000;

  /** Ends a slice under a simulated clock, which stands still while code runs. */
  private static final int MAX_STEPS_PER_SLICE = 64;

  private BulkWork() {}

  /**
   * Calls {@code step} until it returns false. Call it on {@code loop}; the first slice runs at
   * once.
   */
  public static void runSteps(EventLoop loop, BooleanSupplier step) {
    long endNanos = loop.getNanoTime() + SLICE_NANOS;
    for (int count = 1; step.getAsBoolean(); count++) {
      if (count == MAX_STEPS_PER_SLICE || loop.getNanoTime() - endNanos >= 0) {
        loop.schedule(0, () -> runSteps(loop, step));
        return;
      }
    }
  }
}
