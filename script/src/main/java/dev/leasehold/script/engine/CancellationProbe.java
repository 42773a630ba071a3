package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import dev.leasehold.script.engine.CleanupReport.Outcome;
import dev.leasehold.script.graal.WriteRecorder.Location;
import dev.leasehold.script.replay.ChangeSummary.Target;
import dev.leasehold.script.replay.FirstRun;
import dev.leasehold.script.replay.StepInput;
import dev.leasehold.script.replay.StepInput.Cancel;
import dev.leasehold.script.replay.StepInput.Cancel.Stage;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds which changes of a cancelled handler's {@code finally} depend on calls that take effect. A
 * probe is a step in which those calls succeed before the cancellation. It is always undone, and
 * becomes the {@link FirstRun} of the real one. See journal/bugs/0.4.0/failed-turns.md.
 */
final class CancellationProbe {
  private static final int MAX_COMPLETED_OPERATIONS = 100;

  private CancellationProbe() {}

  /** Returns {@code cancel} with its final stage if it needs no probe, and otherwise unchanged. */
  static Cancel skipIfUnneeded(Cancel cancel, Continuation continuation) {
    if (cancel.stage() != Stage.NEEDS_TURN_PROBE) {
      return cancel;
    }
    FirstRun firstRun = cancel.firstRun();
    if (firstRun != null) {
      return cancel.withStage(
          firstRun.changes() == null ? Stage.UNCERTAIN : Stage.CERTAIN, firstRun);
    } else if (!continuation.cleanups.hasOpenFinally()) {
      return cancel.withStage(Stage.CERTAIN, null);
    } else if (!listOpenCalls(cancel, continuation).isEmpty()) {
      return cancel;
    } else if (!continuation.hasSuccessfulCall) {
      return cancel.withStage(Stage.CERTAIN, null);
    }
    // The handler has received each outcome, unless an undone turn was about to record one.
    return cancel.summary() == null ? cancel.withStage(Stage.ASSUMED, null) : cancel;
  }

  /** Lists the indexes of the outstanding operations that may take effect. */
  static List<Integer> listOpenCalls(Cancel cancel, Continuation continuation) {
    int rejectedIndex =
        cancel.response() instanceof StepInput.Reject reject ? reject.operationIndex() : -1;
    return continuation
        .streamOutstandingIndexes()
        .filter(
            index ->
                index != rejectedIndex
                    && requireNonNull(continuation.findOperation(index)).mayTakeEffect())
        .toList();
  }

  /** Returns {@code cancel} with its next stage. The caller must undo {@code step}. */
  static Cancel runProbe(Step step, Cancel cancel) {
    step.hostAccess.suppressOutput();
    Continuation continuation = step.continuation;
    List<Integer> openCalls = listOpenCalls(cancel, continuation);
    if (cancel.response() != null) {
      InputDispatcher.dispatchInput(step, cancel.response());
      step.release.promises.runJobs();
    }
    Stage stage = Stage.CERTAIN;
    for (int index : openCalls) {
      if (continuation.findOperation(index) != null) {
        stage = Stage.ASSUMED;
        step.assumeSuccess(index);
      }
    }
    if (cancel.stage() == Stage.NEEDS_COMPLETION_PROBE) {
      completeHandler(step);
    } else if (continuation.cleanups.hasOpenFinally()) {
      stage = Stage.NEEDS_COMPLETION_PROBE;
    }
    InputDispatcher.dispatchInput(step, cancel);
    if (continuation.cleanups.hasOpenFinally()) {
      // The handler awaits a promise that nothing can settle.
      return cancel.withStage(Stage.UNCERTAIN, cancel.firstRun());
    }
    FirstRun run = new FirstRun(step.getTimeMillis(), 0, step.getRecorder().listChanges());
    FirstRun turnRun = cancel.firstRun();
    return turnRun == null
        ? cancel.withStage(stage, run).withHistory(step.getSamples().createProbeHistory())
        : cancel.withStage(
            listTargets(run).containsAll(listTargets(turnRun)) ? Stage.ASSUMED : Stage.UNCERTAIN,
            turnRun);
  }

  /**
   * Reports the saved changes of a cancellation in {@link Stage#ASSUMED}, except those that only
   * release in an unconditional block: clearing a value, or reversing the handler's own increase.
   * Follows all filtering.
   */
  static void reportPossibleRefunds(Step step, ChangeTracker tracker) {
    CleanupReport report = step.getReport();
    step.hostAccess.visitBalanceChanges(
        (nodeId, key, difference) -> {
          if (difference != 0) {
            report.addTarget(Outcome.SAVED, new Target(nodeId, key), difference);
          }
        });
    for (ChangeTracker.Effect effect : tracker.effects) {
      if (!step.hostAccess.isDiscarded(effect.index())
          && step.hostAccess.describeEffect(effect.index()).toMessage(effect.origin()) != null) {
        report.addEffect(Outcome.SAVED, effect.index());
      }
    }
    for (ChangeTracker.Entry entry : tracker.listEntries()) {
      Location location = entry.location;
      // A new container may be a part of a withheld value.
      if (location == null
          || step.restoredLocations.contains(location)
          || (!location.node().isSaved() && !step.restoredLocations.isEmpty())) {
        continue;
      }
      double difference = entry.getSums(true).getTotal() - entry.getSums(false).getTotal();
      if (difference == 0) {
        if (entry.otherWriteOrigin != null && (entry.hasConditionalWrite || !entry.isCleared())) {
          report.addAssignment(Outcome.SAVED, location, null);
        }
      } else if (difference > 0
          || entry.hasConditionalWrite
          || !step.continuation.savedAmounts.isReversal(entry.target, difference)) {
        report.addIncrement(Outcome.SAVED, location, difference);
      }
    }
  }

  private static void completeHandler(Step step) {
    Continuation continuation = step.continuation;
    long maxAllocatedBytes = step.getAllocatedBytes() + FailedSteps.MAX_CONTINUATION_BYTES;
    for (int count = 0;
        count < MAX_COMPLETED_OPERATIONS
            && continuation.outstandingCount > 0
            && continuation.cleanups.hasOpenFinally()
            && step.getAllocatedBytes() <= maxAllocatedBytes;
        count++) {
      step.assumeSuccess(continuation.selectNextOperation(continuation.streamOutstandingIndexes()));
    }
  }

  private static Set<Integer> listTargets(FirstRun run) {
    return requireNonNull(run.changes()).stream()
        .map(FirstRun.Change::target)
        .collect(Collectors.toSet());
  }
}
