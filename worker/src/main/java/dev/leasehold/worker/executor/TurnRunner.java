package dev.leasehold.worker.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.ExchangeAgent;
import dev.leasehold.object.exchange.OperationId;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.PlayerAccess;
import dev.leasehold.protocol.release.TypeManifest;
import dev.leasehold.protocol.shard.ChainRoot;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.TurnInput;
import dev.leasehold.script.legacy.WithheldChanges;
import org.jspecify.annotations.Nullable;

/** Runs an activation's next turn: an input, an exchange step, a tick, a timer or a migration. */
final class TurnRunner {
  private final WorkerMetrics metrics;
  private final TurnClock clock;
  private final Turn turn;
  private final ReleaseCache releases;
  private final AdmissionControl admission;
  private final RetainedLogLimit logLimit;
  private final HandlerRunner handlers;
  private final ExchangeBridge exchangeHost;
  private final OperatorRequests operatorRequests;
  private final SessionHooks sessions;
  private final MethodInvoker invoker;
  private final ScheduleRunner schedule;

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
    this.logLimit = logLimit;
    this.handlers = handlers;
    metrics = context.metrics();
    exchangeHost = handlers.getExchangeHost();
    sessions = new SessionHooks(clock, turn, handlers);
    operatorRequests = new OperatorRequests(context.workerName(), handlers);
    invoker = new MethodInvoker(clock, turn, chainBudget, handlers, sessions);
    schedule = new ScheduleRunner(context, clock, turn, handlers, invoker, sessions);
  }

  /** See {@link ScheduleRunner#getScheduleDelayMillis}. */
  long getScheduleDelayMillis(Activation activation) {
    return schedule.getScheduleDelayMillis(activation);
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
        : (!activation.isAwaitingShard() && schedule.runDueWork(activation));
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
    return !activation.isAwaitingShard() && schedule.runDueWork(activation);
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
    if (InputHolds.mustHoldBack(activation, input, releases)) {
      activation.mailbox.hold(input);
      return true;
    }
    if (activation.isAwaitingMigration()
        && input instanceof Input.FromObject admitted
        && admitted.message() instanceof ObjectMessage.Request) {
      input = activation.mailbox.takeEarliestOfSender(admitted);
    }
    admission.countRemoved(input);
    if (admission.rejectIfLate(activation, input)) {
      return true;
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
    MethodBinding method = invoker.findFunction(name, isHook);
    // A missing method is reported as such, but a missing hook does not lift the access rules.
    Failure failure =
        method == null && !isHook ? null : checkRequest(turn.getActivation(), input.request());
    if (failure == null) {
      failure = invoker.prepareHandler(name, method, caller, input.call() == null, chain);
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
        invoker.invokeMethod(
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
    if (input.deliveryId() == FindRunner.LOGGED_DELIVERY_ID) {
      activation.registration.finds.consumeResult(activation, input.message());
    }
    switch (input.message()) {
      case ObjectMessage.Request _ when activation.isAwaitingMigration() ->
          UnloggedQueries.requestLoggedRerun(activation, input.deliveryId());
      case ObjectMessage.Request request -> {
        metrics.objectMessages.increment();
        invoker.invokeMethod(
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
          handlers
              .getReplies()
              .sendResult(consumeRequest(input), SubscriptionCheck.ALLOW_HISTORY.getBytes(UTF_8));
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
      // The keys have new IDs, even if the state is unchanged.
      if (activation.indexKeys != null) {
        handlers.getIndexKeys().updateIndexKeys();
      }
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
