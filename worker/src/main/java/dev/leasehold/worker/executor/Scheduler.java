package dev.leasehold.worker.executor;

import dev.leasehold.transport.EventLoop;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Shares the executor's thread among activations.
 *
 * <p>Activations with inputs and activations with a due tick, timer or load wait in two round-robin
 * queues, which alternate, so that neither kind of work starves the other. Work runs in slices.
 * After each, the executor sends what has accumulated and the loop reads its connections.
 */
final class Scheduler {
  private static final long SLICE_NANOS = 1_000_000;

  /** Ends a slice under a simulated clock, which stands still while turns run. */
  private static final int MAX_VISITS_PER_SLICE = 256;

  /** What the scheduler runs. */
  interface Tasks {
    void runInputs(Activation activation);

    void runScheduledWork(Activation activation);
  }

  private final EventLoop loop;
  private final TurnClock clock;
  private final TimerWheel wheel = new TimerWheel();
  private final ArrayDeque<Activation> inputQueue = new ArrayDeque<>();
  private final ArrayDeque<Activation> wakeQueue = new ArrayDeque<>();
  private final Runnable slice = this::runSlice;
  private @Nullable Tasks tasks;
  private Runnable onSliceEnd = () -> {};
  private boolean isSliceRequested;
  private long sliceEndNanos;
  private long alarmTimeMillis = TimerWheel.NEVER;
  private long busyNanos;

  Scheduler(EventLoop loop, TurnClock clock) {
    this.loop = loop;
    this.clock = clock;
  }

  void start(Tasks tasks, Runnable onSliceEnd) {
    this.tasks = tasks;
    this.onSliceEnd = onSliceEnd;
  }

  void stop() {
    tasks = null;
  }

  void scheduleInputs(Activation activation) {
    if (!activation.isInInputQueue) {
      activation.isInInputQueue = true;
      inputQueue.addLast(activation);
      requestSlice();
    }
  }

  void wakeNow(Activation activation) {
    if (!activation.isInWakeQueue) {
      activation.isInWakeQueue = true;
      wakeQueue.addLast(activation);
      requestSlice();
    }
  }

  /** Callable only during a slice. */
  void wakeAfter(Activation activation, long delayMillis) {
    if (delayMillis <= 0) {
      wakeNow(activation);
    } else {
      wheel.add(activation, clock.getUptimeMillis(), delayMillis);
    }
  }

  void requestSlice() {
    if (!isSliceRequested) {
      isSliceRequested = true;
      loop.execute(slice);
    }
  }

  boolean isSliceOver() {
    return clock.getNanoTime() - sliceEndNanos >= 0;
  }

  /** Returns the total time spent in slices. */
  long getBusyNanos() {
    return busyNanos;
  }

  private void runSlice() {
    Tasks current = tasks;
    if (current == null) {
      return;
    }
    clock.refresh();
    long startNanos = clock.getNanoTime();
    sliceEndNanos = startNanos + SLICE_NANOS;
    wheel.advanceTo(clock.getUptimeMillis(), this::wakeNow);
    for (int count = 0; count < MAX_VISITS_PER_SLICE && hasWork() && !isSliceOver(); count++) {
      Activation withInput = inputQueue.pollFirst();
      if (withInput != null) {
        withInput.isInInputQueue = false;
        current.runInputs(withInput);
      }
      Activation woken = wakeQueue.pollFirst();
      if (woken != null) {
        woken.isInWakeQueue = false;
        current.runScheduledWork(woken);
      }
    }
    onSliceEnd.run();
    clock.refresh();
    busyNanos += clock.getNanoTime() - startNanos;
    isSliceRequested = hasWork();
    if (isSliceRequested) {
      // Netty runs a task that resubmits itself for up to 1 s without polling its sockets.
      loop.schedule(0, slice);
    } else {
      setAlarm();
    }
  }

  private boolean hasWork() {
    return !inputQueue.isEmpty() || !wakeQueue.isEmpty();
  }

  private void setAlarm() {
    long timeMillis = wheel.getNextTimeMillis();
    if (timeMillis < alarmTimeMillis) {
      alarmTimeMillis = timeMillis;
      loop.schedule(
          Math.max(0, timeMillis - clock.getUptimeMillis()) * TurnClock.NANOS_PER_MILLI,
          () -> {
            if (alarmTimeMillis == timeMillis) {
              alarmTimeMillis = TimerWheel.NEVER;
              requestSlice();
            }
          });
    }
  }
}
