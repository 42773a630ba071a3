package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.ExchangeAgent;
import dev.leasehold.object.exchange.OperationId;
import dev.leasehold.object.schedule.ObjectTimer;
import dev.leasehold.object.schedule.Schedule;
import dev.leasehold.object.schedule.SleepTable;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ObjectIds;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.PlayerAccess;
import dev.leasehold.protocol.release.RuntimeTypes;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.script.HandlerKind;
import dev.leasehold.script.StepResult;
import dev.leasehold.script.legacy.WithheldChanges;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs an activation's next turn: an input, an exchange step, a tick, a timer or a migration. */
final class TurnRunner {
  private static final byte[] JSON_NULL = "null".getBytes(UTF_8);

  /**
   * A shard delivers a limited number of unconsumed responses, and the message that ends a lock may
   * wait behind them. So a locked object sends further ones to itself again.
   */
  private static final int MAX_LOCKED_RESPONSE_COUNT = 256;

  /** The shard's limit counts bytes too, so a larger response is never held. */
  private static final int MAX_LOCKED_RESPONSE_BYTES = 1024;

  private final WorkerMetrics metrics;
  private final TurnClock clock;
  private final Turn turn;
  private final ReleaseCache releases;
  private final AdmissionControl admission;
  private final ChainBudget chainBudget;
  private final RetainedLogLimit logLimit;
  private final HandlerRunner handlers;
  private final ExchangeBridge exchangeHost;
  private final OperatorRequests operatorRequests;
  private final SessionHooks sessions;
  private final boolean pausesImportedTimers;

  TurnRunner(
      ExecutorContext context,
      TurnClock clock,
      Turn turn,
      ReleaseCache releases,
      AdmissionControl admission,
      ChainBudget chainBudget,
      RetainedLogLimit logLimit,
      HandlerRunner handlers) {
    this.clock = clock;
    this.turn = turn;
    this.releases = releases;
    this.admission = admission;
    this.chainBudget = chainBudget;
    this.logLimit = logLimit;
    this.handlers = handlers;
    metrics = context.metrics();
    pausesImportedTimers = context.limits().pausesImportedTimers();
    exchangeHost = handlers.getExchangeHost();
    sessions = new SessionHooks(clock, turn, handlers);
    operatorRequests = new OperatorRequests(context.workerName(), handlers);
  }

  /** Returns false if there was nothing to run. */
  boolean runTurn(Activation activation, boolean isForInputs) {
    advanceMigrationWait(activation);
    long deferredHandlerId = activation.getScript().findDeferredHandler();
    if (deferredHandlerId != 0 && activation.canResumeHandlers()) {
      turn.begin(activation);
      handlers.runDeferredStep(deferredHandlerId);
      turn.finish();
      return true;
    }
    if (logLimit.checkExceeded(activation) && !activation.isLocked()) {
      turn.begin(activation);
      handlers.expireOldestHandler();
      turn.finish();
      return true;
    }
    Quarantine quarantine = activation.quarantine;
    if (quarantine != null
        && activation.getScript().getAttachment(quarantine.handlerId()) != null) {
      turn.begin(activation);
      activation.mailbox.restoreHeld();
      handlers.terminateHandler(
          quarantine.handlerId(), requireNonNull(activation.getBlockingFailure()));
      turn.finish();
      return true;
    }
    StoredSession pendingSession = SessionHooks.findSessionToBegin(activation);
    if (pendingSession != null) {
      turn.begin(activation);
      sessions.beginSession(pendingSession, handlers.createOwnChain());
      turn.finish();
      return true;
    }
    return isForInputs
        ? runInput(activation)
        : (!activation.isAwaitingShard() && runDueWork(activation));
  }

  private void advanceMigrationWait(Activation activation) {
    MigrationWait wait = activation.getMigrationWait();
    if (wait != null && wait.advanceStage(clock.getNanoTime())) {
      activation.resumeHeldInputs(clock.getNanoTime());
    }
  }

