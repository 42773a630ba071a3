package dev.leasehold.gateway.forwarding;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import org.jspecify.annotations.Nullable;

/**
 * How to forward a call under one version of the world's settings.
 *
 * @param refusal the answer if the shard knows no earlier call with this ID; set exactly when
 *     {@code mode} is {@code LOOKUP}
 */
public record CallPlan(CallMode mode, ObjectReply.@Nullable Failure refusal) {
  public static CallPlan allow(CallMode mode) {
    return new CallPlan(mode, null);
  }

  /**
   * A refused call still goes to the shard, for two reasons: it may be the retry of a call that an
   * older release allowed and executed, and the gateway's settings may be out of date.
   */
  static CallPlan refuse(ObjectReply.Failure refusal) {
    return new CallPlan(CallMode.LOOKUP, refusal);
  }
}
