package dev.leasehold.script.legacy;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The record of format 4 about the undone runs of a turn. Its components define the stored bytes.
 *
 * @param randomPositions by segment ID, the position of that segment's first random value
 */
public record RunHistory(
    int runCount,
    List<Sample> samples,
    Map<Long, Long> randomPositions,
    @Nullable ChangeSummary summary,
    Verdict verdict,
    @Nullable String withheldOperation) {
  public enum Verdict {
    UNCHECKED,
    HANDLED,
    UNHANDLED
  }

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
