package dev.leasehold.gateway.forwarding;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.release.PlayerAccess;

/**
 * Removes what a player must not see from a worker's reply. A message or details that the runtime
 * wrote can quote a stack trace, another object's balance or an operator's quarantine reason, so
 * only the code, the reason and the details that a script passed to {@code refuse} are kept.
 */
final class PlayerReplies {
  private PlayerReplies() {}

  static ObjectReply redactReply(ObjectReply reply, String callId) {
    if (!(reply instanceof ObjectReply.Failure failure)) {
      return reply;
    }
    if (failure.code() == ErrorCode.FORBIDDEN
        && PlayerAccess.REFUSAL_REASON.equals(failure.reason())) {
      return failure;
    }
    String message =
        switch (failure.code()) {
          case REFUSED -> String.valueOf(failure.reason());
          case NOT_FOUND -> "the object or its method does not exist";
          default ->
              "call "
                  + callId
                  + " failed; a player token does not get the cause. See 'leasehold logs --errors'";
        };
    // The message of refuse(reason) is the reason itself, and that of a runtime's refusal never is.
    boolean isScriptRefusal =
        failure.code() == ErrorCode.REFUSED && failure.message().equals(failure.reason());
    return new ObjectReply.Failure(
        failure.code(),
        message,
        failure.reason(),
        isScriptRefusal ? failure.details() : null,
        failure.isRetrySafe());
  }
}
