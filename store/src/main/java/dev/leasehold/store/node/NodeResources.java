package dev.leasehold.store.node;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.shard.Frame;
import dev.leasehold.store.storage.DatabaseOptions;
import dev.leasehold.transport.netty.NettyEventLoop;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The threads and caches that a store node's replicas share. */
public final class NodeResources implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeResources.class);

  /** This many parse and encode more than a sequencer can apply. */
  private static final int CLIENT_LOOPS_PER_SHARD = 6;

  /** A wake-up that is this rare costs little beside the frames that it handles. */
  private static final Duration MAX_CLIENT_WAKE_UP_INTERVAL = Duration.ofMillis(5);

  private static final int SEQUENCER_NICE_VALUE = -10;

  private final DatabaseOptions databaseOptions = new DatabaseOptions();
  private final NettyEventLoop peerLoop;
  private final NettyEventLoop leaseLoop;
  private final NettyEventLoop controlLoop;
  private final List<NettyEventLoop> clientLoops;
  private final LoopPool channelLoops;
  private final LoopPool groupLoops;
  private final ThreadPoolExecutor blockingExecutor;
  private final ThreadPoolExecutor readExecutor;

  /** Loops that start when a shard first needs them, at the sequencer's priority. */
  private static final class LoopPool {
    private final int maxCount;
    private final IntFunction<NettyEventLoop> factory;
    private final List<NettyEventLoop> loops = new ArrayList<>();
    private final Map<Integer, NettyEventLoop> loopsByGroup = new HashMap<>();

    LoopPool(int maxCount, IntFunction<NettyEventLoop> factory) {
      this.maxCount = maxCount;
      this.factory = factory;
    }

    synchronized NettyEventLoop getLoop(int groupId) {
      if (!loopsByGroup.containsKey(groupId)) {
        if (loops.size() < maxCount) {
          loops.add(factory.apply(loops.size()));
          loops.getLast().execute(NodeResources::raisePriority);
        }
        loopsByGroup.put(groupId, loops.get(loopsByGroup.size() % maxCount));
      }
      return requireNonNull(loopsByGroup.get(groupId));
    }

    synchronized List<NettyEventLoop> listLoops() {
      return List.copyOf(loops);
    }
  }

  public NodeResources(int shardCount, Consumer<Throwable> fatalErrorHandler) {
    int processorCount = Runtime.getRuntime().availableProcessors();
    Consumer<Throwable> errorHandler =
        error -> {
          if (error instanceof UncheckedIOException) {
            // The storage view has reported the error to its replica, which restarts.
            LOGGER.warn("A storage read failed: {}", error.getMessage());
          } else {
            fatalErrorHandler.accept(error);
          }
        };
    Consumer<Throwable> clientErrorHandler =
        error -> {
          if (error instanceof RuntimeException) {
            // These loops change no replicated state, and the transport has closed the connection.
            LOGGER.error("A client's connection failed", error);
          } else {
            fatalErrorHandler.accept(error);
          }
        };
    peerLoop = new NettyEventLoop("store-peers", fatalErrorHandler);
    leaseLoop = new NettyEventLoop("store-leases", clientErrorHandler);
    groupLoops =
        new LoopPool(
            processorCount, index -> new NettyEventLoop("store-group-" + index, errorHandler));
    controlLoop = new NettyEventLoop("store-control", errorHandler);
    clientLoops =
        IntStream.range(0, Math.clamp(processorCount / 2, 1, CLIENT_LOOPS_PER_SHARD * shardCount))
            .mapToObj(
                index ->
                    new NettyEventLoop(
                        "store-clients-" + index,
                        MAX_CLIENT_WAKE_UP_INTERVAL,
                        /* stackBytes= */ 0,
                        clientErrorHandler))
            .toList();
    // Every message to another shard waits for one of these threads, as it does for the sequencer.
    channelLoops =
        new LoopPool(
            Math.max(1, processorCount / 4),
            index -> new NettyEventLoop("store-channels-" + index, clientErrorHandler));
    blockingExecutor =
        new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            30,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            withNormalPriority(Thread.ofPlatform().name("store-blocking-", 0).daemon().factory()),
            new ThreadPoolExecutor.DiscardPolicy());

    int readerCount = Math.clamp(processorCount / 2, 2, 8);
    readExecutor =
        new ThreadPoolExecutor(
            readerCount,
            readerCount,
            0,
            TimeUnit.SECONDS,
            new LinkedBlockingQueue<>(),
            withNormalPriority(
                Thread.ofPlatform()
                    .name("store-reader-", 0)
                    .daemon()
                    .uncaughtExceptionHandler((_, error) -> errorHandler.accept(error))
                    .factory()),
            new ThreadPoolExecutor.DiscardPolicy());
  }

  /** On a busy machine, the threads that a sequencer wakes would take a third of its time. */
  private static void raisePriority() {
    if (!ThreadPriority.trySetNiceValue(SEQUENCER_NICE_VALUE)) {
      LOGGER.info(
          "The sequencer runs at normal priority; the process may not set nice value {}",
          SEQUENCER_NICE_VALUE);
    }
  }

  /** A thread would otherwise inherit the priority of the sequencer that starts it. */
  private static ThreadFactory withNormalPriority(ThreadFactory factory) {
    return task ->
        factory.newThread(
            () -> {
              ThreadPriority.trySetNiceValue(0);
              task.run();
            });
  }

  DatabaseOptions getDatabaseOptions() {
    return databaseOptions;
  }

  public Executor getBlockingExecutor() {
    return blockingExecutor;
  }

  /** Returns the loop for Raft traffic, which no state machine can delay. */
  public NettyEventLoop getPeerLoop() {
    return peerLoop;
  }

  /**
   * Returns the loop for workers' pings and lease renewals, so that a busy leader does not appear
   * unreachable.
   */
  public NettyEventLoop getLeaseLoop() {
    return leaseLoop;
  }

  public List<NettyEventLoop> getClientLoops() {
    return clientLoops;
  }

  /** Returns the loop for the sockets from a group's leader to the other groups. */
  public NettyEventLoop getChannelLoop(int groupId) {
    return channelLoops.getLoop(groupId);
  }

  public NettyEventLoop getGroupLoop(int groupId) {
    return groupId == Frame.CONTROL_GROUP_ID ? controlLoop : groupLoops.getLoop(groupId);
  }

  /** Returns the executor for the state machines' bulk reads. */
  public Executor getReadExecutor() {
    return readExecutor;
  }

  @Override
  public void close() {
    clientLoops.forEach(NettyEventLoop::close);
    channelLoops.listLoops().forEach(NettyEventLoop::close);
    peerLoop.close();
    leaseLoop.close();
    controlLoop.close();
    groupLoops.listLoops().forEach(NettyEventLoop::close);
    readExecutor.close();
    blockingExecutor.shutdown();
    databaseOptions.close();
  }
}
