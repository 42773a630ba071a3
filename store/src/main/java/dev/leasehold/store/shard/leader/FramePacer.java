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
  /** The waiting links share this period, at 8,000 to 30,000 empty frames a second. */
  private static final long ROUND_NANOS = 6_000_000;

  private static final long MIN_FRAME_NANOS = 33_000;
  private static final long MAX_FRAME_NANOS = 125_000;

  /** This many items add one frame to the budget. */
  private static final int ITEMS_PER_FRAME = 16;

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
        long frameNanos =
            Math.clamp(ROUND_NANOS / (waiting.size() + 1), MIN_FRAME_NANOS, MAX_FRAME_NANOS);
        nextFrameNanos = now + debtNanos + frameNanos - itemCount * frameNanos / ITEMS_PER_FRAME;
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
