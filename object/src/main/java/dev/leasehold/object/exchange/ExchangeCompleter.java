package dev.leasehold.object.exchange;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.Exchange.Kind;
import dev.leasehold.object.exchange.Exchange.Phase;
import dev.leasehold.object.exchange.ExchangeChange.EndExchange;
import dev.leasehold.object.exchange.ExchangeChange.SetDecidedMoves;
import dev.leasehold.object.exchange.ExchangeChange.SetPhase;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.Move;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The second phase of the exchanges that an {@link Initiator} coordinates: commits or aborts them,
 * and settles their promises. An instance lasts for one turn.
 */
final class ExchangeCompleter {
  private final String objectId;
  private final AssetLedger ledger;
  private final ExchangeState state;
  private final ExchangeHost host;
  private final Participant participant;

  ExchangeCompleter(
      String objectId,
      AssetLedger ledger,
      ExchangeState state,
      ExchangeHost host,
      Participant participant) {
    this.objectId = objectId;
    this.ledger = ledger;
    this.state = state;
    this.host = host;
    this.participant = participant;
  }

  /**
   * Applies the initiator's share of {@code legs} and sends the other shares, unless the script's
   * {@code commit} callback fails.
   */
  void commitExchange(Exchange exchange, Legs legs) {
    List<DecidedMove> moves = assignMoveCounts(exchange, legs.moves());
    Map<String, ExchangeMessage.Settle> settlements =
        Plans.splitSettlement(
            new ExchangeMessage.Settle(
                exchange.getId(), host.getWallTimeMillis(), moves, legs.transfers()));
    ExchangeMessage.Settle ownSettlement = settlements.remove(objectId);
    int savepoint = ledger.getSavepoint();
    if (ownSettlement != null) {
      Participant.applyLegs(objectId, ledger, ownSettlement);
    }
    if (exchange.request.kind() == Kind.PLAN && !host.runCommit(exchange.request.operation())) {
      ledger.rollBack(savepoint);
      abortExchange(exchange);
      return;
    }
    if (ownSettlement != null) {
      participant.recordSettlement(ownSettlement);
    }
    if (exchange.request.kind() == Kind.DESTROY) {
      host.destroyObject();
    }
    settlements.forEach(participant::sendStep);
    releaseParticipants(exchange, settlements.keySet());
    state.recordChange(new SetDecidedMoves(exchange.getSequence(), moves));
    awaitSettlement(exchange, settlements.size());
  }

  void handleCreateResult(ExchangeMessage.CreateResult result) {
    Exchange exchange = state.getExchange(result.sequence());
    if (result.failure() != null) {
      rejectExchange(exchange, result.failure());
    } else {
      commitExchange(exchange, exchange.legs);
    }
  }

  void handleSettled(ExchangeMessage.Settled acknowledgement) {
    Exchange exchange = state.getExchange(acknowledgement.sequence());
    awaitSettlement(exchange, exchange.pendingReplyCount - 1);
  }

  void abortExchanges(long handlerId) {
    for (Exchange exchange : state.listExchanges(handlerId)) {
      if (!exchange.isDecided()) {
        rejectExchange(
            exchange,
            new Failure(
                ErrorCode.SCRIPT_ERROR,
                null,
                "The exchange was aborted because its handler failed or was cancelled",
                null));
      }
    }
  }

  void rejectExchange(Exchange exchange, Failure failure) {
    abortExchange(exchange);
    host.rejectOperation(exchange.request.operation(), failure);
  }

  void abortExchange(Exchange exchange) {
    releaseParticipants(exchange, Set.of());
    sendDeferredMessages(exchange);
    state.recordChange(new EndExchange(exchange.getSequence()));
  }

  void sendDeferredMessages(Exchange exchange) {
    for (byte[] payload : exchange.deferredMessages) {
      host.sendDeferredMessage(exchange.getCreatedId(), payload);
    }
  }

  /**
   * Ends the attempt's reservations here, and at every object that it asked except those in {@code
   * settled}.
   */
  void releaseParticipants(Exchange exchange, Set<String> settled) {
    if (exchange.phase == Phase.RELEASED) {
      return;
    }
    participant.endReservations(exchange.getId());
    // A settlement follows the last vote, so then the voters are all who were asked.
    Set<String> targets = exchange.votes.keySet();
    if (settled.isEmpty()) {
      targets = new LinkedHashSet<>(Plans.splitByParticipant(exchange.legs).keySet());
      targets.addAll(exchange.pinnedHolders.values());
    }
    for (String target : targets) {
      if (!target.equals(objectId) && !settled.contains(target)) {
        participant.sendStep(target, new ExchangeMessage.CancelReservation(exchange.getId()));
      }
    }
  }

  private List<DecidedMove> assignMoveCounts(Exchange exchange, List<Move> moves) {
    List<DecidedMove> decided = new ArrayList<>(moves.size());
    Map<String, Iterator<Long>> countsByGiver = new HashMap<>();
    for (Move move : moves) {
      long moveCount = 0;
      if (objectId.equals(move.from())) {
        moveCount = ledger.getItemMoveCount(move.item()) + 1;
      } else if (move.from() != null) {
        moveCount =
            countsByGiver
                    .computeIfAbsent(
                        move.from(),
                        giver -> requireNonNull(exchange.votes.get(giver)).moveCounts().iterator())
                    .next()
                + 1;
      }
      decided.add(new DecidedMove(move, moveCount));
    }
    return decided;
  }

  private void awaitSettlement(Exchange exchange, int pendingCount) {
    if (pendingCount > 0) {
      state.recordChange(new SetPhase(exchange.getSequence(), Phase.SETTLING, pendingCount));
      return;
    }
    state.recordChange(new EndExchange(exchange.getSequence()));
    String resultJson =
        switch (exchange.request.kind()) {
          case PLAN ->
              ExchangeJson.formatResult(
                  exchange.getId(), exchange.decidedMoves, exchange.legs.transfers());
          case CREATE -> ExchangeJson.formatString(exchange.legs.moves().getFirst().item());
          case DESTROY -> "null";
        };
    host.resolveOperation(exchange.request.operation(), resultJson);
  }
}
