package dev.leasehold.script;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import org.jspecify.annotations.Nullable;

/**
 * What one step did to its handler. Exactly one step of each handler has a {@code result} or a
 * {@code failure}, which is the reply. The handler may stay suspended after it, while operations
 * that it did not await are outstanding.
 *
 * @param attachment from {@link ScriptHost#createAttachment}; null if the handler never suspended
 * @param result UTF-8 JSON; {@code undefined} becomes {@code null}. Must not be modified
 * @param failure if set, the step may still have changes and effects, and the worker aborts the
 *     handler's undecided exchanges
 * @param finished whether the handler is gone; the worker then aborts its undecided exchanges too
 * @param limitExceeded whether the step was stopped by the CPU or allocation limit
 * @param unhandledFailure an error that no reply reports, such as an unhandled rejection after it
 */
public record StepResult(
    long handlerId,
    byte @Nullable [] attachment,
    byte @Nullable [] result,
    @Nullable Failure failure,
    boolean finished,
    boolean limitExceeded,
    @Nullable Failure unhandledFailure) {
  /** The reason of an {@link #unhandledFailure} that lists a cleanup's uncertain changes. */
  public static final String AMBIGUOUS_CLEANUP_REASON = DeadLetterContent.AMBIGUOUS_CLEANUP_REASON;

  /** Begins the message of such a failure, unless version 0.3.0 wrote it. */
  public static final String AMBIGUOUS_CLEANUP_PREFIX =
      "A handler failed, and its catch or finally may not match what took effect. ";

  /**
   * Returns the arguments for {@link HandlerKind#WITHHELD_CHANGES} in a dead letter's {@code
   * failure}, or null. The details of version 0.3.0 are a script's, and must never be applied.
   */
  public static byte @Nullable [] findWithheldChanges(Failure failure) {
    return failure.code() == ErrorCode.SCRIPT_ERROR
            && AMBIGUOUS_CLEANUP_REASON.equals(failure.reason())
            && failure.message().startsWith(AMBIGUOUS_CLEANUP_PREFIX)
        ? failure.details()
        : null;
  }

  /** Returns the result of a handler that could not start. */
  public static StepResult createFailed(Failure failure) {
    return new StepResult(0, null, null, failure, true, false, null);
  }

  public boolean hasReply() {
    return result != null || failure != null;
  }
}
