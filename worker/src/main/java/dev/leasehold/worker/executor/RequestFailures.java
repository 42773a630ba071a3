package dev.leasehold.worker.executor;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.script.ScriptFailure;

/** The failures that the runtime, and not a script, gives to a request. */
final class RequestFailures {
  private RequestFailures() {}

  static ScriptFailure createUnknownType(Activation activation) {
    return createNotFound(
        "Release "
            + activation.getBoundReleaseNumber()
            + " has no type "
            + ObjectIds.getType(activation.objectId));
  }

  static ScriptFailure createMissingObject(Activation activation) {
    return createNotFound(
        activation.objectId + (activation.isDestroyed() ? " was destroyed" : " does not exist"));
  }

  static ScriptFailure createPendingDestruction(Activation activation) {
    return createNotFound(activation.objectId + " is being destroyed");
  }

  static ScriptFailure createNotFound(String message) {
    return new ScriptFailure(ErrorCode.NOT_FOUND, message, null, null);
  }

  static ScriptFailure createRefusal(String reason, String message) {
    return new ScriptFailure(ErrorCode.REFUSED, message, reason, null);
  }
}
