package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.graal.Cleanup;
import dev.leasehold.script.graal.CleanupTracker;
import dev.leasehold.script.graal.Promises;
import dev.leasehold.script.graal.StepTrace;
import dev.leasehold.script.graal.TryTracker;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.replay.FirstRun;
import dev.leasehold.script.replay.RunHistory;
import dev.leasehold.script.replay.RunHistory.Verdict;
import dev.leasehold.script.replay.StepInput;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides what remains of a step in which the script threw. The changes of an earlier step's {@code
 * catch} and {@code finally} stay, and so do those of sibling callbacks after the reply. If other
 * changes must go, so must their local variables, which only a replay can restore. The step is then
 * undone, and becomes a {@link StepInput.Rerun}. See journal/decisions/scripts/failed-turns.md.
 */
final class FailedSteps {
  private static final int MAX_CAUGHT_VALUES_LENGTH = 4 << 20;

  /** Each such block takes a rerun of its own. */
  private static final int MAX_INTERLEAVED_TRIES = 64;

  /** Keeps a handler that recovers in a loop far from the turn's limits. */
  static final long MAX_CONTINUATION_BYTES = 16 << 20;

  private FailedSteps() {}

  /**
   * {@code lateRejections} is empty unless the failure is an unhandled rejection after the reply.
   */
  static void undoFailedChanges(Step step, List<?> lateRejections) {
    CleanupTracker cleanups = step.release.realm.cleanups;
    StepTrace trace = cleanups.getTrace();
    if (trace == null) {
      undoStep(step);
      return;
    }
    List<Long> changes = trace.listChanges();
    List<Long> failedChanges =
        lateRejections.isEmpty() ? changes : trace.listChangesLeadingTo(lateRejections);
    boolean hasPartToKeep = cleanups.hasRunCleanup() || failedChanges.size() < changes.size();
    if (failedChanges.isEmpty() && hasPartToKeep) {
      return;
    }
    if (!failedChanges.isEmpty() && (hasPartToKeep || step.hadOpenFinally)) {
      step.rerun =
          createRerun(
              step,
              lateRejections.isEmpty() ? changes.subList(0, 1) : failedChanges,
              requireNonNull(step.failure),
              null);
    }
    undoStep(step);
  }

  private static void undoStep(Step step) {
    ChangeTracker tracker = step.hostAccess.tracker;
    if (tracker != null && UndoneCredits.mayHaveFindings(step)) {
      // Unlike the undoing, this includes added keys.
      tracker.stopTracking();
    }
    step.undo();
  }

  /**
   * A cleanup that awaits ends the step before its error has reached the caller. The changes that
   * led to the error are undone, unless the handler recovers and it is not a refusal.
   */
  static void undoChangesBeforeSuspendedError(Step step) {
    Verdict verdict = StepInput.getVerdict(step.input);
    boolean mayRecover = step.continuation.cleanups.mayRecover() && verdict != Verdict.UNHANDLED;
    CleanupTracker cleanups = step.release.realm.cleanups;
    Failures failures = step.release.failures;
    // The ordinary errors whose own cleanup cannot recover, but another one may.
    Map<Cleanup, Object> openErrors = new LinkedHashMap<>();
    BiPredicate<Object, Cleanup> selectError =
        (error, cleanup) -> {
          if (!cleanup.canRecover()) {
            openErrors.put(cleanup, error);
          }
          return (!mayRecover && !cleanup.canRecover()) || failures.isRefusal(error);
        };
    for (CleanupTracker.SuspendedError error :
        cleanups.listSuspendedErrors(step.release.promises::listSiblingErrors)) {
      if (selectError.test(error.value(), error.cleanup())) {
        unwindBranch(step, error.value(), error.segmentIds(), error.cleanupDepth());
        return;
      }
    }
    List<TryTracker.FailedTry> failedTries =
        cleanups.tries.listSuspendedTries().stream()
            .filter(failed -> selectError.test(failed.error(), failed.cleanup()))
            .toList();
    if (!failedTries.isEmpty()) {
      step.rerun = skipTries(step, failedTries);
      step.undo();
    } else if (!openErrors.isEmpty() && verdict == Verdict.UNCHECKED) {
      Object error = openErrors.values().iterator().next();
      step.recoveryCheck =
          new RecoveryCheck(
              step, failures.toFailure(step, error, error), List.copyOf(openErrors.keySet()));
      endRecoveryCheck(
          step, step.recoveryCheck.findRecovery() ? Verdict.HANDLED : Verdict.UNHANDLED);
      step.undo();
    }
  }

