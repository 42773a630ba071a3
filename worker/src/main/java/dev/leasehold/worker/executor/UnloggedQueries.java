package dev.leasehold.worker.executor;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.UnloggedOutput;
import dev.leasehold.script.SuspendedHandler;

/**
 * The executor's side of clients' queries and the queries that they call. Their handlers suspend in
 * memory only, so the leader delivers them again after any failure.
 */
final class UnloggedQueries {
  /** Reaches no caller. */
  private static final ObjectReply.Failure CANCELLATION =
      new ObjectReply.Failure(ErrorCode.UNAVAILABLE, "The query was cancelled");

  private UnloggedQueries() {}

  /** A delivery ID is unique on its link, and no such handler outlives that link. */
  static long toHandlerId(long deliveryId) {
    return -deliveryId;
  }

  static void sendCall(
      Activation caller, long deliveryId, String target, ObjectMessage.Request request) {
    if (caller.getLog().getExchanges().hasUnsentCreation(target)) {
      requestLoggedRerun(caller, deliveryId);
    } else {
      caller.registration.addOutput(
          new UnloggedOutput.QueryCall(
              deliveryId,
              caller.epoch,
              caller.getRecordVersion(),
              target,
              encodeContent(caller, request)));
    }
  }

  static void sendResponse(Activation callee, long deliveryId, ObjectMessage response) {
    callee.registration.addAnswer(callee, deliveryId, encodeContent(callee, response));
  }

  static void requestLoggedRerun(Activation activation, long deliveryId) {
    activation.registration.addOutput(new UnloggedOutput.LoggedRerun(deliveryId, activation.epoch));
  }

  /** Returns false if the query of {@code deliveryId} is not suspended. */
  static boolean cancelQuery(Activation activation, long deliveryId) {
    return activation.isLoaded()
        && activation.getScript().terminateHandler(toHandlerId(deliveryId), CANCELLATION) != null;
  }

  /**
   * Ends the suspended queries of {@code activation}. On an open link, the leader learns that they
   * must run again.
   */
  static void abandonQueries(Activation activation) {
    if (activation.isLoaded()) {
      for (SuspendedHandler query : activation.getScript().listUnloggedQueries()) {
        activation.getScript().terminateHandler(query.id(), CANCELLATION);
        requestLoggedRerun(activation, -query.id());
      }
    }
  }

  private static byte[] encodeContent(Activation sender, ObjectMessage message) {
    ByteWriter content = new ByteWriter();
    content.writeString(sender.objectId);
    ObjectMessage.CODEC.write(content, message);
    return content.toByteArray();
  }
}
