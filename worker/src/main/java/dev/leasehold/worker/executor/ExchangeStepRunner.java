package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.ExchangeHost;
import dev.leasehold.object.exchange.OperationId;
import dev.leasehold.object.exchange.PreparedCall;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.CallPreview;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.PlanResult;
import dev.leasehold.script.ScriptInstance;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs the script code of exchanges in the current turn: plans, hooks, calls and commits. */
final class ExchangeStepRunner {
  /** One exchange's hooks may stall the executor as long as a step that is ended by force. */
  private static final int HOOK_LIMIT_FACTOR = OverrunBudget.ABANDONMENT_TOKEN_COUNT;

  private final ExecutorContext context;
  private final TurnClock clock;
  private final Turn turn;
  private final ScriptBridge host;
  private final HandlerRunner handlers;

  ExchangeStepRunner(
      ExecutorContext context,
      TurnClock clock,
      Turn turn,
      ScriptBridge host,
      HandlerRunner handlers) {
    this.context = context;
    this.clock = clock;
    this.turn = turn;
    this.host = host;
    this.handlers = handlers;
  }

  /**
   * See {@link ScriptInstance#previewHook}. A failure is reported only when the hook really runs.
   */
  void previewHook(MethodBinding hook, byte[] arguments, @Nullable String player) {
    Activation activation = turn.getActivation();
    if (hook.overruns.checkBudget(activation.objectId, player, clock.getNanoTime()) != null) {
      return;
    }
    TypeBinding type = requireNonNull(activation.getType());
    handlers.beginFirstStep(
        new HandlerContext(
            ReplyAddress.NONE,
            hook.name,
            type.releaseNumber,
            handlers.createOwnChain().withPlayer(player),
            clock.getWallTimeMillis(),
            turn.getRoot()),
        false);
    turn.chargeTo(hook);
    handlers.chargeIfOverrun(
        activation
            .getScript()
            .previewHook(
                type.scripts, new Invocation(hook.kind, hook.name, arguments, null, null), host)
            .limitExceeded());
  }

  /** See {@link ExchangeHost#previewCall}. {@code method} has passed its checks. */
  ExchangeHost.CallOutcome previewCall(
      MethodBinding method, byte[] arguments, String caller, Chain chain) {
    Activation activation = turn.getActivation();
    TypeBinding type = requireNonNull(activation.getType());
    HandlerContext handler = enterCall(method.name, type.releaseNumber, chain);
    turn.chargeTo(method);
    var invocation = new Invocation(method.kind, method.name, arguments, caller, chain.callId());
    List<PreparedCall.Effect> effects = new ArrayList<>(0);
    CallPreview preview =
        host.recordEffects(
            effects, () -> activation.getScript().previewCall(type.scripts, invocation, host));
    handlers.chargeIfOverrun(preview.step().limitExceeded());
    Failure failure = preview.step().failure();
    if (failure != null) {
      handlers.reportFailure(handler, failure);
      return new ExchangeHost.CallFailure(failure);
    }
    return new ExchangeHost.CallSuccess(
        requireNonNull(preview.step().result()), new PreparedCall(preview.changes(), effects));
  }

  /** See {@link ExchangeHost#applyCall}. */
  void applyCall(String caller, String method, Chain chain, PreparedCall call) {
    enterCall(method, turn.getActivation().getReleaseNumber(), chain);
    host.setCaller(caller);
    turn.getActivation().getScript().applyCallChanges(call.changes());
    call.effects().forEach(host::applyEffect);
    host.endStep();
  }

  private HandlerContext enterCall(String method, int releaseNumber, Chain chain) {
    var handler =
        new HandlerContext(
            ReplyAddress.NONE,
            method,
            releaseNumber,
            chain,
            clock.getWallTimeMillis(),
            turn.getRoot());
    handlers.beginFirstStep(handler, false);
    turn.history.setHandler(chain.callId(), method, releaseNumber);
    return handler;
  }

  /** Limits the hook runs that follow. Passing the limit is an overrun of the given hook. */
  Function<@Nullable MethodBinding, @Nullable Failure> startHookLimit(@Nullable String player) {
    BooleanSupplier isExceeded = context.engine().startCpuLimit(HOOK_LIMIT_FACTOR);
    return hook -> {
      if (!isExceeded.getAsBoolean()) {
        return null;
      }
      if (hook != null) {
        // Without a player, more tokens would stop every exchange of the object for minutes.
        int tokenCount = player == null ? 1 : HOOK_LIMIT_FACTOR;
        hook.overruns.chargeOverrun(
            turn.getActivation().objectId, player, tokenCount, context.getLoop().getNanoTime());
      }
      return Failure.createScriptError(
          "The hooks for one exchange exceeded %d times the CPU limit of a turn; use fewer legs"
              .formatted(HOOK_LIMIT_FACTOR));
    };
  }

  PlanResult runPlan(OperationId operation) {
    // Waiting for the end of a quarantine would keep the other participants' assets reserved.
    Failure blockingFailure = turn.getActivation().getBlockingFailure();
    if (blockingFailure != null) {
      return PlanResult.createFailed(blockingFailure);
    }
    if (handlers.enterHandler(operation.handlerId()) == null) {
      return PlanResult.createFailed(
          Failure.createScriptError("The handler of the exchange has ended"));
    }
    host.markPlan();
    PlanResult result =
        turn.getActivation().getScript().runPlan(operation.handlerId(), operation.index(), host);
    handlers.chargeIfOverrun(result.limitExceeded());
    return result;
  }

  @Nullable Failure runCommit(OperationId operation, byte[] callResults) {
    handlers.enterHandler(operation.handlerId());
    PlanResult result =
        turn.getActivation()
            .getScript()
            .runCommit(operation.handlerId(), operation.index(), callResults, host);
    handlers.chargeIfOverrun(result.limitExceeded());
    host.endStep();
    return result.failure();
  }
}
