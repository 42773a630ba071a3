package dev.leasehold.script.replay;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What the undone runs of a step have observed, so that its rerun takes the same path.
 *
 * @param samples in the order of their first use
 * @param randomPositions by segment ID, the position of that segment's first random value
 * @param summary of the first run that led to an undoing; null if no {@code CompensationFilter}
 *     applies, as in format 3
 * @param handlesErrors whether a run has shown that the handler continues after the errors whose
 *     cleanups still await
 * @param isRecoveryAssumed whether that run has shown neither a recovery nor a failure
 */
public record RunHistory(
    int runCount,
    List<Sample> samples,
    Map<Long, Long> randomPositions,
    @Nullable ChangeSummary summary,
    boolean handlesErrors,
    boolean isRecoveryAssumed) {
  /** Also stands for the history that format 3 did not log. */
  public static final RunHistory EMPTY = new RunHistory(0, List.of(), Map.of(), null, false, false);

  /** Returns the history of a rerun that undoes only what {@code earlierSummary} describes. */
  public RunHistory withHandledErrors(@Nullable ChangeSummary earlierSummary, boolean isAssumed) {
    return new RunHistory(runCount, samples, randomPositions, earlierSummary, true, isAssumed);
  }

  /** A source of values that can differ between two runs with the same input and state. */
  public enum Source {
    TIME,
    RANDOM_SEED,
    SECURE_BITS,
    OBJECT_VERSION,
    TICK_NUMBER,
    ELAPSED_TIME
  }

  public record Sample(Source source, long value) {}
}
