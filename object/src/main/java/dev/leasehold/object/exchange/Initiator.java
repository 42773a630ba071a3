package dev.leasehold.object.exchange;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.Exchange.Kind;
import dev.leasehold.object.exchange.Exchange.Phase;
import dev.leasehold.object.exchange.ExchangeChange.AddPin;
import dev.leasehold.object.exchange.ExchangeChange.AddReservation;
import dev.leasehold.object.exchange.ExchangeChange.AddVote;
import dev.leasehold.object.exchange.ExchangeChange.BeginAttempt;
import dev.leasehold.object.exchange.ExchangeChange.EndExchange;
import dev.leasehold.object.exchange.ExchangeChange.SetPhase;
import dev.leasehold.object.exchange.ReservationChecker.Available;
import dev.leasehold.object.exchange.ReservationChecker.Blocked;
import dev.leasehold.object.exchange.ReservationChecker.Impossible;
import dev.leasehold.object.exchange.ReservationChecker.OutdatedHolder;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.Move;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * An object's role as the coordinator of its own exchanges, for the length of one turn: it requests
 * reservations, retries and decides. {@link ExchangeCompletion} carries out the decision.
 *
 * <p>The initiator reserves nothing of its own. It checks and applies its share in the deciding
 * turn, so the plan's second run sees the same inventory and balances as its first, and its own
 * exchanges never conflict with each other here.
 */
final class Initiator {
  /** Ends a plan that never returns the same legs twice, such as one that uses random numbers. */
  static final int MAX_PLAN_CHANGE_COUNT = 1_000;

  // An item's holder is outdated only until a Settle arrives. Past both limits, the stored data
  // must be inconsistent.
  private static final int OUTDATED_HOLDER_ATTEMPT_LIMIT = 1_000;
  private static final long OUTDATED_HOLDER_TIMEOUT_MILLIS = 300_000;

  /** A recovery rounds an attempt number up past these bits, which skips those of lost attempts. */
  static final int ATTEMPT_COUNT_MASK = 0xFFFF;

  /** The operation of a destruction that waited until the object was idle. No handler has ID 0. */
  static final OperationId PENDING_DESTRUCTION = new OperationId(0, 0);

  private static final OperationId RESTORATION = new OperationId(0, 1);

  private final String objectId;
  private final AssetLedger ledger;
  private final ExchangeState state;
  private final ExchangeHost host;
  private final Participant participant;
  private final ExchangeCompletion completion;

  Initiator(String objectId, AssetLedger ledger, ExchangeState state, ExchangeHost host) {
    this.objectId = objectId;
    this.ledger = ledger;
    this.state = state;
    this.host = host;
    this.participant = new Participant(objectId, ledger, state, host);
    completion = new ExchangeCompletion(objectId, ledger, state, host, participant);
  }

  /** Starts an exchange of any kind but CREATE. */
  void startExchange(OperationId operation, Kind kind) {
    Exchange.Request request = createRequest(operation, kind, new byte[0]);
    Legs legs = computeLegs(request, Plans.NO_LEGS);
    if (legs != null) {
      beginAttempt(new BeginAttempt(request, 1, 0, legs));
    }
  }

  void startRestoration(Legs legs, byte[] origin) {
    beginAttempt(new BeginAttempt(createRequest(RESTORATION, Kind.RESTORE, origin), 1, 0, legs));
  }

  /** Records an attempt without legs, which can be aborted, and sends itself the retry. */
  void postponeExchange(OperationId operation, Kind kind) {
    postponeAttempt(
        new BeginAttempt(createRequest(operation, kind, new byte[0]), 1, 0, Plans.NO_LEGS));
  }

  /** Makes an undecided exchange start again in a later turn, and its earlier votes stale. */
  void restartAfterRecovery(Exchange exchange) {
    completion.cancelReservations(exchange, Set.of());
    postponeAttempt(
        new BeginAttempt(
            exchange.request,
            (exchange.attempt | ATTEMPT_COUNT_MASK) + 1,
            exchange.planChangeCount,
            exchange.legs));
  }

