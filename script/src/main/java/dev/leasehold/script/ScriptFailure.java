package dev.leasehold.script;

import dev.leasehold.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * An error that leaves a handler, or that rejects one of its promises.
 *
 * @param message for {@code script_error}, includes the script's file and line
 * @param reason the first argument of {@code refuse}
 * @param details UTF-8 JSON; the second argument of {@code refuse}
 */
public record ScriptFailure(
    ErrorCode code, String message, @Nullable String reason, byte @Nullable [] details) {
  public static ScriptFailure createScriptError(String message) {
    return new ScriptFailure(ErrorCode.SCRIPT_ERROR, message, null, null);
  }
}
