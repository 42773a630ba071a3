package dev.leasehold.script;

import org.jspecify.annotations.Nullable;

/**
 * The start of a handler.
 *
 * @param name the method, query or hook; for other kinds, only a label
 * @param arguments UTF-8 JSON; an empty array means {@code {}}
 */
public record Invocation(
    HandlerKind kind,
    String name,
    byte[] arguments,
    @Nullable String caller,
    @Nullable String callId) {
  public static final Invocation TICK =
      new Invocation(HandlerKind.TICK, "tick", new byte[0], null, null);
  public static final Invocation MIGRATION =
      new Invocation(HandlerKind.MIGRATION, "migrations", new byte[0], null, null);
}
