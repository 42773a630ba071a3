package dev.leasehold.protocol.object;

import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.release.RuntimeTypes;
import org.jspecify.annotations.Nullable;

/**
 * The payload of a client's call. Gateways encode it and workers decode it; shards do neither. The
 * answer is an {@link ObjectReply}.
 */
public sealed interface ObjectRequest {
  Codec<ObjectRequest> CODEC = Codec.of(ObjectRequest.class);

  /**
   * Runs a method, or a query if the call's mode is {@code READ}.
   *
   * @param arguments UTF-8 JSON
   * @param subject the value of {@code ctx.caller}
   * @param isFromPlayer whether {@code playerAccess} applies
   */
  @Tag(0)
  record Invoke(
      String method, byte[] arguments, @Nullable String subject, @Added boolean isFromPlayer)
      implements ObjectRequest {}

  /** Mode {@code READ}. The result is the body of {@code GET /v1/objects/{type}/{key}}. */
  @Tag(1)
  record Inspect() implements ObjectRequest {}

  /**
   * Mode {@code WRITE}. Replaces the whole state with {@code state}, which is JSON in the export
   * format. Refused with reason {@code version_mismatch} unless the object is at {@code
   * expectedVersion}.
   *
   * @param stateVersion that of {@code state}, or 0 for that of the stored state
   */
  @Tag(2)
  record Edit(long expectedVersion, byte[] state, @Added int stateVersion)
      implements ObjectRequest {
    public Edit(long expectedVersion, byte[] state) {
      this(expectedVersion, state, 0);
    }
  }

  /**
   * Mode {@code READ}. The result is an array with one JSON object for each suspended handler:
   * {@code handlerId}, {@code method}, {@code release}, {@code caller}, {@code callId} and {@code
   * startTimeMillis}.
   */
  @Tag(3)
  record ListHandlers() implements ObjectRequest {}

  /**
   * Mode {@code WRITE}. The result is {@code {outcome}}: {@code rejected} if the handler's
   * undecided exchanges and pending sleeps were rejected; {@code pending} if it has none, so that
   * its next sleep will be; {@code terminated} if {@code isForced} or the object can run no script.
   */
  @Tag(4)
  record CancelHandler(long handlerId, @Added boolean isForced) implements ObjectRequest {
    public CancelHandler(long handlerId) {
      this(handlerId, false);
    }
  }

  /**
   * Mode {@code CREATE}. Runs an exchange whose object legs are restorations. The initiator never
   * exists, and takes no other part. The result is that of {@code ctx.exchange}.
   */
  @Tag(315)
  record Restore(Legs legs) implements ObjectRequest {
    public static String getInitiatorId(String callId) {
      return RuntimeTypes.PREFIX + "restore/" + callId;
    }
  }

  /**
   * Mode {@code CREATE}. Runs the letter's method with its original sender as {@code ctx.caller}.
   * The requester deletes the letter after a successful reply.
   */
  @Tag(6)
  record RetryDeadLetter(DeadLetterContent letter) implements ObjectRequest {}

  /**
   * A gateway's own call of a hook or of a runtime type's method. Unlike {@link Invoke}, it is not
   * shed under load. The only hook is {@code canSubscribe}, which the object need not define, and
   * whose result is a {@link SubscriptionVerdict}.
   */
  @Tag(20)
  record InvokeForGateway(
      String function, boolean isHook, byte[] arguments, @Nullable String subject)
      implements ObjectRequest {}
}
