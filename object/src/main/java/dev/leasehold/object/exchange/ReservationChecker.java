package dev.leasehold.object.exchange;

import dev.leasehold.object.exchange.ExchangeChange.AddWaiter;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.protocol.asset.Legs;
import dev.leasehold.protocol.asset.Move;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.asset.Requirement;
import dev.leasehold.protocol.asset.Transfer;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether an object's custody and open reservations admit one request. It changes nothing.
 */
final class ReservationChecker {
  sealed interface Status {}

  /** {@code isExclusive} is that of {@link ExchangeChange.AddReservation}. */
  record Available(boolean isExclusive) implements Status {}

  /** The request fails however the open exchanges end. */
  record Impossible(Failure failure) implements Status {}

  /** The answer depends on open exchanges, of which {@code blocker} is the oldest. */
  record Blocked(ExchangeId blocker) implements Status {}

  /**
   * An item named this object as its holder, and a settlement that is still under way makes that
   * untrue.
   */
  record OutdatedHolder() implements Status {}

  private static final Status AVAILABLE = new Available(false);

  private final String objectId;
  private final AssetLedger ledger;
  private final ExchangeState state;
  private final ExchangeHost host;
  private final ExchangeMessage.Reserve request;
  private @Nullable ExchangeId oldestBlocker;

  ReservationChecker(
      String objectId,
      AssetLedger ledger,
      ExchangeState state,
      ExchangeHost host,
      ExchangeMessage.Reserve request) {
    this.objectId = objectId;
    this.ledger = ledger;
    this.state = state;
    this.host = host;
    this.request = request;
  }

  Status checkRequest() {
    ExchangeMessage.Reserve lock = state.getLock();
    if (lock != null && !lock.id().equals(request.id())) {
      return new Blocked(lock.id());
    }
    Legs legs = request.legs();
    for (String item : request.pinnedItems()) {
      if (!checkSharedItem(item)) {
        return new OutdatedHolder();
      }
    }
    for (Move move : legs.moves()) {
      if (move.to() == null && !request.hasObjectLegs() && !checkExclusiveItem(move.item())) {
        return new OutdatedHolder();
      }
    }
    for (ObjectLeg leg : legs.objectLegs()) {
      Failure failure = checkObjectLeg(leg);
      if (failure != null) {
        return new Impossible(failure);
      }
    }
    if (host.objectExists()
        ? state.isDestructionPending() && Plans.receivesAssets(legs, objectId)
        : Plans.findCreation(legs) == null && Restorations.findRestoration(legs) == null) {
      return new Impossible(Refusals.noSuchObject(objectId));
    }
    recordOlderWaiters(other -> !other.legs().objectLegs().isEmpty());
    int itemCount = ledger.getItemCount() + state.getReservedMoveCount();
    for (Move move : legs.moves()) {
      if (objectId.equals(move.to())) {
        if (ledger.isReserved(move.item())) {
          // The item is returning, and its removal must settle first.
          recordBlockers(other -> Plans.movesItem(other.legs(), move.item()));
        }
        if (++itemCount > AssetLedger.MAX_ITEM_COUNT) {
          return new Impossible(Refusals.inventoryFull(objectId));
        }
      } else if (!checkExclusiveItem(move.item())) {
        return new Impossible(Refusals.notHolder(objectId, move.item()));
      }
    }
    for (Requirement requirement : legs.requirements()) {
      if (!checkSharedItem(requirement.item())) {
        return new Impossible(Refusals.notHolder(objectId, requirement.item()));
      }
    }
    Failure failure = legs.transfers().isEmpty() ? null : checkTransfers(legs.transfers());
    if (failure != null) {
      return new Impossible(failure);
    }
    return oldestBlocker == null ? AVAILABLE : new Blocked(oldestBlocker);
  }

  /** Records what blocks moving {@code item}, and returns whether it is here or may be arriving. */
  private boolean checkExclusiveItem(String item) {
    if (ledger.hasItem(item) && !state.isPinned(item)) {
      return true;
    }
    return recordBlockers(other -> Plans.movesItem(other.legs(), item) || pinsItem(other, item))
        || ledger.holdsItem(item);
  }

  /**
   * Records what blocks pinning {@code item}, and returns whether it is here or may be arriving.
   */
  private boolean checkSharedItem(String item) {
    if (!ledger.hasItem(item)) {
      return recordBlockers(other -> Plans.movesItem(other.legs(), item)) || ledger.holdsItem(item);
    }
    recordOlderWaiters(other -> Plans.movesItem(other.legs(), item));
    return true;
  }

