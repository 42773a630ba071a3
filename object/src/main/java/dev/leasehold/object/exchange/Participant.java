package dev.leasehold.object.exchange;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.ExchangeChange.AddHook;
import dev.leasehold.object.exchange.ExchangeChange.AddReservation;
import dev.leasehold.object.exchange.ExchangeChange.AddWaiter;
import dev.leasehold.object.exchange.ExchangeChange.DeferSettlement;
import dev.leasehold.object.exchange.ExchangeChange.EndReservations;
import dev.leasehold.object.exchange.ExchangeMessage.EncodedFailure;
import dev.leasehold.object.exchange.ReservationChecker.Available;
import dev.leasehold.object.exchange.ReservationChecker.Blocked;
import dev.leasehold.object.exchange.ReservationChecker.Impossible;
import dev.leasehold.object.exchange.ReservationChecker.OutdatedHolder;
import dev.leasehold.object.exchange.ReservationChecker.Status;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.Move;
import dev.leasehold.protocol.asset.MoveRecord;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.asset.Transfer;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An object's role as giver, receiver, holder, item or callee, for the length of one turn. */
final class Participant {
  private final String objectId;
  private final AssetLedger ledger;
  private final ExchangeState state;
  private final ExchangeHost host;

  Participant(String objectId, AssetLedger ledger, ExchangeState state, ExchangeHost host) {
    this.objectId = objectId;
    this.ledger = ledger;
    this.state = state;
    this.host = host;
  }

  /** Votes on {@code request}, or queues it. */
  void handleReserve(ExchangeMessage.Reserve request) {
    long sequence = request.id().sequence();
    ObjectLeg.Call call = Plans.findCall(request.legs());
    Status status = call == null ? evaluateRequest(request) : checkRequest(request);
    ExchangeHost.CallSuccess success = null;
    if (call != null && status instanceof Available) {
      switch (host.previewCall(request.id().initiator(), call, request.origin())) {
        case ExchangeHost.CallFailure(Failure failure) ->
            status = new Impossible(Refusals.failedCall(call, failure));
        case ExchangeHost.CallSuccess outcome -> {
          success = outcome;
          status = evaluateAfterCall(request, outcome.call());
        }
      }
    }
    Failure initFailure = status instanceof Available ? prepareCreation(request) : null;
    switch (initFailure == null ? status : new Impossible(initFailure)) {
      case Available(boolean isExclusive) -> {
        state.recordChange(new AddReservation(request, isExclusive));
        if (success != null) {
          state.recordChange(new ExchangeChange.SetPreparedCall(success.call()));
          if (state.peekReadyWaiter() != null) {
            state.recordChange(new ExchangeChange.BlockCallWaiters(request.id()));
          }
        }
        sendStep(
            request.id().initiator(),
            createVote(request, success == null ? null : success.result()),
            success != null);
      }
      case Impossible(Failure failure) ->
          sendReply(
              request.id(),
              new ExchangeMessage.Refused(
                  sequence, request.attempt(), EncodedFailure.from(failure)));
      case OutdatedHolder _ -> sendRetry(request);
      case Blocked(ExchangeId blocker) -> {
        if (!addWaiter(request, blocker)) {
          sendReply(request.id(), new ExchangeMessage.Conflict(sequence, request.attempt()));
        }
      }
    }
  }

  /** Checks the other legs of {@code request} against the previewed call, and then undoes that. */
  private Status evaluateAfterCall(ExchangeMessage.Reserve request, PreparedCall call) {
    int savepoint = ledger.getSavepoint();
    call.applyBalanceChanges(ledger);
    Status status = evaluateRequest(request.omitObjectLegs());
    host.undoPreviews();
    ledger.rollBack(savepoint);
    return status;
  }

  void sendRetry(ExchangeMessage.Reserve request) {
    sendReply(request.id(), new ExchangeMessage.Retry(request.id().sequence(), request.attempt()));
  }

  /**
   * Applies {@code settlement}, or defers it while it returns an item whose removal is still
   * unsettled here:
   *
   * <ol>
   *   <li>Initiator I decides to move the item from this object to B. B settles, and the Settle to
   *       this object is delayed.
   *   <li>Initiator J decides to move the item from B back to this object, and its Settle arrives
   *       first.
   * </ol>
   */
  void handleSettle(ExchangeMessage.Settle settlement) {
    if (returnsReservedItem(settlement)) {
      state.recordChange(new DeferSettlement(settlement));
      return;
    }
    applySettlement(settlement);
    applyReadySettlements();
  }

