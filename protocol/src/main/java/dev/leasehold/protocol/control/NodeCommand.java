package dev.leasehold.protocol.control;

import dev.leasehold.protocol.codec.Tag;
import org.jspecify.annotations.Nullable;

/** An idempotent operation that the control leader relays to nodes. */
public sealed interface NodeCommand {
  /** Compiles a release before it is activated. */
  @Tag(0)
  record PreloadRelease(int number) implements NodeCommand {}

  /** Hands over the node's objects or leaderships. The process keeps running. */
  @Tag(1)
  record Drain() implements NodeCommand {}

  /** Answered with {@link NodeResult.Costs}. */
  @Tag(2)
  record ReadCosts(int limit) implements NodeCommand {}

  /** Answered with {@link NodeResult.ErrorGroups}. */
  @Tag(20)
  record ListErrorGroups() implements NodeCommand {}

  /** Answered with the last {@code limit} matching entries, as {@link NodeResult.Logs}. */
  @Tag(3)
  record ReadLogs(
      @Nullable String objectOrType, @Nullable String callId, boolean errorsOnly, int limit)
      implements NodeCommand {}

  /** Retains the turns of a call that is about to be made. */
  @Tag(10)
  record RequestTrace(String callId) implements NodeCommand {}

  /** Answered with {@link NodeResult.Trace}. */
  @Tag(12)
  record ReadTrace(String callId) implements NodeCommand {}

  /** Answered with {@link NodeResult.TracedCalls}. */
  @Tag(13)
  record ListTraces(int limit) implements NodeCommand {}

  /** Answered with {@link NodeResult.ReleaseStatistics}. */
  @Tag(21)
  record ReadReleaseStatistics(int release) implements NodeCommand {}
}
