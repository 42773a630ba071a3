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

  /** Answered with the last {@code limit} matching entries, as {@link NodeResult.Logs}. */
  @Tag(3)
  record ReadLogs(@Nullable String objectOrType, boolean errorsOnly, int limit)
      implements NodeCommand {}
}
