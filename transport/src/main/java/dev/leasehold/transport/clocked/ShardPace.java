package dev.leasehold.transport.clocked;

import dev.leasehold.transport.QueueLevel;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;

/** The {@link FrameClock}'s period for the connections that use one shard. Thread-safe. */
final class ShardPace {
  /** A new sample has this part of the weight in a mean frame size. */
  static final int SMOOTHING_DIVISOR = 8;

  /** Up to this rate, frames cost too little to be delayed. */
  private static final int IDLE_FRAMES_PER_SECOND = 4_000;

  /**
   * Above that rate, the period grows to at least this while threads compete for processors. Fewer
   * frames then shorten every run queue by more than the period adds.
   */
  private static final long CONTENDED_PERIOD_NANOS = 2_000_000;

  /** A round trip with this queueing delay has waited for a processor. */
  private static final long CONTENDED_DELAY_NANOS = 500_000;

  /** Threads compete if more than one round trip in this many has waited. */
  private static final int CONTENDED_ROUND_TRIP_DIVISOR = 16;

  private static final long MAX_PERIOD_NANOS = 250_000_000;
  private static final long MAX_SAMPLE_AGE_NANOS = 500_000_000;
  private static final long MIN_STEP_NANOS = 20_000;

  /**
   * Up to this many connections, the period equals the queueing delay. It is three times that at
   * 400.
   */
  private static final double SMALL_FLEET_SIZE = 44;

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

  /** Overload ends this long after the last stall, because a stall alternates with its relief. */
  private static final long OVERLOAD_DURATION_NANOS = 2 * MAX_SEQUENCER_DELAY_NANOS;

  private final LongSupplier nanoClock;
  private final Executor sequencer;
  private final BooleanSupplier isLeading;
  private final LongAdder sentCount = new LongAdder();
  private final LongAdder exchangedBytes = new LongAdder();

  /** The number of round trips with a high queueing delay, minus the number of the others. */
  private final LongAdder delayBalance = new LongAdder();

  /** As {@link #delayBalance}, for {@link #CONGESTION_ROUND_TRIP_DELAY_NANOS}. */
  private final LongAdder congestionBalance = new LongAdder();

  /** As {@link #delayBalance}, for {@link #MAX_SEQUENCER_DELAY_NANOS}. */
  private final LongAdder overloadBalance = new LongAdder();

  /** As {@link #delayBalance}, for {@link #CONTENDED_DELAY_NANOS} and with its weight. */
  private final LongAdder contentionBalance = new LongAdder();

  /** The connections that have sent the shard a message in the current activity interval. */
  private final LongAdder activeCount = new LongAdder();

  private volatile long periodNanos;
  private volatile double periodPerDelay = 1;
  private volatile double meanFrameBytes;
  private volatile long probeDelayNanos;
  private volatile boolean isProbeWaiting;
  private volatile QueueLevel queueLevel = QueueLevel.SHORT;

  // The clock's lock guards the remaining fields.
  private long probeStartNanos;
  private long remainingOverloadNanos;
  private boolean hadLongQueue;
  private boolean isLed;
  private boolean isCongested;
  private boolean isStalled;

  ShardPace(LongSupplier nanoClock, Executor sequencer, BooleanSupplier isLeading) {
    this.nanoClock = nanoClock;
    this.sequencer = sequencer;
    this.isLeading = isLeading;
  }

  long getPeriodNanos() {
    return periodNanos;
  }

  QueueLevel getQueueLevel() {
    return queueLevel;
  }

  boolean isLed() {
    return isLed;
  }

  /** Returns whether workers should begin fewer ticks. */
  boolean isCongested() {
    return isCongested;
  }

  /** Returns whether workers should send the shard nothing. */
  boolean isStalled() {
    return isStalled;
  }

  void countSentFrame() {
    sentCount.increment();
  }

  void countBytes(long byteCount) {
    exchangedBytes.add(byteCount);
  }

