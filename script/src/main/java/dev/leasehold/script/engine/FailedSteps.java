package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.graal.CleanupTracker;
import dev.leasehold.script.graal.StepTrace;
import dev.leasehold.script.graal.TryTracker;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.replay.FirstRun;
import dev.leasehold.script.replay.StepInput;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides what remains of a step in which the script threw. The changes of an earlier step's {@code
 * catch} and {@code finally} stay, and so do those of sibling callbacks after the reply. If other
 * changes must go, so must their local variables, which only a replay can restore. The step is then
 * undone, and becomes a {@link StepInput.Rerun}. See journal/failed-turns.md.
 */
final class FailedSteps {
  private static final int MAX_CAUGHT_VALUES_LENGTH = 4 << 20;

  /** Each such block takes a rerun of its own. */
  private static final int MAX_INTERLEAVED_TRIES = 64;

  /** Keeps a handler that recovers in a loop far from the turn's limits. */
  private static final long MAX_CONTINUATION_BYTES = 16 << 20;

  private FailedSteps() {}

  /**
   * {@code lateRejections} is empty unless the failure is an unhandled rejection after the reply.
   */
  static void undoFailedChanges(Step step, List<?> lateRejections) {
    CleanupTracker cleanups = step.release.realm.cleanups;
    StepTrace trace = cleanups.getTrace();
    if (trace == null) {
      step.undo();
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
    step.undo();
  }

  /**
   * A cleanup that awaits ends the step before its error has reached the caller. The changes that
   * led to the error are undone, unless a {@code catch} can recover and it is not a refusal.
   */
  static void undoChangesBeforeSuspendedError(Step step) {
    Failures failures = step.release.failures;
    for (CleanupTracker.SuspendedError error : step.release.realm.cleanups.listSuspendedErrors()) {
      Object value = error.value();
      if (!error.canRecover() || failures.isRefusal(value)) {
        String text = failures.encodeThrownValue(step.release, value);
        step.rerun =
            createRerun(
                step,
                error.segmentIds(),
                failures.toFailure(step, value, value),
                new StepInput.ContinuedError(
                    error.cleanupDepth(), text.length() > MAX_CAUGHT_VALUES_LENGTH ? "" : text));
        step.undo();
        return;
      }
    }
    List<TryTracker.FailedTry> failedTries =
        step.release.realm.cleanups.tries.listSuspendedTries().stream()
            .filter(failed -> !failed.canRecover() || failures.isRefusal(failed.error()))
            .toList();
    if (!failedTries.isEmpty()) {
      step.rerun = skipTries(step, failedTries);
      step.undo();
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
      String text = failures.encodeThrownValue(step.release, failed.error());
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
              failures.toFailure(step, failed.error(), failed.error()),
              failed.randomPosition()));
      if (failed.containsOthers()) {
        // Skipping it changes the numbers of later blocks.
        skipped.tailMap(failed.number(), false).clear();
        break;
      }
    }
    return step.input instanceof StepInput.Rerun previous
        ? new StepInput.Rerun(
            previous.input(),
            previous.failure(),
            previous.segmentIds(),
            previous.caughtValues(),
            previous.continuedError(),
            skipped,
            previous.firstRun(),
            step.getSamples().createHistory())
        : new StepInput.Rerun(
            step.input,
            skipped.firstEntry().getValue().failure(),
            List.of(),
            Map.of(),
            null,
            skipped,
            null,
            step.getSamples().createHistory());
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
    return new StepInput.Rerun(
        input,
        failure,
        allSegmentIds,
        caughtValues,
        continuedError,
        Map.of(),
        summarizeRun(step),
        step.getSamples().createHistory());
  }

  /**
   * Must precede the undoing of {@code step}. Returns null if no call has succeeded, which a
   * cleanup could compensate for by mistake.
   */
  private static @Nullable FirstRun summarizeRun(Step step) {
    if (StepInput.findFirstRun(step.input) != null || !step.continuation.hasSuccessfulCall) {
      return StepInput.findFirstRun(step.input);
    }
    int checksum = step.hashWaitingLocals();
    continueCleanups(step);
    return new FirstRun(step.getTimeMillis(), checksum, step.getRecorder().listChanges());
  }

  /**
   * Continues the waiting cleanups of a step that will be undone, and the code that follows them,
   * with {@code undefined} as each response.
   */
  private static void continueCleanups(Step step) {
    Continuation continuation = step.continuation;
    CleanupRecorder recorder = step.getRecorder();
    // The operations of the failed code are undone, so their callbacks must not run.
    int firstIndex =
        recorder.operationIndexes.values().stream()
            .findFirst()
            .orElse(continuation.operations.size());
    long maxAllocatedBytes = step.getAllocatedBytes() + MAX_CONTINUATION_BYTES;
    recorder.recordAllCode();
    step.hostAccess.suppressOutput();
    for (int index = firstIndex; index < continuation.operations.size(); index++) {
      if (index - firstIndex == CleanupFilter.MAX_SKIPPED_OPERATIONS
          || step.getAllocatedBytes() > maxAllocatedBytes) {
        return;
      } else if (continuation.findOperation(index) != null) {
        step.skipOperation(index);
        step.release.promises.runJobs();
      }
    }
  }
}
