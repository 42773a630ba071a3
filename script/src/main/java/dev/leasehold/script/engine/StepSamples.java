package dev.leasehold.script.engine;

import dev.leasehold.script.ScriptHost;
import dev.leasehold.script.graal.StepTrace;
import dev.leasehold.script.replay.ChangeSummary;
import dev.leasehold.script.replay.RunHistory;
import dev.leasehold.script.replay.RunHistory.Sample;
import dev.leasehold.script.replay.RunHistory.Source;
import dev.leasehold.script.replay.StepInput;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Gives each run of a step the same times and random values. A rerun omits the random values of the
 * code that it skips, because they would make the next branch fail in the same way.
 */
final class StepSamples {
  private static final int SOURCE_COUNT = Source.values().length;

  /** The ID of the root segment, which runs no script code. */
  private static final long ROOT_SEGMENT_ID = 0;

  private final Step step;
  private final int earlierRunCount;
  private final List<Sample> samples;
  private final Map<Long, Long> randomPositions;

  /** By source, the index in {@link #samples} at which the search for its next value begins. */
  private final int[] nextIndexes = new int[SOURCE_COUNT];

  /** The number of values that the step has taken from the generator of {@code Math.random}. */
  private long randomCount;

  /** In a probe, the random position at the entry of its first {@code finally}, or -1. */
  private long finallyPosition = -1;

  StepSamples(Step step) {
    this.step = step;
    RunHistory history =
        switch (step.input) {
          case StepInput.Rerun rerun -> rerun.history();
          case StepInput.Cancel cancel -> cancel.history();
          default -> RunHistory.EMPTY;
        };
    earlierRunCount = history.runCount();
    samples = new ArrayList<>(history.samples());
    randomPositions = new LinkedHashMap<>(history.randomPositions());
  }

  /** Like {@link HostAccess#observeNumber}, but prefers the value of an earlier run. */
  long observeSample(Source source, ToLongFunction<ScriptHost> getter) {
    if (step.hostAccess.viewRecording != null) {
      step.hostAccess.viewRecording.markSampleRead();
    }
    return step.hostAccess.observeNumber(
        host -> {
          int index = nextIndexes[source.ordinal()];
          while (index < samples.size() && samples.get(index).source() != source) {
            index++;
          }
          if (index == samples.size()) {
            samples.add(new Sample(source, getter.applyAsLong(host)));
          }
          nextIndexes[source.ordinal()] = index + 1;
          return samples.get(index).value();
        });
  }

  long observeSecureBits(ToLongFunction<ScriptHost> getter) {
    alignWithSegment();
    return observeSample(Source.SECURE_BITS, getter);
  }

  double getNextRandom() {
    alignWithSegment();
    return generateRandom();
  }

  private double generateRandom() {
    SplittableRandom random = step.continuation.random;
    if (random == null) {
      random = new SplittableRandom(observeSample(Source.RANDOM_SEED, ScriptHost::nextRandomSeed));
      step.continuation.random = random;
    }
    randomCount++;
    return random.nextDouble();
  }

  private void alignWithSegment() {
    StepTrace trace = step.release.realm.cleanups.getTrace();
    if (step.input instanceof StepInput.Cancel) {
      skipRandomValues(randomPositions.getOrDefault(ROOT_SEGMENT_ID, 0L));
    } else if (trace != null) {
      Long position = randomPositions.putIfAbsent(trace.getSegmentId(), getRandomPosition());
      if (position != null) {
        skipRandomValues(position);
      }
    }
  }

  /** Combines the positions of {@code Math.random} and of the secure bits. */
  long getRandomPosition() {
    return randomCount << Integer.SIZE | nextIndexes[Source.SECURE_BITS.ordinal()];
  }

  /** Advances to {@code position}, a result of {@link #getRandomPosition} in an earlier run. */
  void skipRandomValues(long position) {
    while (randomCount < position >>> Integer.SIZE) {
      generateRandom();
    }
    int ordinal = Source.SECURE_BITS.ordinal();
    nextIndexes[ordinal] = Math.max(nextIndexes[ordinal], (int) position);
  }

  void recordFinallyPosition() {
    if (finallyPosition < 0) {
      finallyPosition = getRandomPosition();
    }
  }

  /**
   * Gives a cancellation the values that the {@code finally} blocks of this probe have observed.
   */
  RunHistory createProbeHistory() {
    return new RunHistory(
        1,
        samples,
        Map.of(ROOT_SEGMENT_ID, Math.max(0, finallyPosition)),
        null,
        RunHistory.Verdict.UNCHECKED,
        null);
  }

  /** Includes this run, which must have ended. */
  RunHistory createHistory(@Nullable ChangeSummary summary) {
    return new RunHistory(
        earlierRunCount + 1,
        samples,
        randomPositions,
        summary,
        StepInput.getVerdict(step.input),
        step.withheldOperation);
  }
}
