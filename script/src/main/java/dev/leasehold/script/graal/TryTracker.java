package dev.leasehold.script.graal;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the {@code try} blocks that begin in one step and whose {@link Cleanup} contains an
 * {@code await}. If one makes changes and then throws, a rerun of the step can throw at its start
 * instead.
 */
public final class TryTracker {
  /** {@code containsOthers} if another numbered block began before this one threw. */
  public record FailedTry(
      int number, Object error, boolean containsOthers, Cleanup cleanup, long randomPosition) {
    public boolean canRecover() {
      return cleanup.canRecover();
    }
  }

  /** What a block does instead of running. See {@link StepTrace.Observer#skipRandomValues}. */
  public record Skip(Object error, long randomPosition) {}

  private final List<FailedTry> failedTries = new ArrayList<>();
  private Map<Integer, Skip> skipsByNumber = Map.of();
  private int tryCount;

  /** Null outside a step. */
  StepTrace.@Nullable Observer changeStamps;

  void endStep() {
    changeStamps = null;
    if (tryCount > 0 || !skipsByNumber.isEmpty()) {
      tryCount = 0;
      skipsByNumber = Map.of();
      failedTries.clear();
    }
  }

  public void skipTries(Map<Integer, Skip> skips) {
    skipsByNumber = skips;
  }

  /** Called inside the block, before its first statement. */
  public void beginTry(Cleanup cleanup, boolean alwaysThrows) {
    cleanup.alwaysThrows = alwaysThrows;
    if (changeStamps != null) {
      Skip skip = skipsByNumber.get(++tryCount);
      if (skip != null) {
        changeStamps.skipRandomValues(skip.randomPosition);
        throw Values.createThrow(skip.error);
      }
      cleanup.tryNumber = tryCount;
      cleanup.tryChangeStamp = changeStamps.getChangeStamp();
    }
  }

  /** Requires that the block has begun in this step. */
  void recordError(Cleanup cleanup, Object error) {
    if (cleanup.tryNumber != 0
        && cleanup.tryChangeStamp != requireNonNull(changeStamps).getChangeStamp()) {
      failedTries.add(
          new FailedTry(
              cleanup.tryNumber,
              error,
              tryCount > cleanup.tryNumber,
              cleanup,
              requireNonNull(changeStamps).getRandomPosition()));
    }
  }

  /** Lists the failed blocks whose cleanup still awaits, in the order in which they began. */
  public List<FailedTry> listSuspendedTries() {
    return failedTries.isEmpty()
        ? List.of()
        : failedTries.stream()
            .filter(failed -> failed.cleanup.isSuspended())
            .sorted(Comparator.comparingInt(FailedTry::number))
            .toList();
  }

  public boolean hasFailedTry() {
    return !failedTries.isEmpty();
  }
}