  /** Repeats {@code step} with the {@code verdict} of its {@link RecoveryCheck}. */
  static void endRecoveryCheck(Step step, Verdict verdict) {
    RunHistory history = step.getSamples().createHistory(StepInput.findSummary(step.input));
    step.rerun =
        repeatStep(step, requireNonNull(step.recoveryCheck).failure, history.withVerdict(verdict));
    step.recoveryCheck = null;
  }

  /** Returns a rerun that undoes no more than the input of {@code step} does. */
  private static StepInput.Rerun repeatStep(Step step, Failure failure, RunHistory history) {
    return step.input instanceof StepInput.Rerun previous
        ? previous.withHistory(history)
        : new StepInput.Rerun(
            step.input, failure, List.of(), Map.of(), null, Map.of(), null, history);
  }

  private static void unwindBranch(
      Step step, Object error, List<Long> segmentIds, int cleanupDepth) {
    Failures failures = step.release.failures;
    String text = failures.encodeThrownValue(step.release, error);
    step.rerun =
        createRerun(
            step,
            segmentIds,
            failures.toFailure(step, error, error),
            new StepInput.ContinuedError(
                cleanupDepth, text.length() > MAX_CAUGHT_VALUES_LENGTH ? "" : text));
    step.undo();
  }

  /**
   * A branch that makes changes and throws after its {@code Promise.all} or {@code Promise.race}
   * has settled counts as an unhandled rejection that nothing can await later.
   */
  static void undoDiscardedBranches(Step step) {
    List<Promises.DiscardedError> errors = step.release.promises.listDiscardedErrors();
    if (errors.isEmpty()) {
      return;
    }
    StepTrace trace = step.release.realm.cleanups.getTrace();
    List<Long> segmentIds = trace == null ? List.of() : trace.listChangesLeadingTo(errors);
    if (trace == null ? step.getChangeStamp() == 0 : segmentIds.isEmpty()) {
      return;
    }
    Object error = errors.getFirst().value();
    Failure failure = step.release.failures.toFailure(step, error, error);
    if (trace == null) {
      // Only a traced run shows whose changes they are.
      step.rerun = repeatStep(step, failure, step.getSamples().createHistory(null));
      step.undo();
    } else if (step.result != null
        || step.listNewOperations().stream()
            .anyMatch(operation -> Promises.isHandled(operation.promise))) {
      // The changes may be those of code that has rejected the branch on purpose, and continues.
      step.reportUnhandledFailure(failure);
    } else if (step.hadReplied) {
      step.failure = failure;
      undoFailedChanges(step, errors);
    } else {
      unwindBranch(step, error, segmentIds, StepInput.ContinuedError.ALL_CLEANUPS);
    }
  }

