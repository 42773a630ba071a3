package dev.leasehold.gateway.forwarding;

import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.CallKey;
import java.util.function.Function;

/**
 * One request from a client to an object.
 *
 * @param digest identifies the request's content; a retry of {@code key} must repeat it
 * @param planner runs again before an attempt if the gateway's settings have changed
 * @param isFromPlayer whether the client must not see the runtime's error messages
 */
public record Call(
    String objectId,
    CallKey key,
    long digest,
    ObjectRequest request,
    int timeoutMillis,
    Function<WorldView, CallPlan> planner,
    boolean isFromPlayer) {
  public static final int DEFAULT_TIMEOUT_MILLIS = 10_000;

  /** Creates a request of an operator, or of the gateway itself. */
  public Call(
      String objectId,
      CallKey key,
      long digest,
      ObjectRequest request,
      int timeoutMillis,
      Function<WorldView, CallPlan> planner) {
    this(objectId, key, digest, request, timeoutMillis, planner, false);
  }

  static boolean isRetryable(ObjectReply.Failure failure) {
    return failure.code() == ErrorCode.UNAVAILABLE
        || failure.code() == ErrorCode.OVERLOADED
        || failure.code() == ErrorCode.OUTCOME_UNKNOWN;
  }

  /** Returns a call of a script's method or query by {@code key.caller()}, who has {@code role}. */
  public static Call createInvocation(
      Role role,
      String objectId,
      String method,
      Arguments arguments,
      CallKey key,
      int timeoutMillis) {
    return new Call(
        objectId,
        key,
        arguments.computeDigest(method),
        new ObjectRequest.Invoke(method, arguments.json(), key.caller(), role == Role.PLAYER),
        timeoutMillis,
        world -> world.planCall(role, key.caller(), objectId, method),
        role == Role.PLAYER);
  }
}