  private boolean runInput(Activation activation) {
    boolean hasExchangeTurn = tryBeginExchangeTurn(activation);
    if (activation.mailbox.isAfterLock()
        && !(hasExchangeTurn && activation.getLog().getExchanges().hasRunnableHook(exchangeHost))
        && runWorkAfterLock(activation)) {
      return true;
    }
    if (hasExchangeTurn) {
      turn.setRoot(activation.getExchangeRoot());
      activation.getLog().getExchanges().runPendingTurn(exchangeHost);
      turn.finish();
      return true;
    }
    return runNextInput(activation);
  }

  /**
   * Runs the inputs that a lock has held back, and then one due tick, timer or sleep, before a
   * waiting exchange can lock the object again. Returns false if nothing was left.
   */
  private boolean runWorkAfterLock(Activation activation) {
    if (activation.mailbox.hasOverdueInput()) {
      return runNextInput(activation);
    }
    activation.mailbox.clearAfterLock();
    admission.applyTypeThrottle(activation);
    return !activation.isAwaitingShard() && runDueWork(activation);
  }

  /** Returns whether the exchange agent has a pending turn, which has then begun. */
  boolean tryBeginExchangeTurn(Activation activation) {
    ExchangeAgent agent = activation.getLog().getExchanges();
    if (!agent.hasOpenWork()) {
      // It would otherwise survive young collections.
      activation.setExchangeRoot(null);
      return false;
    }
    turn.begin(activation);
    return agent.hasPendingTurn(exchangeHost);
  }

  /** Runs, rejects or holds back the next input. Returns false if there is none. */
  private boolean runNextInput(Activation activation) {
    Input input = activation.mailbox.poll();
    if (input == null) {
      return false;
    }
    if (mustHoldBack(activation, input)) {
      activation.mailbox.hold(input);
      return true;
    }
    if (activation.isAwaitingMigration()
        && input instanceof Input.FromObject admitted
        && admitted.message() instanceof ObjectMessage.Request) {
      input = activation.mailbox.takeEarliestOfSender(admitted);
    }
    admission.countRemoved(input);
    if (input instanceof Input.FromClient call && admission.rejectIfLate(activation, call)) {
      return true;
    } else if (input instanceof Input.FromObject message) {
      admission.stopRootIfLate(activation, message);
    }
    turn.begin(activation);
    turn.history.setQueuedNanos(clock.getNanoTime() - input.arrivalNanos());
    metrics.sampleQueueDelay(input, clock.getNanoTime());
    try {
      switch (input) {
        case Input.FromObject message -> runMessage(activation, message);
        case Input.FromClient call -> runClientRequest(activation, call);
        case Input.FromQuery query -> runQueryMessage(activation, query);
      }
      turn.finish();
      if (activation.quarantine != null) {
        // It delivers nothing locally, and a damaged log can fail while its record is written.
        turn.group.complete();
      }
    } catch (RuntimeException error) {
      // A quarantined activation keeps its lease, so the shard does not deliver the input again.
      if (activation.quarantine != null && admission.admitInput(activation, input)) {
        activation.mailbox.hold(input);
      }
      throw error;
    }
    activation.markUsed(clock.getNanoTime());
    return true;
  }

