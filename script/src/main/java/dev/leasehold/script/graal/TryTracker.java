package dev.leasehold.script.graal;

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
  /**
   * A block that has made changes and then thrown.
   *
   * @param error what has reached {@code cleanup}
   * @param caughtValue what the statement's {@code catch} had received before that, or null
   * @param containsOthers whether another numbered block began before this one threw
   */
  public record FailedTry(
      int number,
      Object error,
      @Nullable Object caughtValue,
      boolean containsOthers,
      Cleanup cleanup,
      long randomPosition) {}

  /**
   * What a block does instead of running.
   *
   * @param randomPosition see {@link StepTrace.Observer#skipRandomValues}
   * @param isCaught whether {@code error} goes to the statement's {@code catch} first
   */
  public record Skip(Object error, long randomPosition, boolean isCaught) {}

  private final List<FailedTry> failedTries = new ArrayList<>();
  private Map<Integer, Skip> skipsByNumber = Map.of();
  private int tryCount;
  private @Nullable Object pendingError;

  /** What cleanups that an error has passed through have added to the change stamp. */
  long passedStamp;

  /** Null outside a step. */
  StepTrace.@Nullable Observer changeStamps;

  void endStep() {
    changeStamps = null;
    if (tryCount > 0 || !skipsByNumber.isEmpty()) {
      tryCount = 0;
      pendingError = null;
      skipsByNumber = Map.of();
      failedTries.clear();
    }
  }

  public void skipTries(Map<Integer, Skip> skips) {
    skipsByNumber = skips;
  }

  boolean hasNumberedTry() {
    return tryCount > 0;
  }

  /** Called inside the block, before its first statement. */
  public void beginTry(Cleanup cleanup, boolean followsCatch) {
    cleanup.followsCatch = followsCatch;
    if (changeStamps != null) {
      changeStamps.onNumberedTry();
      Skip skip = skipsByNumber.get(++tryCount);
      if (skip == null) {
        cleanup.tryNumber = tryCount;
        cleanup.tryChangeStamp = changeStamps.getChangeStamp() - passedStamp;
        return;
      }
      changeStamps.skipRandomValues(skip.randomPosition);
      pendingError = skip.error;
      if (!skip.isCaught) {
        throwPendingError();
      }
    }
  }

  /** Throws if the enclosing statement is skipped. */
  void throwPendingError() {
    Object error = pendingError;
    if (error != null) {
      pendingError = null;
      throw Values.createThrow(error);
    }
  }

  /**
   * Requires that the block has begun in this step. {@code latestCaughtValue} belongs to the {@code
   * catch} that has ended last.
   */
  void recordError(Cleanup cleanup, Object error, @Nullable Object latestCaughtValue) {
    if (cleanup.tryNumber != 0
        && changeStamps != null
        && cleanup.tryChangeStamp != changeStamps.getChangeStamp() - passedStamp) {
      failedTries.add(
          new FailedTry(
              cleanup.tryNumber,
              error,
              cleanup.followsCatch ? latestCaughtValue : null,
              tryCount > cleanup.tryNumber,
              cleanup,
              changeStamps.getRandomPosition()));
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
