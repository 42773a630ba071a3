package dev.leasehold.worker.executor;

import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Pacer;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Shares the executor's thread among activations.
 *
 * <p>Activations wait in four round-robin queues. Those whose only inputs are clients' commands
 * yield to those with messages, so that work that has begun finishes first. Those that are loading,
 * or have a handler or exchange to resume, get as much time as those with inputs. Those with inputs
 * come before those with a due tick or timer, because a tick begins more work and can catch up
 * later. Once ticks have waited too long, ticks and inputs get equal time. See
 * journal/executor-scheduling.md.
 *
 * <p>Work runs in slices. Between them, the executor sends what has accumulated and the loop reads
 * its connections.
 */
final class Scheduler {
  private static final long SLICE_NANOS = 1_000_000;

  /** Ends a slice under a simulated clock, which stands still while turns run. */
  private static final int MAX_VISITS_PER_SLICE = 256;

  private static final int VISITS_PER_COMMAND_VISIT = 8;
  private static final int INPUT_TO_WAKE_TIME_RATIO = 6;
  private static final long MAX_WAKE_DELAY_NANOS = 1_000_000_000L;

  /** Without credit, an object still ticks this often, so it never counts as stopped. */
  private static final long MAX_CREDIT_WAIT_NANOS = 8_000_000_000L;

  private static final long ALARM_INTERVAL_NANOS = 8_000_000;
  private static final int BURST_ALARM_COUNT = 16;

  /** What the scheduler runs. */
  interface Tasks {
    void runInputs(Activation activation);

    void runScheduledWork(Activation activation);
  }

  private final EventLoop loop;
  private final TurnClock clock;

  /** Lets the ticks of a busy executor share the batches that answer deliveries. */
  private final Pacer alarms;

  private final TimerWheel wheel = new TimerWheel();
  private final RunQueue inputQueue = new RunQueue();
  private final RunQueue commandQueue = new RunQueue();
  private final RunQueue wakeQueue = new RunQueue();
  private final RunQueue resumeQueue = new RunQueue();
  private final Runnable slice = this::runSlice;
  private @Nullable Tasks tasks;
  private Runnable flushOutput = () -> {};

  /**
   * Whether ticks and timers may run. Overdue ones would otherwise flood a store that is behind.
   */
  private BooleanSupplier hasTickCredit = () -> true;

  private boolean isSliceRequested;
  private long sliceEndNanos;
  private long alarmTimeMillis = TimerWheel.NEVER;
  private int inputVisitCount;
  private long wakeCreditNanos;
  private long resumeCreditNanos;

  private long busySinceNanos;
  private long busyNanos;

  Scheduler(EventLoop loop, TurnClock clock) {
    this.loop = loop;
    this.clock = clock;
    alarms = new Pacer(ALARM_INTERVAL_NANOS, BURST_ALARM_COUNT, loop.getNanoTime());
  }

  void start(Tasks tasks, Runnable flushOutput, BooleanSupplier hasTickCredit) {
    this.hasTickCredit = hasTickCredit;
    this.tasks = tasks;
    this.flushOutput = flushOutput;
  }

  void stop() {
    tasks = null;
  }

  /** Begins to schedule {@code activation}, whose log is ready. Earlier requests had no effect. */
  void addActivation(Activation activation) {
    activation.leaveInputQueue();
    activation.leaveWakeQueue();
    activation.leaveCommandQueue();
    activation.leaveResumeQueue();
    wakeNow(activation);
    if (activation.mailbox.hasRunnableInput()) {
      scheduleInputs(activation);
    }
  }

  void scheduleInputs(Activation activation) {
    boolean hasOnlyCommands = activation.mailbox.hasOnlyCommands();
    if (hasOnlyCommands ? activation.enterCommandQueue() : activation.enterInputQueue()) {
      (hasOnlyCommands ? commandQueue : inputQueue).addLast(activation);
      requestSlice();
    }
  }

  void wakeNow(Activation activation) {
    boolean beginsChain = activation.isLoaded() && !activation.hasRecordedOpenWork();
    if (beginsChain
        ? activation.enterWakeQueue(clock.getNanoTime())
        : activation.enterResumeQueue()) {
      (beginsChain ? wakeQueue : resumeQueue).addLast(activation);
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
      busySinceNanos = loop.getNanoTime();
      loop.execute(slice);
    }
  }

  boolean hasPendingInputs() {
    return !inputQueue.isEmpty() || !commandQueue.isEmpty();
  }

  boolean isSliceOver() {
    return clock.getNanoTime() - sliceEndNanos >= 0;
  }

  /** Returns the total time in which work was pending, including the I/O between slices. */
  long getBusyNanos() {
    return busyNanos + (isSliceRequested ? loop.getNanoTime() - busySinceNanos : 0);
  }

