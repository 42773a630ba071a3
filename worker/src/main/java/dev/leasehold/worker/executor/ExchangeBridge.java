package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.ExchangeAgent;
import dev.leasehold.object.exchange.ExchangeHost;
import dev.leasehold.object.exchange.Hook;
import dev.leasehold.object.exchange.OperationId;
import dev.leasehold.object.exchange.PreparedCall;
import dev.leasehold.object.schedule.Schedule;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.PlanResult;
import dev.leasehold.script.ScriptInstance;
import dev.leasehold.script.StepResult;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Gives the exchange agent of the current turn's object access to its scripts and messages. */
final class ExchangeBridge implements ExchangeHost {
  private static final Codec<Chain> CHAIN_CODEC = Codec.of(Chain.class);
  private static final byte[] JSON_FALSE = "false".getBytes(UTF_8);
  private static final byte[] EMPTY_STATE = "{}".getBytes(UTF_8);

  private final TurnClock clock;
  private final ChainBudget chainBudget;
  private final Turn turn;
  private final HandlerRunner handlers;

  ExchangeBridge(TurnClock clock, Turn turn, ChainBudget chainBudget, HandlerRunner handlers) {
    this.clock = clock;
    this.chainBudget = chainBudget;
    this.turn = turn;
    this.handlers = handlers;
  }

  @Override
  public boolean objectExists() {
    return turn.getActivation().exists();
  }

  /** An item that only records a rare move would otherwise stay in memory for the idle timeout. */
  @Override
  public void reportOwnMove(long restMillis) {
    if (restMillis > ExecutorLimits.DEFAULT.idleTimeoutMillis()) {
      turn.getActivation().markBackgroundUse();
    }
  }

  @Override
  public boolean isDestroyed() {
    return turn.getActivation().isDestroyed();
  }

  @Override
  public boolean canRunScript() {
    return turn.getActivation().getBlockingFailure() == null;
  }

  @Override
  public long getWallTimeMillis() {
    return clock.getWallTimeMillis();
  }

  @Override
  public long getRecoveryTimeMicros() {
    return turn.getActivation().registration.getSettings().eventNumberOffset();
  }

  @Override
  public void sendStep(String target, byte[] step) {
    turn.sendMessage(
        List.of(target),
        new ObjectMessage.ExchangeMessage(turn.getActivation().getReleaseNumber(), step));
  }

  @Override
  public void sendCallStep(String target, byte[] step, boolean isRequest) {
    turn.sendToOne(
        List.of(target),
        new ObjectMessage.ExchangeMessage(turn.getActivation().getReleaseNumber(), step),
        isRequest);
  }

  @Override
  public @Nullable Legs runPlan(OperationId operation) {
    PlanResult plan = handlers.getExchangeSteps().runPlan(operation);
    if (plan.failure() != null) {
      rejectOperation(operation, plan.failure());
    }
    return plan.legs();
  }

  @Override
  public boolean runCommit(OperationId operation, byte[] callResults) {
    Failure failure = handlers.getExchangeSteps().runCommit(operation, callResults);
    if (failure != null) {
      rejectOperation(operation, failure);
    }
    return failure == null;
  }

  @Override
  public CallOutcome previewCall(String caller, ObjectLeg.Call call, byte[] origin) {
    Activation activation = turn.getActivation();
    Chain chain = CHAIN_CODEC.decode(origin);
    chainBudget.countMessages(chain, 1);
    AffinityTracker.countReceivedRequest(activation, caller);
    TypeBinding type = activation.getType();
    MethodBinding method = type == null ? null : type.findMethodOrQuery(call.method());
    Failure failure =
        MethodInvoker.checkInvocation(
            activation, call.method(), method, /* queryOnly= */ false, chain, clock.getNanoTime());
    failure = failure != null ? failure : chainBudget.checkLimits(chain);
    CallOutcome outcome =
        failure != null
            ? new CallFailure(failure)
            : handlers
                .getExchangeSteps()
                .previewCall(
                    requireNonNull(method), call.argumentsJson().getBytes(UTF_8), caller, chain);
    if (outcome instanceof CallFailure(Failure cause)) {
      turn.history.setFailure(
          chain.callId(), call.method(), activation.getBoundReleaseNumber(), cause.code());
    }
    return outcome;
  }

  @Override
  public void applyCall(String caller, ObjectLeg.Call call, byte[] origin, PreparedCall prepared) {
    handlers
        .getExchangeSteps()
        .applyCall(caller, call.method(), CHAIN_CODEC.decode(origin), prepared);
  }

