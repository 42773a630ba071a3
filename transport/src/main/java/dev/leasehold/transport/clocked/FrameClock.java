package dev.leasehold.transport.clocked;

import dev.leasehold.transport.HopStages;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The batching rule of a store node: it sends each worker at most one frame per period, and each
 * frame permits one back. Thread-safe.
 *
 * <p>A frame costs packets, system calls and wake-ups whatever it holds. A longer period therefore
 * shortens the queues in the network and before the sequencer, but each hop of a call waits for
 * half of it. Keeping the period at a multiple of the queueing delay balances the two without a
 * model of the hardware, and stays small if a delay does not depend on the period. The sum is least
 * at a multiple that grows with the square root of the number of workers. On a nearly idle node the
 * period is 0. See journal/decisions/store/clocked-connection.md.
 */
public final class FrameClock {
  private static final long UPDATE_INTERVAL_NANOS = 20_000_000;

  /** Up to this rate, frames cost too little to be delayed. */
  private static final int IDLE_FRAMES_PER_SECOND = 4_000;

  /** Above that rate, the period grows to at least this, which is less than a commit takes. */
  private static final long BUSY_PERIOD_NANOS = 2_000_000;

  private static final long MAX_PERIOD_NANOS = 250_000_000;
  private static final long MAX_SAMPLE_AGE_NANOS = 500_000_000;
  private static final long MIN_STEP_NANOS = 20_000;

  /**
   * Up to this many workers, the period equals the queueing delay. It is three times that at 200.
   */
  private static final double SMALL_FLEET_SIZE = 22;

  private static final int STEP_DIVISOR = 10;

  /** No permit is given while a sequencer is this far behind, which bounds its queue. */
  private static final long MAX_SEQUENCER_DELAY_NANOS = 100_000_000;

  /**
   * A sequencer's delay above this, at two updates in a row, begins congestion. Two without it end
   * it.
   */
  private static final long CONGESTION_DELAY_NANOS = 20_000_000;

  /** So is this queueing delay in most round trips. */
  private static final long CONGESTION_ROUND_TRIP_DELAY_NANOS = 33_000_000;

  private final LongSupplier nanoClock;
  private final List<DelayProbe> probes = new CopyOnWriteArrayList<>();
  private final LongAdder sentCount = new LongAdder();
  private final LongAdder receivedCount = new LongAdder();

  private volatile @Nullable Timer periods;

  /** The round trips of the received frames, without the time in the worker. */
  private volatile @Nullable Timer roundTrips;

  /** The number of round trips with a high queueing delay, minus the number of the others. */
  private final LongAdder delayBalance = new LongAdder();

  /** As {@link #delayBalance}, for {@link #CONGESTION_ROUND_TRIP_DELAY_NANOS}. */
  private final LongAdder congestionBalance = new LongAdder();

  private volatile boolean isCongested;
  private boolean hadLongQueue;
  private volatile long periodNanos;
  private volatile boolean isPermitWithheld;
  private volatile long updateNanos;
  private volatile double periodPerDelay = 1;
  private int workerCount;
  private long previousSentCount;

  /** Measures how long a task waits for one sequencer. */
  private final class DelayProbe {
    private final Executor sequencer;
    private final BooleanSupplier isLeading;
    private long startNanos;
    private volatile long delayNanos;
    private volatile boolean isWaiting;

    DelayProbe(Executor sequencer, BooleanSupplier isLeading) {
      this.isLeading = isLeading;
      this.sequencer = sequencer;
    }

    long measureDelayNanos(long nowNanos) {
      if (!isLeading.getAsBoolean()) {
        return 0;
      }
      if (isWaiting) {
        return nowNanos - startNanos;
      }
      // A result from before an idle period says nothing.
      long latestNanos = nowNanos - startNanos - delayNanos > MAX_SAMPLE_AGE_NANOS ? 0 : delayNanos;
      isWaiting = true;
      startNanos = nowNanos;
      sequencer.execute(
          () -> {
            delayNanos = nanoClock.getAsLong() - nowNanos;
            isWaiting = false;
          });
      return latestNanos;
    }
  }

