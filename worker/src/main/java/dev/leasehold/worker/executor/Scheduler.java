package dev.leasehold.worker.executor;

import dev.leasehold.transport.EventLoop;
import dev.leasehold.transport.Pacer;
import java.util.ArrayDeque;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Shares the executor's thread among activations.
 *
 * <p>Activations wait in round-robin queues, one of each {@link RunQueue.Kind}, which share time by
 * weight:
 *
 * <ol>
 *   <li>Preparing copies, loading and resuming get as much as all other work.
 *   <li>Clients' commands, with the messages that descend from them, get three times as much as
 *       ticks with theirs. A backlog of ticks therefore delays no command, and late ticks catch up
 *       with the time that commands leave. Signals and frames get half of the ticks' share.
 *   <li>On either side, messages get most of the time, so that work that has begun finishes first.
 * </ol>
 *
 * <p>See journal/decisions/execution/executor-scheduling.md.
 *
 * <p>Work runs in slices. Between them, the executor sends what has accumulated and the loop reads
 * its connections. A slice ends with the last input of a client, whose result thus waits for no
 * tick.
 */
final class Scheduler {
  private static final long SLICE_NANOS = 1_000_000;

  /** Ends a slice under a simulated clock, which stands still while turns run. */
  private static final int MAX_VISITS_PER_SLICE = 256;

  private static final int CLIENT_TO_TICK_TIME_RATIO = 3;
  private static final int MESSAGE_TO_ROOT_TIME_RATIO = 6;

  private static final long ALARM_INTERVAL_NANOS = 8_000_000;
  private static final int BURST_ALARM_COUNT = 16;

  /** What the scheduler runs. */
  interface Tasks {
    void runInputs(Activation activation);

    void runScheduledWork(Activation activation);

    void runVolatileWork(Activation activation);
  }

  private final EventLoop loop;
  private final TurnClock clock;

  /** Lets the ticks of a busy executor share the batches that answer deliveries. */
  private final Pacer alarms;

  private final TimerWheel wheel = new TimerWheel();
  private final RunQueue resumptions =
      new RunQueue(RunQueue.Kind.RESUMPTIONS, this::runScheduledWork);
  private final RunQueue commands = new RunQueue(RunQueue.Kind.COMMANDS, this::runInputs);
  private final RunQueue clientMessages =
      new RunQueue(RunQueue.Kind.CLIENT_MESSAGES, this::runInputs);
  private final RunQueue tickMessages = new RunQueue(RunQueue.Kind.TICK_MESSAGES, this::runInputs);
  private final RunQueue volatileWork = new RunQueue(RunQueue.Kind.VOLATILE, this::runVolatileWork);
  private final TickQueues ticks;
  private final Preparations preparations = new Preparations();
  private final Work clientWork =
      new WeightedShare(clientMessages, MESSAGE_TO_ROOT_TIME_RATIO, commands);
  private final Work allWork;
  private final Runnable slice = this::runSlice;
  private @Nullable Tasks tasks;
  private Runnable flushOutput = () -> {};

  private boolean isSliceRequested;
  private boolean hasNewInputs;
  private long sliceEndNanos;
  private long alarmTimeMillis = TimerWheel.NEVER;

  private long busySinceNanos;
  private long busyNanos;

  Scheduler(EventLoop loop, TurnClock clock) {
    this.loop = loop;
    this.clock = clock;
    ticks = new TickQueues(clock, () -> new RunQueue(RunQueue.Kind.TICKS, this::runScheduledWork));
    Work tickWork = new WeightedShare(tickMessages, MESSAGE_TO_ROOT_TIME_RATIO, ticks);
    allWork =
        new WeightedShare(
            new WeightedShare(
                clientWork,
                CLIENT_TO_TICK_TIME_RATIO,
                new WeightedShare(tickWork, 1, volatileWork)),
            1,
            new WeightedShare(resumptions, 1, preparations));
    alarms = new Pacer(ALARM_INTERVAL_NANOS, BURST_ALARM_COUNT, loop.getNanoTime());
  }

  void start(Tasks tasks, Runnable flushOutput) {
    this.tasks = tasks;
    this.flushOutput = flushOutput;
  }

  void stop() {
    tasks = null;
  }

  /** Begins to schedule {@code activation}, whose log is ready. Earlier requests had no effect. */
  void addActivation(Activation activation) {
    activation.allowQueueing();
    wakeNow(activation);
  }

