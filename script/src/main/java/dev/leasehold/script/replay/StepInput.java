package dev.leasehold.script.replay;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What makes a handler run a step. */
public sealed interface StepInput {
  StepInput START = new Start();

  static @Nullable FirstRun findFirstRun(StepInput input) {
    if (input instanceof Rerun rerun) {
      return rerun.firstRun();
    }
    return input instanceof Cancel cancel ? cancel.firstRun() : null;
  }

  static @Nullable ChangeSummary findSummary(StepInput input) {
    if (input instanceof Rerun rerun) {
      return rerun.history().summary();
    }
    return input instanceof Cancel cancel ? cancel.summary() : null;
  }

  static RunHistory.Verdict getVerdict(StepInput input) {
    return input instanceof Rerun rerun ? rerun.history().verdict() : RunHistory.Verdict.UNCHECKED;
  }

  /** Returns the {@link Resolve} or {@link Reject} that {@code input} delivers, or null. */
  static @Nullable StepInput findResponse(StepInput input) {
    StepInput original = getOriginal(input);
    return original instanceof Resolve || original instanceof Reject ? original : null;
  }

  record Start() implements StepInput {}

  record Resolve(int operationIndex, byte[] result) implements StepInput {}

  record Reject(int operationIndex, Failure failure) implements StepInput {}

  record Plan(int operationIndex) implements StepInput {}

  record Commit(int operationIndex) implements StepInput {}

  /**
   * Repeats a step that threw {@code failure}, and unwinds before the changes that must not stay.
   *
   * @param segmentIds where unwinding begins; see {@code StepTrace}
   * @param caughtValues what each {@code catch} received, as JSON; empty if that was too long
   * @param continuedError null if the step ends with {@code failure}
   * @param skippedTries by number; see {@code TryTracker}. If there is one, {@code segmentIds} may
   *     be empty
   * @param firstRun null unless a call of the handler has succeeded
   */
  record Rerun(
      StepInput input,
      Failure failure,
      List<Long> segmentIds,
      Map<Integer, String> caughtValues,
      @Nullable ContinuedError continuedError,
      Map<Integer, SkippedTry> skippedTries,
      @Nullable FirstRun firstRun,
      RunHistory history)
      implements StepInput {
    public Rerun withHistory(RunHistory newHistory) {
      return new Rerun(
          input,
          failure,
          segmentIds,
          caughtValues,
          continuedError,
          skippedTries,
          firstRun,
          newHistory);
    }

    public boolean isFormat3() {
      return history.runCount() == 0;
    }

    /** Returns whether no script code receives {@code failure}, so that it must be reported. */
    public boolean isForDiscardedError() {
      return continuedError != null && continuedError.cleanupDepth() == ContinuedError.ALL_CLEANUPS;
    }
  }

  /**
   * An error that unwinds only through {@code cleanupDepth} cleanups, and then propagates as usual.
   *
   * @param value encoded like a caught value
   */
  record ContinuedError(int cleanupDepth, String value) {
    /** The depth of an error that unwinds its whole branch, but does not fail the handler. */
    public static final int ALL_CLEANUPS = Integer.MAX_VALUE;
  }

  /**
   * The error that a {@code try} block throws at its start, and the failure of its original.
   *
   * @param randomPosition follows the random values that the block had used
   * @param isCaught whether the block is that of a {@code finally}, whose {@code catch} runs first
   */
  record SkippedTry(String value, Failure failure, long randomPosition, boolean isCaught) {}

  /** Returns the input of the step's first run. */
  static StepInput getOriginal(StepInput input) {
    return input instanceof Rerun rerun ? rerun.input() : input;
  }

  /**
   * Runs each open {@code finally}, and ends the handler with {@code failure}.
   *
   * @param firstRun what those blocks do if the handler continues; see {@code CancellationProbe}
   * @param summary as in a {@link Rerun} if this replaces a step, and otherwise null
   * @param response the {@link Resolve} or {@link Reject} that no saved step has received, or null
   * @param history of the probe that gave {@code firstRun}
   */
  record Cancel(
      Failure failure,
      @Nullable FirstRun firstRun,
      @Nullable ChangeSummary summary,
      @Nullable StepInput response,
      Stage stage,
      RunHistory history)
      implements StepInput {
    /** What is known about the changes of the open {@code finally} blocks. */
    public enum Stage {
      /** They must be compared with those after the outstanding responses. */
      NEEDS_TURN_PROBE,
      /** They must be compared with those at the handler's regular end. */
      NEEDS_COMPLETION_PROBE,
      /** They do not depend on the outcome of a call. */
      CERTAIN,
      /** They may depend on the value of a response, so one that reverses a payment is reported. */
      ASSUMED,
      /** They may depend on the success of a call, so all are reported. */
      UNCERTAIN
    }

    public Cancel(Failure failure, @Nullable StepInput response) {
      this(failure, null, null, response, Stage.NEEDS_TURN_PROBE, RunHistory.EMPTY);
    }

    public Cancel withStage(Stage newStage, @Nullable FirstRun newFirstRun) {
      return new Cancel(failure, newFirstRun, summary, response, newStage, history);
    }

    public Cancel withHistory(RunHistory newHistory) {
      return new Cancel(failure, firstRun, summary, response, stage, newHistory);
    }

    public boolean needsProbe() {
      return stage == Stage.NEEDS_TURN_PROBE || stage == Stage.NEEDS_COMPLETION_PROBE;
    }
  }
}
