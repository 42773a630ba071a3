package dev.leasehold.gateway.forwarding;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import org.jspecify.annotations.Nullable;

/**
 * How to forward a call under one version of the world's settings.
 *
 * @param refusal the answer if the shard knows no earlier call with this ID; set exactly when
 *     {@code mode} is {@code LOOKUP}
 * @param absenceHint ends the {@code not_found} message with why the call did not create the object
 */
public record CallPlan(CallMode mode, ObjectReply.@Nullable Failure refusal, String absenceHint) {
  static final CallPlan QUERY =
      new CallPlan(CallMode.READ, null, "; a query never creates an object");
  static final CallPlan WITHOUT_AUTO_CREATE =
      new CallPlan(
          CallMode.WRITE,
          null,
          "; its type has autoCreate: false, so only ctx.create or an import creates it");
  static final CallPlan PLAYER_ON_OTHER_OBJECT =
      new CallPlan(
          CallMode.WRITE,
          null,
          "; a player token creates only its own object, so a script or a service token must call this one first");

  boolean isWrite() {
    return mode == CallMode.CREATE || mode == CallMode.WRITE;
  }

  public static CallPlan allow(CallMode mode) {
    return new CallPlan(mode, null, "");
  }

  /**
   * A refused call still goes to the shard, for two reasons: it may be the retry of a call that an
   * older release allowed and executed, and the gateway's settings may be out of date.
   */
  public static CallPlan refuse(ObjectReply.Failure refusal) {
    return new CallPlan(CallMode.LOOKUP, refusal, "");
  }
}