  /** See {@link FrameClock.Client#shortenPeriod}. It does not undo the period of contention. */
  long shortenPeriod(long fullNanos, double frameBytes) {
    return frameBytes <= meanFrameBytes
        ? fullNanos
        : Math.max(
            Math.min(fullNanos, CONTENDED_PERIOD_NANOS),
            (long) (fullNanos * meanFrameBytes / frameBytes));
  }

  /** {@code delayNanos} is the part of a round trip above the least one of its connection. */
  void countRoundTrip(long delayNanos) {
    delayBalance.add(periodPerDelay * delayNanos > periodNanos ? 1 : -1);
    contentionBalance.add(
        delayNanos > CONTENDED_DELAY_NANOS ? CONTENDED_ROUND_TRIP_DIVISOR - 1 : -1);
    congestionBalance.add(delayNanos > CONGESTION_ROUND_TRIP_DELAY_NANOS ? 1 : -1);
    overloadBalance.add(delayNanos > MAX_SEQUENCER_DELAY_NANOS ? 1 : -1);
  }

  void countActiveConnection() {
    activeCount.increment();
  }

  void endActivityInterval() {
    periodPerDelay = Math.max(1, Math.sqrt(activeCount.sumThenReset() / SMALL_FLEET_SIZE));
  }

  void updatePeriod(long nowNanos, long elapsedNanos) {
    isLed = isLeading.getAsBoolean();
    long sequencerDelayNanos = isLed ? measureDelayNanos(nowNanos) : 0;
    isStalled = sequencerDelayNanos > MAX_SEQUENCER_DELAY_NANOS;
    boolean hasLongQueue =
        congestionBalance.sumThenReset() > 0 || sequencerDelayNanos > CONGESTION_DELAY_NANOS;
    if (hasLongQueue == hadLongQueue) {
      isCongested = hasLongQueue;
    }
    hadLongQueue = hasLongQueue;
    remainingOverloadNanos =
        overloadBalance.sumThenReset() > 0 || isStalled
            ? OVERLOAD_DURATION_NANOS
            : Math.max(0, remainingOverloadNanos - elapsedNanos);
    queueLevel =
        remainingOverloadNanos > 0
            ? QueueLevel.OVERLOADED
            : isCongested ? QueueLevel.CONGESTED : QueueLevel.SHORT;
    boolean isDelayed = delayBalance.sumThenReset() > 0 || sequencerDelayNanos > periodNanos;
    boolean isContended = contentionBalance.sumThenReset() > 0;
    long frameCount = sentCount.sumThenReset();
    boolean isBusy = frameCount * 1e9 > (double) IDLE_FRAMES_PER_SECOND * elapsedNanos;
    if (frameCount > 0) {
      double meanBytes = meanFrameBytes;
      double latestBytes = (double) exchangedBytes.sumThenReset() / frameCount;
      meanFrameBytes = meanBytes + (latestBytes - meanBytes) / SMOOTHING_DIVISOR;
    }
    long period = periodNanos;
    // A step takes effect a period later, so a long period would oscillate with steps in
    // proportion.
    long stepNanos =
        MIN_STEP_NANOS + Math.min(period, FrameClock.UPDATE_INTERVAL_NANOS) / STEP_DIVISOR;
    long stepCount =
        isBusy && (isDelayed || (isContended && period < CONTENDED_PERIOD_NANOS))
            ? 1
            : -(elapsedNanos / FrameClock.UPDATE_INTERVAL_NANOS);
    periodNanos = Math.clamp(period + stepCount * stepNanos, 0, MAX_PERIOD_NANOS);
  }

  /** Returns how long a task has recently waited for the sequencer. */
  private long measureDelayNanos(long nowNanos) {
    if (isProbeWaiting) {
      return nowNanos - probeStartNanos;
    }
    // A result from before an idle period says nothing.
    long latestNanos =
        nowNanos - probeStartNanos - probeDelayNanos > MAX_SAMPLE_AGE_NANOS ? 0 : probeDelayNanos;
    isProbeWaiting = true;
    probeStartNanos = nowNanos;
    sequencer.execute(
        () -> {
          probeDelayNanos = nanoClock.getAsLong() - nowNanos;
          isProbeWaiting = false;
        });
    return latestNanos;
  }
}
