package dev.leasehold.testkit.simulation;

import dev.leasehold.transport.EventLoop;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One incarnation of a node. It can be paused or killed, and is the event loop of everything in it
 * that has no {@link SimulatedThread}.
 */
final class SimulatedProcess implements EventLoop {
  /** The wall-clock time at the start of every simulation. */
  static final long START_TIME_MILLIS = 1_800_000_000_000L;

  private static final long TASK_DELAY_NANOS = 20_000;

  final String name;
  final MeterRegistry meters = new SimpleMeterRegistry();
  private final Scheduler scheduler;
  private final long nanoTimeOrigin;
  private final ArrayDeque<Runnable> deferredTasks = new ArrayDeque<>();
  private long clockOffsetMillis;
  private boolean isPaused;
  private double pausedShare;
  private long pausedShareNanos;
  private boolean isKilled;
  private boolean isOnReaderThread;
  private long blockingReadCount;

  SimulatedProcess(String name, Scheduler scheduler, long nanoTimeOrigin) {
    this.name = name;
    this.scheduler = scheduler;
    this.nanoTimeOrigin = nanoTimeOrigin;
  }

  boolean isKilled() {
    return isKilled;
  }

  boolean isRunning() {
    return !isKilled && !isPaused;
  }

  void kill() {
    isKilled = true;
    deferredTasks.clear();
  }

  /** Returns the share of about the last second in which the process was paused. */
  int getStallPermille() {
    updatePausedShare();
    return (int) (1000 * pausedShare);
  }

  private void updatePausedShare() {
    double weight =
        1 - Math.exp((double) (pausedShareNanos - scheduler.getNanoTime()) / Scheduler.SECOND);
    pausedShare += ((isPaused ? 1 : 0) - pausedShare) * weight;
    pausedShareNanos = scheduler.getNanoTime();
  }

  void pause() {
    updatePausedShare();
    isPaused = true;
  }

  void setClockOffsetMillis(long offsetMillis) {
    clockOffsetMillis = offsetMillis;
  }

  void resume() {
    updatePausedShare();
    isPaused = false;
    while (!deferredTasks.isEmpty()) {
      deferredTasks.remove().run();
    }
  }

  void runOnReaderThread(Runnable task) {
    isOnReaderThread = true;
    try {
      task.run();
    } finally {
      isOnReaderThread = false;
    }
  }

  void countStorageRead() {
    blockingReadCount += isOnReaderThread ? 0 : 1;
  }

  /** Returns the number of storage reads on sequencers and socket threads. */
  long getBlockingReadCount() {
    return blockingReadCount;
  }

  /** Runs {@code task} now, or when the process resumes. */
  void runTask(Runnable task) {
    if (isRunning()) {
      task.run();
    } else if (!isKilled) {
      deferredTasks.add(task);
    }
  }

  @Override
  public void execute(Runnable task) {
    scheduler.schedule(TASK_DELAY_NANOS, () -> runTask(task));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    AtomicBoolean isCancelled = new AtomicBoolean();
    scheduler.schedule(
        Math.max(delayNanos, TASK_DELAY_NANOS),
        () ->
            runTask(
                () -> {
                  if (!isCancelled.get()) {
                    task.run();
                  }
                }));
    return () -> isCancelled.set(true);
  }

  @Override
  public long getNanoTime() {
    return nanoTimeOrigin + scheduler.getNanoTime();
  }

  @Override
  public long getTimeMillis() {
    return getTimeMillisAfter(0);
  }

  long getTimeMillisAfter(long delayNanos) {
    return START_TIME_MILLIS
        + clockOffsetMillis
        + (scheduler.getNanoTime() + delayNanos) / Scheduler.MILLISECOND;
  }
}
