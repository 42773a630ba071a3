package dev.leasehold.script.legacy;

import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.legacy.StoredRerun.ContinuedError;
import dev.leasehold.script.legacy.StoredRerun.FirstRun;
import dev.leasehold.script.legacy.StoredRerun.SkippedTry;
import dev.leasehold.script.replay.LogEntryCodec;
import dev.leasehold.script.replay.StepInput;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the step inputs that only formats 3 and 4 wrote. */
public final class LegacyInputCodec {
  private static final int FORMAT_3_RERUN = 5;
  private static final int FORMAT_3_CANCEL = 6;
  private static final int FORMAT_3_CONTINUED_RERUN = 7;
  private static final int FORMAT_4_RERUN = 8;
  private static final int FORMAT_4_CONTINUED_RERUN = 9;
  private static final int FORMAT_4_CANCEL = 10;

  private static final Codec<Failure> FAILURE_CODEC = Codec.of(Failure.class);
  private static final Codec<RunHistory> HISTORY_CODEC = Codec.of(RunHistory.class);
  private static final Codec<SkippedTry> SKIPPED_TRY_CODEC = Codec.of(SkippedTry.class);
  private static final Codec<ChangeSummary> SUMMARY_CODEC = Codec.of(ChangeSummary.class);
  private static final Codec<CancellationStage> STAGE_CODEC = Codec.of(CancellationStage.class);

  /** Is only skipped. */
  enum CancellationStage {
    NEEDS_TURN_PROBE,
    NEEDS_COMPLETION_PROBE,
    CERTAIN,
    ASSUMED,
    UNCERTAIN
  }

  private LegacyInputCodec() {}

  /** Reads what follows the byte {@code type}. A cancellation becomes a termination. */
  public static StepInput readInput(ByteReader input, int type) {
    return switch (type) {
      case FORMAT_3_RERUN, FORMAT_3_CONTINUED_RERUN, FORMAT_4_RERUN, FORMAT_4_CONTINUED_RERUN ->
          new StepInput.Rerun(readRerun(input, type));
      case FORMAT_3_CANCEL, FORMAT_4_CANCEL -> readCancellation(input, type == FORMAT_4_CANCEL);
      default -> throw new DecodingException("Unknown step input type " + type);
    };
  }

  private static StepInput readCancellation(ByteReader input, boolean isFormat4) {
    Failure failure = FAILURE_CODEC.read(input);
    readFirstRun(input);
    StepInput response = null;
    if (isFormat4) {
      if (input.readBoolean()) {
        SUMMARY_CODEC.read(input);
      }
      response = input.readBoolean() ? LogEntryCodec.readInput(input) : null;
      STAGE_CODEC.read(input);
      HISTORY_CODEC.read(input);
    }
    return new StepInput.Terminate(failure, response);
  }

  private static StoredRerun readRerun(ByteReader input, int type) {
    int startPosition = input.getPosition();
    boolean isFormat3 = type < FORMAT_4_RERUN;
    ContinuedError error =
        type == FORMAT_3_CONTINUED_RERUN || type == FORMAT_4_CONTINUED_RERUN
            ? new ContinuedError(input.readInt(), input.readString())
            : null;
    StepInput original = LogEntryCodec.readInput(input);
    Failure failure = FAILURE_CODEC.read(input);
    List<Long> segmentIds = Stream.generate(input::readLong).limit(input.readLength()).toList();
    Map<Integer, String> caughtValues = new TreeMap<>();
    for (int count = input.readLength(); count > 0; count--) {
      caughtValues.put(input.readInt(), input.readString());
    }
    Map<Integer, SkippedTry> skippedTries = new TreeMap<>();
    for (int count = input.readLength(); count > 0; count--) {
      skippedTries.put(
          input.readInt(),
          isFormat3
              ? new SkippedTry(input.readString(), FAILURE_CODEC.read(input), 0, false)
              : SKIPPED_TRY_CODEC.read(input));
    }
    FirstRun firstRun = readFirstRun(input);
    RunHistory history = isFormat3 ? null : HISTORY_CODEC.read(input);
    return new StoredRerun(
        type,
        input.copyBytesSince(startPosition),
        original,
        failure,
        segmentIds,
        caughtValues,
        error,
        skippedTries,
        firstRun,
        // Version 0.4.0 copied a rerun of format 3 into a snapshot with an empty history.
        history == null || history.runCount() == 0 ? null : history);
  }

  private static @Nullable FirstRun readFirstRun(ByteReader input) {
    if (!input.readBoolean()) {
      return null;
    }
    long timeMillis = input.readLong();
    // A checksum of the local variables.
    input.readInt();
    Map<Integer, Double> increments = new HashMap<>();
    for (int count = input.readBoolean() ? input.readLength() : 0; count > 0; count--) {
      int targetHash = input.readInt();
      // A hash of the written value.
      input.readInt();
      increments.merge(targetHash, input.readDouble(), Double::sum);
    }
    return new FirstRun(timeMillis, increments);
  }
}
