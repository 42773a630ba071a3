package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.index.BulkSend;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.StepResult;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the function that an input names, checks that it may run, and starts its handler. */
final class MethodInvoker {
  /** A bulk send's message. Its arguments are the sender or "", the method, and that one's JSON. */
  private static final String DELIVER = "leasehold:deliver";

  private final TurnClock clock;
  private final Turn turn;
  private final ChainBudget chainBudget;
  private final HandlerRunner handlers;
  private final SessionHooks sessions;

  MethodInvoker(
      TurnClock clock,
      Turn turn,
      ChainBudget chainBudget,
      HandlerRunner handlers,
      SessionHooks sessions) {
    this.clock = clock;
    this.turn = turn;
    this.chainBudget = chainBudget;
    this.handlers = handlers;
    this.sessions = sessions;
  }

  /**
   * Starts a method or query for an object or timer, or sends it the reason why that cannot run.
   */
  void invokeMethod(
      String name,
      byte[] arguments,
      @Nullable String caller,
      boolean queryOnly,
      Chain chain,
      ReplyAddress replyAddress) {
    MethodBinding method = findFunction(name, /* isHook= */ false);
    if (method == null && name.equals(DELIVER) && BulkSend.isJobId(caller)) {
      deliverBulkSend(StringArrays.parseJson(arguments), chain, replyAddress);
      return;
    }
    if (method == null
        && (sessions.tryRunRequest(name, arguments, caller, chain, replyAddress)
            || handlers
                .getQueues()
                .tryTakeResponse(name, arguments, caller, chain, replyAddress, handlers))) {
      return;
    }
    Failure failure = prepareHandler(name, method, caller, queryOnly, chain);
    if (failure == null) {
      StepResult result =
          handlers.startHandler(requireNonNull(method), arguments, caller, chain, replyAddress);
      if (name.equals(RuntimeTypes.APPEND)
          && requireNonNull(turn.getActivation().getType()).isQueue) {
        handlers.getQueues().acceptAppendResult(result.result());
      }
    } else {
      handlers.getReplies().sendFailure(replyAddress, name, chain.callId(), failure);
    }
  }

  /**
   * Runs the method as a send of the job's sender, unless the object has been destroyed. A call is
   * answered at once, and fails only if the release has lost the method, which ends the job.
   */
  private void deliverBulkSend(List<String> fields, Chain chain, ReplyAddress jobAddress) {
    Activation activation = turn.getActivation();
    String sender = fields.get(0).isEmpty() ? null : fields.get(0);
    String name = fields.get(1);
    byte[] arguments = fields.get(2).getBytes(UTF_8);
    activation.markBackgroundUse();
    if (jobAddress instanceof ReplyAddress.ObjectCall
        && findFunction(name, /* isHook= */ false) == null
        && !activation.isAwaitingMigration()) {
      handlers
          .getReplies()
          .sendFailure(
              jobAddress,
              name,
              null,
              RequestFailures.createNotFound(
                  "The release of " + activation.objectId + " has no method " + name));
    } else {
      handlers.getReplies().sendResult(jobAddress, "null".getBytes(UTF_8));
    }
    if (activation.exists() && !activation.isDestructionPending()) {
      invokeMethod(
          name,
          arguments,
          sender,
          /* queryOnly= */ false,
          chain,
          new ReplyAddress.OneWay(sender, arguments));
    }
  }

  @Nullable MethodBinding findFunction(String name, boolean isHook) {
    TypeBinding type = turn.getActivation().getType();
    if (type == null) {
      return null;
    }
    return isHook ? type.findHook(name) : type.findMethodOrQuery(name);
  }

  /**
   * Creates the object if that is needed and allowed. Returns why {@code method} cannot start, or
   * null.
   */
  @Nullable Failure prepareHandler(
      String name,
      @Nullable MethodBinding method,
      @Nullable String caller,
      boolean queryOnly,
      Chain chain) {
    Activation activation = turn.getActivation();
    Failure failure =
        checkInvocation(activation, name, method, queryOnly, chain, clock.getNanoTime());
    if (failure == null) {
      failure = chainBudget.checkLimits(chain);
    }
    if (failure == null && !activation.exists()) {
      failure = handlers.getCreator().initObject(HandlerRunner.NO_ARGUMENTS, caller, chain);
    }
    if (failure == null && requireNonNull(activation.getType()).isQueue) {
      activation.recordQueueCall(name);
    }
    return failure;
  }

  /** Returns why {@code method} cannot start at {@code nowNanos}, or null. Changes nothing. */
  static @Nullable Failure checkInvocation(
      Activation activation,
      String name,
      @Nullable MethodBinding method,
      boolean queryOnly,
      Chain chain,
      long nowNanos) {
    TypeBinding type = activation.getType();
    if (activation.getBlockingFailure() != null) {
      return activation.getBlockingFailure();
    }
    if (type == null) {
      return RequestFailures.createUnknownType(activation);
    }
    if (method == null) {
      return RequestFailures.createNotFound(
          "Type "
              + type.manifest.name()
              + " has no method or query "
              + name
              + (activation.isAwaitingMigration()
                  ? " in release %d, which %s runs until its suspended handlers have ended and it is migrated"
                      .formatted(type.releaseNumber, activation.objectId)
                  : ""));
    }
    boolean isQuery = method.kind == HandlerKind.QUERY;
    if (!activation.exists()) {
      if (isQuery || activation.isDestroyed() || !type.manifest.autoCreate()) {
        return RequestFailures.createMissingObject(activation);
      }
      String creationError = ObjectIds.findCreationError(activation.objectId);
      if (creationError != null) {
        return new Failure(ErrorCode.INVALID_REQUEST, creationError);
      }
    }
    if (activation.isDestructionPending()) {
      return RequestFailures.createPendingDestruction(activation);
    }
    if (queryOnly && !isQuery) {
      return Failure.createScriptError(
          "A query can call only queries, but " + method.qualifiedName + " is a method");
    }
    if (activation.registration.getSettings().disabledMethods().contains(method.qualifiedName)) {
      return RequestFailures.createRefusal(
          "method_disabled", method.qualifiedName + " is disabled by an operator");
    }
    return method.overruns.checkBudget(activation.objectId, chain.player(), nowNanos);
  }
}
