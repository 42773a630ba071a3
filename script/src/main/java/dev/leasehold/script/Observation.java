package dev.leasehold.script;

import dev.leasehold.protocol.codec.Tag;
import java.util.List;

/** One answer of the {@link ScriptHost} to a script, kept so that replay can give the same one. */
sealed interface Observation {
  @Tag(0)
  record Numeric(long value) implements Observation {}

  @Tag(1)
  record Ids(List<String> values) implements Observation {}

  /** The host refused the script's arguments. */
  @Tag(2)
  record InvalidArgument(String message) implements Observation {}
}
