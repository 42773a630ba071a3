package dev.leasehold.object.exchange;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.Exchange.Kind;
import dev.leasehold.object.exchange.Exchange.Phase;
import dev.leasehold.object.exchange.ExchangeChange.EndExchange;
import dev.leasehold.object.exchange.ExchangeChange.SetDecidedMoves;
import dev.leasehold.object.exchange.ExchangeChange.SetPhase;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.Move;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The part of an {@link Initiator} that commits or aborts an exchange, and settles its promise. */
final class ExchangeCompletion {
  private final String objectId;
  private final AssetLedger ledger;
  private final ExchangeState state;
  private final ExchangeHost host;
  private final Participant participant;

  ExchangeCompletion(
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
                exchange.getId(), host.getWallTimeMillis(), moves, legs.transfers()),
            legs.objectLegs());
    ExchangeMessage.Settle ownSettlement = settlements.remove(objectId);
    int savepoint = ledger.getSavepoint();
    if (ownSettlement != null) {
      Participant.applyLegs(objectId, ledger, ownSettlement);
    }
    if (exchange.request.kind().hasScript()
        && !host.runCommit(exchange.request.operation(), CallResults.joinResults(exchange))) {
      ledger.rollBack(savepoint);
      abortExchange(exchange);
      return;
    }
    if (ownSettlement != null) {
      participant.recordSettlement(ownSettlement, host.findPlayer(exchange.request.operation()));
    }
    if (exchange.request.kind() == Kind.DESTROY || legs.destroysObject(objectId)) {
      participant.destroyObject(exchange.getId(), host.getWallTimeMillis());
    }
    if (host.publishesLedger()) {
      ExchangeJson.formatLedgerEntries(exchange.getId(), moves, legs.transfers())
          .forEach(entry -> publishToLedger(exchange.request, entry));
    }
    settlements.forEach(
        (target, settlement) -> {
          ExchangeMessage.Reserved vote = exchange.votes.get(target);
          participant.sendStep(target, settlement, vote != null && vote.callResult() != null);
        });
    cancelReservations(exchange, settlements.keySet());
    state.recordChange(new SetDecidedMoves(exchange.getSequence(), moves));
    awaitSettlement(exchange, settlements.size());
  }

  private void publishToLedger(Exchange.Request request, String dataJson) {
    if (request.kind() == Kind.RESTORE) {
      host.getRestorationHost().publishToLedger(request.initRequest(), dataJson);
    } else {
      host.publishToLedger(request.operation(), dataJson);
    }
  }

  void handleCreateResult(ExchangeMessage.CreateResult result) {
    Exchange exchange = findInPhase(result.sequence(), Phase.CREATING);
    if (exchange == null) {
      return;
    }
    if (result.failure() != null) {
      rejectExchange(exchange, result.failure().toFailure());
    } else {
      commitExchange(exchange, exchange.legs);
    }
  }

  void handleSettled(String sender, ExchangeMessage.Settled acknowledgement) {
    Exchange exchange = findInPhase(acknowledgement.sequence(), Phase.SETTLING);
    if (exchange == null) {
      return;
    }
    if (exchange.checkedParticipants.isEmpty()) {
      awaitSettlement(exchange, exchange.pendingReplyCount - 1);
    } else if (exchange.checkedParticipants.contains(sender)) {
      state.recordChange(
          new ExchangeChange.RemoveCheckedParticipant(exchange.getSequence(), sender));
      awaitSettlement(exchange, exchange.checkedParticipants.size());
    }
  }

  /** After a recovery, an answer can be repeated, or belong to a decision that is lost. */
  private @Nullable Exchange findInPhase(long sequence, Phase phase) {
    Exchange exchange = state.findExchange(sequence);
    return exchange != null && exchange.phase == phase ? exchange : null;
  }

  /** Returns whether it has rejected any exchange with {@code failure}. */
  boolean abortExchanges(long handlerId, Failure failure) {
    boolean hasRejected = false;
    for (Exchange exchange : state.listExchanges(handlerId)) {
      // Like a call, a creation or an atomic block does not depend on its handler's outcome.
      Kind kind = exchange.request.kind();
      if (!exchange.isDecided() && kind != Kind.CREATE && kind != Kind.ATOMIC) {
        rejectExchange(exchange, failure);
        hasRejected = true;
      }
    }
    return hasRejected;
  }

  void rejectExchange(Exchange exchange, Failure failure) {
    abortExchange(exchange);
    if (exchange.request.kind() == Kind.RESTORE) {
      host.getRestorationHost().reportFailure(exchange.request.initRequest(), failure);
    } else {
      rejectOperation(exchange.request.operation(), failure);
    }
  }

  void rejectOperation(OperationId operation, Failure failure) {
    if (!operation.equals(Initiator.PENDING_DESTRUCTION)) {
      host.rejectOperation(operation, failure);
    } else if (!state.hasReservationsOrWaiters() && state.peekHook() == null) {
      // With other work open, the destruction is attempted again after it.
      state.recordChange(new ExchangeChange.SetDestructionPending(false));
      host.reportFailedDestruction(failure);
    }
  }

  void abortExchange(Exchange exchange) {
    cancelReservations(exchange, Set.of());
    sendDeferredMessages(exchange);
    state.recordChange(new EndExchange(exchange.getSequence()));
  }

  /**
   * A message waits for the latest creation that precedes it. If an earlier one is still unsent,
   * the message then joins the end of that one's list, which keeps their order.
   */
  void sendDeferredMessages(Exchange exchange) {
    for (byte[] payload : exchange.deferredMessages) {
      String target = exchange.getCreatedId();
      Long earlierSequence = state.findUnsentCreationBefore(target, exchange.getSequence());
      if (earlierSequence == null) {
        host.sendDeferredMessage(target, payload);
      } else {
        state.recordChange(new ExchangeChange.DeferMessage(earlierSequence, payload));
      }
    }
  }

  /**
   * Ends the attempt's reservations here, and at every object that it asked except those in {@code
   * settled}.
   */
  void cancelReservations(Exchange exchange, Set<String> settled) {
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
    Map<String, Long> revivedCounts =
        exchange.request.kind() == Kind.RESTORE
            ? Restorations.collectRevivedMoveCounts(exchange.legs)
            : Map.of();
    for (Move move : moves) {
      long moveCount = revivedCounts.getOrDefault(move.item(), 0L);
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
    // Only a log of version 0.3.0 or earlier can have deferred messages in this phase.
    sendDeferredMessages(exchange);
    state.recordChange(new EndExchange(exchange.getSequence()));
    String resultJson =
        switch (exchange.request.kind()) {
          case PLAN, RESTORE ->
              ExchangeJson.formatResult(
                  exchange.getId(), exchange.decidedMoves, exchange.legs.transfers());
          case CREATE -> ExchangeJson.formatString(exchange.legs.moves().getFirst().item());
          case DESTROY, ATOMIC -> "null";
        };
    if (exchange.request.kind() == Kind.RESTORE) {
      host.getRestorationHost().reportSuccess(exchange.request.initRequest(), resultJson);
    } else {
      host.resolveOperation(exchange.request.operation(), resultJson);
    }
  }
}