  private void postponeAttempt(BeginAttempt attempt) {
    long sequence = attempt.request().id().sequence();
    state.recordChange(attempt);
    state.recordChange(new SetPhase(sequence, Phase.RELEASED, 0));
    participant.sendStep(objectId, new ExchangeMessage.Retry(sequence, attempt.attempt()));
  }

  void startCreate(
      OperationId operation, String item, @Nullable String holder, byte[] initRequest) {
    Failure failure = Plans.validateCreation(item, holder);
    if (failure != null) {
      completion.rejectOperation(operation, failure);
      return;
    }
    Legs legs = new Legs(List.of(new Move(item, null, holder, null)), List.of(), List.of());
    beginAttempt(new BeginAttempt(createRequest(operation, Kind.CREATE, initRequest), 1, 0, legs));
  }

  /** Resolves at once, because an open handler may be waiting for the one that asks. */
  void scheduleDestruction(OperationId operation) {
    if (!ledger.holdsNothing()) {
      completion.rejectOperation(operation, Refusals.notEmpty(objectId));
      return;
    }
    if (host.objectExists()) {
      state.recordChange(new ExchangeChange.SetDestructionPending(true));
    }
    host.resolveOperation(operation, "null");
  }

  void handleVote(String sender, ExchangeMessage.Vote vote) {
    Exchange exchange = findAttempt(vote.sequence(), vote.attempt());
    if (exchange == null) {
      return;
    }
    if (exchange.phase != Phase.RESERVING) {
      if (exchange.phase == Phase.RELEASED && vote instanceof ExchangeMessage.Retry) {
        retryExchange(exchange);
      }
      return;
    }
    switch (vote) {
      case ExchangeMessage.Reserved reserved -> handleReserved(exchange, sender, reserved);
      case ExchangeMessage.Refused refused
          when Restorations.shouldAskAgain(exchange, refused, host.getWallTimeMillis()) ->
          participant.sendStep(
              sender,
              createReserve(
                  exchange,
                  requireNonNull(Plans.splitByParticipant(exchange.legs).get(sender)),
                  List.of()));
      case ExchangeMessage.Refused refused ->
          handleRefused(exchange, refused.failure().toFailure());
      case ExchangeMessage.Conflict _ -> cancelUntilRetry(exchange);
      case ExchangeMessage.Retry _ -> handleOutdatedHolder(exchange, sender);
    }
  }

  void handleWound(ExchangeMessage.Wound wound) {
    Exchange exchange = findAttempt(wound.sequence(), wound.attempt());
    if (exchange != null
        && (exchange.phase == Phase.RESERVING || exchange.phase == Phase.BLOCKED)) {
      retryExchange(exchange);
    }
  }

  /** Continues an exchange whose own share conflicted with a reservation that has now ended. */
  void resumeExchange(ExchangeMessage.Reserve ownRequest) {
    Exchange exchange = findAttempt(ownRequest.id().sequence(), ownRequest.attempt());
    if (exchange != null && exchange.phase == Phase.BLOCKED) {
      replanAndDecide(exchange);
    } else if (exchange != null && exchange.phase == Phase.RELEASED) {
      retryExchange(exchange);
    }
  }

  private Exchange.Request createRequest(OperationId operation, Kind kind, byte[] initRequest) {
    if (state.getLastSequence() < host.getRecoveryTimeMicros()) {
      new ExchangeRecovery(objectId, ledger, state, host).recoverExchanges();
    }
    ExchangeId id = new ExchangeId(host.getWallTimeMillis(), objectId, state.getLastSequence() + 1);
    return new Exchange.Request(id, operation, kind, initRequest);
  }

  private @Nullable Exchange findAttempt(long sequence, int attempt) {
    Exchange exchange = state.findExchange(sequence);
    return exchange != null && exchange.attempt == attempt ? exchange : null;
  }

