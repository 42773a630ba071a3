package dev.leasehold.object.exchange;

import dev.leasehold.object.exchange.Exchange.Phase;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.protocol.asset.MoveRecord;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Ends or restarts the exchanges of which {@code node recover} may have undone a part, at this
 * object or at another. Each answer follows its sender's earlier steps, so it changes no outcome if
 * nothing is lost, as after a restore.
 *
 * <p>An object has recovered once its last sequence has reached {@link
 * ExchangeHost#getRecoveryTimeMicros}, which also keeps it from reusing the sequence of a lost
 * exchange.
 */
final class ExchangeRecovery {
  /** Covers the difference between the clocks of an initiator and of the store. */
  private static final long CLOCK_MARGIN_MILLIS = 10_000;

  private final String objectId;
  private final AssetLedger ledger;
  private final ExchangeState state;
  private final ExchangeHost host;
  private final Participant participant;

  ExchangeRecovery(String objectId, AssetLedger ledger, ExchangeState state, ExchangeHost host) {
    this.objectId = objectId;
    this.ledger = ledger;
    this.state = state;
    this.host = host;
    participant = new Participant(objectId, ledger, state, host);
  }

  /** Restarts this object's undecided exchanges, and asks about those in which it takes part. */
  void recoverExchanges() {
    skipSequences();
    for (Exchange exchange : List.copyOf(state.getExchanges())) {
      if (!exchange.isDecided()) {
        new Initiator(objectId, ledger, state, host).restartAfterRecovery(exchange);
      } else if (exchange.phase == Phase.CREATING) {
        participant.sendStep(
            exchange.getCreatedId(), new ExchangeMessage.CheckCreation(exchange.getId()));
      } else {
        checkSettlements(exchange);
      }
    }
    state.streamRequests().forEach(this::sendCheck);
    // The Retried for which waiters are blocked may be lost.
    state.getBlockedWaiters().stream()
        .map(waiter -> Objects.requireNonNull(waiter.blocker()))
        .distinct()
        .toList()
        .forEach(participant::handleRetried);
  }

  /** Asks every participant, because the initiator has only counted the acknowledgements. */
  private void checkSettlements(Exchange exchange) {
    List<String> targets =
        splitSettlement(exchange).keySet().stream().filter(id -> !id.equals(objectId)).toList();
    state.recordChange(new ExchangeChange.SetCheckedParticipants(exchange.getSequence(), targets));
    for (String target : targets) {
      participant.sendStep(
          target, new ExchangeMessage.CheckSettlement(exchange.getId(), exchange.attempt));
    }
  }

  private Map<String, ExchangeMessage.Settle> splitSettlement(Exchange exchange) {
    var whole =
        new ExchangeMessage.Settle(
            exchange.getId(),
            host.getWallTimeMillis(),
            exchange.decidedMoves,
            exchange.legs.transfers());
    return Plans.splitSettlement(whole, exchange.legs.objectLegs());
  }

  /** Handles {@code request}, which a lost turn may have sent before the recovery. */
  void receiveReserve(ExchangeMessage.Reserve request) {
    long recoveryMillis = host.getRecoveryTimeMicros() / 1000;
    boolean mayBeUndone =
        recoveryMillis > 0 && request.id().startTimeMillis() < recoveryMillis + CLOCK_MARGIN_MILLIS;
    // The other attempt's cancellation is lost. The initiator may learn of the recovery first.
    if ((mayBeUndone || request.attempt() > Initiator.ATTEMPT_COUNT_MASK)
        && state
            .streamRequests()
            .anyMatch(
                other -> other.id().equals(request.id()) && other.attempt() != request.attempt())) {
      participant.endReservations(request.id());
    }
    participant.handleReserve(request);
    if (state.hasReservationsOrWaiters()) {
      skipSequences();
      if (mayBeUndone) {
        sendCheck(request);
      }
    }
  }

  private void skipSequences() {
    if (state.getLastSequence() < host.getRecoveryTimeMicros()) {
      state.recordChange(new ExchangeChange.SkipSequences(host.getRecoveryTimeMicros()));
    }
  }

  private void sendCheck(ExchangeMessage.Reserve request) {
    if (!request.id().initiator().equals(objectId)) {
      participant.sendStep(
          request.id().initiator(),
          new ExchangeMessage.CheckAttempt(request.id(), request.attempt()));
    }
  }

  void answerCheck(String sender, ExchangeMessage.CheckAttempt check) {
    Exchange exchange = state.findExchange(check.id().sequence());
    ExchangeMessage.Settle settlement = null;
    if (exchange != null
        && exchange.getId().equals(check.id())
        && exchange.attempt == check.attempt()) {
      if (exchange.phase == Phase.SETTLING) {
        settlement = splitSettlement(exchange).get(sender);
      } else if (exchange.phase != Phase.RELEASED) {
        return;
      }
    }
    participant.sendStep(
        sender, new ExchangeMessage.AttemptEnded(check.id(), check.attempt(), settlement));
  }

  void endAttempt(ExchangeMessage.AttemptEnded end) {
    if (!hasRequest(end.id(), end.attempt()) || hasDeferredSettlement(end.id())) {
      return;
    }
    if (end.settlement() == null) {
      participant.endReservations(end.id());
    } else {
      participant.handleSettle(end.settlement());
    }
  }

  /** If a reservation is open and its settlement lost, {@link #endAttempt} applies that. */
  void answerCheck(ExchangeMessage.CheckSettlement check) {
    if (!hasRequest(check.id(), check.attempt()) && !hasDeferredSettlement(check.id())) {
      participant.sendStep(
          check.id().initiator(), new ExchangeMessage.Settled(check.id().sequence()));
    }
  }

  private boolean hasRequest(ExchangeId id, int attempt) {
    return state
        .streamRequests()
        .anyMatch(request -> request.id().equals(id) && request.attempt() == attempt);
  }

  private boolean hasDeferredSettlement(ExchangeId id) {
    return state.getDeferredSettlements().stream()
        .anyMatch(deferred -> deferred.settlement().id().equals(id));
  }

  void answerCheck(ExchangeMessage.CheckCreation check) {
    List<MoveRecord> moves = ledger.getMoveRecords();
    boolean isCreated =
        host.objectExists()
            && !moves.isEmpty()
            && moves.getLast().exchangeId().equals(check.id().toString());
    Failure failure =
        Failure.createScriptError(
            "A recovery of the store has lost the outcome of the creation of " + objectId);
    participant.sendStep(
        check.id().initiator(),
        new ExchangeMessage.CreateResult(
            check.id().sequence(),
            isCreated ? null : ExchangeMessage.EncodedFailure.from(failure)));
  }
}
