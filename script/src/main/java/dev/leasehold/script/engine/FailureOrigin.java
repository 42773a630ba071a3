package dev.leasehold.script.engine;

import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.check.KeptChangeCheck;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Whether the changes before a step's failure can be those of a {@code catch} or {@code finally}.
 */
enum FailureOrigin {
  /** The step began with a result, or the engine has raised the error. */
  NEW_ERROR,
  /** The step began with another rejection, or passes an earlier one on. */
  POSSIBLE_CLEANUP;

  private static final Pattern ENGINE_ERROR = Pattern.compile("(Type|Range|Reference|Syntax)Error");

  /**
   * Returns null if every change of {@code step} follows the error, and so belongs to a cleanup.
   */
  @SuppressWarnings("ReferenceEquality") // Script values have identity.
  static @Nullable FailureOrigin findOrigin(Step step, Object thrown, Failure cause) {
    if (thrown == step.rejection) {
      return null;
    }
    if (step.release.failures.isCallError(thrown)) {
      if (Boolean.FALSE.equals(step.hadChangeAtRefusal)) {
        return null;
      }
      return step.hadChangeAtRefusal != null && step.rejection == null
          ? NEW_ERROR
          : POSSIBLE_CLEANUP;
    }
    return step.rejection == null || ENGINE_ERROR.matcher(cause.message()).lookingAt()
        ? NEW_ERROR
        : POSSIBLE_CLEANUP;
  }

  /** Returns whether a function with {@code intent} does not mean to keep the step's changes. */
  boolean isUnintended(KeptChangeCheck.@Nullable Intent intent) {
    return intent == null
        || (intent == KeptChangeCheck.Intent.WRITES_IN_CLEANUP && this == NEW_ERROR);
  }
}