  /** Returns the valid legs that the exchange has now, or null once its promise is rejected. */
  private @Nullable Legs computeLegs(Exchange.Request request, Legs previous) {
    Legs legs =
        switch (request.kind()) {
          case PLAN, ATOMIC -> host.runPlan(request.operation());
          case CREATE, RESTORE -> previous;
          case DESTROY ->
              new Legs(
                  List.of(new Move(objectId, ledger.getHolder(), null, null)),
                  List.of(),
                  List.of());
        };
    Failure failure = null;
    if (request.kind() == Kind.DESTROY) {
      failure = checkDestroyable(request);
    } else if (legs != null && !legs.equals(previous)) {
      failure = Plans.validateLegs(objectId, legs);
    }
    if (failure != null) {
      completion.rejectOperation(request.operation(), failure);
      return null;
    }
    return legs;
  }

  /** Like {@link #computeLegs}, and aborts the exchange before it returns null. */
  private @Nullable Legs recomputeLegs(Exchange exchange) {
    Legs legs = computeLegs(exchange.request, exchange.legs);
    if (legs == null) {
      completion.abortExchange(exchange);
    }
    return legs;
  }

  private @Nullable Failure checkDestroyable(Exchange.Request request) {
    if (!host.objectExists()) {
      return Refusals.noSuchObject(objectId);
    }
    if (!ledger.holdsNothing()) {
      return Refusals.notEmpty(objectId);
    }
    int ownCount = state.findExchange(request.id().sequence()) == null ? 0 : 1;
    boolean isBusy =
        state.getExchanges().size() > ownCount
            || state.hasReservationsOrWaiters()
            || state.peekHook() != null
            || host.getSuspendedHandlerCount() > 1;
    return isBusy ? Refusals.busy(objectId) : null;
  }

  private void beginAttempt(BeginAttempt attempt) {
    state.recordChange(attempt);
    Exchange exchange = state.getExchange(attempt.request().id().sequence());
    Map<String, Legs> shares = Plans.splitByParticipant(exchange.legs);
    Legs ownShare = shares.remove(objectId);
    if (tryAwaitCreation(exchange, shares.keySet())) {
      return;
    }
    if (ownShare != null
        && participant.checkRequest(createReserve(exchange, ownShare, List.of()))
            instanceof Impossible(Failure failure)) {
      if (exchange.request.kind() == Kind.CREATE) {
        // It has no reservation, but later exchanges may await it.
        participant.endReservations(exchange.getId());
      }
      completion.sendDeferredMessages(exchange);
      state.recordChange(new EndExchange(exchange.getSequence()));
      completion.rejectOperation(exchange.request.operation(), failure);
      return;
    }
    shares.forEach(
        (target, share) ->
            participant.sendStep(
                target, createReserve(exchange, share, List.of()), Plans.findCall(share) != null));
    int pendingCount = shares.size();
    if (ownShare != null
        && Plans.receivesExistingItem(ownShare, objectId)
        && requestPin(exchange, objectId, ledger.getHolder())) {
      pendingCount++;
    }
    if (pendingCount == 0) {
      decideExchange(exchange, exchange.legs);
    } else {
      state.recordChange(new SetPhase(exchange.getSequence(), Phase.RESERVING, pendingCount));
    }
  }

  /**
   * Returns true if the attempt would overtake an earlier {@code ctx.create} of one of {@code
   * targets}. It then reserves nothing, and is retried when an attempt of that creation ends.
   */
  private boolean tryAwaitCreation(Exchange exchange, Set<String> targets) {
    for (String target : targets) {
      Long sequence = state.findUnsentCreationBefore(target, exchange.getSequence());
      if (sequence != null) {
        state.recordChange(
            new ExchangeChange.AddWaiter(
                new ExchangeMessage.Reserve(
                    exchange.getId(), exchange.attempt, Plans.NO_LEGS, List.of()),
                /* isQueued= */ false,
                state.getExchange(sequence).getId()));
        state.recordChange(new SetPhase(exchange.getSequence(), Phase.RELEASED, 0));
        return true;
      }
    }
    return false;
  }

