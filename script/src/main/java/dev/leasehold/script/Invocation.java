package dev.leasehold.script;

import static java.nio.charset.StandardCharsets.UTF_8;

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

  /** Returns the migration that runs {@code reverseMigrations} down to {@code targetVersion}. */
  public static Invocation createReverseMigration(int targetVersion) {
    return new Invocation(
        HandlerKind.MIGRATION,
        "reverseMigrations",
        Integer.toString(targetVersion).getBytes(UTF_8),
        null,
        null);
  }

  /**
   * Returns the {@code targetVersion} of {@link #createReverseMigration}, or 0 for a forward
   * migration.
   */
  public int getReverseTargetVersion() {
    return arguments.length == 0 ? 0 : Integer.parseInt(new String(arguments, UTF_8));
  }
}