  public FrameClock(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    updateNanos = nanoClock.getAsLong();
  }

  /**
   * {@code sequencer} runs a task after the workers' messages that wait for one group. Its delay
   * counts only while {@code isLeading}, so a follower that catches up stops no other shard.
   */
  public void addSequencer(Executor sequencer, BooleanSupplier isLeading) {
    probes.add(new DelayProbe(sequencer, isLeading));
  }

  /** Records that a worker has connected (1) or disconnected (-1). */
  synchronized void adjustWorkerCount(int difference) {
    workerCount += difference;
    periodPerDelay = Math.max(1, Math.sqrt(workerCount / SMALL_FLEET_SIZE));
  }

  /** Returns whether workers should begin fewer ticks. */
  boolean isCongested() {
    return isCongested;
  }

  public long getPeriodNanos() {
    return periodNanos;
  }

  public long getSentCount() {
    return sentCount.sum();
  }

  public long getReceivedCount() {
    return receivedCount.sum();
  }

  /** Starts to time the stages {@code frame_period} and {@code round_trip}. */
  public void registerTimers(MeterRegistry registry) {
    periods = HopStages.registerTimer(registry, "frame_period");
    roundTrips = HopStages.registerTimer(registry, "round_trip");
  }

  private static void recordDuration(@Nullable Timer timer, long durationNanos) {
    if (timer != null) {
      timer.record(durationNanos, TimeUnit.NANOSECONDS);
    }
  }

  /** {@code minRoundTripNanos} is the least round trip of the frame's connection. */
  void countReceivedFrame(long roundTripNanos, long minRoundTripNanos) {
    receivedCount.increment();
    recordDuration(roundTrips, roundTripNanos);
    long delayNanos = roundTripNanos - minRoundTripNanos;
    delayBalance.add(periodPerDelay * delayNanos > periodNanos ? 1 : -1);
    congestionBalance.add(delayNanos > CONGESTION_ROUND_TRIP_DELAY_NANOS ? 1 : -1);
  }

  /** Returns whether the frame carries a permit. */
  boolean countSentFrame(long nowNanos) {
    sentCount.increment();
    recordDuration(periods, periodNanos);
    if (nowNanos - updateNanos >= UPDATE_INTERVAL_NANOS) {
      updatePeriod(nowNanos);
    }
    return !isPermitWithheld;
  }

  private synchronized void updatePeriod(long nowNanos) {
    long elapsedNanos = nowNanos - updateNanos;
    if (elapsedNanos < UPDATE_INTERVAL_NANOS) {
      return;
    }
    updateNanos = nowNanos;
    long frameCount = sentCount.sum() - previousSentCount;
    previousSentCount += frameCount;
    long sequencerDelayNanos = 0;
    for (DelayProbe probe : probes) {
      sequencerDelayNanos = Math.max(sequencerDelayNanos, probe.measureDelayNanos(nowNanos));
    }
    isPermitWithheld = sequencerDelayNanos > MAX_SEQUENCER_DELAY_NANOS;
    boolean hasLongQueue =
        congestionBalance.sumThenReset() > 0 || sequencerDelayNanos > CONGESTION_DELAY_NANOS;
    if (hasLongQueue == hadLongQueue) {
      isCongested = hasLongQueue;
    }
    hadLongQueue = hasLongQueue;
    boolean isDelayed = delayBalance.sumThenReset() > 0 || sequencerDelayNanos > periodNanos;
    boolean isBusy = frameCount * 1e9 > (double) IDLE_FRAMES_PER_SECOND * elapsedNanos;
    long period = periodNanos;
    // A step takes effect a period later, so a long period would oscillate with steps in
    // proportion.
    long stepNanos = MIN_STEP_NANOS + Math.min(period, UPDATE_INTERVAL_NANOS) / STEP_DIVISOR;
    long stepCount =
        isBusy && (isDelayed || period < BUSY_PERIOD_NANOS)
            ? 1
            : -(elapsedNanos / UPDATE_INTERVAL_NANOS);
    periodNanos = Math.clamp(period + stepCount * stepNanos, 0, MAX_PERIOD_NANOS);
  }
}