  /**
   * Pins {@code item}, a receiver or its ancestor, at {@code holder}. Returns whether that needs
   * another vote.
   */
  private boolean requestPin(Exchange exchange, String item, @Nullable String holder) {
    if (holder == null
        || exchange.pinnedHolders.containsKey(item)
        || Plans.movesItem(exchange.legs, item)) {
      return false;
    }
    state.recordChange(new AddPin(exchange.getSequence(), item, holder));
    if (holder.equals(objectId)) {
      return requestPin(exchange, objectId, ledger.getHolder());
    }
    participant.sendStep(holder, createReserve(exchange, Plans.NO_LEGS, List.of(item)));
    return true;
  }

  private void handleReserved(Exchange exchange, String sender, ExchangeMessage.Reserved vote) {
    Failure sizeFailure = CallResults.checkTotalSize(exchange, sender, vote);
    if (sizeFailure != null) {
      handleRefused(exchange, sizeFailure);
      return;
    }
    state.recordChange(new AddVote(sender, vote));
    if (requestPin(exchange, sender, vote.holder())) {
      return;
    }
    if (exchange.pendingReplyCount > 1) {
      state.recordChange(
          new SetPhase(exchange.getSequence(), Phase.RESERVING, exchange.pendingReplyCount - 1));
    } else {
      replanAndDecide(exchange);
    }
  }

  /** A refusal counts only if the plan still has the legs that were refused. */
  private void handleRefused(Exchange exchange, Failure failure) {
    Legs legs = recomputeLegs(exchange);
    if (exchange.legs.equals(legs)) {
      completion.rejectExchange(exchange, failure);
    } else if (legs != null) {
      restartExchange(exchange, legs);
    }
  }

  private void handleOutdatedHolder(Exchange exchange, String holder) {
    long ageMillis = host.getWallTimeMillis() - exchange.getId().startTimeMillis();
    if ((exchange.attempt & ATTEMPT_COUNT_MASK) > OUTDATED_HOLDER_ATTEMPT_LIMIT
        && ageMillis > OUTDATED_HOLDER_TIMEOUT_MILLIS) {
      completion.rejectExchange(
          exchange,
          Refusals.invalidMove(
              holder, holder + " does not list an item that names it as its holder; run audit"));
    } else {
      retryExchange(exchange);
    }
  }

  private void retryExchange(Exchange exchange) {
    Legs legs = recomputeLegs(exchange);
    if (legs != null) {
      restartExchange(exchange, legs);
    }
  }

  private void restartExchange(Exchange exchange, Legs legs) {
    int planChangeCount = exchange.planChangeCount + (legs.equals(exchange.legs) ? 0 : 1);
    if (planChangeCount > MAX_PLAN_CHANGE_COUNT) {
      String message =
          "The exchange's plan changed its legs more than "
              + MAX_PLAN_CHANGE_COUNT
              + " times; a plan must not depend on time or random numbers";
      completion.rejectExchange(exchange, Failure.createScriptError(message));
      return;
    }
    completion.cancelReservations(exchange, Set.of());
    beginAttempt(new BeginAttempt(exchange.request, exchange.attempt + 1, planChangeCount, legs));
  }

  private void replanAndDecide(Exchange exchange) {
    Legs legs = recomputeLegs(exchange);
    if (legs == null) {
      return;
    }
    if (legs.equals(exchange.legs) || Plans.areCoveredByVotes(legs, exchange)) {
      decideExchange(exchange, legs);
    } else {
      restartExchange(exchange, legs);
    }
  }

