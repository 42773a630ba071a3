package dev.leasehold.object.exchange;

import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.MoveRecord;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rules of an {@link ObjectLeg.Restoration}. Its object is locked like one that a plan calls.
 * It runs no hook, because the archived state already reflects the archived assets.
 */
final class Restorations {
  private static final long MAX_WAIT_MILLIS = 2_000;

  private Restorations() {}

  /**
   * Returns whether the initiator of a restore asks a busy object again, while the others stay
   * locked. Many objects are never idle at once. The wait is short, because the object's handler
   * may await a locked one.
   */
  static boolean shouldAskAgain(Exchange exchange, ExchangeMessage.Refused vote, long nowMillis) {
    return exchange.request.kind() == Exchange.Kind.RESTORE
        && "busy".equals(vote.failure().reason())
        && Math.abs(nowMillis - exchange.getId().startTimeMillis()) < MAX_WAIT_MILLIS;
  }

  /** Returns the restoration in one participant's {@code share}, or null. */
  static ObjectLeg.@Nullable Restoration findRestoration(Legs share) {
    return !share.objectLegs().isEmpty()
            && share.objectLegs().getFirst() instanceof ObjectLeg.Restoration restoration
        ? restoration
        : null;
  }

  /** Returns the move count with which each revived item reaches its holder, by ID. */
  static Map<String, Long> collectRevivedMoveCounts(Legs legs) {
    Map<String, Long> moveCounts = new HashMap<>();
    for (ObjectLeg leg : legs.objectLegs()) {
      if (leg instanceof ObjectLeg.Restoration restoration && restoration.revival() != null) {
        moveCounts.put(leg.item(), restoration.revival().moveCount());
      }
    }
    return moveCounts;
  }

  /** Returns why {@code leg} is refused by an object without other reservations, or null. */
  static @Nullable Failure checkRestoration(
      ObjectLeg.Restoration leg, AssetLedger ledger, ExchangeState state, ExchangeHost host) {
    ObjectLeg.Revival revival = leg.revival();
    if (revival == null && !host.objectExists()) {
      return Refusals.noSuchObject(leg.item());
    }
    if (revival != null && (!host.isDestroyed() || ledger.getMoveCount() >= revival.moveCount())) {
      return Refusals.alreadyExists(leg.item());
    }
    // A handler would keep references into the replaced state.
    if (host.getSuspendedHandlerCount() > 0
        || !state.getExchanges().isEmpty()
        || state.peekHook() != null
        || state.isDestructionPending()
        || state.isImportPending()) {
      return Refusals.busyForRestore(leg.item());
    }
    String problem = host.getRestorationHost().findStateProblem(leg);
    return problem == null ? null : Refusals.invalidMove(leg.item(), problem);
  }

  /** Sets the balances, and a revived item's holder. Returns the differences by currency. */
  static Map<String, Long> restoreCustody(
      ObjectLeg.Restoration leg, AssetLedger ledger, ExchangeId id, long timeMillis) {
    Map<String, Long> differences = new TreeMap<>(leg.balances());
    ledger
        .getBalances()
        .forEach((currency, amount) -> differences.merge(currency, -amount, Long::sum));
    differences.forEach(ledger::adjustBalance);
    ObjectLeg.Revival revival = leg.revival();
    if (revival != null && revival.holder() != null) {
      ledger.setDestruction(null);
      ledger.recordMove(
          new MoveRecord(revival.moveCount(), null, revival.holder(), id.toString(), timeMillis));
    }
    return differences;
  }
}
