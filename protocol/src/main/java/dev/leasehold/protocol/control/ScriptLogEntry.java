package dev.leasehold.protocol.control;

import org.jspecify.annotations.Nullable;

/**
 * One line of a script's {@code console} output, or one failed handler.
 *
 * @param level {@code debug}, {@code info}, {@code warn} or {@code error} for console output, and
 *     {@link #SCRIPT_ERROR} for a handler that threw or passed a limit
 */
public record ScriptLogEntry(
    long timeMillis,
    String level,
    String objectId,
    String method,
    @Nullable String callId,
    int release,
    String message) {
  public static final String SCRIPT_ERROR = "script_error";

  /** Begins the warning about a handler that failed after a wait and a change. */
  public static final String KEPT_CHANGES_PREFIX =
      "The handler failed after a change, which stays because it had waited. Check before the change, use ctx.atomic, or mark the line with \"//! keep-changes\". The error: ";
}
