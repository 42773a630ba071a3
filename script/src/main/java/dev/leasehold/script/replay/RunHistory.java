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
 * @param verdict on the errors whose cleanups still await at the end of the step
 * @param withheldOperation one whose missing response may have failed the latest run, or null
 */
public record RunHistory(
    int runCount,
    List<Sample> samples,
    Map<Long, Long> randomPositions,
    @Nullable ChangeSummary summary,
    Verdict verdict,
    @Nullable String withheldOperation) {
  /** Also stands for the history that format 3 did not log. */
  public static final RunHistory EMPTY =
      new RunHistory(0, List.of(), Map.of(), null, Verdict.UNCHECKED, null);

  /** The result of a {@code RecoveryCheck}. */
  public enum Verdict {
    UNCHECKED,
    HANDLED,
    UNHANDLED
  }

  /** Returns null if no run has read the time. */
  public @Nullable Long findTimeMillis() {
    return samples.stream()
        .filter(sample -> sample.source() == Source.TIME)
        .map(Sample::value)
        .findFirst()
        .orElse(null);
  }

  public RunHistory withVerdict(Verdict newVerdict) {
    return new RunHistory(
        runCount, samples, randomPositions, summary, newVerdict, withheldOperation);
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