  /**
   * Overlapping shared reservations would otherwise starve an older exchange that waits for an
   * exclusive one.
   */
  private void recordOlderWaiters(Predicate<ExchangeMessage.Reserve> conflicts) {
    for (AddWaiter waiter : state.getBlockedWaiters()) {
      ExchangeMessage.Reserve other = waiter.request();
      if (waiter.isQueued() && other.id().isOlderThan(request.id()) && conflicts.test(other)) {
        recordBlocker(other.id());
      }
    }
  }

  /**
   * Records what blocks locking this object, and returns why {@code leg} fails in any case, or
   * null.
   */
  private @Nullable Failure checkObjectLeg(ObjectLeg leg) {
    boolean isBlocked = recordBlockers(_ -> true);
    return switch (leg) {
      case ObjectLeg.Call _ -> host.objectExists() ? null : Refusals.noSuchObject(objectId);
      case ObjectLeg.Restoration restoration ->
          isBlocked ? null : Restorations.checkRestoration(restoration, ledger, state, host);
      case ObjectLeg.Creation _ ->
          host.objectExists() || host.isDestroyed() ? Refusals.alreadyExists(objectId) : null;
      case ObjectLeg.Destruction destruction when !host.objectExists() ->
          Refusals.notHolder(destruction.holder(), objectId);
      case ObjectLeg.Destruction _ -> isBlocked ? null : checkDestruction();
      case ObjectLeg.VersionCheck check when !host.objectExists() ->
          Refusals.notHolder(check.holder(), objectId);
      case ObjectLeg.VersionCheck check ->
          host.isUnchangedSince(check.objectVersion())
              ? null
              : Refusals.versionChanged(objectId, check.objectVersion());
    };
  }

  /**
   * The object may give away its contents in the exchange that destroys it. It receives nothing.
   */
  private @Nullable Failure checkDestruction() {
    Map<String, Long> remaining = ledger.getBalances();
    for (Transfer transfer : request.legs().transfers()) {
      remaining.computeIfPresent(
          transfer.currency(),
          (_, amount) -> amount > transfer.amount() ? amount - transfer.amount() : null);
    }
    if (ledger.awaitsImportedItems()
        || !remaining.isEmpty()
        || ledger.getItemCount() > request.legs().moves().size()) {
      return Refusals.notEmpty(objectId);
    }
    int ownCount = request.id().initiator().equals(objectId) ? 1 : 0;
    boolean isBusy =
        state.getExchanges().size() > ownCount
            || host.getSuspendedHandlerCount() > ownCount
            || state.peekHook() != null;
    return isBusy ? Refusals.busy(objectId) : null;
  }

  private @Nullable Failure checkTransfers(List<Transfer> transfers) {
    Map<String, Long> given = new LinkedHashMap<>(2);
    Map<String, Long> received = new LinkedHashMap<>(2);
    for (Transfer transfer : transfers) {
      if (objectId.equals(transfer.from())) {
        given.merge(transfer.currency(), transfer.amount(), ReservationChecker::addAmounts);
      }
      if (objectId.equals(transfer.to())
          && received.merge(transfer.currency(), transfer.amount(), ReservationChecker::addAmounts)
              > ledger.getBalanceCapacity(transfer.currency())) {
        return Refusals.balanceOverflow(objectId, transfer.currency());
      }
    }
    for (Map.Entry<String, Long> entry : given.entrySet()) {
      String currency = entry.getKey();
      long amount = entry.getValue();
      long available = ledger.getBalance(currency);
      if (amount > available) {
        long bestCase =
            available + ledger.getReservedBalance(currency) + ledger.getIncomingBalance(currency);
        if (amount > bestCase || !recordBlockers(other -> transfersCurrency(other, currency))) {
          return Refusals.insufficientFunds(objectId, currency, amount, available);
        }
      }
    }
    return null;
  }

  /** Returns whether any other exchange's reservation matches {@code conflicts}. */
  private boolean recordBlockers(Predicate<ExchangeMessage.Reserve> conflicts) {
    ExchangeId blocker = state.findOldestReservation(request.id(), conflicts);
    if (blocker != null) {
      recordBlocker(blocker);
    }
    return blocker != null;
  }

  private void recordBlocker(ExchangeId blocker) {
    if (oldestBlocker == null || blocker.isOlderThan(oldestBlocker)) {
      oldestBlocker = blocker;
    }
  }

  private boolean pinsItem(ExchangeMessage.Reserve reservation, String item) {
    return reservation.pinnedItems().contains(item)
        || reservation.legs().requirements().contains(new Requirement(item, objectId));
  }

  private static boolean transfersCurrency(ExchangeMessage.Reserve reservation, String currency) {
    return reservation.legs().transfers().stream()
        .anyMatch(transfer -> transfer.currency().equals(currency));
  }

  /** Saturates above the largest balance, so that the sum of many legs cannot overflow. */
  private static long addAmounts(long first, long second) {
    return Math.min(first + second, AssetLedger.MAX_BALANCE + 1);
  }
}
