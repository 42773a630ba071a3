package dev.leasehold.script.engine;

import dev.leasehold.script.graal.Promises;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;

/**
 * Finds whether a handler fails with an error that waits in a cleanup while a {@code catch} is
 * open. The step, which is then undone, continues as if the cleanups' operations had succeeded. See
 * journal/handled-error-undone.md.
 */
final class RecoveryCheck {
  private final Step step;
  private final Set<Object> errors = Collections.newSetFromMap(new IdentityHashMap<>(2));
  private boolean hasFailed;
  private boolean hasRecovered;

  RecoveryCheck(Step step) {
    this.step = step;
  }

  void addError(Object error) {
    errors.add(error);
  }

  /** Leaves the operation outstanding if code outside cleanups began it, which has recovered. */
  void completeOperation(int operationIndex, ChangeTracker tracker) {
    for (ChangeTracker.Effect effect : tracker.effects.reversed()) {
      if (effect.operationIndex() == operationIndex) {
        if (effect.origin().isCleanup()) {
          step.assumeSuccess(operationIndex);
        } else {
          hasRecovered = true;
        }
        return;
      }
    }
  }

  /** Follows the last {@link #completeOperation} and its jobs. */
  void recordOutcome() {
    Object returned = step.continuation.returnedValue;
    List<?> promises =
        returned != null
            ? List.of(returned)
            : List.copyOf(step.release.promises.getUnhandledRejections());
    hasRecovered |=
        promises.stream()
            .noneMatch(promise -> Promises.isPending(promise) || Promises.isRejected(promise));
    // An invented response can cause a TypeError or RangeError that the real one would not.
    hasFailed =
        promises.stream()
            .filter(Promises::isRejected)
            .map(Promises::takeOutcome)
            .anyMatch(reason -> errors.contains(reason) || !isInvalidValueError(reason));
  }

  private boolean isInvalidValueError(Object reason) {
    String text = step.release.failures.formatValue(reason);
    return text.startsWith("TypeError") || text.startsWith("RangeError");
  }

  boolean hasRecovered() {
    return hasRecovered;
  }

  boolean hasFailed() {
    return hasFailed;
  }
}
