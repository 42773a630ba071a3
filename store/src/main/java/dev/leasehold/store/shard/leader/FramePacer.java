package dev.leasehold.store.shard.leader;

import dev.leasehold.transport.DurationSum;
import java.util.ArrayDeque;

/**
 * The batching rule of the commit path: the leader's links take turns within one budget of frames.
 *
 * <p>A frame costs system calls and wake-ups at both ends whatever it holds, and an executor
 * answers each frame with one batch, so this budget sets the frame rate in both directions. An idle
 * shard has saved up a burst, so a lone call waits for no timer. With more load or more workers,
 * links wait longer and frames grow. See journal/frame-pacing.md.
 */
final class FramePacer extends LeaderTerm.BufferedOutput {
  /** The budget is 8,000 frames a second, plus one for about every 16 items. */
  private static final long FRAME_NANOS = 125_000;

  private static final long ITEM_NANOS = 8_000;
  private static final long MIN_TIMER_NANOS = 250_000;
  private static final long BURST_NANOS = 2_000_000;

  private final LeaderTerm term;
  private final ArrayDeque<Output> waiting = new ArrayDeque<>();
  final DurationSum delays = new DurationSum();
  private long nextFrameNanos;
  private boolean isTimerSet;

  /** Collects the items for one link. */
  abstract static class Output {
    private boolean isWaiting;
    private long requestNanos;

    /** Sends what has accumulated, and returns the number of items. */
    abstract int sendFrame();
  }

  FramePacer(LeaderTerm term) {
    this.term = term;
    nextFrameNanos = term.loop.getNanoTime() - BURST_NANOS;
  }

  void requestFrame(Output output) {
    if (!output.isWaiting) {
      output.isWaiting = true;
      output.requestNanos = term.loop.getNanoTime();
      waiting.addLast(output);
      term.requestFlush(this);
    }
  }

  @Override
  void flush() {
    long now = term.loop.getNanoTime();
    while (!waiting.isEmpty() && nextFrameNanos - now <= 0) {
      Output output = waiting.removeFirst();
      output.isWaiting = false;
      long delayNanos = now - output.requestNanos;
      int itemCount = output.sendFrame();
      if (itemCount > 0) {
        delays.add(delayNanos);
        long debtNanos = Math.max(nextFrameNanos - now, -BURST_NANOS);
        nextFrameNanos = now + debtNanos + FRAME_NANOS - itemCount * ITEM_NANOS;
      }
    }
    if (!waiting.isEmpty() && !isTimerSet) {
      isTimerSet = true;
      term.schedule(
          Math.max(MIN_TIMER_NANOS, nextFrameNanos - now),
          () -> {
            isTimerSet = false;
            flush();
          });
    }
  }
}
