package dev.leasehold.transport.clocked;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.transport.HopStages;
import dev.leasehold.transport.QueueLevel;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The batching rule of a store node: it sends at most one frame per period on each connection, and
 * each frame permits one back. Thread-safe.
 *
 * <p>A frame costs packets, system calls and wake-ups whatever it holds. A longer period therefore
 * shortens the queues in the network and before the sequencer, but each hop of a call waits for
 * half of it. Keeping the period at a multiple of the queueing delay balances the two without a
 * model of the hardware, and stays small if a delay does not depend on the period. The sum is least
 * at a multiple that grows with the square root of the number of connections. While nothing queues,
 * the period is 0, and so are the intervals of the threads that follow it. See
 * journal/decisions/store/clocked-connection.md.
 *
 * <p>Each shard that the node leads has its own period, and a connection gets the shortest of those
 * that it uses. Sets of shards are bit masks.
 */
public final class FrameClock {
  static final long UPDATE_INTERVAL_NANOS = 20_000_000;

  /** A connection uses the shards to which it has sent a message in its last two such intervals. */
  private static final long ACTIVITY_INTERVAL_NANOS = 1_000_000_000;

  /** A period has between this many slots and twice as many. */
  private static final int MIN_SLOTS_PER_PERIOD = 4;

  private final LongSupplier nanoClock;
  private final AtomicReferenceArray<@Nullable ShardPace> paces =
      new AtomicReferenceArray<>(Frame.MAX_SHARD_COUNT);

  /** For the connections that use no shard which this node leads. */
  private final ShardPace defaultPace;

  private final LongAdder sentCount = new LongAdder();
  private final LongAdder receivedCount = new LongAdder();
  private volatile @Nullable Timer periods;

  /** The round trips of the received frames, without the time in the worker. */
  private volatile @Nullable Timer roundTrips;

  private volatile long updateNanos;
  private volatile long activityStartNanos;
  private volatile long ledShards;
  private volatile long congestedShards;
  private volatile long stalledShards;
  private volatile long slotNanos = 1;

  public FrameClock(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    defaultPace = new ShardPace(nanoClock, Runnable::run, () -> false);
    updateNanos = nanoClock.getAsLong();
    activityStartNanos = updateNanos;
  }

  /**
   * {@code sequencer} runs a task after the workers' messages that wait for the shard. Its delay
   * counts only while {@code isLeading}.
   */
  public void addSequencer(int shardId, Executor sequencer, BooleanSupplier isLeading) {
    paces.set(shardId, new ShardPace(nanoClock, sequencer, isLeading));
  }

  /** Returns the longest period. */
  public long getPeriodNanos() {
    long periodNanos = defaultPace.getPeriodNanos();
    for (long shards = ledShards; shards != 0; shards &= shards - 1) {
      periodNanos = Math.max(periodNanos, getFirstPace(shards).getPeriodNanos());
    }
    return periodNanos;
  }

