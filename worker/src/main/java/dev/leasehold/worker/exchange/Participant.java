package dev.leasehold.worker.exchange;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.custody.Move;
import dev.leasehold.protocol.custody.MoveRecord;
import dev.leasehold.protocol.custody.Transfer;
import dev.leasehold.worker.custody.Custody;
import dev.leasehold.worker.exchange.ExchangeChange.AddHook;
import dev.leasehold.worker.exchange.ExchangeChange.AddReservation;
import dev.leasehold.worker.exchange.ExchangeChange.AddWaiter;
import dev.leasehold.worker.exchange.ExchangeChange.DeferSettlement;
import dev.leasehold.worker.exchange.ExchangeChange.EndReservations;
import dev.leasehold.worker.exchange.ReservationChecker.Available;
import dev.leasehold.worker.exchange.ReservationChecker.Blocked;
import dev.leasehold.worker.exchange.ReservationChecker.Impossible;
import dev.leasehold.worker.exchange.ReservationChecker.OutdatedHolder;
import dev.leasehold.worker.exchange.ReservationChecker.Verdict;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An object's role as giver, receiver, holder or item, for the length of one turn. */
final class Participant {
  private final String objectId;
  private final Custody custody;
  private final ExchangeState state;
  private final ExchangeHost host;

  Participant(String objectId, Custody custody, ExchangeState state, ExchangeHost host) {
    this.objectId = objectId;
    this.custody = custody;
    this.state = state;
    this.host = host;
  }

  /** Votes on {@code request}, or queues it behind a younger exchange. */
  void handleReserve(ExchangeStep.Reserve request) {
    long sequence = request.id().sequence();
    switch (evaluateRequest(request)) {
      case Available _ -> {
        state.recordChange(new AddReservation(request));
        sendReply(request.id(), createVote(request));
      }
      case Impossible(Failure failure) ->
          sendReply(request.id(), new ExchangeStep.Refused(sequence, request.attempt(), failure));
      case OutdatedHolder _ -> sendRetry(request);
      case Blocked(ExchangeId blocker) -> {
        if (!addWaiter(request, blocker)) {
          sendReply(request.id(), new ExchangeStep.Conflict(sequence, request.attempt()));
        }
      }
    }
  }

  void sendRetry(ExchangeStep.Reserve request) {
    sendReply(request.id(), new ExchangeStep.Retry(request.id().sequence(), request.attempt()));
  }

  /**
   * Applies {@code settlement}, or defers it while it returns an item whose departure is still
   * unsettled here:
   *
   * <ol>
   *   <li>Initiator I decides to move the item from this object to B. B settles, and the Settle to
   *       this object is delayed.
   *   <li>Initiator J decides to move the item from B back to this object, and its Settle arrives
   *       first.
   * </ol>
   */
  void handleSettle(ExchangeStep.Settle settlement) {
    if (returnsReservedItem(settlement)) {
      state.recordChange(new DeferSettlement(settlement));
      return;
    }
    for (ExchangeStep.Settle next = settlement; next != null; next = findReadySettlement()) {
      applySettlement(next);
    }
  }

  private boolean returnsReservedItem(ExchangeStep.Settle settlement) {
    for (DecidedMove decided : settlement.moves()) {
      if (objectId.equals(decided.move().to()) && custody.isReserved(decided.move().item())) {
        return true;
      }
    }
    return false;
  }

  private ExchangeStep.@Nullable Settle findReadySettlement() {
    for (DeferSettlement deferred : state.getDeferredSettlements()) {
      if (!returnsReservedItem(deferred.settlement())) {
        return deferred.settlement();
      }
    }
    return null;
  }

  private void applySettlement(ExchangeStep.Settle settlement) {
    endReservations(settlement.id());
    // Only an item can have been destroyed: its new holder may learn of a move before the item
    // does.
    if (host.objectExists()) {
      applyLegs(objectId, custody, settlement);
      recordSettlement(settlement);
    }
    sendReply(settlement.id(), new ExchangeStep.Settled(settlement.id().sequence()));
  }

  void handleCreate(ExchangeStep.Create request) {
    Failure failure =
        host.objectExists() || host.isDestroyed()
            ? Refusals.alreadyExists(objectId)
            : createObject(request);
    sendReply(request.id(), new ExchangeStep.CreateResult(request.id().sequence(), failure));
  }

  /** Checks {@code request} against custody and open reservations. Runs no script. */
  Verdict checkRequest(ExchangeStep.Reserve request) {
    return new ReservationChecker(objectId, custody, state, request)
        .checkRequest(host.objectExists());
  }

  /** Like {@link #checkRequest}, and then asks {@code canGive} and {@code canReceive}. */
  Verdict evaluateRequest(ExchangeStep.Reserve request) {
    Verdict verdict = checkRequest(request);
    return verdict instanceof Available && HookChecker.hasCheckingHook(host)
        ? new HookChecker(objectId, custody, host, request).checkRequest(state)
        : verdict;
  }

