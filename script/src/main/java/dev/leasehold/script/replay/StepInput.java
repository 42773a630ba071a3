package dev.leasehold.script.replay;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What makes a handler run a step. */
public sealed interface StepInput {
  StepInput START = new Start();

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
   */
  record Rerun(
      StepInput input,
      Failure failure,
      List<Long> segmentIds,
      Map<Integer, String> caughtValues,
      @Nullable ContinuedError continuedError)
      implements StepInput {}

  /**
   * An error that unwinds only through {@code cleanupDepth} cleanups, and then propagates as usual.
   *
   * @param value encoded like a caught value
   */
  record ContinuedError(int cleanupDepth, String value) {}

  /** Runs each open {@code finally}, and ends the handler with {@code failure}. */
  record Cancel(Failure failure) implements StepInput {}
}
