package dev.leasehold.transport.netty;

import dev.leasehold.transport.EventLoop;
import io.netty.channel.Channel;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A daemon thread that runs tasks and socket I/O. Tasks submitted after it has stopped are dropped.
 */
public final class NettyEventLoop implements EventLoop, AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyEventLoop.class);

  private final PacedIoLoop loop;
  private final Consumer<Throwable> errorHandler;

  /** Creates a loop that logs the exceptions of its tasks and continues. */
  public NettyEventLoop(String threadName) {
    this(threadName, Duration.ZERO);
  }

  /**
   * As {@link #NettyEventLoop(String)}; it follows {@link #suggestWakeUpInterval} up to a limit.
   */
  public NettyEventLoop(String threadName, Duration maxWakeUpInterval) {
    this(
        threadName,
        maxWakeUpInterval,
        0,
        error -> LOGGER.error("Uncaught exception on loop {}", threadName, error));
  }

  /** Creates a loop that passes the exceptions of tasks and listeners to {@code errorHandler}. */
  public NettyEventLoop(String threadName, Consumer<Throwable> errorHandler) {
    this(threadName, Duration.ZERO, 0, errorHandler);
  }

  /** A {@code stackBytes} of 0 selects the JVM's default. */
  public NettyEventLoop(
      String threadName,
      Duration maxWakeUpInterval,
      long stackBytes,
      Consumer<Throwable> errorHandler) {
    this.errorHandler = errorHandler;
    this.loop =
        new PacedIoLoop(
            new DefaultThreadFactory(threadName, true) {
              @Override
              protected Thread newThread(Runnable task, String name) {
                return new FastThreadLocalThread(threadGroup, task, name, stackBytes);
              }
            },
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory(),
            maxWakeUpInterval.toNanos());
  }

  public static Class<? extends ServerChannel> getServerChannelClass() {
    return Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class;
  }

  public static Class<? extends Channel> getSocketChannelClass() {
    return Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class;
  }

  /** Returns the underlying loop, on which other Netty channels may be registered. */
  public io.netty.channel.EventLoop getNettyLoop() {
    return loop;
  }

  @Override
  public void execute(Runnable task) {
    try {
      loop.execute(() -> runTask(task));
    } catch (RejectedExecutionException error) {
      LOGGER.trace("Dropped a task because the loop has stopped", error);
    }
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    try {
      Future<?> future = loop.schedule(() -> runTask(task), delayNanos, TimeUnit.NANOSECONDS);
      return () -> future.cancel(false);
    } catch (RejectedExecutionException error) {
      return () -> {};
    }
  }

  @Override
  public long getNanoTime() {
    return System.nanoTime();
  }

  @Override
  public long getInputDelayNanos() {
    return loop.getInputDelayNanos();
  }

  @Override
  public void suggestWakeUpInterval(long intervalNanos) {
    loop.setWakeUpInterval(intervalNanos);
  }

  @Override
  public long getTimeMillis() {
    return System.currentTimeMillis();
  }

  /**
   * Runs the queued tasks and closes the loop's connections. Other threads wait up to 5 s for that.
   */
  @Override
  public void close() {
    var termination = loop.shutdownGracefully(0, 2, TimeUnit.SECONDS);
    if (!loop.inEventLoop()) {
      termination.awaitUninterruptibly(5, TimeUnit.SECONDS);
    }
  }

  void reportError(Throwable error) {
    errorHandler.accept(error);
  }

  void runTask(Runnable task) {
    try {
      task.run();
    } catch (Throwable error) {
      reportError(error);
    }
  }
}
