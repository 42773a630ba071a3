package dev.leasehold.store.warmup;

import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.netty.NettyEventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JIT compile the code of a leader, an election and a failover before the node needs it. A
 * follower never runs that code, and would otherwise interpret it when the load is highest. It runs
 * a {@link WarmUpCluster} once, when the node's shards have become busy. See
 * journal/decisions/store/leader-warm-up.md.
 */
public final class LeaderWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderWarmUp.class);

  /** What the thread with this prefix logs is about the synthetic cluster. */
  public static final String THREAD_NAME = "store-warm-up";

  /** Every method that runs once per entry then exceeds the threshold of the C2 compiler. */
  static final int STEP_COUNT = 8 * WarmUpCluster.STEPS_PER_TERM;

  /** Interpreted code keeps up with a lower rate. */
  private static final long MIN_RECORDS_PER_SECOND = 5_000;

  /** Until then, the compiler is busy with the code that the load itself needs. */
  private static final int MIN_BUSY_SECONDS = 5;

  /** The synthetic cluster takes about 50 MiB. */
  private static final long MIN_HEAP_BYTES = 900 << 20;

  private final EventLoop timerLoop;
  private final LongSupplier recordCounter;
  private final IntSupplier shardCounter;
  private final Supplier<MeterRegistry> registryFactory;
  private final Consumer<Boolean> coldListener;

  /**
   * @param recordCounter returns the number of records that the node has applied
   * @param registryFactory returns an unused registry of the same class as the node's
   * @param coldListener learns whether the node is busy, and the warm-up has yet to end
   */
  public LeaderWarmUp(
      EventLoop timerLoop,
      LongSupplier recordCounter,
      IntSupplier shardCounter,
      Supplier<MeterRegistry> registryFactory,
      Consumer<Boolean> coldListener) {
    this.coldListener = coldListener;
    this.timerLoop = timerLoop;
    this.recordCounter = recordCounter;
    this.shardCounter = shardCounter;
    this.registryFactory = registryFactory;
  }

  public void startWhenBusy() {
    if (Runtime.getRuntime().maxMemory() >= MIN_HEAP_BYTES) {
      checkLoad(0, 0);
    }
  }

  private void checkLoad(long previousCount, int busySeconds) {
    long count = recordCounter.getAsLong();
    if (busySeconds < MIN_BUSY_SECONDS) {
      boolean isBusy = count - previousCount >= MIN_RECORDS_PER_SECOND;
      coldListener.accept(isBusy);
      timerLoop.schedule(1_000_000_000L, () -> checkLoad(count, isBusy ? busySeconds + 1 : 0));
      return;
    }
    // Two shards take every path between shards.
    var _ =
        runCluster(Math.min(2, shardCounter.getAsInt()), STEP_COUNT, registryFactory)
            .whenCompleteAsync(
                (_, error) -> {
                  coldListener.accept(false);
                  if (error == null) {
                    LOGGER.info("The leader's code is warmed up");
                  } else {
                    LOGGER.warn("Cannot warm up the leader's code", error);
                  }
                },
                timerLoop);
  }

  /** Runs a cluster for {@code stepCount} steps, on a thread of its own, and then closes it. */
  static CompletableFuture<WarmUpCluster> runCluster(
      int shardCount, int stepCount, Supplier<MeterRegistry> registryFactory) {
    CompletableFuture<WarmUpCluster> result = new CompletableFuture<>();
    NettyEventLoop loop = new NettyEventLoop(THREAD_NAME, result::completeExceptionally);
    loop.execute(
        () ->
            runSteps(
                loop,
                new WarmUpCluster(loop, shardCount, registryFactory.get()),
                stepCount,
                result));
    return result.whenComplete((_, _) -> loop.close());
  }

  private static void runSteps(
      EventLoop loop,
      WarmUpCluster cluster,
      int stepCount,
      CompletableFuture<WarmUpCluster> result) {
    if (cluster.getStepCount() == stepCount) {
      cluster.close();
      result.complete(cluster);
    } else {
      cluster.runStep();
      loop.schedule(WarmUpCluster.STEP_NANOS, () -> runSteps(loop, cluster, stepCount, result));
    }
  }
}
