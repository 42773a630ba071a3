package dev.leasehold.worker.executor;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.object.ObjectReply.Failure;

/** The failures that the runtime, and not a script, gives to a request. */
final class RequestFailures {
  private RequestFailures() {}

  static Failure createUnknownType(Activation activation) {
    return createNotFound(
        "Release "
            + activation.getBoundReleaseNumber()
            + " has no type "
            + ObjectIds.getType(activation.objectId));
  }

  static Failure createMissingObject(Activation activation) {
    return createNotFound(
        activation.objectId + (activation.isDestroyed() ? " was destroyed" : " does not exist"));
  }

  static Failure createPendingDestruction(Activation activation) {
    return createNotFound(activation.objectId + " is being destroyed");
  }

  static Failure createNotFound(String message) {
    return new Failure(ErrorCode.NOT_FOUND, message, null, null);
  }

  static Failure createRefusal(String reason, String message) {
    return new Failure(ErrorCode.REFUSED, message, reason, null);
  }
}
