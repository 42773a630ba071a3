package dev.leasehold.script.replay;

import java.util.List;

/** One answer of the {@link ScriptHost} to a script, kept so that replay can give the same one. */
public sealed interface Observation {
  record Numeric(long value) implements Observation {}

  record Ids(List<String> values) implements Observation {}

  /**
   * A hash of the handler's values at the end of the step, comparable within one {@code layout}.
   */
  record Checksum(int layout, int value) implements Observation {}

  /**
   * Describes the handler's unhandled rejections from this step on, for a cancellation that can run
   * no script. Empty if there are none. Replay does not read it.
   */
  record Rejections(String messages) implements Observation {}

  /**
   * Sets the generation of the handler's operations from {@code firstOperationIndex} on. Replay
   * does not read it.
   */
  record Generation(int firstOperationIndex, long value) implements Observation {}

  /** The host refused the script's arguments. */
  record InvalidArgument(String message) implements Observation {}
}