  @Override
  public RestorationBridge getRestorationHost() {
    return new RestorationBridge(turn, handlers);
  }

  @Override
  public boolean publishesLedger() {
    return handlers.getQueues().publishesLedger();
  }

  @Override
  public void publishToLedger(OperationId operation, String dataJson) {
    Activation activation = turn.getActivation();
    ScriptInstance script = activation.getScript();
    byte[] attachment = script.getAttachment(operation.handlerId());
    LedgerOrigin origin =
        attachment == null
            ? new LedgerOrigin(null, null, null, activation.getReleaseNumber())
            : LedgerOrigin.describeHandler(
                activation.objectId,
                HandlerContext.CODEC.decode(attachment),
                script.findCaller(operation.handlerId()));
    handlers.getQueues().publishToLedger(origin, dataJson);
  }

  @Override
  public boolean hasHook(Hook hook) {
    return findHook(hook) != null || turn.getActivation().getType() == null;
  }

  @Override
  public @Nullable Failure runHook(Hook hook, String legJson, @Nullable String player) {
    MethodBinding function = findHook(hook);
    byte[] leg = legJson.getBytes(UTF_8);
    boolean isSettled = hook == Hook.ON_GIVEN || hook == Hook.ON_RECEIVED;
    ReplyAddress replyAddress =
        isSettled ? new ReplyAddress.SettlementHook(leg) : ReplyAddress.NONE;
    if (function == null) {
      Failure failure = createMissingHookFailure(hook);
      handlers.getReplies().sendFailure(replyAddress, hook.getScriptName(), null, failure);
      return failure;
    }
    StepResult result =
        handlers.startHandler(
            function, leg, null, handlers.createOwnChain().withPlayer(player), replyAddress);
    return Arrays.equals(result.result(), JSON_FALSE) ? HOOK_RETURNED_FALSE : result.failure();
  }

  private Failure createMissingHookFailure(Hook hook) {
    TypeBinding type = turn.getActivation().getType();
    return type == null
        ? RequestFailures.createUnknownType(turn.getActivation())
        : RequestFailures.createNotFound(
            "Type %s has no %s in release %d"
                .formatted(type.manifest.name(), hook.getScriptName(), type.releaseNumber));
  }

  @Override
  public void previewHook(Hook hook, String legJson, @Nullable String player) {
    MethodBinding function = findHook(hook);
    if (function != null) {
      handlers.getExchangeSteps().previewHook(function, legJson.getBytes(UTF_8), player);
    }
  }

  @Override
  public void undoPreviews() {
    turn.getActivation().getScript().undoPreviews();
  }

  @Override
  public @Nullable String findPlayer(OperationId operation) {
    byte[] attachment = turn.getActivation().getScript().getAttachment(operation.handlerId());
    return attachment == null ? null : HandlerContext.CODEC.decode(attachment).chain().player();
  }

  @Override
  public Function<Hook, @Nullable Failure> startHookLimit(@Nullable String player) {
    var limit = handlers.getExchangeSteps().startHookLimit(player);
    return hook -> limit.apply(findHook(hook));
  }

  @Override
  public @Nullable Failure checkHookBudget(Hook hook, @Nullable String player) {
    MethodBinding function = findHook(hook);
    return function == null
        ? null
        : function.overruns.checkBudget(turn.getActivation().objectId, player, clock.getNanoTime());
  }

  @Override
  public void sendDeferredMessage(String target, byte[] payload) {
    turn.sendPayload(List.of(target), payload);
  }

  @Override
  public @Nullable Failure initObject(String creator, byte[] initRequest) {
    ObjectMessage.Request request = (ObjectMessage.Request) ObjectMessage.CODEC.decode(initRequest);
    Failure failure = checkCreation(request.chain());
    return failure != null
        ? failure
        : handlers.getCreator().initObject(request.arguments(), creator, request.chain());
  }

  private @Nullable Failure checkCreation(Chain chain) {
    Activation activation = turn.getActivation();
    Failure failure =
        activation.getType() == null
            ? RequestFailures.createUnknownType(activation)
            : activation.getBlockingFailure();
    return failure != null ? failure : chainBudget.checkLimits(chain);
  }

  @Override
  public byte[] encodeOrigin(OperationId operation) {
    byte[] attachment = turn.getActivation().getScript().getAttachment(operation.handlerId());
    HandlerContext handler = HandlerContext.CODEC.decode(requireNonNull(attachment));
    return CHAIN_CODEC.encode(handler.chain().extendByCall(handler.releaseNumber()));
  }

