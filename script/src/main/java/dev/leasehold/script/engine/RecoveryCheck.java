package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.graal.Cleanup;
import dev.leasehold.script.graal.Promises;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Searches for a run in which a handler survives the errors that wait in its cleanups. The step,
 * which is then undone, continues with invented responses. Anything but a recovery counts as a
 * failure. See journal/recovery-check-verdicts.md.
 */
final class RecoveryCheck {
  /** That of the first waiting error. */
  final Failure failure;

  private final Step step;
  private final Set<?> earlierRejections;
  private final List<Cleanup> waitingCleanups;
  private final long maxAllocatedBytes;
  private int completedCount;

  RecoveryCheck(Step step, Failure failure, List<Cleanup> waitingCleanups) {
    this.waitingCleanups = waitingCleanups;
    this.step = step;
    this.failure = failure;
    earlierRejections = Set.copyOf(step.release.promises.getUnhandledRejections());
    maxAllocatedBytes = step.getAllocatedBytes() + FailedSteps.MAX_CONTINUATION_BYTES;
  }

  /** Returns whether the handler has recovered. The caller must undo the step. */
  boolean findRecovery() {
    ChangeTracker tracker = requireNonNull(step.hostAccess.tracker);
    Continuation continuation = step.continuation;
    List<Integer> cleanupIndexes = new ArrayList<>(step.markCleanupOperations(tracker));
    step.beginContinuation();
    step.hostAccess.suppressOutput();
    boolean hasLeftCleanups = false;
    while (!cleanupIndexes.isEmpty() && canContinue()) {
      int firstEffectIndex = tracker.effects.size();
      Integer index = continuation.selectNextOperation(cleanupIndexes.stream());
      cleanupIndexes.remove(/* element */ index);
      completeOperation(index);
      for (var effect : tracker.effects.subList(firstEffectIndex, tracker.effects.size())) {
        if (!step.hostAccess.describeEffect(effect.index()).beginsOperation()) {
          continue;
        }
        if (effect.origin().isCleanup()) {
          cleanupIndexes.add(effect.operationIndex());
        } else {
          hasLeftCleanups = true;
        }
      }
    }
    if (hasLeftCleanups && cleanupIndexes.isEmpty() && !hasOpenError()) {
      return true;
    }
    // A cleanup, or the code that receives the error, waits for another branch.
    while ((isWaiting() || hasOpenError()) && continuation.outstandingCount > 0 && canContinue()) {
      completeOperation(continuation.selectNextOperation(continuation.streamOutstandingIndexes()));
    }
    return !isWaiting() && !hasOpenError();
  }

  private void completeOperation(int operationIndex) {
    completedCount++;
    step.assumeSuccess(operationIndex);
  }

  private boolean canContinue() {
    return completedCount < CleanupFilter.MAX_SKIPPED_OPERATIONS
        && step.getAllocatedBytes() <= maxAllocatedBytes
        && !hasFailed();
  }

  private boolean isWaiting() {
    Object returned = step.continuation.returnedValue;
    return returned != null && Promises.isPending(returned);
  }

  private boolean hasFailed() {
    Object returned = step.continuation.returnedValue;
    return returned != null && Promises.isRejected(returned);
  }

  /** Returns whether an error has failed the handler, is unhandled, or waits in a cleanup. */
  private boolean hasOpenError() {
    return hasFailed()
        || !earlierRejections.containsAll(step.release.promises.getUnhandledRejections())
        || waitingCleanups.stream().anyMatch(Cleanup::isSuspended);
  }
}
