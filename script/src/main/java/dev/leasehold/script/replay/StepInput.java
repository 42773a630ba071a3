package dev.leasehold.script.replay;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.legacy.StoredRerun;
import org.jspecify.annotations.Nullable;

/** What makes a handler run a step. */
public sealed interface StepInput {
  StepInput START = new Start();

  record Start() implements StepInput {}

  record Resolve(int operationIndex, byte[] result) implements StepInput {}

  record Reject(int operationIndex, Failure failure) implements StepInput {}

  record Plan(int operationIndex) implements StepInput {}

  /** {@code callResults} is a JSON array, or empty if the plan has no call. */
  record Commit(int operationIndex, byte[] callResults) implements StepInput {}

  /** Only stored data has this input. */
  record Rerun(StoredRerun stored) implements StepInput {}

  /**
   * Ends the handler without a step, so it occurs only in a {@link LogEntry.Deferral}.
   *
   * @param response the {@link Resolve} or {@link Reject} that no saved step has received, or null
   */
  record Terminate(Failure failure, @Nullable StepInput response) implements StepInput {}

  /** Returns the input that the script receives. */
  static StepInput getOriginal(StepInput input) {
    return input instanceof Rerun rerun ? rerun.stored.input() : input;
  }
}
