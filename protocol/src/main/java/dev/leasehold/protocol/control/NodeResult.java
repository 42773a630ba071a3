package dev.leasehold.protocol.control;

import dev.leasehold.protocol.codec.Tag;
import java.util.List;

/** One node's answer to a {@link NodeCommand}. */
public sealed interface NodeResult {
  @Tag(0)
  record Done() implements NodeResult {}

  @Tag(1)
  record Failure(String message) implements NodeResult {}

  @Tag(2)
  record Costs(CostReport report) implements NodeResult {}

  /** Sequence numbers rise on each worker, so a reader can skip the entries that it has seen. */
  record NumberedEntry(long sequence, ScriptLogEntry entry) {}

  @Tag(3)
  record Logs(List<NumberedEntry> entries) implements NodeResult {}
}
