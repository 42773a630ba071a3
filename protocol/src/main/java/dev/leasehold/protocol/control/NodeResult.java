package dev.leasehold.protocol.control;

import dev.leasehold.protocol.codec.Tag;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One node's answer to a {@link NodeCommand}. */
public sealed interface NodeResult {
  @Tag(0)
  record Done() implements NodeResult {}

  @Tag(1)
  record Failure(String message) implements NodeResult {}

  @Tag(2)
  record Costs(CostReport report, List<MethodLatency> latencies) implements NodeResult {}

  @Tag(20)
  record ErrorGroups(List<ScriptErrorGroup> groups) implements NodeResult {}

  /** Sequence numbers rise on each worker, so a reader can skip the entries that it has seen. */
  record NumberedEntry(long sequence, ScriptLogEntry entry) {}

  @Tag(3)
  record Logs(List<NumberedEntry> entries) implements NodeResult {}

  /** One worker's part of a chain. {@code call} is null unless a gateway has selected the call. */
  @Tag(10)
  record Trace(@Nullable TracedCall call, List<TracedTurn> turns, boolean isTruncated)
      implements NodeResult {}

  @Tag(11)
  record TracedCalls(List<TracedCall> calls) implements NodeResult {}

  /** One worker's recent work on a canary or on its base release. */
  @Tag(21)
  record ReleaseStatistics(List<FunctionActivity> functions, List<MethodLatency> latencies)
      implements NodeResult {}
}
