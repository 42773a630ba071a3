package dev.leasehold.transport.netty;

import dev.leasehold.transport.Pacer;
import dev.leasehold.transport.Tuning;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Properties;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.locks.LockSupport;

/**
 * A Netty loop that polls while it is busy, as a network driver does.
 *
 * <p>A wake-up costs its sender an interrupt, and the woken thread often starts on another core,
 * with cold caches. Once events arrive faster than one per interval, the loop therefore stops
 * waiting for them. Between polls it sleeps where neither sockets nor tasks wake it, or spins. See
 * journal/wake-up-pacing.md.
 */
final class PacedIoLoop extends SingleThreadIoEventLoop {
  /** A loop that was idle can be woken this often at once, so a lone chain of calls never waits. */
  private static final int BURST_WAKE_UP_COUNT = 64;

  private final long wakeUpIntervalNanos;
  private final Pacer pacer;
  private int kind = -1;

  PacedIoLoop(ThreadFactory threads, IoHandlerFactory ioHandlers, long wakeUpIntervalNanos) {
    super(null, threads, ioHandlers);
    this.wakeUpIntervalNanos = wakeUpIntervalNanos;
    pacer = new Pacer(wakeUpIntervalNanos, BURST_WAKE_UP_COUNT, System.nanoTime());
  }

  @Override
  protected int runIo() {
    if (wakeUpIntervalNanos == 0 || hasTasks() || hasScheduledTasks()) {
      return super.runIo();
    }
    long intervalNanos = getTunedNanos();
    pacer.setIntervalNanos(intervalNanos);
    long nowNanos = System.nanoTime();
    if (kind == 1) {
      spin(nowNanos, intervalNanos);
      int count = super.runIo();
      idleNanos += (Math.min(System.nanoTime() - nowNanos, 2 * intervalNanos) - idleNanos) / 64;
      return count;
    }
    long delayNanos = pacer.getDelayNanos(nowNanos);
    long timerDelayNanos = nextScheduledTaskNano();
    if (timerDelayNanos >= 0 && timerDelayNanos < delayNanos) {
      LockSupport.parkNanos(timerDelayNanos);
      return super.runIo();
    }
    boolean isPolling = Tuning.polls == 1 && meanEventCount > 1.5;
    if (isPolling) {
      LockSupport.parkNanos(lastPollNanos + intervalNanos - nowNanos);
      lastPollNanos = System.nanoTime();
      int taskCount = pendingTasks();
      lazyExecute(() -> {});
      int readyCount = super.runIo();
      meanEventCount += (Math.min(4, taskCount + readyCount) - meanEventCount) / 32;
      return readyCount;
    }
    pacer.countBatch(nowNanos);
    if (delayNanos <= 0) {
      return super.runIo();
    }
    LockSupport.parkNanos(delayNanos);
    int taskCount = pendingTasks();
    int readyCount = super.runIo();
    meanEventCount += (Math.min(4, taskCount + readyCount) - meanEventCount) / 32;
    pacer.recordWait(taskCount + readyCount, System.nanoTime());
    return readyCount;
  }

  private long idleNanos;
  private long lastPollNanos;
  private double meanEventCount;

  private void spin(long startNanos, long maxNanos) {
    while (idleNanos < maxNanos / 2
        && !hasTasks()
        && !hasScheduledTasks()
        && System.nanoTime() - startNanos < maxNanos) {
      Thread.onSpinWait();
    }
  }

  private long getTunedNanos() {
    if (kind < 0) {
      String name = Thread.currentThread().getName();
      kind =
          name.startsWith("executor")
              ? 0
              : name.startsWith("store-group") ? 1 : name.startsWith("store-clients") ? 2 : 3;
    }
    return kind == 0
        ? Tuning.executorNanos
        : kind == 1 ? Tuning.groupNanos : kind == 2 ? Tuning.socketNanos : Tuning.gatewayNanos;
  }

  static {
    String file = System.getProperty("leasehold.tuningFile");
    if (file != null) {
      Thread.ofPlatform().daemon().name("tuning").start(() -> reloadForever(Path.of(file)));
    }
  }

  private static void reloadForever(Path file) {
    while (true) {
      try (var input = Files.newInputStream(file)) {
        Properties values = new Properties();
        values.load(input);
        for (String name : values.stringPropertyNames()) {
          Tuning.class.getField(name).setLong(null, Long.parseLong(values.getProperty(name)));
        }
        Thread.sleep(500);
      } catch (Exception error) {
        throw new IllegalStateException(error);
      }
    }
  }
}
