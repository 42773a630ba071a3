package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.ExchangeAgent;
import dev.leasehold.object.exchange.ExchangeHost;
import dev.leasehold.object.exchange.OperationId;
import dev.leasehold.object.exchange.PreparedCall;
import dev.leasehold.object.schedule.SleepTable;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.protocol.index.IndexKeys;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.release.IndexManifest;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.script.CallPreview;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.PlanResult;
import dev.leasehold.script.ScriptInstance;
import dev.leasehold.script.StepResult;
import dev.leasehold.script.SuspendedHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Starts and resumes handlers in the current turn. */
final class HandlerRunner {
  static final byte[] NO_ARGUMENTS = {};

  /** One exchange's hooks may stall the executor as long as a step that is ended by force. */
  private static final int HOOK_LIMIT_FACTOR = OverrunBudget.ABANDONMENT_TOKEN_COUNT;

  private final ExecutorContext context;
  private final TurnClock clock;
  private final Turn turn;
  private final ReleaseCache releases;
  private final ExchangeBridge exchanges;
  private final ScriptBridge host;
  private final ReplySender replies;
  private long currentHandlerId;

  HandlerRunner(
      ExecutorContext context,
      TurnClock clock,
      Turn turn,
      ReleaseCache releases,
      ChainBudget chainBudget,
      MemoryBudget memory) {
    this.context = context;
    this.clock = clock;
    this.turn = turn;
    this.releases = releases;
    replies = new ReplySender(clock, turn);
    exchanges = new ExchangeBridge(clock, turn, chainBudget, this);
    host = new ScriptBridge(context, clock, turn, releases, chainBudget, memory, exchanges);
    turn.setIndexKeyUpdater(this::updateIndexKeys);
  }

  /** Returns the ID of the handler whose step ran last, or 0 if that was its first step. */
  long getCurrentHandlerId() {
    return currentHandlerId;
  }

  ReplySender getReplies() {
    return replies;
  }

  QueueBridge getQueues() {
    return host.getQueues();
  }

  ExchangeBridge getExchangeHost() {
    return exchanges;
  }

  Chain createChain(@Nullable String callId) {
    return Chain.createRoot(
        context.random(), callId, turn.getActivation().getReleaseNumber(), CreatorTypes.NONE);
  }

  /** Begins the chain of a tick, timer, migration or hook of the current object. */
  Chain createOwnChain() {
    Activation activation = turn.getActivation();
    long creatorTypes =
        CreatorTypes.addType(
            activation.getSchedule().getCreatorTypes(),
            requireNonNull(activation.getType()).typeHash);
    return Chain.createRoot(context.random(), null, activation.getReleaseNumber(), creatorTypes);
  }

  /** Starts a handler that has no caller: a tick, timer, migration or hook. */
  StepResult startRootHandler(MethodBinding method, byte[] arguments, ReplyAddress replyAddress) {
    return startHandler(method, arguments, null, createOwnChain(), replyAddress);
  }

  StepResult startHandler(
      MethodBinding method,
      byte[] arguments,
      @Nullable String caller,
      Chain chain,
      ReplyAddress replyAddress) {
    return runFirstStep(
        requireNonNull(turn.getActivation().getType()),
        method,
        arguments,
        caller,
        chain,
        replyAddress);
  }

  /**
   * Runs the reverse migrations of {@code type} down to {@code targetVersion}. Returns null on
   * success.
   */
  @Nullable Failure reverseMigrations(TypeBinding type, int targetVersion) {
    byte[] arguments = Invocation.createReverseMigration(targetVersion).arguments();
    return runFirstStep(type, type.migration, arguments, null, createOwnChain(), ReplyAddress.NONE)
        .failure();
  }

