package dev.leasehold.script;

import dev.leasehold.protocol.codec.Tag;
import java.util.List;

/** One entry of a delta section. {@code changes} are results of {@code Transaction.prepare}. */
sealed interface LogEntry {
  /** A change that needs no replay: its handler never suspended, or finished with it. */
  @Tag(0)
  record Change(byte[] changes) implements LogEntry {}

  @Tag(1)
  record StateVersion(int version) implements LogEntry {}

  /** Precedes the first {@link HandlerStep} of a handler. */
  @Tag(2)
  record Suspension(long handlerId, int release, Invocation invocation, byte[] attachment)
      implements LogEntry {}

  /**
   * A step after which its handler was suspended.
   *
   * @param fingerprint a hash of the step's effects and outcome, with which replay detects
   *     divergence
   */
  @Tag(3)
  record HandlerStep(
      long handlerId,
      StepInput input,
      List<Observation> observations,
      int fingerprint,
      boolean hasReplied,
      byte[] changes)
      implements LogEntry {}

  @Tag(4)
  record Finish(long handlerId) implements LogEntry {}

  /** A plan or commit was aborted, so the handler fails when it is next resumed. */
  @Tag(5)
  record Stop(long handlerId, ScriptFailure failure) implements LogEntry {}
}
