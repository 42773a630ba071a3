package dev.leasehold.object.exchange;

import static java.util.Objects.requireNonNull;

import dev.leasehold.object.exchange.ExchangeChange.EndReservations;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.protocol.asset.Move;
import dev.leasehold.protocol.asset.ObjectLeg;
import java.util.List;
import java.util.Map;

/**
 * Completes, in memory, the exchanges that were open in a consistent cut: decided ones are applied
 * everywhere, and the others are released. The result is a world in which every item has one holder
 * and no currency is in transit.
 */
public final class CutSettlement {
  /** Receives the effects on objects that may have no open work of their own. */
  public interface Listener {
    /** A decided move, which the item may have recorded already. */
    void onItemMoved(String item, String holder, long moveCount);

    /**
     * If {@code item} exists and still has this holder and move count, the holder lists it or is
     * about to.
     */
    void onItemArriving(String item, String holder, long moveCount);

    /** A decided creation or destruction by a plan, which the object has not applied yet. */
    void onExistenceChanged(String objectId, boolean exists);

    /** A decided call that the object has not applied yet. Its balances now include it. */
    void onCallDecided(String objectId, PreparedCall call);

    /** Like {@link #onCallDecided}, for an operator's restore. */
    void onRestorationDecided(ObjectLeg.Restoration leg);
  }

  private CutSettlement() {}

  /**
   * Changes the custody of {@code agents}, which are all objects with open work, and returns the
   * number of open exchanges.
   */
  public static int settleExchanges(Map<String, ExchangeAgent> agents, Listener listener) {
    int exchangeCount = 0;
    for (Map.Entry<String, ExchangeAgent> entry : agents.entrySet()) {
      ExchangeState state = requireNonNull(entry.getValue().getState());
      if (state.isImportPending()) {
        AssetLedger ledger = entry.getValue().getLedger();
        listener.onItemArriving(
            entry.getKey(), requireNonNull(ledger.getHolder()), ledger.getMoveCount());
      }
      for (Exchange exchange : state.getExchanges()) {
        exchangeCount++;
        if (exchange.phase == Exchange.Phase.SETTLING) {
          settleExchange(exchange, agents, listener);
        } else if (exchange.phase == Exchange.Phase.CREATING) {
          Move move = exchange.legs.moves().getFirst();
          if (move.to() != null) {
            listener.onItemArriving(move.item(), move.to(), 0);
          }
        }
      }
    }
    for (ExchangeAgent agent : agents.values()) {
      ExchangeState state = requireNonNull(agent.getState());
      ExchangeMessage.Reserve lock = state.getLock();
      if (lock != null && Plans.findCreation(lock.legs()) != null) {
        agent.getLedger().clearHolderAndBalances();
      }
      List.copyOf(state.getReservingExchanges())
          .forEach(id -> state.applyChange(new EndReservations(id)));
    }
    return exchangeCount;
  }

  /** Lists the objects whose decisions {@link #settleExchanges} needs for {@code agent}. */
  public static List<String> listInitiators(ExchangeAgent agent) {
    ExchangeState state = agent.getState();
    return state == null
        ? List.of()
        : state.getReservingExchanges().stream().map(ExchangeId::initiator).distinct().toList();
  }

  private static void settleRestoration(
      ObjectLeg.Restoration leg, ExchangeId id, ExchangeAgent agent, Listener listener) {
    Restorations.restoreCustody(leg, agent.getLedger(), id, id.startTimeMillis());
    if (leg.revival() != null) {
      listener.onExistenceChanged(leg.item(), true);
    }
    listener.onRestorationDecided(leg);
  }

  private static void settleExchange(
      Exchange exchange, Map<String, ExchangeAgent> agents, Listener listener) {
    ExchangeId id = exchange.getId();
    Plans.splitSettlement(
            new ExchangeMessage.Settle(id, 0, exchange.decidedMoves, exchange.legs.transfers()),
            exchange.legs.objectLegs())
        .forEach(
            (target, settlement) -> {
              ExchangeAgent agent = agents.get(target);
              ExchangeState state = agent == null ? null : agent.getState();
              // A giver or receiver has its reservation exactly until it applies the settlement.
              if (agent != null && state != null && state.getReservingExchanges().contains(id)) {
                for (ObjectLeg leg : state.getLockedShare(id).objectLegs()) {
                  if (leg instanceof ObjectLeg.Creation || leg instanceof ObjectLeg.Destruction) {
                    listener.onExistenceChanged(target, leg instanceof ObjectLeg.Creation);
                  }
                }
                // A call's lock excludes the reservations of other exchanges.
                PreparedCall call = state.getPreparedCall();
                ObjectLeg.Restoration restoration =
                    Restorations.findRestoration(state.getLockedShare(id));
                state.applyChange(new EndReservations(id));
                if (call != null) {
                  call.applyBalanceChanges(agent.getLedger());
                  listener.onCallDecided(target, call);
                }
                if (restoration != null) {
                  settleRestoration(restoration, id, agent, listener);
                }
                Participant.applyLegs(target, agent.getLedger(), settlement);
              }
            });
    for (DecidedMove decided : exchange.decidedMoves) {
      Move move = decided.move();
      if (move.to() != null) {
        listener.onItemMoved(move.item(), move.to(), decided.moveCount());
      }
    }
  }
}
