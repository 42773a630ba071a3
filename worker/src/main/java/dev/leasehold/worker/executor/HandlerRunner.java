package dev.leasehold.worker.executor;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.ExchangeAgent;
import dev.leasehold.object.exchange.OperationId;
import dev.leasehold.object.schedule.SleepTable;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.control.ScriptLogEntry;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.Invocation;
import dev.leasehold.script.ScriptInstance;
import dev.leasehold.script.StepResult;
import dev.leasehold.script.SuspendedHandler;
import org.jspecify.annotations.Nullable;

/** Starts and resumes handlers in the current turn. */
final class HandlerRunner {
  static final byte[] NO_ARGUMENTS = {};

  private final ExecutorContext context;
  private final TurnClock clock;
  private final Turn turn;
  private final ReleaseCache releases;
  private final ExchangeBridge exchanges;
  private final ScriptBridge host;
  private final ReplySender replies;
  private final ExchangeStepRunner exchangeSteps;
  private final ObjectCreator creator;
  private final IndexKeyUpdater indexKeys;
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
    exchangeSteps = new ExchangeStepRunner(context, clock, turn, host, this);
    creator = new ObjectCreator(context, clock, turn, host, this);
    indexKeys = new IndexKeyUpdater(turn, releases, host, this);
    turn.setIndexKeyUpdater(indexKeys::updateIndexKeys);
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

  ExchangeStepRunner getExchangeSteps() {
    return exchangeSteps;
  }

  ObjectCreator getCreator() {
    return creator;
  }

  IndexKeyUpdater getIndexKeys() {
    return indexKeys;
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
    beginFirstStep(handler, method.kind == HandlerKind.TICK);
    host.setCaller(caller);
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

  /** Begins a step that continues no suspended handler. */
  void beginFirstStep(HandlerContext handler, boolean isTick) {
    host.beginStep(handler, isTick);
    currentHandlerId = 0;
  }

  /** Logs an error that belongs to no handler under the name {@code function}. */
  void logError(String function, String message) {
    enterRuntime(function);
    host.log(ScriptLogEntry.SCRIPT_ERROR, message);
  }

  void enterRuntime(String function) {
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
  @Nullable HandlerContext enterHandler(long handlerId) {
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

  void chargeIfOverrun(boolean limitExceeded) {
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
  void reportFailure(HandlerContext handler, Failure failure) {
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