  private void applyReadySettlements() {
    for (var next = findReadySettlement(); next != null; next = findReadySettlement()) {
      applySettlement(next);
    }
  }

  private boolean returnsReservedItem(ExchangeMessage.Settle settlement) {
    for (DecidedMove decided : settlement.moves()) {
      if (objectId.equals(decided.move().to()) && ledger.isReserved(decided.move().item())) {
        return true;
      }
    }
    return false;
  }

  private ExchangeMessage.@Nullable Settle findReadySettlement() {
    for (DeferSettlement deferred : state.getDeferredSettlements()) {
      if (!returnsReservedItem(deferred.settlement())) {
        return deferred.settlement();
      }
    }
    return null;
  }

  private void applySettlement(ExchangeMessage.Settle settlement) {
    Legs lockedShare = state.getLockedShare(settlement.id());
    List<byte[]> initEffects = state.getInitEffects();
    ExchangeMessage.Reserve reservation = state.findReservation(settlement.id());
    ExchangeMessage.Reserve lock = state.getLock();
    PreparedCall preparedCall = state.getPreparedCall();
    removeReservations(settlement.id());
    ObjectLeg.Call call = Plans.findCall(lockedShare);
    if (call != null) {
      host.applyCall(
          settlement.id().initiator(),
          call,
          requireNonNull(lock).origin(),
          requireNonNull(preparedCall));
    }
    ObjectLeg.Creation creation = Plans.findCreation(lockedShare);
    if (creation != null) {
      host.publishObject(initEffects);
      recordCreation(creation.holder(), settlement.id(), settlement.timeMillis());
    }
    ObjectLeg.Restoration restoration = Restorations.findRestoration(lockedShare);
    if (restoration != null) {
      host.getRestorationHost()
          .restoreObject(
              restoration,
              Restorations.restoreCustody(
                  restoration, ledger, settlement.id(), settlement.timeMillis()),
              requireNonNull(lock).origin());
    }
    // A holder may learn of an exchange before its item does, and begin the next one. So an item
    // can get a move after its destruction, or before its creation has settled.
    if (host.objectExists() || state.getLock() != null) {
      ExchangeMessage.Settle covered =
          reservation != null ? settlement : omitUncoveredLegs(settlement);
      applyLegs(objectId, ledger, covered);
      if (reservation == null
          && ledger.getHolder() != null
          && !selectOwnMove(covered).moves().isEmpty()) {
        host.reportOwnMove(settlement.timeMillis() - ledger.getLastMoveTimeMillis());
      }
      recordSettlement(
          restoration == null ? covered : selectOwnMove(covered),
          reservation == null ? null : reservation.player());
    }
    if (lockedShare.destroysObject(objectId)) {
      destroyObject(settlement.id(), settlement.timeMillis());
    }
    sendStep(
        settlement.id().initiator(),
        new ExchangeMessage.Settled(settlement.id().sequence()),
        call != null);
  }

  /** Returns the part of {@code settlement} that moves this object, which runs no hook. */
  private ExchangeMessage.Settle selectOwnMove(ExchangeMessage.Settle settlement) {
    return new ExchangeMessage.Settle(
        settlement.id(),
        settlement.timeMillis(),
        settlement.moves().stream()
            .filter(decided -> objectId.equals(decided.move().item()))
            .toList(),
        List.of());
  }

  /** A giver whose reservation a recovery has undone gives only what it still has. */
  private ExchangeMessage.Settle omitUncoveredLegs(ExchangeMessage.Settle settlement) {
    List<DecidedMove> moves = new ArrayList<>(settlement.moves());
    moves.removeIf(
        decided ->
            objectId.equals(decided.move().from()) && !ledger.hasItem(decided.move().item()));
    List<Transfer> transfers = new ArrayList<>();
    Map<String, Long> debits = new HashMap<>();
    for (Transfer transfer : settlement.transfers()) {
      if (!objectId.equals(transfer.from())
          || debits.merge(transfer.currency(), transfer.amount(), Long::sum)
              <= ledger.getBalance(transfer.currency())) {
        transfers.add(transfer);
      }
    }
    return new ExchangeMessage.Settle(settlement.id(), settlement.timeMillis(), moves, transfers);
  }

  void handleCreate(ExchangeMessage.Create request) {
    Failure failure = createObject(request);
    sendReply(
        request.id(),
        new ExchangeMessage.CreateResult(
            request.id().sequence(), failure == null ? null : EncodedFailure.from(failure)));
  }

