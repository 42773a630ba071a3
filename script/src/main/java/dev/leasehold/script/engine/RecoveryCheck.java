package dev.leasehold.script.engine;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.graal.Cleanup;
import dev.leasehold.script.graal.Promises;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Searches for a run in which a handler survives the errors that wait in its cleanups. The step,
 * which is then undone, continues with invented responses. Anything but a recovery counts as a
 * failure. See journal/bugs/0.4.0/failed-turns.md.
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
      hasLeftCleanups |= completeOperation(cleanupIndexes.stream(), cleanupIndexes);
    }
    while (!hasLeftCleanups || !cleanupIndexes.isEmpty() || hasOpenError()) {
      if (!(isWaiting() || hasOpenError())
          || continuation.outstandingCount == 0
          || !canContinue()) {
        return !isWaiting() && !hasOpenError();
      }
      // A cleanup, or the code that receives the error, waits for another branch.
      hasLeftCleanups = completeOperation(continuation.streamOutstandingIndexes(), cleanupIndexes);
    }
    return true;
  }

  /**
   * Completes one of {@code candidateIndexes} and updates {@code cleanupIndexes}. Returns whether
   * code outside cleanups has begun an operation.
   */
  private boolean completeOperation(
      Stream<Integer> candidateIndexes, List<Integer> cleanupIndexes) {
    List<ChangeTracker.Effect> effects = requireNonNull(step.hostAccess.tracker).effects;
    int firstEffectIndex = effects.size();
    Integer index = step.continuation.selectNextOperation(candidateIndexes);
    cleanupIndexes.remove(/* element */ index);
    completedCount++;
    step.assumeSuccess(index);
    boolean hasLeftCleanups = false;
    for (var effect : effects.subList(firstEffectIndex, effects.size())) {
      if (!step.hostAccess.describeEffect(effect.index()).beginsOperation()) {
        continue;
      }
      if (effect.origin().isCleanup()) {
        cleanupIndexes.add(effect.operationIndex());
      } else {
        hasLeftCleanups = true;
      }
    }
    return hasLeftCleanups;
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
        || waitingCleanups.stream().anyMatch(Cleanup::isSuspended)
        || step.release.realm.cleanups.hasPassingError();
  }
}
