package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.object.exchange.OperationId;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.StepResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends a handler's outcome to its reply address, or keeps a failure as a dead letter. */
final class ReplySender {
  private final TurnClock clock;
  private final Turn turn;

  ReplySender(TurnClock clock, Turn turn) {
    this.clock = clock;
    this.turn = turn;
  }

  void sendResult(ReplyAddress address, byte[] result) {
    Activation activation = turn.getActivation();
    switch (address) {
      case ReplyAddress.ObjectCall call ->
          turn.sendInScriptOrder(
              List.of(call.caller()), new ObjectMessage.Result(call.operation(), result));
      case ReplyAddress.ClientCall call ->
          turn.replyToCall(
              call.key(), new ObjectReply.Success(result, activation.getLog().advanceVersion()));
      case ReplyAddress.UnloggedQuery query ->
          replyToQuery(query, createReadReply(result, query.check()));
      case ReplyAddress.ClientRead read -> replyToRead(read, createReadReply(result, read.check()));
      case ReplyAddress.None _,
          ReplyAddress.Tick _,
          ReplyAddress.OneWay _,
          ReplyAddress.SettlementHook _ -> {}
    }
  }

  void sendFailure(ReplyAddress address, String method, @Nullable String callId, Failure failure) {
    turn.history.setFailure(
        callId, method, turn.getActivation().getBoundReleaseNumber(), failure.code());
    switch (address) {
      case ReplyAddress.ObjectCall call ->
          turn.sendInScriptOrder(
              List.of(call.caller()), new ObjectMessage.Rejection(call.operation(), failure));
      case ReplyAddress.ClientCall call -> turn.replyToCall(call.key(), failure);
      case ReplyAddress.ClientRead read -> replyToRead(read, failure);
      case ReplyAddress.UnloggedQuery query -> replyToQuery(query, failure);
      case ReplyAddress.OneWay send ->
          addDeadLetter(
              send.sender(), method, send.arguments(), callId, failure, /* isHook= */ false);
      case ReplyAddress.SettlementHook hook ->
          addDeadLetter(null, method, hook.leg(), callId, failure, /* isHook= */ true);
      case ReplyAddress.None _, ReplyAddress.Tick _ -> {}
    }
  }

  private void addDeadLetter(
      @Nullable String sender,
      String name,
      byte[] arguments,
      @Nullable String callId,
      Failure failure,
      boolean isHook) {
    int releaseNumber = turn.getActivation().getBoundReleaseNumber();
    turn.addDeadLetter(
        new DeadLetterContent(
            sender,
            name,
            arguments,
            callId,
            releaseNumber,
            clock.getWallTimeMillis(),
            failure,
            isHook,
            turn.resolveRoot(),
            /* recordsSuspension= */ true));
  }

  private ObjectReply createReadReply(byte[] result, @Nullable SubscriptionCheck check) {
    Activation activation = turn.getActivation();
    return new ObjectReply.Success(
        check == null ? result : check.encodeVerdict(activation, result, clock.getWallTimeMillis()),
        activation.getLog().getVersion());
  }

  private void replyToQuery(ReplyAddress.UnloggedQuery query, ObjectReply reply) {
    OperationId operation = query.operation();
    if (operation == null) {
      turn.replyToRead(query.deliveryId(), reply);
    } else {
      UnloggedQueries.sendResponse(
          turn.getActivation(),
          query.deliveryId(),
          switch (reply) {
            case ObjectReply.Success success ->
                new ObjectMessage.Result(operation, success.result());
            case Failure failure -> new ObjectMessage.Rejection(operation, failure);
          });
    }
    // The leader forwards no response to a call that the query has not awaited.
    UnloggedQueries.cancelQuery(turn.getActivation(), query.deliveryId());
  }

  private void replyToRead(ReplyAddress.ClientRead read, ObjectReply reply) {
    Activation activation = turn.getActivation();
    if (read.epoch() == activation.epoch
        && read.linkNumber() == activation.registration.getLinkNumber()) {
      turn.replyToRead(read.deliveryId(), reply);
    }
  }

  void reportUnhandledFailure(HandlerContext handler, Failure failure) {
    boolean isQuery =
        handler.replyAddress() instanceof ReplyAddress.UnloggedQuery
            || handler.replyAddress() instanceof ReplyAddress.ClientRead;
    if (!isQuery) {
      addDeadLetter(
          null,
          handler.method(),
          "null".getBytes(UTF_8),
          handler.chain().callId(),
          new Failure(
              ErrorCode.SCRIPT_ERROR,
              "Unhandled after the handler had returned: " + failure.message(),
              DeadLetterContent.UNHANDLED_REJECTION_REASON,
              failure.details()),
          /* isHook= */ false);
    }
  }

  void reportTermination(HandlerContext handler, StepResult.Termination termination) {
    addDeadLetter(
        null,
        handler.method(),
        termination.arguments().length == 0 ? "null".getBytes(UTF_8) : termination.arguments(),
        handler.chain().callId(),
        new Failure(
            ErrorCode.SCRIPT_ERROR,
            termination.report(),
            DeadLetterContent.HANDLER_TERMINATED_REASON,
            null),
        /* isHook= */ false);
  }
}