  /** Checks {@code request} against custody and open reservations. Runs no script. */
  Status checkRequest(ExchangeMessage.Reserve request) {
    return new ReservationChecker(objectId, ledger, state, host, request).checkRequest();
  }

  /** Like {@link #checkRequest}, and then asks {@code canGive} and {@code canReceive}. */
  Status evaluateRequest(ExchangeMessage.Reserve request) {
    Status status = checkRequest(request);
    return status instanceof Available
            && HookChecker.hasCheckingHook(host)
            && Restorations.findRestoration(request.legs()) == null
        ? new HookChecker(objectId, ledger, host, request).checkRequest(state)
        : status;
  }

  /**
   * Returns true if {@code request} waits, and false if its attempt must release everything.
   *
   * <p>An exchange without calls follows wait-die: it waits only for younger ones. One with calls
   * follows wound-wait, which saves a round trip per contended lock: it waits for any other, and
   * starts over when an older one waits for it. The youngest exchange in a cycle waits for an older
   * one, so it has calls, and its predecessor wounds it.
   */
  boolean addWaiter(ExchangeMessage.Reserve request, ExchangeId blocker) {
    boolean isOlder = request.id().isOlderThan(blocker);
    boolean isQueued = isOlder || request.hasCalls();
    ExchangeMessage.Reserve saved =
        isQueued
            ? request
            : new ExchangeMessage.Reserve(
                request.id(), request.attempt(), Plans.NO_LEGS, List.of());
    state.recordChange(new AddWaiter(saved, isQueued, blocker));
    ExchangeMessage.Reserve reservation = isOlder ? state.findReservation(blocker) : null;
    if (reservation != null && reservation.hasCalls()) {
      sendReply(blocker, new ExchangeMessage.Wound(blocker.sequence(), reservation.attempt()));
    }
    return isQueued;
  }

  /** Wakes the waiters behind an exchange that has retried, unless its end here will do that. */
  void handleRetried(ExchangeId id) {
    if (!state.hasReservationOrQueuedRequest(id)) {
      endReservations(id);
    }
  }

  /** Ends the reservations of an exchange that is aborted, or that has nothing to settle here. */
  void endReservations(ExchangeId id) {
    if (Plans.findCreation(state.getLockedShare(id)) != null) {
      ledger.clearHolderAndBalances();
      host.discardObject();
    }
    removeReservations(id);
    // Only a recovery can abort an exchange for whose item a settlement waits.
    applyReadySettlements();
  }

  private void removeReservations(ExchangeId id) {
    // This also removes a deferred settlement, whose reservation a recovery may have undone.
    if (state.hasReservationsOrWaiters() || !state.getDeferredSettlements().isEmpty()) {
      state.recordChange(new EndReservations(id));
    }
  }

  void destroyObject(ExchangeId id, long timeMillis) {
    if (ledger.getHolder() != null) {
      ledger.setDestruction(new AssetLedger.Destruction(id.toString(), timeMillis));
    }
    if (state.isDestructionPending()) {
      state.recordChange(new ExchangeChange.SetDestructionPending(false));
    }
    host.destroyObject();
  }

  /**
   * Changes the inventory and balances. {@link AssetLedger#rollBack} can undo this part of a
   * settlement.
   */
  static void applyLegs(String objectId, AssetLedger ledger, ExchangeMessage.Settle settlement) {
    for (DecidedMove decided : settlement.moves()) {
      Move move = decided.move();
      if (objectId.equals(move.from())) {
        // CutSettlement applies exchanges in any order, so the item may have returned by a later
        // move.
        if (ledger.getItemMoveCount(move.item()) < decided.moveCount()) {
          ledger.removeItem(move.item());
        }
      } else if (objectId.equals(move.to())) {
        ledger.addItem(move.item(), decided.moveCount());
      }
    }
    for (Transfer transfer : settlement.transfers()) {
      if (objectId.equals(transfer.from())) {
        ledger.adjustBalance(transfer.currency(), -transfer.amount());
      }
      if (objectId.equals(transfer.to())) {
        ledger.adjustBalance(transfer.currency(), transfer.amount());
      }
    }
  }

