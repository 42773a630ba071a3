package dev.leasehold.worker.executor;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.script.AbandonedStepError;
import dev.leasehold.script.ScriptInstance;
import dev.leasehold.script.SuspendedHandler;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the work on copies without delaying other objects: large frames are decoded off the
 * executor's thread, and handlers are replayed in its slices.
 */
final class CopyPreparer {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyPreparer.class);

  /** A large log holds up no small ones, and further threads would take cores from turns. */
  private static final int MAX_BACKGROUND_TASKS = 2;

  /** Ends a step under a simulated clock, which stands still during a replay. */
  private static final int MAX_REPLAYED_ENTRIES_PER_STEP = 256;

  /** The result of {@link #continueReplay}. */
  enum Progress {
    UNFINISHED,
    /** A handler's release is being loaded. */
    WAITING,
    FINISHED,
    /** The log must be read again. */
    FAILED
  }

  private record BackgroundTask(List<Runnable> steps, Runnable callback) {}

  private final ExecutorContext context;
  private final TurnClock clock;
  private final Scheduler scheduler;
  private final ReleaseCache releases;
  private final ArrayDeque<BackgroundTask> waitingTasks = new ArrayDeque<>();
  private int backgroundTaskCount;

  CopyPreparer(
      ExecutorContext context, TurnClock clock, Scheduler scheduler, ReleaseCache releases) {
    this.context = context;
    this.clock = clock;
    this.scheduler = scheduler;
    this.releases = releases;
  }

  /** Runs {@code steps} on another thread, and then {@code callback} on the executor's. */
  void runInBackground(List<Runnable> steps, Runnable callback) {
    waitingTasks.addLast(new BackgroundTask(steps, callback));
    startNextTask();
  }

  private void startNextTask() {
    if (backgroundTaskCount == MAX_BACKGROUND_TASKS || waitingTasks.isEmpty()) {
      return;
    }
    backgroundTaskCount++;
    BackgroundTask task = waitingTasks.removeFirst();
    context
        .backgroundExecutor()
        .execute(
            () -> {
              try {
                task.steps().forEach(Runnable::run);
              } finally {
                context.getLoop().execute(() -> completeTask(task));
              }
            });
  }

  private void completeTask(BackgroundTask task) {
    clock.refresh();
    task.callback().run();
    backgroundTaskCount--;
    startNextTask();
  }

  /** Keeps the releases in which the handlers of {@code log} were replayed from being unloaded. */
  void retainReleases(@Nullable ObjectLog log) {
    if (log != null) {
      log.getScript().listHandlers().forEach(handler -> releases.retainRelease(handler.release()));
    }
  }

  /** Returns whether {@link #continueReplay} has work. Only an activation records a replay. */
  static boolean needsReplay(ObjectLog log) {
    return !log.isHandlerSnapshotRequested() && log.getScript().needsReplay();
  }

  /**
   * Replays the suspended handlers of {@code log} until the slice ends.
   *
   * @param resumeCallback runs once, after a result of {@code WAITING}
   */
  Progress continueReplay(String objectId, ObjectLog log, Runnable resumeCallback) {
    ScriptInstance script = log.getScript();
    for (SuspendedHandler handler : script.listHandlers()) {
      if (!releases.retainRelease(handler.release())) {
        releases
            .loadRelease(handler.release())
            .whenCompleteAsync((_, _) -> resumeCallback.run(), context.getLoop());
        return Progress.WAITING;
      }
    }
    try {
      for (int count = 0; script.needsReplay(); count++) {
        if (count == MAX_REPLAYED_ENTRIES_PER_STEP || (count > 0 && scheduler.isSliceOver())) {
          return Progress.UNFINISHED;
        }
        script.continueReplay(releases::getScripts, 0);
        clock.refresh();
      }
      return Progress.FINISHED;
    } catch (RuntimeException | AbandonedStepError error) {
      // An activation repeats the failure, and contains it.
      LOGGER.warn("Cannot replay the handlers of a copy of {}: {}", objectId, error.toString());
      return Progress.FAILED;
    }
  }
}