  /**
   * Starts a method or query for an object or timer, or sends it the reason why that cannot run.
   */
  private void invokeMethod(
      String name,
      byte[] arguments,
      @Nullable String caller,
      boolean queryOnly,
      Chain chain,
      ReplyAddress replyAddress) {
    MethodBinding method = findFunction(name, /* isHook= */ false);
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
      handlers.sendFailure(replyAddress, name, chain.callId(), failure);
    }
  }

  /** A failure before the handler starts is not logged, so it leaves the call ID unused. */
  private void invokeForClient(
      Input.FromClient input,
      String name,
      boolean isHook,
      byte[] arguments,
      @Nullable String caller,
      @Nullable String callId) {
    turn.setRoot(new ChainRoot("", ChainRoot.hashMethod(name)));
    Chain chain = handlers.createChain(callId).withPlayer(findPlayer(input.request()));
    MethodBinding method = findFunction(name, isHook);
    // A missing method is reported as such, but a missing hook does not lift the access rules.
    Failure failure =
        method == null && !isHook ? null : checkRequest(turn.getActivation(), input.request());
    if (failure == null) {
      failure = prepareHandler(name, method, caller, input.call() == null, chain);
    }
    if (failure == null) {
      handlers.startHandler(
          requireNonNull(method), arguments, caller, chain, consumeRequest(input));
    } else {
      turn.replyToRead(input.deliveryId(), failure.withRetrySafe(input.call() != null));
    }
  }

  private static @Nullable String findPlayer(ObjectRequest request) {
    return switch (request) {
      case ObjectRequest.Invoke invoke when invoke.isFromPlayer() -> invoke.subject();
      case ObjectRequest.InvokeForGateway invoke when invoke.isHook() -> invoke.subject();
      default -> null;
    };
  }

  /** Returns why {@code request} is not allowed, or null. */
  private static @Nullable Failure checkRequest(Activation activation, ObjectRequest request) {
    if (request instanceof ObjectRequest.Invoke invoke) {
      return invoke.isFromPlayer() ? checkPlayerCall(activation, invoke) : null;
    } else if (request instanceof ObjectRequest.InvokeForGateway invoke && invoke.isHook()) {
      return checkPlayerAccess(activation, TypeManifest.EVENTS, invoke.subject());
    }
    return request instanceof ObjectRequest.RetryDeadLetter retry
        ? SessionHooks.checkRetry(activation, retry.letter())
        : null;
  }

  /** The shard delivers any call to an absent object that another input might create. */
  private static @Nullable Failure checkPlayerCall(
      Activation activation, ObjectRequest.Invoke invoke) {
    Failure failure = checkPlayerAccess(activation, invoke.method(), invoke.subject());
    return failure != null || activation.exists() || activation.objectId.equals(invoke.subject())
        ? failure
        : RequestFailures.createMissingObject(activation);
  }

  /**
   * The gateway has applied the rules of the release that was active then. The object runs an
   * earlier one while its migration waits, and a later one if the request waited through a
   * deployment.
   */
  static @Nullable Failure checkPlayerAccess(
      Activation activation, String member, @Nullable String subject) {
    TypeBinding type = activation.getType();
    if (type == null || type.permitsPlayer(member, subject, activation.objectId)) {
      return null;
    }
    return new Failure(
        ErrorCode.FORBIDDEN,
        "playerAccess of release %d, which %s runs, does not allow %s to use %s"
            .formatted(type.releaseNumber, activation.objectId, subject, member),
        PlayerAccess.REFUSAL_REASON,
        null);
  }

  /** Returns null unless {@code request} asks whether a player may subscribe. */
  private @Nullable SubscriptionCheck createSubscriptionCheck(ObjectRequest request) {
    return request instanceof ObjectRequest.InvokeForGateway invoke && invoke.isHook()
        ? new SubscriptionCheck(
            requireNonNull(invoke.subject()),
            requireNonNull(turn.getActivation().getType()).releaseNumber,
            turn.getActivation().getEventCount())
        : null;
  }

  private static boolean permitsWithoutHook(
      Activation activation, ObjectRequest.InvokeForGateway invoke) {
    return invoke.isHook()
        && activation.getType() != null
        && !activation.hasHook(invoke.function())
        && checkRequest(activation, invoke) == null;
  }

  private @Nullable MethodBinding findFunction(String name, boolean isHook) {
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
  private @Nullable Failure prepareHandler(
      String name,
      @Nullable MethodBinding method,
      @Nullable String caller,
      boolean queryOnly,
      Chain chain) {
    Activation activation = turn.getActivation();
    Failure failure = checkInvocation(activation, name, method, queryOnly, chain);
    if (failure == null) {
      failure = chainBudget.checkLimits(chain);
    }
    if (failure == null && !activation.exists()) {
      failure = handlers.initObject(HandlerRunner.NO_ARGUMENTS, caller, chain);
    }
    if (failure == null && requireNonNull(activation.getType()).isQueue) {
      activation.recordQueueCall(name);
    }
    return failure;
  }

  private @Nullable Failure checkInvocation(
      Activation activation,
      String name,
      @Nullable MethodBinding method,
      boolean queryOnly,
      Chain chain) {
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
    return method.overruns.checkBudget(activation.objectId, chain.player(), clock.getNanoTime());
  }

  private static boolean runsScript(ObjectRequest request) {
    return request instanceof ObjectRequest.Invoke
        || request instanceof ObjectRequest.InvokeForGateway
        || request instanceof ObjectRequest.RetryDeadLetter;
  }

  private boolean mustHoldBack(Activation activation, Input input) {
    if (activation.isAwaitingShard()) {
      return !(input instanceof Input.FromClient call) || runsScript(call.request());
    }
    if (activation.isLocked()) {
      return mustWaitForLock(activation, input);
    }
    MigrationWait wait = activation.getMigrationWait();
    if (wait == null && activation.getBlockingFailure() == null) {
      return false;
    }
    return switch (input) {
      case Input.FromQuery _ -> false;
      case Input.FromClient call ->
          wait != null
              && call.request() instanceof ObjectRequest.Invoke invoke
              && wait.holdsMethod(invoke.method());
      case Input.FromObject message ->
          switch (message.message()) {
            case ObjectMessage.Request request ->
                wait != null
                    && !request.isContinuation()
                    && !isAwaitedByOldHandler(request)
                    && wait.holdRequest(message.sender(), request.method());
            case ObjectMessage.Result _, ObjectMessage.Rejection _ ->
                activation.isLogUnusable()
                    || (activation.getBlockingFailure() != null
                        && activation.hasSuspendedHandlers());
            case ObjectMessage.ExchangeMessage step ->
                activation.isLogUnusable() && !ExchangeAgent.isRefusable(step.step());
          };
    };
  }

  private static boolean mustWaitForLock(Activation activation, Input input) {
    return switch (input) {
      case Input.FromQuery _ -> true;
      case Input.FromClient call ->
          runsScript(call.request())
              || call.request() instanceof ObjectRequest.Edit
              || call.request() instanceof ObjectRequest.CancelHandler;
      case Input.FromObject message ->
          switch (message.message()) {
            case ObjectMessage.Request request when !request.isContinuation() -> true;
            // A service's response that is not held is taken, and its outcome is postponed.
            case ObjectMessage.Request _, ObjectMessage.Result _, ObjectMessage.Rejection _ ->
                activation.mailbox.getHeldCount() < MAX_LOCKED_RESPONSE_COUNT
                    && ObjectMessage.CODEC.encode(message.message()).length
                        <= MAX_LOCKED_RESPONSE_BYTES;
            case ObjectMessage.ExchangeMessage _ -> false;
          };
    };
  }

  /** Holding back such a call could deadlock, because a migration may wait for its caller. */
  private boolean isAwaitedByOldHandler(ObjectMessage.Request request) {
    return request.operation() != null
        && request.chain().oldestReleaseNumber() < releases.getActiveNumber();
  }

  private void runMessage(Activation activation, Input.FromObject input) {
    turn.consumeInput(input.id());
    dispatchMessage(activation, input.sender(), input.root(), input.message());
  }

  /** Runs a further turn of the current group. */
  void runLocalMessage(TurnGroup.LocalMessage local) {
    String sender = local.sender().getActivation().objectId;
    ChainRoot root = local.root();
    turn.beginLocal(local.target());
    dispatchMessage(
        local.target(),
        sender,
        root != null && root.objectId().isEmpty() ? new ChainRoot(sender, root.methodHash()) : root,
        local.message());
    turn.finish();
    local.target().markUsed(clock.getNanoTime());
    metrics.localMessages.increment();
  }

  private void dispatchMessage(
      Activation activation, String sender, @Nullable ChainRoot root, ObjectMessage message) {
    turn.setRoot(root != null ? root : new ChainRoot(sender, ChainRoot.SCHEDULE));
    switch (message) {
      case ObjectMessage.Request request -> {
        AffinityTracker.countReceivedRequest(activation, sender);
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
      case ObjectMessage.Result response
          when isUndone(activation, sender, response.operation()) -> {}
      case ObjectMessage.Rejection response
          when isUndone(activation, sender, response.operation()) -> {}
      case ObjectMessage.Result _, ObjectMessage.Rejection _ when activation.isLocked() ->
          exchangeHost.postponeResponse(message);
      case ObjectMessage.Result response ->
          handlers.resolveOperation(response.operation(), response.result());
      case ObjectMessage.Rejection response ->
          handlers.rejectOperation(response.operation(), response.failure());
      case ObjectMessage.ExchangeMessage step when activation.isLogUnusable() ->
          ExchangeAgent.refuseStep(handlers.getExchangeHost(), activation.objectId, step.step());
      case ObjectMessage.ExchangeMessage step -> {
        activation.setExchangeRoot(turn.getRoot());
        boolean wasLocked = activation.isLocked();
        activation.getLog().getExchanges().receiveStep(exchangeHost, sender, step.step());
        if (wasLocked && !activation.isLocked()) {
          activation.mailbox.restoreHeldAfterLock();
          activation.resumeHeldInputs(clock.getNanoTime());
        }
      }
    }
  }

  /**
   * Returns whether a recovery has undone the step that began {@code operation}. An object's
   * messages to itself are undone with their steps.
   */
  private static boolean isUndone(Activation activation, String sender, OperationId operation) {
    return operation.generation()
            != activation.getScript().getGeneration(operation.handlerId(), operation.index())
        && !sender.equals(activation.objectId);
  }

  private void runQueryMessage(Activation activation, Input.FromQuery input) {
    switch (input.message()) {
      case ObjectMessage.Request _ when activation.isAwaitingMigration() ->
          UnloggedQueries.requestLoggedRerun(activation, input.deliveryId());
      case ObjectMessage.Request request -> {
        metrics.objectMessages.increment();
        invokeMethod(
            request.method(),
            request.arguments(),
            input.sender(),
            /* queryOnly= */ true,
            request.chain(),
            new ReplyAddress.UnloggedQuery(input.deliveryId(), request.operation(), null));
      }
      case ObjectMessage.Result response ->
          handlers.resolveOperation(response.operation(), response.result());
      case ObjectMessage.Rejection response ->
          handlers.rejectOperation(response.operation(), response.failure());
      case ObjectMessage.ExchangeMessage _ ->
          throw new IllegalStateException(
              "A query of " + input.sender() + " sent an exchange message");
    }
  }

  private void runClientRequest(Activation activation, Input.FromClient input) {
    switch (input.request()) {
      case ObjectRequest.Invoke invoke ->
          invokeForClient(
              input,
              invoke.method(),
              /* isHook= */ false,
              invoke.arguments(),
              invoke.subject(),
              input.key().callId());
      case ObjectRequest.InvokeForGateway invoke when permitsWithoutHook(activation, invoke) ->
          handlers.sendResult(
              consumeRequest(input), SubscriptionCheck.ALLOW_HISTORY.getBytes(UTF_8));
      case ObjectRequest.InvokeForGateway invoke ->
          invokeForClient(
              input,
              invoke.function(),
              invoke.isHook(),
              invoke.arguments(),
              invoke.subject(),
              null);
      case ObjectRequest.RetryDeadLetter(DeadLetterContent letter)
          when WithheldChanges.findChanges(letter.failure()) != null ->
          invokeForClient(
              input,
              TypeBinding.WITHHELD_CHANGES,
              /* isHook= */ true,
              requireNonNull(WithheldChanges.findChanges(letter.failure())),
              null,
              letter.callId());
      case ObjectRequest.RetryDeadLetter(DeadLetterContent letter)
          when DeadLetterContent.isReportOnly(letter.failure()) ->
          turn.replyToRead(
              input.deliveryId(),
              RequestFailures.createRefusal(
                  "not_retryable",
                  letter.method()
                      + " has already run, so a retry would repeat its changes; repair the object if a listed change is due, and discard the dead letter"));
      case ObjectRequest.RetryDeadLetter(DeadLetterContent letter) ->
          invokeForClient(
              input,
              letter.method(),
              letter.isHook(),
              letter.arguments(),
              letter.sender(),
              letter.callId());
      default -> operatorRequests.runRequest(activation, input.request(), consumeRequest(input));
    }
  }

  /**
   * Makes the turn use up the call ID of {@code input}, if it has one, and returns the reply's
   * address.
   */
  private ReplyAddress consumeRequest(Input.FromClient input) {
    if (!input.isLogged()) {
      return new ReplyAddress.UnloggedQuery(
          input.deliveryId(), null, createSubscriptionCheck(input.request()));
    }
    TurnInput.Call call = input.call();
    if (call == null) {
      Activation activation = turn.getActivation();
      return new ReplyAddress.ClientRead(
          activation.epoch,
          activation.registration.getLinkNumber(),
          input.deliveryId(),
          createSubscriptionCheck(input.request()));
    }
    turn.consumeInput(call);
    return new ReplyAddress.ClientCall(input.key());
  }

  /**
   * Returns the time until a tick, timer, sleep or held input may run, or {@link TimerWheel#NEVER}.
   */
  long getScheduleDelayMillis(Activation activation) {
    if (SessionHooks.findSessionToBegin(activation) != null) {
      return 0;
    }
    long delayMillis =
        Math.min(
            getSleepDelayMillis(activation),
            Math.min(getTickDelayMillis(activation), getTimerDelayMillis(activation)));
    MigrationWait wait = activation.getMigrationWait();
    return wait == null
        ? delayMillis
        : Math.min(delayMillis, wait.getHoldMillis(clock.getNanoTime()));
  }

  /**
   * Ends a sleep, or runs the tick or timer, that has been due longest. Returns false if none is
   * due.
   */
  private boolean runDueWork(Activation activation) {
    long tickDelayMillis = getTickDelayMillis(activation);
    long timerDelayMillis = getTimerDelayMillis(activation);
    long sleepDelayMillis = getSleepDelayMillis(activation);
    long delayMillis = Math.min(sleepDelayMillis, Math.min(tickDelayMillis, timerDelayMillis));
    if (delayMillis > 0) {
      return false;
    }
    if (sleepDelayMillis == delayMillis) {
      endSleep(activation, requireNonNull(activation.getLog().findEarliestSleep()));
    } else if (timerDelayMillis < tickDelayMillis) {
      runTimer(activation, requireNonNull(findNextTimer(activation)));
    } else {
      runTick(activation);
    }
    return true;
  }

  private long getTickDelayMillis(Activation activation) {
    TypeBinding type = activation.getType();
    if (type == null || !type.hasTick()) {
      return TimerWheel.NEVER;
    }
    MigrationWait wait = activation.getMigrationWait();
    if (!activation.isTicking()
        || activation.registration.getSettings().ticksPaused()
        || !activation.acceptsTick()
        || activation.hasSuspendedTick()
        || (wait != null && wait.holdsTick(type.tick))) {
      return TimerWheel.NEVER;
    }
    long delayMillis = activation.planNextTick(clock.getWallTimeMillis());
    long nowNanos = clock.getNanoTime();
    long pauseNanos =
        Math.max(
            getSchedulePauseNanos(activation),
            type.tick.overruns.getWaitNanos(activation.objectId, nowNanos));
    return applyPause(delayMillis, pauseNanos);
  }

  private static long applyPause(long delayMillis, long pauseNanos) {
    return pauseNanos > 0
        ? Math.max(delayMillis, Math.ceilDiv(pauseNanos, TurnClock.NANOS_PER_MILLI))
        : delayMillis;
  }

  private long getTimerDelayMillis(Activation activation) {
    ObjectTimer timer = activation.acceptsTick() ? findNextTimer(activation) : null;
    // A world that is imported while ticks are paused stays as the file describes it.
    boolean isPaused =
        pausesImportedTimers
            && activation.isFreshImport()
            && activation.registration.getSettings().ticksPaused();
    if (timer == null || isPaused) {
      return TimerWheel.NEVER;
    }
    return applyPause(
        timer.dueTimeMillis() - clock.getWallTimeMillis(),
        isSessionTimer(timer) ? 0 : getSchedulePauseNanos(activation));
  }

  private static boolean isSessionTimer(ObjectTimer timer) {
    return timer.name().startsWith(RuntimeTypes.SESSION_TIMER_PREFIX);
  }

  private static boolean holdsTimer(MigrationWait wait, ObjectTimer timer) {
    return wait.holdsMethod(isSessionTimer(timer) ? TypeManifest.ON_DISCONNECT : timer.method());
  }

  /** Returns the earliest timer, apart from due ones that a waiting migration holds back. */
  private @Nullable ObjectTimer findNextTimer(Activation activation) {
    Schedule schedule = activation.getSchedule();
    MigrationWait wait = activation.getMigrationWait();
    long nowMillis = clock.getWallTimeMillis();
    long pauseNanos = getSchedulePauseNanos(activation);
    if (pauseNanos > 0) {
      // A session must end although the object's ticks and other timers are delayed.
      long pauseEndMillis = nowMillis + pauseNanos / TurnClock.NANOS_PER_MILLI;
      ObjectTimer timer =
          schedule.findEarliestTimer(
              next ->
                  next.dueTimeMillis() > pauseEndMillis
                      || (isSessionTimer(next) && (wait == null || !holdsTimer(wait, next))));
      if (timer != null && timer.dueTimeMillis() <= pauseEndMillis) {
        return timer;
      }
    }
    return wait == null
        ? schedule.getEarliestTimer()
        : schedule.findEarliestTimer(
            timer -> timer.dueTimeMillis() > nowMillis || !holdsTimer(wait, timer));
  }

  /** Returns for how long backpressure or the creation limit stops ticks and scripts' timers. */
  private long getSchedulePauseNanos(Activation activation) {
    long nowNanos = clock.getNanoTime();
    return Math.max(
        activation.getTickNotBeforeNanos() - nowNanos,
        requireNonNull(activation.getType())
            .creationLimit
            .getWaitNanos(activation.getSchedule().getCreatorTypes(), nowNanos));
  }

  private void runTick(Activation activation) {
    Schedule schedule = activation.getSchedule();
    long nowMillis = clock.getWallTimeMillis();
    long latenessMillis = nowMillis - schedule.getNextTickMillis();
    turn.begin(activation);
    StepResult result =
        handlers.startRootHandler(
            requireNonNull(activation.getType()).tick,
            HandlerRunner.NO_ARGUMENTS,
            ReplyAddress.TICK);
    if (!result.hasReply()) {
      activation.suspendTick(result.handlerId());
    }
    if (result.failure() == null) {
      turn.consumeInput(new TurnInput.Tick(activation.advanceTickNumber()));
      schedule.completeTick(nowMillis);
      metrics.ticks.increment();
      metrics.tickLateness.record(latenessMillis, TimeUnit.MILLISECONDS);
      turn.finish();
    } else {
      schedule.failTick(nowMillis);
      turn.finish();
      if (!turn.group.hasRecord()) {
        // The next owner would otherwise take the failed tick for a missed one.
        turn.writeRecord(activation, 0);
      }
    }
  }

  private void runTimer(Activation activation, ObjectTimer timer) {
    turn.begin(activation);
    activation.markInputConsumed();
    activation.getSchedule().removeTimer(timer.name());
    StoredSession session = StoredSession.fromTimer(timer);
    if (session != null) {
      sessions.runTimer(session);
    } else if (!SubscriberAdmissions.isAdmission(timer)
        && !postponeForPlayerBudget(activation, timer)) {
      invokeMethod(
          timer.method(),
          timer.arguments(),
          null,
          false,
          handlers.createOwnChain().withPlayer(timer.player()),
          new ReplyAddress.OneWay(null, timer.arguments()));
    }
    turn.finish();
    activation.markUsed(clock.getNanoTime());
  }

  /**
   * Sets {@code timer} again and returns true if its player's overrun budget is used up. Failing it
   * would let that player cancel work on which others depend.
   */
  private boolean postponeForPlayerBudget(Activation activation, ObjectTimer timer) {
    MethodBinding method = findFunction(timer.method(), /* isHook= */ false);
    long waitNanos =
        method == null
            ? 0
            : method.overruns.getPlayerWaitNanos(
                activation.objectId, timer.player(), clock.getNanoTime());
    if (waitNanos > 0) {
      long dueTimeMillis = clock.getWallTimeMillis() + applyPause(0, waitNanos);
      activation
          .getSchedule()
          .setTimer(
              new ObjectTimer(
                  timer.name(), dueTimeMillis, timer.method(), timer.arguments(), timer.player()));
    }
    return waitNanos > 0;
  }

  private long getSleepDelayMillis(Activation activation) {
    SleepTable.Sleep sleep = activation.getLog().findEarliestSleep();
    return sleep == null || !activation.canResumeHandlers()
        ? TimerWheel.NEVER
        : sleep.dueTimeMillis() - clock.getWallTimeMillis();
  }

  private void endSleep(Activation activation, SleepTable.Sleep sleep) {
    turn.begin(activation);
    activation.getLog().getOrCreateSleeps().removeSleep(sleep);
    OperationId operation = new OperationId(sleep.handlerId(), sleep.operationIndex());
    if (sleep.requestId() == null) {
      handlers.resolveOperation(operation, JSON_NULL);
    } else {
      handlers.rejectOperation(operation, QueueBridge.createTimeoutFailure(sleep.requestId()));
    }
    turn.finish();
    activation.markUsed(clock.getNanoTime());
  }

  /**
   * Migrates the state of a newly bound activation, or blocks its scripts if that fails.
   *
   * @param reversingType has the reverse migrations, if the state's version was rolled back
   */
  void migrateState(Activation activation, TypeBinding type, @Nullable TypeBinding reversingType) {
    int stateVersion = activation.getScript().getStateVersion();
    turn.begin(activation);
    Failure failure;
    if (stateVersion < type.manifest.stateVersion()) {
      failure =
          handlers
              .startRootHandler(type.migration, HandlerRunner.NO_ARGUMENTS, ReplyAddress.NONE)
              .failure();
    } else if (reversingType != null) {
      failure = handlers.reverseMigrations(reversingType, type.manifest.stateVersion());
    } else {
      failure = Failure.createScriptError("The stored stateVersion is the higher one");
    }
    if (failure == null) {
      activation.adoptRelease();
    }
    turn.finish();
    turn.group.complete();
    if (failure != null) {
      activation.blockScripts(
          Failure.createScriptError(
              "%s cannot be migrated from stateVersion %d to %d, and keeps its state until a corrected release is deployed: %s"
                  .formatted(
                      activation.objectId,
                      stateVersion,
                      type.manifest.stateVersion(),
                      failure.message())));
      // Publishes the status flag. A record outside a turn leaves the object's version unchanged.
      turn.writeRecord(activation, 0);
    }
  }
}