  /**
   * Records this object's own move and queues its hooks. This part of a settlement cannot be
   * undone.
   */
  void recordSettlement(ExchangeMessage.Settle settlement, @Nullable String player) {
    ExchangeId id = settlement.id();
    for (DecidedMove decided : settlement.moves()) {
      Move move = decided.move();
      if (objectId.equals(move.item())) {
        if (move.to() == null) {
          // A revival must get a higher move count than the moves that are still in transit.
          ledger.advanceHolder(requireNonNull(move.from()), decided.moveCount() - 1);
        } else {
          ledger.recordMove(
              new MoveRecord(
                  decided.moveCount(),
                  move.from(),
                  move.to(),
                  id.toString(),
                  settlement.timeMillis()));
        }
        continue;
      }
      Hook hook = objectId.equals(move.from()) ? Hook.ON_GIVEN : Hook.ON_RECEIVED;
      if (host.hasHook(hook)) {
        state.recordChange(new AddHook(hook, ExchangeJson.formatLeg(id, decided), player));
      }
    }
    for (Transfer transfer : settlement.transfers()) {
      if (objectId.equals(transfer.from()) && host.hasHook(Hook.ON_GIVEN)) {
        state.recordChange(
            new AddHook(Hook.ON_GIVEN, ExchangeJson.formatLeg(id, transfer), player));
      }
      if (objectId.equals(transfer.to()) && host.hasHook(Hook.ON_RECEIVED)) {
        state.recordChange(
            new AddHook(Hook.ON_RECEIVED, ExchangeJson.formatLeg(id, transfer), player));
      }
    }
  }

  private @Nullable Failure createObject(ExchangeMessage.Create request) {
    if (host.objectExists() || host.isDestroyed()) {
      return Refusals.alreadyExists(objectId);
    }
    // Waiting could deadlock, because the sender can no longer give up its reservations.
    if (state.getLock() != null) {
      return Refusals.creationUndecided(objectId);
    }
    Failure failure =
        runInit(
            request.holder(),
            () -> host.initObject(request.id().initiator(), request.initRequest()));
    if (failure == null) {
      recordCreation(request.holder(), request.id(), host.getWallTimeMillis());
    }
    return failure;
  }

  /**
   * Runs {@code init} before the vote, if {@code request} creates this object, because it can fail.
   */
  private @Nullable Failure prepareCreation(ExchangeMessage.Reserve request) {
    ObjectLeg.Creation creation = Plans.findCreation(request.legs());
    return creation == null
        ? null
        : runInit(
            creation.holder(),
            () ->
                host.prepareObject(
                    request.id().initiator(),
                    creation.argumentsJson(),
                    request.origin(),
                    effect -> state.recordChange(new ExchangeChange.AddInitEffect(effect))));
  }

  private @Nullable Failure runInit(@Nullable String holder, Supplier<@Nullable Failure> init) {
    int savepoint = ledger.getSavepoint();
    if (holder != null) {
      ledger.setInitialHolder(holder, 0);
    }
    Failure failure = init.get();
    if (failure != null) {
      ledger.rollBack(savepoint);
    }
    return failure;
  }

  private void recordCreation(@Nullable String holder, ExchangeId id, long timeMillis) {
    if (holder != null) {
      ledger.recordMove(new MoveRecord(0, null, holder, id.toString(), timeMillis));
    }
  }

  private ExchangeMessage.Reserved createVote(
      ExchangeMessage.Reserve request, byte @Nullable [] callResult) {
    List<Long> moveCounts = new ArrayList<>();
    for (Move move : request.legs().moves()) {
      if (objectId.equals(move.from())) {
        moveCounts.add(ledger.getItemMoveCount(move.item()));
      }
    }
    boolean reportsHolder =
        !request.pinnedItems().isEmpty() || Plans.receivesExistingItem(request.legs(), objectId);
    return new ExchangeMessage.Reserved(
        request.id().sequence(),
        request.attempt(),
        moveCounts,
        reportsHolder ? ledger.getHolder() : null,
        !host.hasHook(Hook.CAN_RECEIVE),
        callResult);
  }

  void sendStep(String target, ExchangeMessage step) {
    sendStep(target, step, /* isOfCall= */ false);
  }

  /** See {@link ExchangeHost#sendCallStep}. */
  void sendStep(String target, ExchangeMessage step, boolean isOfCall) {
    byte[] encoded = ExchangeMessage.CODEC.encode(step);
    if (isOfCall) {
      host.sendCallStep(target, encoded, step instanceof ExchangeMessage.Reserve);
    } else {
      host.sendStep(target, encoded);
    }
  }

  private void sendReply(ExchangeId id, ExchangeMessage reply) {
    sendStep(id.initiator(), reply);
  }
}
