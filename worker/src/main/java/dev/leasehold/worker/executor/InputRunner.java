package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.ExchangeAgent;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.ScriptFailure;
import org.jspecify.annotations.Nullable;

/** Runs one input of a mailbox as a turn. */
final class InputRunner {
  private final ExecutorServices services;
  private final WorkerMetrics metrics;
  private final Turn turn;
  private final HandlerRunner handlers;
  private final OperatorRequests operatorRequests;

  InputRunner(ExecutorContext context, ExecutorServices services, HandlerRunner handlers) {
    this.services = services;
    this.metrics = context.metrics();
    this.turn = services.turn();
    this.handlers = handlers;
    operatorRequests = new OperatorRequests(context.workerName(), handlers);
  }

  /** Runs, rejects or holds back the next input. Returns false if there is none. */
  boolean runNextInput(Activation activation) {
    Input input = activation.mailbox.poll();
    if (input == null) {
      return false;
    }
    if (mustHoldBack(activation, input)) {
      activation.mailbox.hold(input);
      return true;
    }
    if (activation.isAwaitingMigration
        && input instanceof Input.FromObject admitted
        && admitted.message() instanceof ObjectMessage.Request) {
      input = activation.mailbox.takeEarliestOfSender(admitted);
    }
    services.admission().countRemoved(input);
    if (input instanceof Input.FromClient call
        && services.admission().rejectIfLate(activation, call)) {
      return true;
    }
    turn.begin(activation);
    try {
      switch (input) {
        case Input.FromObject message -> runMessage(activation, message);
        case Input.FromClient call -> runClientRequest(activation, call);
      }
      turn.finish();
    } catch (RuntimeException error) {
      // A quarantined activation keeps its lease, so the shard does not deliver the input again.
      if (activation.quarantine != null && services.admission().admitInput(activation, input)) {
        activation.mailbox.hold(input);
      }
      throw error;
    }
    activation.lastUseNanos = services.clock().getNanoTime();
    return true;
  }

  /**
   * Starts a method or query in the current turn, creating the object first if that is allowed, or
   * sends the reason why it cannot run to {@code replyAddress}.
   */
  void invokeMethod(
      String name,
      byte[] arguments,
      @Nullable String caller,
      boolean queryOnly,
      Chain chain,
      ReplyAddress replyAddress) {
    Activation activation = turn.getActivation();
    MethodBinding method = activation.type == null ? null : activation.type.findMethodOrQuery(name);
    ScriptFailure failure = checkInvocation(activation, name, method, queryOnly);
    if (failure == null) {
      failure = services.chainBudget().checkLimits(chain);
    }
    if (failure == null && !activation.exists) {
      failure = handlers.initObject(HandlerRunner.NO_ARGUMENTS, caller, chain);
    }
    if (failure == null) {
      handlers.startHandler(requireNonNull(method), arguments, caller, chain, replyAddress);
    } else {
      handlers.sendFailure(replyAddress, name, chain.callId(), failure);
    }
  }

  private static @Nullable ScriptFailure checkInvocation(
      Activation activation, String name, @Nullable MethodBinding method, boolean queryOnly) {
    TypeBinding type = activation.type;
    if (activation.blockingFailure != null) {
      return activation.blockingFailure;
    }
    if (type == null) {
      return RequestFailures.createUnknownType(activation);
    }
    if (method == null) {
      return RequestFailures.createNotFound(
          "Type " + type.manifest.name() + " has no method or query " + name);
    }
    boolean isQuery = method.kind == HandlerKind.QUERY;
    if (!activation.exists && (isQuery || activation.isDestroyed || !type.manifest.autoCreate())) {
      return RequestFailures.createMissingObject(activation);
    }
    if (queryOnly && !isQuery) {
      return ScriptFailure.createScriptError(
          "A query can call only queries, but " + method.qualifiedName + " is a method");
    }
    if (activation.registration.getSettings().disabledMethods().contains(method.qualifiedName)) {
      return RequestFailures.createRefusal(
          "method_disabled", method.qualifiedName + " is disabled by an operator");
    }
    return null;
  }

  private static boolean runsScript(ObjectRequest request) {
    return request instanceof ObjectRequest.Invoke
        || request instanceof ObjectRequest.RetryDeadLetter;
  }

  private boolean mustHoldBack(Activation activation, Input input) {
    if (activation.isAwaitingShard) {
      return !(input instanceof Input.FromClient call) || runsScript(call.request());
    }
    if (!activation.isAwaitingMigration && activation.blockingFailure == null) {
      return false;
    }
    return switch (input) {
      case Input.FromClient call -> activation.isAwaitingMigration && runsScript(call.request());
      case Input.FromObject message ->
          switch (message.message()) {
            case ObjectMessage.Request request ->
                activation.isAwaitingMigration && !isAwaitedByOldHandler(request);
            case ObjectMessage.Result _, ObjectMessage.Rejection _ ->
                activation.isLogUnusable
                    || (activation.blockingFailure != null
                        && activation.getScript().getHandlerCount() > 0);
            case ObjectMessage.ExchangeMessage step ->
                activation.isLogUnusable && !ExchangeAgent.isRefusable(step.step());
          };
    };
  }

  /** Holding back such a call could deadlock, because a migration may wait for its caller. */
  private boolean isAwaitedByOldHandler(ObjectMessage.Request request) {
    return request.operation() != null
        && request.chain().oldestRelease() < services.releases().getActiveNumber();
  }

  private void runMessage(Activation activation, Input.FromObject input) {
    turn.consumeInput(input.id());
    String sender = input.sender();
    switch (input.message()) {
      case ObjectMessage.Request request -> {
        metrics.objectMessages.increment();
        ReplyAddress replyAddress =
            request.operation() == null
                ? new ReplyAddress.OneWay(sender, request.arguments())
                : new ReplyAddress.ObjectCall(sender, request.operation());
        invokeMethod(
            request.method(),
            request.arguments(),
            sender,
            request.queryOnly(),
            request.chain(),
            replyAddress);
      }
      case ObjectMessage.Result response ->
          handlers.resolveOperation(response.operation(), response.result());
      case ObjectMessage.Rejection response ->
          handlers.rejectOperation(response.operation(), response.failure());
      case ObjectMessage.ExchangeMessage step when activation.isLogUnusable ->
          ExchangeAgent.refuseStep(handlers.getExchangeHost(), activation.objectId, step.step());
      case ObjectMessage.ExchangeMessage step ->
          activation
              .getLog()
              .getExchanges()
              .receiveStep(handlers.getExchangeHost(), sender, step.step());
    }
  }

  private void runClientRequest(Activation activation, Input.FromClient input) {
    TurnInput.Call call = input.call();
    ReplyAddress replyAddress;
    if (call == null) {
      replyAddress =
          new ReplyAddress.ClientRead(
              activation.epoch, activation.registration.getLinkNumber(), input.deliveryId());
    } else {
      turn.consumeInput(call);
      replyAddress = new ReplyAddress.ClientCall(input.key());
    }
    String callId = input.key().callId();
    switch (input.request()) {
      case ObjectRequest.Invoke invoke ->
          invokeMethod(
              invoke.method(),
              invoke.arguments(),
              invoke.subject(),
              call == null,
              handlers.createChain(callId),
              replyAddress);
      case ObjectRequest.RetryDeadLetter(DeadLetterContent letter) ->
          invokeMethod(
              letter.method(),
              letter.arguments(),
              letter.sender(),
              call == null,
              handlers.createChain(letter.callId()),
              replyAddress);
      default -> operatorRequests.runRequest(activation, input.request(), replyAddress);
    }
  }
}