  /**
   * Applies wait-die: returns true if {@code request} waits, and false if its attempt must release
   * everything. An exchange that holds reservations waits only for younger ones, so no cycle of
   * waiting exchanges can form.
   */
  boolean addWaiter(ExchangeStep.Reserve request, ExchangeId blocker) {
    boolean isQueued = request.id().isOlderThan(blocker);
    ExchangeStep.Reserve saved =
        isQueued
            ? request
            : new ExchangeStep.Reserve(request.id(), request.attempt(), Plans.NO_LEGS, List.of());
    state.recordChange(new AddWaiter(saved, isQueued, blocker));
    return isQueued;
  }

  /** Wakes the waiters behind an exchange that has retried, unless its end here will do that. */
  void handleRetried(ExchangeId id) {
    if (!state.hasReservationOrQueuedRequest(id)) {
      endReservations(id);
    }
  }

  void endReservations(ExchangeId id) {
    if (state.hasReservationsOrWaiters()) {
      state.recordChange(new EndReservations(id));
    }
  }

  /**
   * Changes the inventory and balances. {@link Custody#rollBack} can undo this part of a
   * settlement.
   */
  static void applyLegs(String objectId, Custody custody, ExchangeStep.Settle settlement) {
    for (DecidedMove decided : settlement.moves()) {
      Move move = decided.move();
      if (objectId.equals(move.from())) {
        // CutSettlement applies exchanges in any order, so the item may have returned by a later
        // move.
        if (custody.getItemMoveCount(move.item()) < decided.moveCount()) {
          custody.removeItem(move.item());
        }
      } else if (objectId.equals(move.to())) {
        custody.addItem(move.item(), decided.moveCount());
      }
    }
    for (Transfer transfer : settlement.transfers()) {
      if (objectId.equals(transfer.from())) {
        custody.adjustBalance(transfer.currency(), -transfer.amount());
      }
      if (objectId.equals(transfer.to())) {
        custody.adjustBalance(transfer.currency(), transfer.amount());
      }
    }
  }

  /**
   * Records this object's own move and queues its hooks. This part of a settlement cannot be
   * undone.
   */
  void recordSettlement(ExchangeStep.Settle settlement) {
    ExchangeId id = settlement.id();
    for (DecidedMove decided : settlement.moves()) {
      Move move = decided.move();
      if (objectId.equals(move.item())) {
        custody.recordMove(
            new MoveRecord(
                decided.moveCount(),
                move.from(),
                requireNonNull(move.to()),
                id.toString(),
                settlement.timeMillis()));
        continue;
      }
      Hook hook = objectId.equals(move.from()) ? Hook.ON_GIVEN : Hook.ON_RECEIVED;
      if (host.hasHook(hook)) {
        state.recordChange(new AddHook(hook, ExchangeJson.formatLeg(id, decided)));
      }
    }
    for (Transfer transfer : settlement.transfers()) {
      if (objectId.equals(transfer.from()) && host.hasHook(Hook.ON_GIVEN)) {
        state.recordChange(new AddHook(Hook.ON_GIVEN, ExchangeJson.formatLeg(id, transfer)));
      }
      if (objectId.equals(transfer.to()) && host.hasHook(Hook.ON_RECEIVED)) {
        state.recordChange(new AddHook(Hook.ON_RECEIVED, ExchangeJson.formatLeg(id, transfer)));
      }
    }
  }

  private @Nullable Failure createObject(ExchangeStep.Create request) {
    int savepoint = custody.getSavepoint();
    String holder = request.holder();
    if (holder != null) {
      custody.setInitialHolder(holder, 0);
    }
    Failure failure = host.initObject(request.id().initiator(), request.initRequest());
    if (failure != null) {
      custody.rollBack(savepoint);
    } else if (holder != null) {
      custody.recordMove(
          new MoveRecord(0, null, holder, request.id().toString(), host.getWallTimeMillis()));
    }
    return failure;
  }

  private ExchangeStep.Reserved createVote(ExchangeStep.Reserve request) {
    List<Long> moveCounts = new ArrayList<>();
    for (Move move : request.legs().moves()) {
      if (objectId.equals(move.from())) {
        moveCounts.add(custody.getItemMoveCount(move.item()));
      }
    }
    boolean reportsHolder =
        !request.pinnedItems().isEmpty() || Plans.receivesExistingItem(request.legs(), objectId);
    return new ExchangeStep.Reserved(
        request.id().sequence(),
        request.attempt(),
        moveCounts,
        reportsHolder ? custody.getHolder() : null,
        !host.hasHook(Hook.CAN_RECEIVE));
  }

  void sendStep(String target, ExchangeStep step) {
    host.sendStep(target, ExchangeStep.CODEC.encode(step));
  }

  private void sendReply(ExchangeId id, ExchangeStep reply) {
    sendStep(id.initiator(), reply);
  }
}