  @Override
  public @Nullable Failure prepareObject(
      String creator, String argumentsJson, byte[] origin, Consumer<byte[]> effectSink) {
    Chain chain = CHAIN_CODEC.decode(origin);
    chainBudget.countMessages(chain, 1);
    Failure failure = checkCreation(chain);
    return failure != null
        ? failure
        : handlers
            .getCreator()
            .prepareObject(
                argumentsJson.getBytes(UTF_8),
                creator,
                chain,
                effect -> effectSink.accept(InitEffect.CODEC.encode(effect)));
  }

  @Override
  public void publishObject(List<byte[]> effects) {
    handlers.getCreator().completeCreation();
    // A release with another stateVersion may have been deployed since init ran.
    turn.getActivation().invalidateBinding();
    for (byte[] effect : effects) {
      switch (InitEffect.CODEC.decode(effect)) {
        case InitEffect.Send send -> turn.sendMessage(send.targets(), send.message());
        case InitEffect.Emit emit -> turn.addEvent(emit.event());
      }
    }
  }

  @Override
  public void discardObject() {
    handlers.replaceState(EMPTY_STATE);
    Schedule schedule = turn.getActivation().getSchedule();
    removeTimers(schedule);
    schedule.setStopped(false);
  }

  private static void removeTimers(Schedule schedule) {
    schedule.listTimers().forEach(timer -> schedule.removeTimer(timer.name()));
  }

  @Override
  public boolean isUnchangedSince(long objectVersion) {
    return turn.getActivation().getLog().isUnchangedSince(objectVersion);
  }

  @Override
  public int getSuspendedHandlerCount() {
    return turn.getActivation().getScript().getHandlerCount();
  }

  @Override
  public void reportFailedDestruction(Failure failure) {
    handlers.logError(
        "destroy", "The object was not destroyed, and runs again: " + failure.message());
  }

  @Override
  public void destroyObject() {
    Activation activation = turn.getActivation();
    activation.markDestroyed();
    if (activation.getType() != null) {
      activation.getType().creationLimit.countDestruction(clock.getNanoTime());
    }
    removeTimers(activation.getSchedule());
  }

  /** Frees the state of a destroyed object, once its last handler has ended. */
  void clearDestroyedState() {
    Activation activation = turn.getActivation();
    if (activation.isDestroyed() && !activation.getLog().hasOpenWork()) {
      handlers.replaceState(EMPTY_STATE);
      activation.getLog().requestSnapshot();
    }
  }

  @Override
  public void resolveOperation(OperationId operation, String resultJson) {
    byte[] result = resultJson.getBytes(UTF_8);
    deliverResponse(
        new ObjectMessage.Result(operation, result),
        () -> handlers.resolveOperation(operation, result));
  }

  @Override
  public void rejectOperation(OperationId operation, Failure failure) {
    deliverResponse(
        new ObjectMessage.Rejection(operation, failure),
        () -> handlers.rejectOperation(operation, failure));
  }

  /**
   * Runs {@code resumption} in this turn if that is possible, or else postpones {@code response}.
   */
  private void deliverResponse(ObjectMessage response, Runnable resumption) {
    if (turn.getActivation().canResumeHandlers()) {
      deferStep(resumption, () -> postponeResponse(response));
    } else {
      postponeResponse(response);
    }
  }

  /** Begins {@code ctx.exchange} or {@code ctx.atomic} after the current step. */
  void startExchange(OperationId operation, boolean isAtomicBlock) {
    ExchangeAgent agent = turn.getActivation().getLog().getExchanges();
    ScriptInstance script = turn.getActivation().getScript();
    turn.defer(
        () -> {
          // A handler can run no plan until its deferred step has run.
          boolean isPostponed = !turn.admitDeferredStep() || script.findDeferredHandler() != 0;
          if (isAtomicBlock) {
            agent.startAtomicBlock(this, operation, isPostponed);
          } else if (isPostponed) {
            agent.postponeExchange(this, operation);
          } else {
            agent.startExchange(this, operation);
          }
        });
  }

  private void deferStep(Runnable step, Runnable postponement) {
    turn.defer(() -> (turn.admitDeferredStep() ? step : postponement).run());
  }

  /**
   * Keeps a response for a later turn, as a message to this object. The mailbox holds it back
   * during a quarantine or lock.
   */
  void postponeResponse(ObjectMessage response) {
    turn.sendMessage(List.of(turn.getActivation().objectId), response);
  }

  private @Nullable MethodBinding findHook(Hook hook) {
    TypeBinding type = turn.getActivation().getType();
    return type == null ? null : type.findHook(hook.getScriptName());
  }
}
