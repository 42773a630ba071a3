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
  record Costs(CostReport report, List<MethodLatency> latencies) implements NodeResult {}

  @Tag(20)
  record ErrorGroups(List<ScriptErrorGroup> groups) implements NodeResult {}

  /** Sequence numbers rise on each worker, so a reader can skip the entries that it has seen. */
  record NumberedEntry(long sequence, ScriptLogEntry entry) {}

  @Tag(3)
  record Logs(List<NumberedEntry> entries) implements NodeResult {}

  /**
   * One executor's turns of a call.
   *
   * @param completeSinceMicros turns that began until this wall-clock time may be missing
   */
  record TracePart(List<TracedTurn> turns, boolean isTruncated, long completeSinceMicros) {}

  /** One worker's part of a chain, with the call's attempts that its gateway has selected. */
  @Tag(10)
  record Trace(List<TracedCall> attempts, List<TracePart> parts) implements NodeResult {}

  @Tag(11)
  record TracedCalls(List<TracedCall> calls) implements NodeResult {}

  /** One worker's recent work on a canary or on its base release. */
  @Tag(21)
  record ReleaseStatistics(List<FunctionActivity> functions, List<MethodLatency> latencies)
      implements NodeResult {}
}