  /** Returns the level of a shard that this node leads. */
  public QueueLevel getQueueLevel(int shardId) {
    ShardPace pace = paces.get(shardId);
    if (pace == null || pace.getQueueLevel() == QueueLevel.SHORT) {
      return QueueLevel.SHORT;
    }
    // Work that has yielded may be the only reason for frames, which otherwise cause the updates.
    updatePeriods(nanoClock.getAsLong());
    return pace.getQueueLevel();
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

  /** Returns the pace of the lowest of {@code shards}, or the default one if there is none. */
  private ShardPace getFirstPace(long shards) {
    return shards == 0
        ? defaultPace
        : requireNonNull(paces.get(Long.numberOfTrailingZeros(shards)));
  }

  private synchronized void updatePeriods(long nowNanos) {
    long elapsedNanos = nowNanos - updateNanos;
    if (elapsedNanos < UPDATE_INTERVAL_NANOS) {
      return;
    }
    updateNanos = nowNanos;
    boolean endsInterval = nowNanos - activityStartNanos >= ACTIVITY_INTERVAL_NANOS;
    defaultPace.updatePeriod(nowNanos, elapsedNanos);
    long led = 0;
    long congested = 0;
    long stalled = 0;
    long minPeriodNanos = Long.MAX_VALUE;
    for (int shardId = 0; shardId < paces.length(); shardId++) {
      ShardPace pace = paces.get(shardId);
      if (pace != null) {
        if (endsInterval) {
          pace.endActivityInterval();
        }
        pace.updatePeriod(nowNanos, elapsedNanos);
        led |= pace.isLed() ? 1L << shardId : 0;
        congested |= pace.isCongested() ? 1L << shardId : 0;
        stalled |= pace.isStalled() ? 1L << shardId : 0;
        if (pace.isLed()) {
          minPeriodNanos = Math.min(minPeriodNanos, pace.getPeriodNanos());
        }
      }
    }
    slotNanos = led == 0 ? 1 : Long.highestOneBit(1 + minPeriodNanos / MIN_SLOTS_PER_PERIOD);
    ledShards = led;
    congestedShards = congested;
    stalledShards = stalled;
    activityStartNanos = endsInterval ? nowNanos : activityStartNanos;
  }

  /** One connection's use of the clock. It belongs to the connection's loop. */
  final class Client {
    private long intervalStartNanos;
    private long currentShards;
    private long previousShards;
    private long everUsedShards;
    private double meanFrameBytes;

    void countMessage(int groupId) {
      if (groupId < 0 || groupId >= paces.length()) {
        return;
      }
      if (intervalStartNanos != activityStartNanos) {
        intervalStartNanos = activityStartNanos;
        previousShards = currentShards;
        currentShards = 0;
      }
      long shard = 1L << groupId;
      ShardPace pace = (currentShards & shard) == 0 ? paces.get(groupId) : null;
      if (pace != null) {
        currentShards |= shard;
        everUsedShards |= shard;
        pace.countActiveConnection();
      }
    }

    /** {@code minRoundTripNanos} is the least round trip of the connection. */
    void countReceivedFrame(long roundTripNanos, long minRoundTripNanos) {
      receivedCount.increment();
      // The worker's clock measures a part of it, so a short one can be negative.
      recordDuration(roundTrips, Math.max(0, roundTripNanos));
      long shards = getUsedShards();
      do {
        getFirstPace(shards).countRoundTrip(roundTripNanos - minRoundTripNanos);
        shards &= shards - 1;
      } while (shards != 0);
    }

    /** Returns the period that follows the frame. */
    long countSentFrame(long nowNanos) {
      if (nowNanos - updateNanos >= UPDATE_INTERVAL_NANOS) {
        updatePeriods(nowNanos);
      }
      long periodNanos = Long.MAX_VALUE;
      long shards = getUsedShards();
      do {
        ShardPace pace = getFirstPace(shards);
        pace.countSentFrame();
        periodNanos = Math.min(periodNanos, pace.getPeriodNanos());
        shards &= shards - 1;
      } while (shards != 0);
      sentCount.increment();
      recordDuration(periods, periodNanos);
      return periodNanos;
    }

    /**
     * Returns the part of {@code periodNanos} that follows an exchange of {@code byteCount} bytes.
     * The total wait of all messages is least, for a given number of frames, if each connection's
     * period is inversely proportional to the size of its frames.
     */
    long shortenPeriod(long periodNanos, long byteCount) {
      meanFrameBytes += (byteCount - meanFrameBytes) / ShardPace.SMOOTHING_DIVISOR;
      long shortenedNanos = 0;
      long shards = getUsedShards();
      do {
        ShardPace pace = getFirstPace(shards);
        pace.countBytes(byteCount);
        shortenedNanos = Math.max(shortenedNanos, pace.shortenPeriod(periodNanos, meanFrameBytes));
        shards &= shards - 1;
      } while (shards != 0);
      return shortenedNanos;
    }

    /**
     * Returns the interval at which a socket thread reads all its sockets and sends the frames that
     * are due. It is a power of two, so that the slots of different periods coincide.
     */
    long getSlotNanos() {
      return slotNanos;
    }

    /** Returns false if every shard that the connection uses is stalled. */
    boolean hasPermit() {
      long shards = getUsedShards();
      return shards == 0 || (shards & ~stalledShards) != 0;
    }

    long getCongestedShards() {
      return congestedShards & everUsedShards;
    }

    long getStalledShards() {
      return stalledShards & everUsedShards;
    }

    private long getUsedShards() {
      return (currentShards | previousShards) & ledShards;
    }
  }
}