  private StepResult runFirstStep(
      TypeBinding type,
      MethodBinding method,
      byte[] arguments,
      @Nullable String caller,
      Chain chain,
      ReplyAddress replyAddress) {
    Activation activation = turn.getActivation();
    if (type.volatileBinding != null
        && method.kind != HandlerKind.MIGRATION
        && VolatileObject.needsInit(activation)) {
      // This turn has created the object.
      VolatileObject.initState(activation, context.metrics(), this);
    }
    HandlerContext handler =
        new HandlerContext(
            replyAddress,
            method.name,
            type.releaseNumber,
            chain,
            clock.getWallTimeMillis(),
            turn.getRoot());
    host.beginStep(handler, method.kind == HandlerKind.TICK);
    host.setCaller(caller);
    currentHandlerId = 0;
    turn.chargeTo(method);
    turn.history.setHandler(chain.callId(), method.name, type.releaseNumber);
    StepResult result;
    Failure failure =
        method.overruns.checkBudget(activation.objectId, chain.player(), clock.getNanoTime());
    if (failure != null) {
      result = StepResult.createFailed(failure);
    } else {
      Invocation invocation =
          new Invocation(
              method.kind,
              method.name,
              type.isQueue ? QueueBridge.wrapArguments(activation, arguments) : arguments,
              caller,
              chain.callId());
      ScriptInstance script = activation.getScript();
      result =
          replyAddress instanceof ReplyAddress.UnloggedQuery query
              ? script.startUnloggedQuery(
                  type.scripts, invocation, UnloggedQueries.toHandlerId(query.deliveryId()), host)
              : script.start(type.scripts, invocation, host);
      chargeIfOverrun(result.limitExceeded());
    }
    completeStep(handler, result);
    return result;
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
    host.beginStep(
        new HandlerContext(
            ReplyAddress.NONE,
            hook.name,
            type.releaseNumber,
            createOwnChain().withPlayer(player),
            clock.getWallTimeMillis(),
            turn.getRoot()),
        false);
    currentHandlerId = 0;
    turn.chargeTo(hook);
    chargeIfOverrun(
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
    chargeIfOverrun(preview.step().limitExceeded());
    Failure failure = preview.step().failure();
    if (failure != null) {
      reportFailure(handler, failure);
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
    host.beginStep(handler, false);
    currentHandlerId = 0;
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

  /** Creates the object by running {@code init}. Returns null on success. */
  @Nullable Failure initObject(byte[] arguments, @Nullable String caller, Chain chain) {
    Failure failure = runInit(arguments, caller, chain);
    if (failure == null) {
      completeCreation();
    }
    return failure;
  }

  /** Runs {@code init} without {@link #completeCreation}. Returns null on success. */
  @Nullable Failure prepareObject(
      byte[] arguments, String caller, Chain chain, Consumer<InitEffect> effectSink) {
    return host.divertEffects(effectSink, () -> runInit(arguments, caller, chain));
  }

  private @Nullable Failure runInit(byte[] arguments, @Nullable String caller, Chain chain) {
    Activation activation = turn.getActivation();
    TypeBinding type = requireNonNull(activation.getType());
    if (type.creationLimit.isExhausted(chain.creatorTypes(), clock.getNanoTime())) {
      return type.creationLimit.createFailure(clock.getNanoTime());
    }
    Failure failure =
        startHandler(type.init, arguments, caller, chain, ReplyAddress.NONE).failure();
    if (failure == null) {
      activation.getSchedule().setCreatorTypes(chain.creatorTypes());
    }
    return failure;
  }

  /** Makes an object exist whose {@code init} has succeeded. */
  void completeCreation() {
    Activation activation = turn.getActivation();
    activation.markCreated();
    enterRuntime("init");
    host.planFirstTick();
    TypeBinding type = activation.getType();
    if (type != null
        && type.creationLimit.countCreation(
            activation.getSchedule().getCreatorTypes(),
            context.limits().maxPopulationGrowth(),
            clock.getNanoTime())) {
      logError("init", type.creationLimit.createFailure(clock.getNanoTime()).message());
    }
  }

  /** Makes a destroyed object exist again. Its ticks start anew. */
  void reviveObject() {
    turn.getActivation().markRevived();
    enterRuntime("restore");
    host.planFirstTick();
  }

  /** Gives the next record of the current object the keys of its state. */
  void updateIndexKeys() {
    Activation activation = turn.getActivation();
    TypeBinding type = activation.getType();
    byte[] keys;
    if (!activation.exists() || type == null || type.manifest.indexes().isEmpty()) {
      keys = IndexKeys.NONE;
    } else if (activation.getBlockingFailure() != null) {
      // An edit may end the block. Without keys, the index is incomplete until that is known.
      keys =
          activation.isBindingOutdated()
              ? IndexKeys.NONE
              : IndexKeys.createPlaceholders(listIndexes(activation, type));
    } else if (activation.getScript().getStateVersion() != type.manifest.stateVersion()) {
      keys = IndexKeys.NONE;
    } else {
      host.beginStep(type.indexContext, false);
      currentHandlerId = 0;
      keys =
          activation
              .getScript()
              .computeIndexKeys(type.scripts, listIndexes(activation, type), host);
    }
    IndexKeyState.getOrCreate(activation).setKeys(keys);
  }

  /**
   * While its migration waits, an object shows its old state. A function that the active release
   * has left unchanged gives the key of that state, so the object need not delay the new index.
   */
  private List<IndexManifest> listIndexes(Activation activation, TypeBinding type) {
    Release active = activation.isAwaitingMigration() ? releases.findActiveRelease() : null;
    TypeManifest next = active == null ? null : active.manifest().findType(type.manifest.name());
    if (next == null) {
      return type.manifest.indexes();
    }
    return type.manifest.indexes().stream()
        .map(
            index ->
                next.indexes().stream()
                    .filter(later -> later.functionId() == index.functionId())
                    .findFirst()
                    .orElse(index))
        .toList();
  }

  /** Logs an error that belongs to no handler under the name {@code function}. */
  void logError(String function, String message) {
    enterRuntime(function);
    host.log(ScriptLogEntry.SCRIPT_ERROR, message);
  }

  private void enterRuntime(String function) {
    host.beginStep(
        new HandlerContext(
            ReplyAddress.NONE,
            function,
            turn.getActivation().getReleaseNumber(),
            createChain(null),
            clock.getWallTimeMillis(),
            turn.getRoot()),
        false);
  }

  void resolveOperation(OperationId operation, byte[] result) {
    HandlerContext handler = enterHandler(operation.handlerId());
    if (handler != null) {
      completeResumedStep(
          handler,
          turn.getActivation()
              .getScript()
              .resolve(operation.handlerId(), operation.index(), result, host));
    }
  }

  void rejectOperation(OperationId operation, Failure failure) {
    HandlerContext handler = enterHandler(operation.handlerId());
    if (handler != null) {
      completeResumedStep(
          handler,
          turn.getActivation()
              .getScript()
              .reject(operation.handlerId(), operation.index(), failure, host));
    }
  }

  PlanResult runPlan(OperationId operation) {
    // Waiting for the end of a quarantine would keep the other participants' assets reserved.
    Failure blockingFailure = turn.getActivation().getBlockingFailure();
    if (blockingFailure != null) {
      return PlanResult.createFailed(blockingFailure);
    }
    if (enterHandler(operation.handlerId()) == null) {
      return PlanResult.createFailed(
          Failure.createScriptError("The handler of the exchange has ended"));
    }
    host.markPlan();
    PlanResult result =
        turn.getActivation().getScript().runPlan(operation.handlerId(), operation.index(), host);
    chargeIfOverrun(result.limitExceeded());
    return result;
  }

  @Nullable Failure runCommit(OperationId operation, byte[] callResults) {
    enterHandler(operation.handlerId());
    PlanResult result =
        turn.getActivation()
            .getScript()
            .runCommit(operation.handlerId(), operation.index(), callResults, host);
    chargeIfOverrun(result.limitExceeded());
    host.endStep();
    return result.failure();
  }

  /** Ends a suspended handler, if it is still there, without running further code. */
  void terminateHandler(long handlerId, Failure failure) {
    HandlerContext handler = enterHandler(handlerId);
    if (handler != null) {
      ScriptInstance script = turn.getActivation().getScript();
      if (turn.getActivation().canResumeHandlers()) {
        // Only a replay finds the outstanding calls for the dead letter.
        script.restoreHandlers(host);
      }
      completeResumedStep(handler, script.terminateHandler(handlerId, failure));
    }
  }

  /**
   * Rejects the undecided exchanges and pending sleeps of a suspended handler. If it has none,
   * returns false, and its next sleep is rejected.
   */
  boolean cancelHandler(long handlerId) {
    Activation activation = turn.getActivation();
    boolean hasRejected =
        activation
            .getLog()
            .getExchanges()
            .rejectExchanges(exchanges, handlerId, ScriptInstance.CANCELLATION);
    SleepTable sleeps = activation.getLog().getOrCreateSleeps();
    for (SleepTable.Sleep sleep : sleeps.listSleeps(handlerId)) {
      if (sleep.requestId() == null) {
        sleeps.removeSleep(sleep);
        exchanges.rejectOperation(
            new OperationId(handlerId, sleep.operationIndex()), ScriptInstance.CANCELLATION);
        hasRejected = true;
      }
    }
    if (!hasRejected) {
      activation.getScript().cancelNextSleep(handlerId);
    }
    return hasRejected;
  }

  /** See {@link ScriptInstance#runDeferredStep}. */
  void runDeferredStep(long handlerId) {
    HandlerContext handler = requireNonNull(enterHandler(handlerId));
    completeResumedStep(handler, turn.getActivation().getScript().runDeferredStep(handlerId, host));
  }

  /**
   * Fails the oldest suspended handler, which has passed {@link
   * ExecutorLimits#maxRetainedLogBytes}.
   */
  void expireOldestHandler() {
    Activation activation = turn.getActivation();
    SuspendedHandler oldest = activation.getScript().listHandlers().getFirst();
    Failure failure =
        Failure.createScriptError(
            "The handler %s exceeded its limit: the other suspended handlers of %s have logged more than %d KiB. Continue long jobs with ctx.setTimer"
                .formatted(
                    oldest.invocation().name(),
                    activation.objectId,
                    context.limits().maxRetainedLogBytes() >> 10));
    terminateHandler(oldest.id(), failure);
    if (oldest.hasReplied()) {
      host.log(ScriptLogEntry.SCRIPT_ERROR, failure.message());
    }
  }

  /** Replaces the state, at its current {@code stateVersion}. */
  void replaceState(byte[] json) {
    replaceState(json, turn.getActivation().getScript().getStateVersion());
  }

  void replaceState(byte[] json, int stateVersion) {
    ScriptInstance script = turn.getActivation().getScript();
    script.restoreHandlers(host);
    script.setStateJson(json, stateVersion);
  }

  /** Makes a suspended handler the current one, or returns null if it is gone. */
  private @Nullable HandlerContext enterHandler(long handlerId) {
    byte[] attachment = turn.getActivation().getScript().getAttachment(handlerId);
    if (attachment == null) {
      return null;
    }
    HandlerContext handler = HandlerContext.CODEC.decode(attachment);
    turn.setRoot(handler.root());
    host.beginStep(handler, false);
    host.setCaller(turn.getActivation().getScript().findCaller(handlerId));
    currentHandlerId = handlerId;
    MethodBinding method = findMethod(handler);
    turn.chargeTo(method);
    // The decoded name is a new string, which the history would keep alive.
    turn.history.setHandler(
        handler.chain().callId(),
        method == null ? handler.method() : method.name,
        handler.releaseNumber());
    return handler;
  }

  private @Nullable MethodBinding findMethod(HandlerContext handler) {
    TypeBinding type = turn.getActivation().getType();
    if (type == null || type.releaseNumber != handler.releaseNumber()) {
      type = releases.findType(handler.releaseNumber(), turn.getActivation().objectId);
    }
    if (type == null) {
      return null;
    }
    MethodBinding method =
        handler.replyAddress() instanceof ReplyAddress.Tick
            ? type.tick
            : type.findMethodOrQuery(handler.method());
    return method != null ? method : type.findHook(handler.method());
  }

  private void completeResumedStep(HandlerContext handler, @Nullable StepResult result) {
    if (result == null) {
      return;
    }
    chargeIfOverrun(result.limitExceeded());
    completeStep(handler, result);
  }

  private void chargeIfOverrun(boolean limitExceeded) {
    if (limitExceeded) {
      chargeOverrun(1);
    }
  }

  /** Charges the function, object and player of the step that ran last in the current turn. */
  void chargeOverrun(int tokenCount) {
    MethodBinding method = turn.getChargedMethod();
    if (method != null) {
      method.overruns.chargeOverrun(
          turn.getActivation().objectId,
          host.getPlayer(),
          tokenCount,
          context.getLoop().getNanoTime());
    }
  }

  private void completeStep(HandlerContext handler, StepResult result) {
    host.endStep();
    Activation activation = turn.getActivation();
    Failure failure = result.failure();
    StepResult.Termination termination = result.termination();
    if (failure != null) {
      reportFailure(handler, failure);
      if (termination != null && handler.replyAddress() instanceof ReplyAddress.OneWay) {
        // The message's own dead letter has the report.
        failure = Failure.createScriptError(termination.report());
        termination = null;
      }
      replies.sendFailure(
          handler.replyAddress(),
          handler.method(),
          handler.chain().callId(),
          failure.withAfterSuspension(result.attachment() != null));
    } else if (result.result() != null) {
      replies.sendResult(handler.replyAddress(), result.result());
    }
    if (result.unhandledFailure() != null) {
      replies.reportUnhandledFailure(handler, result.unhandledFailure());
    }
    if (failure != null && result.hasKeptChanges()) {
      String typeName = ObjectIds.getType(activation.objectId);
      context.metrics().countKeptChanges(typeName + "." + handler.method());
      host.log("warn", ScriptLogEntry.KEPT_CHANGES_PREFIX + failure.message());
    }
    if (termination != null) {
      replies.reportTermination(handler, termination);
    }
    if (handler.replyAddress() instanceof ReplyAddress.Tick
        && (result.hasReply() || result.finished())) {
      activation.endTick(result.handlerId());
    }
    // After a failover, a client's query starts again instead of being replayed.
    if (context.limits().reloadsAtEveryAwait()
        && !result.finished()
        && result.handlerId() > 0
        && !(handler.replyAddress() instanceof ReplyAddress.ClientRead)) {
      activation.requestDeactivation();
    }
    if (result.finished() && activation.getLog().findEarliestSleep() != null) {
      activation.getLog().getOrCreateSleeps().removeSleeps(result.handlerId());
    }
    ExchangeAgent agent = activation.getLog().getExchanges();
    if (result.attachment() != null
        && (failure != null || (result.finished() && agent.hasOpenWork()))) {
      turn.defer(() -> agent.abortExchanges(exchanges, result.handlerId()));
    }
  }

  /** Logs errors, and refusals that no caller would see. */
  private void reportFailure(HandlerContext handler, Failure failure) {
    if (failure.code() == ErrorCode.SCRIPT_ERROR) {
      MethodBinding method = turn.getChargedMethod();
      if (method != null) {
        method.errors.addTurn(clock.getUptimeMillis(), 0);
      }
      host.log(ScriptLogEntry.SCRIPT_ERROR, failure.message());
    } else if (handler.replyAddress() instanceof ReplyAddress.Tick) {
      host.log("warn", failure.message());
    }
  }
}
