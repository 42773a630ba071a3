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

  /** The host refused the script's arguments. */
  record InvalidArgument(String message) implements Observation {}
}