  /**
   * Every other participant has reserved its share of {@code legs}, which the plan returned in this
   * turn.
   */
  private void decideExchange(Exchange exchange, Legs legs) {
    List<String> ownPins = new ArrayList<>();
    exchange.pinnedHolders.forEach(
        (item, holder) -> {
          if (holder.equals(objectId)) {
            ownPins.add(item);
          }
        });
    ExchangeMessage.Reserve ownRequest =
        createReserve(
            exchange,
            Plans.splitByParticipant(legs).getOrDefault(objectId, Plans.NO_LEGS),
            ownPins);
    ExchangeId priorityId =
        exchange.request.kind() == Kind.PLAN ? state.findPriorityExchange(exchange.getId()) : null;
    if (priorityId == null && HookChecker.shouldAwaitPendingHooks(host, state, ownRequest)) {
      // Pending hooks run before a waiter that has no blocker.
      state.recordChange(new ExchangeChange.AddWaiter(ownRequest, /* isQueued= */ true, null));
      state.recordChange(new SetPhase(exchange.getSequence(), Phase.BLOCKED, 0));
      return;
    }
    switch (priorityId != null ? new Blocked(priorityId) : evaluateOwnShare(exchange, ownRequest)) {
      case Impossible(Failure failure) -> completion.rejectExchange(exchange, failure);
      case OutdatedHolder _ -> handleOutdatedHolder(exchange, objectId);
      case Blocked(ExchangeId blocker) -> {
        if (participant.addWaiter(ownRequest, blocker)) {
          state.recordChange(new SetPhase(exchange.getSequence(), Phase.BLOCKED, 0));
        } else {
          cancelUntilRetry(exchange);
        }
      }
      case Available(boolean isExclusive) -> {
        String cycleItem = Plans.findCycle(legs.moves(), exchange.pinnedHolders);
        if (cycleItem != null) {
          completion.rejectExchange(exchange, Refusals.containmentCycle(cycleItem));
        } else if (exchange.request.kind() == Kind.CREATE) {
          sendCreate(exchange, new AddReservation(ownRequest, isExclusive));
        } else {
          completion.commitExchange(exchange, legs);
        }
      }
    }
  }

  /** The initiator of a restore has no share, and does not exist. */
  private ReservationChecker.Status evaluateOwnShare(
      Exchange exchange, ExchangeMessage.Reserve request) {
    return exchange.request.kind() == Kind.RESTORE
        ? new Available(false)
        : participant.evaluateRequest(request);
  }

  private void sendCreate(Exchange exchange, AddReservation ownReservation) {
    Move move = exchange.legs.moves().getFirst();
    if (objectId.equals(move.to())) {
      // The decision is the new item's, so here the initiator waits for it like any other receiver.
      state.recordChange(ownReservation);
    }
    participant.sendStep(
        move.item(),
        new ExchangeMessage.Create(exchange.getId(), move.to(), exchange.request.initRequest()));
    completion.sendDeferredMessages(exchange);
    state.recordChange(new SetPhase(exchange.getSequence(), Phase.CREATING, 1));
  }

  private void cancelUntilRetry(Exchange exchange) {
    completion.cancelReservations(exchange, Set.of());
    state.recordChange(new SetPhase(exchange.getSequence(), Phase.RELEASED, 0));
  }

  private ExchangeMessage.Reserve createReserve(
      Exchange exchange, Legs share, List<String> pinnedItems) {
    byte[] origin =
        Plans.findCreation(share) == null && Plans.findCall(share) == null
            ? ExchangeMessage.Reserve.NO_ORIGIN
            : host.encodeOrigin(exchange.request.operation());
    if (exchange.request.kind() == Kind.RESTORE) {
      origin = exchange.request.initRequest();
    }
    return new ExchangeMessage.Reserve(
        exchange.getId(),
        exchange.attempt,
        share,
        pinnedItems,
        origin,
        !exchange.legs.objectLegs().isEmpty(),
        host.findPlayer(exchange.request.operation()),
        Plans.findCall(exchange.legs) != null);
  }
}