  private static StepInput.Rerun skipTries(Step step, List<TryTracker.FailedTry> failedTries) {
    Failures failures = step.release.failures;
    TreeMap<Integer, StepInput.SkippedTry> skipped = new TreeMap<>();
    if (step.input instanceof StepInput.Rerun previous) {
      skipped.putAll(previous.skippedTries());
    }
    long totalLength = 0;
    for (TryTracker.FailedTry failed : failedTries) {
      Object error = requireNonNullElse(failed.caughtValue(), failed.error());
      String text = failures.encodeThrownValue(step.release, error);
      totalLength += text.length();
      if (totalLength > MAX_CAUGHT_VALUES_LENGTH
          || (failed.containsOthers() && skipped.size() >= MAX_INTERLEAVED_TRIES)) {
        throw Values.createTypeError(
            "The errors of this turn's try blocks whose catch or finally awaits are too many or too large");
      }
      skipped.put(
          failed.number(),
          new StepInput.SkippedTry(
              text,
              failures.toFailure(step, error, error),
              failed.randomPosition(),
              failed.caughtValue() != null));
      if (failed.containsOthers()) {
        // Skipping it changes the numbers of later blocks.
        skipped.tailMap(failed.number(), false).clear();
        break;
      }
    }
    RunHistory history = createHistory(step);
    return step.input instanceof StepInput.Rerun previous
        ? new StepInput.Rerun(
            previous.input(),
            previous.failure(),
            previous.segmentIds(),
            previous.caughtValues(),
            previous.continuedError(),
            skipped,
            previous.firstRun(),
            history)
        : new StepInput.Rerun(
            step.input,
            skipped.firstEntry().getValue().failure(),
            List.of(),
            Map.of(),
            null,
            skipped,
            null,
            history);
  }

  private static StepInput.Rerun createRerun(
      Step step,
      List<Long> segmentIds,
      Failure failure,
      StepInput.@Nullable ContinuedError continuedError) {
    StepInput input = step.input;
    List<Long> allSegmentIds = new ArrayList<>(segmentIds);
    // A rerun can reveal the failure of another branch.
    if (input instanceof StepInput.Rerun previous) {
      input = previous.input();
      allSegmentIds.addAll(previous.segmentIds());
    }
    Map<Integer, String> caughtValues = new TreeMap<>();
    long totalLength = 0;
    for (var caught : step.release.realm.cleanups.listCaughtValues().entrySet()) {
      String text = step.release.failures.encodeThrownValue(step.release, caught.getValue());
      totalLength += text.length();
      caughtValues.put(caught.getKey(), totalLength > MAX_CAUGHT_VALUES_LENGTH ? "" : text);
    }
    // Only a call that has succeeded can be compensated for by mistake.
    FirstRun firstRun = StepInput.findFirstRun(step.input);
    boolean needsFirstRun = firstRun == null && step.continuation.hasSuccessfulCall;
    int checksum = needsFirstRun ? step.hashWaitingLocals() : 0;
    if (needsFirstRun) {
      step.getRecorder().recordAllCode();
    }
    RunHistory history = createHistory(step);
    if (needsFirstRun) {
      firstRun = new FirstRun(step.getTimeMillis(), checksum, step.getRecorder().listChanges());
    }
    return new StepInput.Rerun(
        input, failure, allSegmentIds, caughtValues, continuedError, Map.of(), firstRun, history);
  }

  /** Must be the last use of the script values of {@code step}, and precede its undoing. */
  private static RunHistory createHistory(Step step) {
    ChangeTracker tracker = step.hostAccess.tracker;
    if (tracker != null) {
      tracker.hashStepValues();
      continueCleanups(step, tracker);
      tracker.stopTracking();
      tracker.hashConflicts();
    }
    return step.getSamples().createHistory(step.summarizeChanges());
  }

  /**
   * Continues the waiting cleanups of a step that will be undone, and the code that follows them,
   * with {@code undefined} as each response. Other operations belong to the failed code or to other
   * branches, so their callbacks must not run.
   */
  private static void continueCleanups(Step step, ChangeTracker tracker) {
    Continuation continuation = step.continuation;
    ArrayDeque<Integer> indexes = new ArrayDeque<>(step.markCleanupOperations(tracker));
    long maxAllocatedBytes = step.getAllocatedBytes() + MAX_CONTINUATION_BYTES;
    step.beginContinuation();
    step.hostAccess.suppressOutput();
    for (int count = 0;
        !indexes.isEmpty()
            && count < CleanupFilter.MAX_SKIPPED_OPERATIONS
            && step.getAllocatedBytes() <= maxAllocatedBytes;
        count++) {
      int nextIndex = continuation.operations.size();
      step.skipOperation(indexes.remove());
      step.release.promises.runJobs();
      IntStream.range(nextIndex, continuation.operations.size()).forEach(indexes::add);
    }
  }
}
