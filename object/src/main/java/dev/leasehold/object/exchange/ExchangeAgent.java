package dev.leasehold.object.exchange;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.ExchangeChange.AddHook;
import dev.leasehold.object.exchange.ExchangeChange.AddWaiter;
import dev.leasehold.object.exchange.ExchangeChange.RemoveFirstHook;
import dev.leasehold.object.exchange.ExchangeChange.RemoveFirstReadyWaiter;
import dev.leasehold.object.exchange.ExchangeChange.SetImportPending;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One object's custody and its part in exchanges, creations and destructions. It is deterministic,
 * does no I/O and is confined to the activation's thread.
 *
 * <p>An exchange is a two-phase commit over exactly-once messages. Givers and receivers reserve in
 * parallel, the initiator decides in one turn, and then givers, receivers and items settle. An
 * item's position is locked at its holder, not at the item, so the item takes part only in the
 * settlement. Pinning each receiver's ancestors in the same way keeps racing exchanges from closing
 * a containment cycle. An object that a plan calls, creates, destroys or requires at a version
 * votes too, and is then {@linkplain #isLocked locked}.
 *
 * <p>In each turn record, the activation calls any of the methods that take a host, and ends with
 * {@link #writeChanges} if {@link #hasChanges}. Around script code of its own it uses {@link
 * AssetLedger#getSavepoint} and {@link AssetLedger#rollBack}.
 */
public final class ExchangeAgent {
  private final String objectId;
  private final AssetLedger ledger = new AssetLedger();

  /** Null between records while nothing is open. */
  private @Nullable ExchangeState state;

  /**
   * The sequence number of the last exchange that this object began. Valid while {@link #state} is
   * null.
   */
  private long lastSequence;

  public ExchangeAgent(String objectId) {
    this.objectId = objectId;
  }

  public AssetLedger getLedger() {
    return ledger;
  }

  /** Begins {@code ctx.exchange}, after the script turn that called it has succeeded. */
  public void startExchange(ExchangeHost host, OperationId operation) {
    createInitiator(host).startExchange(operation, Exchange.Kind.PLAN);
  }

  /** Like {@link #startExchange}, but the plan first runs in a later turn. */
  public void postponeExchange(ExchangeHost host, OperationId operation) {
    createInitiator(host).postponeExchange(operation, Exchange.Kind.PLAN);
  }

  /** Like {@link #startExchange} or {@link #postponeExchange}, for {@code ctx.atomic}. */
  public void startAtomicBlock(ExchangeHost host, OperationId operation, boolean isPostponed) {
    if (isPostponed) {
      createInitiator(host).postponeExchange(operation, Exchange.Kind.ATOMIC);
    } else {
      createInitiator(host).startExchange(operation, Exchange.Kind.ATOMIC);
    }
  }

  /**
   * Begins {@code ctx.create}. The opaque {@code initRequest} reaches {@link
   * ExchangeHost#initObject} of {@code newObjectId}.
   */
  public void startCreate(
      ExchangeHost host,
      OperationId operation,
      String newObjectId,
      @Nullable String holder,
      byte[] initRequest) {
    createInitiator(host).startCreate(operation, newObjectId, holder, initRequest);
  }

  /**
   * Keeps a call or send for those of {@code targets} whose creation by this object still waits for
   * their holder, because it would overtake the creation. Returns the other targets.
   */
  public List<String> deferUntilCreated(List<String> targets, ByteWriter payload) {
    if (state == null || !state.hasUnsentCreation()) {
      return targets;
    }
    byte[] bytes = payload.toByteArray();
    List<String> otherTargets = new ArrayList<>();
    for (String target : targets) {
      Long sequence = state.findUnsentCreation(target);
      if (sequence == null) {
        otherTargets.add(target);
      } else {
        state.recordChange(new ExchangeChange.DeferMessage(sequence, bytes));
      }
    }
    return otherTargets;
  }

  /** Visits the target and payload of each message that {@link #deferUntilCreated} has kept. */
  public void forEachDeferredMessage(BiConsumer<String, byte[]> visitor) {
    if (state != null) {
      for (Exchange exchange : state.getExchanges()) {
        exchange.deferredMessages.forEach(
            payload -> visitor.accept(exchange.getCreatedId(), payload));
      }
    }
  }

  /** Lists the effects of this object's {@code init} while its creation is undecided. */
  public List<byte[]> listInitEffects() {
    return state == null ? List.of() : List.copyOf(state.getInitEffects());
  }

  /** Returns whether {@link #deferUntilCreated} would defer a message to {@code target}. */
  public boolean hasUnsentCreation(String target) {
    return state != null && state.hasUnsentCreation() && state.findUnsentCreation(target) != null;
  }

  /**
   * Begins a restore of other objects. The opaque {@code origin} reaches {@link RestorationHost}.
   */
  public void startRestoration(ExchangeHost host, Legs legs, byte[] origin) {
    createInitiator(host).startRestoration(legs, origin);
  }

  /** Begins {@code ctx.destroy}. */
  public void startDestroy(ExchangeHost host, OperationId operation) {
    createInitiator(host).startExchange(operation, Exchange.Kind.DESTROY);
  }

  /** Handles {@code ctx.destroy({whenIdle: true})}. */
  public void scheduleDestruction(ExchangeHost host, OperationId operation) {
    createInitiator(host).scheduleDestruction(operation);
  }

  /**
   * Returns whether the object will be destroyed once it is idle. It may start no handler
   * meanwhile.
   */
  public boolean isDestructionPending() {
    return state != null && state.isDestructionPending();
  }

  /**
   * Returns whether an undecided exchange calls, creates or destroys this object, or has checked
   * its version. Nothing but exchange messages and plans may run meanwhile. That cannot deadlock,
   * because a decision depends on nothing else.
   */
  public boolean isLocked() {
    return state != null && state.getLock() != null;
  }

  /** Returns when the exchange that has locked this object began, or 0 if none has. */
  public long getLockTimeMillis() {
    ExchangeMessage.Reserve lock = state == null ? null : state.getLock();
    return lock == null ? 0 : lock.id().startTimeMillis();
  }

  /** Returns what the call of an unsettled exchange has done here, or null. */
  public @Nullable PreparedCall findPreparedCall() {
    return state == null ? null : state.getPreparedCall();
  }

  /** Lists the calls of this object's undecided exchanges, which an attempt may still run. */
  public List<ObjectLeg.Call> listUndecidedCalls() {
    return state == null
        ? List.of()
        : state.getExchanges().stream()
            .filter(exchange -> !exchange.isDecided())
            .flatMap(exchange -> exchange.legs.listCalls().stream())
            .toList();
  }

  /**
   * Aborts the undecided exchanges of a failed or terminated handler, and rejects their promises.
   * Its {@code ctx.create} calls and atomic blocks proceed.
   */
  public void abortExchanges(ExchangeHost host, long handlerId) {
    rejectExchanges(
        host,
        handlerId,
        Failure.createScriptError("The exchange was aborted because its handler failed"));
  }

  /** Like {@link #abortExchanges}, with {@code failure}. Returns whether there was any. */
  public boolean rejectExchanges(ExchangeHost host, long handlerId, Failure failure) {
    return state != null && createCompletion(host).abortExchanges(handlerId, failure);
  }

  /**
   * Handles a message from {@link ExchangeHost#sendStep}, also if this object is absent, destroyed
   * or quarantined.
   */
  public void receiveStep(ExchangeHost host, String sender, byte[] step) {
    if (needsRecovery(host)) {
      createRecovery(host).recoverExchanges();
    }
    switch (ExchangeMessage.CODEC.decode(step)) {
      case ExchangeMessage.Reserve request -> createRecovery(host).receiveReserve(request);
      case ExchangeMessage.CheckAttempt check -> createRecovery(host).answerCheck(sender, check);
      case ExchangeMessage.AttemptEnded end -> createRecovery(host).endAttempt(end);
      case ExchangeMessage.CheckCreation check -> createRecovery(host).answerCheck(check);
      case ExchangeMessage.CheckSettlement check -> createRecovery(host).answerCheck(check);
      case ExchangeMessage.CancelReservation release ->
          createParticipant(host).endReservations(release.id());
      case ExchangeMessage.Settle settlement -> createParticipant(host).handleSettle(settlement);
      case ExchangeMessage.Create request -> createParticipant(host).handleCreate(request);
      case ExchangeMessage.AddImportedItem(long moveCount) -> {
        if (!host.objectExists()) {
          host.sendStep(
              sender, ExchangeMessage.CODEC.encode(new ExchangeMessage.ImportedItemRefused()));
        } else if (!ledger.holdsItem(sender)) {
          ledger.addItem(sender, moveCount);
        }
      }
      case ExchangeMessage.ImportedItemRefused _ -> {
        if (sender.equals(ledger.getHolder())) {
          ledger.clearHolder();
        }
      }
      case ExchangeMessage.RetryExclusively(ExchangeId id, int attempt) -> {
        createInitiator(host).handleVote(sender, new ExchangeMessage.Retry(id.sequence(), attempt));
        host.sendStep(sender, ExchangeMessage.CODEC.encode(new ExchangeMessage.Retried(id)));
      }
      case ExchangeMessage.Retried(ExchangeId id) -> createParticipant(host).handleRetried(id);
      case ExchangeMessage.Wound wound -> createInitiator(host).handleWound(wound);
      case ExchangeMessage.Vote vote -> createInitiator(host).handleVote(sender, vote);
      case ExchangeMessage.Settled acknowledgement ->
          createCompletion(host).handleSettled(sender, acknowledgement);
      case ExchangeMessage.CreateResult result -> createCompletion(host).handleCreateResult(result);
    }
  }

  /**
   * Returns whether {@link #runPendingTurn} has work. Check after loading and after each record,
   * before the next input.
   */
  public boolean hasPendingTurn(ExchangeHost host) {
    return state != null
        && (state.isImportPending()
            || needsRecovery(host)
            || state.peekReadyWaiter() != null
            || hasRunnableHook(host)
            || isReadyForDestruction(state, host));
  }

  /** Returns false only if {@link #runPendingTurn} has nothing that must precede a step. */
  public boolean mayHavePendingTurn() {
    return state != null
        && (state.isImportPending()
            || state.isDestructionPending()
            || state.peekReadyWaiter() != null
            || state.peekHook() != null);
  }

  /**
   * Returns whether {@link #runPendingTurn} has an {@code onGiven} or {@code onReceived} to run.
   */
  public boolean hasRunnableHook(ExchangeHost host) {
    return hasPendingHook() && canRunHook(host);
  }

  /** Returns whether an {@code onGiven} or {@code onReceived} has yet to run. */
  public boolean hasPendingHook() {
    return state != null && state.peekHook() != null;
  }

  private boolean needsRecovery(ExchangeHost host) {
    return state != null
        && state.getLastSequence() < host.getRecoveryTimeMicros()
        && (!state.getExchanges().isEmpty() || state.hasReservationsOrWaiters());
  }

  private boolean canRunHook(ExchangeHost host) {
    return host.canRunScript() && !isLocked();
  }

  private static boolean isReadyForDestruction(ExchangeState state, ExchangeHost host) {
    return state.isDestructionPending()
        && host.canRunScript()
        && host.getSuspendedHandlerCount() == 0
        && state.getExchanges().isEmpty()
        && !state.hasReservationsOrWaiters()
        && state.peekHook() == null;
  }

  /**
   * Runs one {@code onGiven} or {@code onReceived} hook, begins a pending destruction, or continues
   * one request whose conflict has ended.
   */
  public void runPendingTurn(ExchangeHost host) {
    ExchangeState current = getOrCreateState();
    if (current.isImportPending()) {
      current.recordChange(new SetImportPending(false));
      host.sendStep(
          requireNonNull(ledger.getHolder()),
          ExchangeMessage.CODEC.encode(new ExchangeMessage.AddImportedItem(ledger.getMoveCount())));
      return;
    }
    if (needsRecovery(host)) {
      createRecovery(host).recoverExchanges();
      return;
    }
    if (isReadyForDestruction(current, host)) {
      startDestroy(host, Initiator.PENDING_DESTRUCTION);
      return;
    }
    AddHook hook = current.peekHook();
    if (hook != null && canRunHook(host)) {
      current.recordChange(new RemoveFirstHook());
      host.runHook(hook.hook(), hook.legJson(), hook.player());
      return;
    }
    AddWaiter waiter = current.peekReadyWaiter();
    if (waiter == null) {
      return;
    }
    current.recordChange(new RemoveFirstReadyWaiter());
    if (!waiter.isQueued()
        && current.peekReadyWaiter() != null
        && HookChecker.hasCheckingHook(host)) {
      retryExclusively(host, waiter.request());
    } else if (waiter.request().id().initiator().equals(objectId)) {
      createInitiator(host).resumeExchange(waiter.request());
    } else if (waiter.isQueued()) {
      createParticipant(host).handleReserve(waiter.request());
    } else {
      createParticipant(host).sendRetry(waiter.request());
    }
  }

  /**
   * Lets one aborted attempt retry while the others wait. Hooks may admit one exchange at a time,
   * and waking all n aborted attempts after each would cost n^2 attempts.
   */
  private void retryExclusively(ExchangeHost host, ExchangeMessage.Reserve request) {
    ExchangeId id = request.id();
    getOrCreateState().recordChange(new ExchangeChange.BlockAbortedAttempts(id));
    if (id.initiator().equals(objectId)) {
      createInitiator(host).resumeExchange(request);
      createParticipant(host).handleRetried(id);
    } else {
      host.sendStep(
          id.initiator(),
          ExchangeMessage.CODEC.encode(
              new ExchangeMessage.RetryExclusively(id, request.attempt())));
    }
  }

  /**
   * Returns whether {@code step} can be answered without the object's log, by {@link #refuseStep}.
   */
  public static boolean isRefusable(byte[] step) {
    ExchangeMessage decoded = ExchangeMessage.CODEC.decode(step);
    return decoded instanceof ExchangeMessage.Reserve || decoded instanceof ExchangeMessage.Create;
  }

  /** Refuses a reservation or creation for {@code objectId}, whose log cannot be read. */
  public static void refuseStep(ExchangeHost host, String objectId, byte[] step) {
    var failure = ExchangeMessage.EncodedFailure.from(Refusals.unreadableLog(objectId));
    switch (ExchangeMessage.CODEC.decode(step)) {
      case ExchangeMessage.Reserve(ExchangeId id, int attempt, _, _, _, _, _, _) ->
          host.sendStep(
              id.initiator(),
              ExchangeMessage.CODEC.encode(
                  new ExchangeMessage.Refused(id.sequence(), attempt, failure)));
      case ExchangeMessage.Create(ExchangeId id, _, _) ->
          host.sendStep(
              id.initiator(),
              ExchangeMessage.CODEC.encode(
                  new ExchangeMessage.CreateResult(id.sequence(), failure)));
      default -> throw new IllegalArgumentException("step is neither a Reserve nor a Create");
    }
  }

  /** Returns whether an exchange, reservation or hook is open. */
  public boolean hasOpenWork() {
    return state != null && state.hasOpenWork();
  }

  public boolean hasChanges() {
    return ledger.hasChanges() || (state != null && state.hasChanges());
  }

  /**
   * Writes the record's one custody section: its changes, and what the snapshot methods added to
   * them.
   */
  public void writeChanges(ByteWriter output) {
    ledger.writeChanges(output);
    if (state == null) {
      output.writeInt(0);
    } else {
      state.writeChanges(output);
      discardIdleState();
    }
  }

  /**
   * Applies one section from {@link #writeChanges}, which delimits itself. Pass all sections of the
   * object log in order.
   */
  public void loadChanges(ByteReader input) {
    ledger.loadChanges(input);
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      getOrCreateState().applyChange(ExchangeChange.CODEC.read(input));
    }
    discardIdleState();
  }

  /**
   * Begins a snapshot in this record. Call it after the record's turns and before {@link
   * #writeChanges}.
   */
  public void beginSnapshot() {
    ledger.beginSnapshot();
    if (state != null || lastSequence > 0) {
      getOrCreateState().takeSnapshot();
    }
  }

  /**
   * Adds about {@code maxBytes} of the snapshot to this record, and returns whether it is complete.
   * Call it before {@link #writeChanges}, from the record of {@link #beginSnapshot} on. Turns may
   * run between the calls.
   */
  public boolean continueSnapshot(int maxBytes) {
    return ledger.continueSnapshot(maxBytes);
  }

  /**
   * Makes an item that is being imported add itself to its holder's inventory when it is activated.
   * An object is imported only once, so this happens only once, however often the import runs.
   */
  public void scheduleHolderNotification() {
    getOrCreateState().recordChange(new SetImportPending(true));
  }

  @Nullable ExchangeState getState() {
    return state;
  }

  private void discardIdleState() {
    if (state != null && !state.hasOpenWork()) {
      lastSequence = state.getLastSequence();
      state = null;
    }
  }

  private ExchangeState getOrCreateState() {
    if (state == null) {
      state = new ExchangeState(objectId, ledger, lastSequence);
    }
    return state;
  }

  private Initiator createInitiator(ExchangeHost host) {
    return new Initiator(objectId, ledger, getOrCreateState(), host);
  }

  private ExchangeCompletion createCompletion(ExchangeHost host) {
    return new ExchangeCompletion(
        objectId, ledger, getOrCreateState(), host, createParticipant(host));
  }

  private ExchangeRecovery createRecovery(ExchangeHost host) {
    return new ExchangeRecovery(objectId, ledger, getOrCreateState(), host);
  }

  private Participant createParticipant(ExchangeHost host) {
    return new Participant(objectId, ledger, getOrCreateState(), host);
  }
}
