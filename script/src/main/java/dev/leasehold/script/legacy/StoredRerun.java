package dev.leasehold.script.legacy;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.replay.StepInput;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A rerun of format 3 or 4.
 *
 * @param encoded its bytes after the type, with which a snapshot repeats it
 * @param input that of the turn's first run
 * @param segmentIds where unwinding begins; see {@link CleanupTracker}
 * @param caughtValues by its number, what each {@code catch} received; empty if that was too long
 * @param continuedError null if the turn ends with {@code failure}
 * @param skippedTries the {@code try} blocks that throw at their start, by number
 * @param firstRun null unless a call of the handler had succeeded
 * @param history null in format 3
 */
public record StoredRerun(
    int type,
    byte[] encoded,
    StepInput input,
    Failure failure,
    List<Long> segmentIds,
    Map<Integer, String> caughtValues,
    @Nullable ContinuedError continuedError,
    Map<Integer, SkippedTry> skippedTries,
    @Nullable FirstRun firstRun,
    @Nullable RunHistory history) {
  /** An error that unwinds through {@code cleanupDepth} cleanups, and then propagates as usual. */
  public record ContinuedError(int cleanupDepth, String value) {}

  /**
   * The error that a {@code try} block throws at its start.
   *
   * @param randomPosition follows the random values that the block had used
   * @param isCaught whether the block is that of a {@code finally}, whose {@code catch} runs first
   */
  public record SkippedTry(String value, Failure failure, long randomPosition, boolean isCaught) {}

  /**
   * The undone run of a turn that followed a successful call.
   *
   * @param increments what the cleanups added before the turn was undone, by a hash of the target
   */
  public record FirstRun(long timeMillis, Map<Integer, Double> increments) {}
}
