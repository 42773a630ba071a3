package dev.leasehold.testkit.simulation;

import dev.leasehold.transport.EventLoop;
import java.util.ArrayDeque;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * One event loop of a process. Simulated code takes no time, unless its thread has a turn cost:
 * then the thread's clock runs ahead during a task, and later tasks wait until time has caught up.
 */
final class SimulatedThread implements EventLoop {
  final SimulatedProcess process;

  private final ArrayDeque<WaitingTask> waitingTasks = new ArrayDeque<>();
  private Runnable stepListener = () -> {};
  private Runnable clockListener = () -> {};
  private long turnCostNanos;
  private long busyUntilNanos;

  private record WaitingTask(Runnable task, long arrivalNanos) {}

  SimulatedThread(SimulatedProcess process) {
    this.process = process;
    busyUntilNanos = process.getNanoTime();
  }

  /** Runs {@code listener} after every task. */
  void setStepListener(Runnable listener) {
    stepListener = listener;
  }

  /**
   * Runs {@code listener} before each reading of the monotonic clock, to inject a fault inside a
   * task.
   */
  void setClockListener(Runnable listener) {
    clockListener = listener;
  }

  /** Makes the running task take {@code durationNanos} longer. */
  void stallTask(long durationNanos) {
    busyUntilNanos = getNanoTime() + durationNanos;
  }

  /** Charges {@code costNanos} for each reading of the wall clock, of which every turn has one. */
  void setTurnCostNanos(long costNanos) {
    turnCostNanos = costNanos;
  }

  /** Runs {@code task} now, or when the process has resumed and this thread is idle. */
  void runTask(Runnable task) {
    process.runTask(
        () -> {
          waitingTasks.add(new WaitingTask(task, process.getNanoTime()));
          if (waitingTasks.size() == 1) {
            runWaitingTasks();
          }
        });
  }

  @Override
  public void execute(Runnable task) {
    process.execute(() -> runTask(task));
  }

  @Override
  public Cancellable schedule(long delayNanos, Runnable task) {
    AtomicBoolean isCancelled = new AtomicBoolean();
    process.schedule(
        getBusyNanos() + delayNanos,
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
    clockListener.run();
    return process.getNanoTime() + getBusyNanos();
  }

  @Override
  public long getTimeMillis() {
    long timeMillis = process.getTimeMillisAfter(getBusyNanos());
    stallTask(turnCostNanos);
    return timeMillis;
  }

  @Override
  public long getInputDelayNanos() {
    return process.getNanoTime() - waitingTasks.getFirst().arrivalNanos();
  }

  private long getBusyNanos() {
    return Math.max(0, busyUntilNanos - process.getNanoTime());
  }

  private void runWaitingTasks() {
    while (!waitingTasks.isEmpty()) {
      if (getBusyNanos() > 0) {
        process.schedule(getBusyNanos(), this::runWaitingTasks);
        return;
      }
      try {
        waitingTasks.getFirst().task().run();
      } finally {
        waitingTasks.removeFirst();
      }
      stepListener.run();
    }
  }
}