  private void runSlice() {
    Tasks current = tasks;
    if (current == null) {
      return;
    }
    clock.refresh();
    sliceEndNanos = clock.getNanoTime() + SLICE_NANOS;

    wheel.advanceTo(clock.getUptimeMillis(), this::wakeNow);
    for (int count = 0; count < MAX_VISITS_PER_SLICE && hasWork() && !isSliceOver(); count++) {
      runRound(current);
    }
    flushOutput.run();
    clock.refresh();
    isSliceRequested = hasWork();
    if (isSliceRequested) {
      // A timer, unlike a task, lets the loop run all that is waiting.
      loop.schedule(0, slice);
    } else {
      busyNanos += clock.getNanoTime() - busySinceNanos;
      setAlarm();
    }
  }

  private void runRound(Tasks current) {
    if (!hasPendingInputs()) {
      runWithoutInputs(current);
      return;
    }
    Activation withInput = takeNextWithInput();
    long startNanos = clock.getNanoTime();

    current.runInputs(withInput);
    long inputNanos = getCostNanos(startNanos);
    runResumeShare(inputNanos, current);
    runWakeShare(inputNanos, current);
  }

  private Activation takeNextWithInput() {
    if (!commandQueue.isEmpty()
        && (inputQueue.isEmpty() || ++inputVisitCount % VISITS_PER_COMMAND_VISIT == 0)) {
      Activation activation = commandQueue.removeFirst();
      activation.leaveCommandQueue();
      return activation;
    }
    Activation activation = inputQueue.removeFirst();
    activation.leaveInputQueue();
    return activation;
  }

  private void runWithoutInputs(Tasks current) {
    if (!resumeQueue.isEmpty()) {
      visitFirst(resumeQueue, current);
    }
    if (canWakeNext()) {
      visitFirst(wakeQueue, current);
    }
  }

  /** Shares time, not visits: one visit to a hot object lasts as long as dozens of ticks. */
  private void runWakeShare(long inputNanos, Tasks current) {
    if (!canWakeNext()) {
      wakeCreditNanos = 0;
      return;
    }
    wakeCreditNanos +=
        getWakeDelayNanos() > MAX_WAKE_DELAY_NANOS
            ? inputNanos
            : inputNanos / INPUT_TO_WAKE_TIME_RATIO;
    while (wakeCreditNanos > 0 && canWakeNext()) {
      wakeCreditNanos -= visitFirst(wakeQueue, current);
    }
    wakeCreditNanos = Math.min(wakeCreditNanos, 0);
  }

  private boolean canWakeNext() {
    return !wakeQueue.isEmpty()
        && (hasTickCredit.getAsBoolean() || getWakeDelayNanos() > MAX_CREDIT_WAIT_NANOS);
  }

  private long getWakeDelayNanos() {
    return clock.getNanoTime() - wakeQueue.getFirst().getWokenAtNanos();
  }

  private void runResumeShare(long inputNanos, Tasks current) {
    resumeCreditNanos += inputNanos;
    while (resumeCreditNanos > 0 && !resumeQueue.isEmpty()) {
      resumeCreditNanos -= visitFirst(resumeQueue, current);
    }
    resumeCreditNanos = Math.min(resumeCreditNanos, 0);
  }

  /** Returns the cost of the visit, in nanoseconds. */
  private long visitFirst(RunQueue queue, Tasks current) {
    long startNanos = clock.getNanoTime();
    Activation activation = queue.removeFirst();
    if (queue.equals(wakeQueue)) {
      activation.leaveWakeQueue();
    } else {
      activation.leaveResumeQueue();
    }
    current.runScheduledWork(activation);
    return getCostNanos(startNanos);
  }

  private long getCostNanos(long startNanos) {
    return Math.max(clock.getNanoTime() - startNanos, SLICE_NANOS / MAX_VISITS_PER_SLICE);
  }

  private boolean hasWork() {
    return hasPendingInputs() || canWakeNext() || !resumeQueue.isEmpty();
  }

  private void setAlarm() {
    long timeMillis = wakeQueue.isEmpty() ? wheel.getNextTimeMillis() : clock.getUptimeMillis() + 1;
    if (timeMillis < alarmTimeMillis) {
      alarmTimeMillis = timeMillis;
      loop.schedule(
          Math.max(
              alarms.getDelayNanos(clock.getNanoTime()),
              Math.max(0, timeMillis - clock.getUptimeMillis()) * TurnClock.NANOS_PER_MILLI),
          () -> {
            if (alarmTimeMillis == timeMillis) {
              alarmTimeMillis = TimerWheel.NEVER;

              alarms.countBatch(loop.getNanoTime());
              requestSlice();
            }
          });
    }
  }
}
