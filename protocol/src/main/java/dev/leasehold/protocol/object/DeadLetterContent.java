package dev.leasehold.protocol.object;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.shard.ChainRoot;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a dead letter: a send, timer or exchange hook whose handler failed.
 *
 * @param sender null for a timer or hook
 * @param arguments UTF-8 JSON
 * @param isHook whether {@code method} names a hook, whose argument is the leg
 * @param source what began the failed handler's chain; null before format version 3
 * @param recordsSuspension whether {@link ObjectReply.Failure#isAfterSuspension} is known; false
 *     before format version 4
 */
public record DeadLetterContent(
    @Nullable String sender,
    String method,
    byte[] arguments,
    @Nullable String callId,
    int release,
    long timeMillis,
    ObjectReply.Failure failure,
    @Added boolean isHook,
    @Added @Nullable ChainRoot source,
    @Added boolean recordsSuspension) {
  public static final Codec<DeadLetterContent> CODEC = Codec.of(DeadLetterContent.class);

  /** The reason in the dead letter of a handler that has replied, and so must not be retried. */
  public static final String UNHANDLED_REJECTION_REASON = "unhandled_rejection";

  /** The reason in the dead letter of a suspended handler that the runtime has ended. */
  public static final String HANDLER_TERMINATED_REASON = "handler_terminated";

  /** Only versions 0.3.0 and 0.4.0 wrote this reason. */
  public static final String AMBIGUOUS_CLEANUP_REASON = "ambiguous_cleanup";

  /** Returns whether a dead letter with {@code failure} holds no message that could be retried. */
  public static boolean isReportOnly(ObjectReply.Failure failure) {
    return failure.code() == ErrorCode.SCRIPT_ERROR
        && (UNHANDLED_REJECTION_REASON.equals(failure.reason())
            || HANDLER_TERMINATED_REASON.equals(failure.reason())
            || AMBIGUOUS_CLEANUP_REASON.equals(failure.reason()));
  }

  /** {@code latestFailure} is that of the latest retry, or else {@link #failure}. */
  public boolean mayRepeatSavedTurns(ObjectReply.Failure latestFailure) {
    return !isReportOnly(failure) && (latestFailure.isAfterSuspension() || !recordsSuspension);
  }
}
