package dev.leasehold.script.replay;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.Invocation;
import java.util.List;

/** One entry of a delta section. {@code changes} are results of {@code Transaction.prepare}. */
public sealed interface LogEntry {
  /** A change that needs no replay: its handler never suspended, or finished with it. */
  record Change(byte[] changes) implements LogEntry {}

  record StateVersion(int version) implements LogEntry {}

  /**
   * Precedes the first {@link HandlerStep} of a handler. {@code isLegacy} if version 0.1.0 wrote
   * it.
   */
  record Suspension(
      long handlerId, int release, Invocation invocation, byte[] attachment, boolean isLegacy)
      implements LogEntry {}

  /**
   * A step after which its handler was suspended.
   *
   * @param fingerprint a hash of the step's effects and outcome, with which replay detects
   *     divergence
   */
  record HandlerStep(
      long handlerId,
      StepInput input,
      List<Observation> observations,
      int fingerprint,
      boolean hasReplied,
      byte[] changes)
      implements LogEntry {}

  /**
   * Sets the inputs of the handler's next steps, which precede other turns. Each takes the first.
   */
  record Deferral(long handlerId, List<StepInput> inputs) implements LogEntry {}

  /** Sets whether the handler's next sleep is rejected, because an operator has cancelled it. */
  record Cancellation(long handlerId, boolean isPending) implements LogEntry {}

  record Finish(long handlerId) implements LogEntry {}

  /**
   * Replaces the {@link Suspension} of a handler that finished in the same record. It keeps a late
   * response from reaching another handler with that ID.
   */
  record UsedHandlerId(long handlerId) implements LogEntry {}

  /** A plan or commit was aborted, so the handler fails when it is next resumed. */
  record Stop(long handlerId, Failure failure) implements LogEntry {}
}