  /** Runs {@code step}, which works on an {@link ObjectCopy}, in a slice. */
  void addPreparation(Runnable step) {
    preparations.steps.addLast(step);
    requestSlice();
  }

  void scheduleInputs(Activation activation) {

    RunQueue queue =
        activation.hasClientMessage()
            ? clientMessages
            : activation.mailbox.hasCommand() ? commands : tickMessages;
    if (queue.addActivation(activation)) {
      hasNewInputs = true;
      requestSlice();
    }
  }

  void scheduleVolatileWork(Activation activation) {
    if (volatileWork.addActivation(activation)) {
      requestSlice();
    }
  }

  /** Ends a wait of {@code activation}. Its inputs run even if its tick then waits for credit. */
  void wakeNow(Activation activation) {
    scheduleDueWork(activation);
    if (activation.mailbox.hasRunnableInput()) {
      scheduleInputs(activation);
    }
  }

  private void scheduleDueWork(Activation activation) {
    boolean beginsChain =
        activation.isLoaded()
            && !activation.hasRecordedOpenWork()
            && !activation.isDeactivationRequested()
            && !CrashLoopDetector.isProbing(activation);
    if (beginsChain ? ticks.addActivation(activation) : resumptions.addActivation(activation)) {
      requestSlice();
    }
  }

  /** Callable only during a slice. */
  void wakeAfter(Activation activation, long delayMillis) {
    if (delayMillis <= 0) {
      scheduleDueWork(activation);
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

  /**
   * Returns whether inputs await their first slice, or a client waits for the result of a later
   * one.
   */
  boolean hasUrgentInputs() {
    return hasNewInputs || clientWork.isPending();
  }

  boolean isSliceOver() {
    return clock.getNanoTime() - sliceEndNanos >= 0;
  }

  /** Returns the total time in which work was pending, including the I/O between slices. */
  long getBusyNanos() {
    return busyNanos + (isSliceRequested ? loop.getNanoTime() - busySinceNanos : 0);
  }

  private void runSlice() {
    if (tasks == null) {
      return;
    }
    clock.refresh();
    sliceEndNanos = clock.getNanoTime() + SLICE_NANOS;

    wheel.advanceTo(clock.getUptimeMillis(), this::scheduleDueWork);
    for (int count = 0;
        count < MAX_VISITS_PER_SLICE && allWork.isPending() && !isSliceOver();
        count++) {
      boolean hadClientWork = clientWork.isPending();
      allWork.runNext();
      if (hadClientWork && !clientWork.isPending()) {
        break;
      }
    }
    hasNewInputs = false;
    flushOutput.run();
    clock.refresh();
    isSliceRequested = allWork.isPending();
    if (isSliceRequested) {
      // A timer, unlike a task, lets the loop run all that is waiting.
      loop.schedule(0, slice);
    } else {
      busyNanos += clock.getNanoTime() - busySinceNanos;
      setAlarm();
    }
  }

  private long runInputs(Activation activation) {
    long startNanos = clock.getNanoTime();
    Objects.requireNonNull(tasks).runInputs(activation);
    return getCostNanos(startNanos);
  }

  private long runScheduledWork(Activation activation) {
    long startNanos = clock.getNanoTime();
    Objects.requireNonNull(tasks).runScheduledWork(activation);
    return getCostNanos(startNanos);
  }

  private long runVolatileWork(Activation activation) {
    long startNanos = clock.getNanoTime();
    Objects.requireNonNull(tasks).runVolatileWork(activation);
    return getCostNanos(startNanos);
  }

  private long getCostNanos(long startNanos) {
    return Math.max(clock.getNanoTime() - startNanos, SLICE_NANOS / MAX_VISITS_PER_SLICE);
  }

  private final class Preparations implements Work {
    final ArrayDeque<Runnable> steps = new ArrayDeque<>();

    @Override
    public boolean isPending() {
      return !steps.isEmpty();
    }

    @Override
    public long runNext() {
      long startNanos = clock.getNanoTime();
      if (steps.isEmpty()) {
        return 0;
      }
      steps.removeFirst().run();
      return getCostNanos(startNanos);
    }
  }

  private void setAlarm() {
    long timeMillis = ticks.isEmpty() ? wheel.getNextTimeMillis() : clock.getUptimeMillis() + 1;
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
