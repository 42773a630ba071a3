package dev.leasehold.object.exchange;

import dev.leasehold.object.exchange.ReservationChecker.Available;
import dev.leasehold.object.exchange.ReservationChecker.Blocked;
import dev.leasehold.object.exchange.ReservationChecker.Impossible;
import dev.leasehold.object.exchange.ReservationChecker.Status;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.protocol.asset.Move;
import dev.leasehold.protocol.asset.Transfer;
import dev.leasehold.protocol.object.ObjectReply.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks {@code canGive} and {@code canReceive} about one request that {@link ReservationChecker} has
 * admitted. It changes nothing.
 *
 * <p>The answers are those of a serial execution. Each leg sees custody and script state as the
 * request's earlier legs and their hooks leave them, and an answer that another open exchange could
 * change does not count. Until its exchange ends, the legs of all others wait.
 */
final class HookChecker {
  private static final Failure QUARANTINED = Failure.createScriptError("the object is quarantined");

  private final String objectId;
  private final AssetLedger ledger;
  private final ExchangeHost host;
  private final ExchangeMessage.Reserve request;
  private boolean hasRunHook;

  /** Null before the second run of a hook, since most requests have only one. */
  private @Nullable Function<Hook, @Nullable Failure> cpuLimit;

  /** The runs of {@code onGiven} and {@code onReceived} that the next question must see. */
  private final List<ExchangeChange.AddHook> unpreviewedHooks = new ArrayList<>();

  HookChecker(
      String objectId, AssetLedger ledger, ExchangeHost host, ExchangeMessage.Reserve request) {
    this.objectId = objectId;
    this.ledger = ledger;
    this.host = host;
    this.request = request;
  }

  static boolean hasCheckingHook(ExchangeHost host) {
    return host.hasHook(Hook.CAN_GIVE) || host.hasHook(Hook.CAN_RECEIVE);
  }

  /**
   * Returns whether a check of {@code request} would now spend its CPU limit on provisional runs of
   * earlier exchanges' hooks. The first run does not count toward that limit.
   */
  static boolean shouldAwaitPendingHooks(
      ExchangeHost host, ExchangeState state, ExchangeMessage.Reserve request) {
    return state.getPendingHooks().size() > 1
        && changesLedger(request)
        && hasCheckingHook(host)
        && host.canRunScript()
        && state.getLock() == null;
  }

  Status checkRequest(ExchangeState state) {
    int savepoint = ledger.getSavepoint();
    int scriptReadCount = ledger.getScriptReadCount();
    // An exchange can begin in the turn that settled the previous one, before that one's hooks.
    unpreviewedHooks.addAll(state.getPendingHooks());
    Failure failure = checkLegs(Hook.CAN_GIVE);
    if (failure == null) {
      failure = checkLegs(Hook.CAN_RECEIVE);
    }
    host.undoPreviews();
    ledger.rollBack(savepoint);

    // Another exchange can change custody, and through its hooks the script state.
    boolean dependsOnOthers =
        ledger.getScriptReadCount() != scriptReadCount
            || (hasRunHook && (host.hasHook(Hook.ON_GIVEN) || host.hasHook(Hook.ON_RECEIVED)));
    ExchangeId blocker =
        dependsOnOthers
            ? state.findOldestReservation(request.id(), HookChecker::changesLedger)
            : null;
    if (blocker != null) {
      return new Blocked(blocker);
    }
    if (failure != null) {
      return new Impossible(failure);
    }
    ExchangeId exclusiveId = state.getExclusiveId();
    if (exclusiveId == null && !dependsOnOthers) {
      exclusiveId = findOlderWaiter(state);
    }
    return exclusiveId != null && !state.isExclusive(request) && changesLedger(request)
        ? new Blocked(exclusiveId)
        : new Available(dependsOnOthers);
  }

  /**
   * Overlapping shared reservations would otherwise starve a request that needs an exclusive one.
   */
  private @Nullable ExchangeId findOlderWaiter(ExchangeState state) {
    for (ExchangeChange.AddWaiter waiter : state.getBlockedWaiters()) {
      ExchangeMessage.Reserve other = waiter.request();
      if (waiter.isQueued()
          && other.id().isOlderThan(request.id())
          && changesLedger(other)
          // Only its hooks keep it waiting.
          && new ReservationChecker(objectId, ledger, state, host, other).checkRequest()
              instanceof Available) {
        return other.id();
      }
    }
    return null;
  }

  private static boolean changesLedger(ExchangeMessage.Reserve reservation) {
    return !reservation.legs().moves().isEmpty() || !reservation.legs().transfers().isEmpty();
  }

  /** Asks {@code hook} about each of its legs, and applies the leg provisionally. */
  private @Nullable Failure checkLegs(Hook hook) {
    boolean isGiving = hook == Hook.CAN_GIVE;
    Hook settlementHook = isGiving ? Hook.ON_GIVEN : Hook.ON_RECEIVED;
    boolean hasSettlementHook = host.hasHook(settlementHook);
    for (Move move : request.legs().moves()) {
      if (objectId.equals(isGiving ? move.from() : move.to())) {
        Failure failure =
            checkLeg(hook, settlementHook, () -> ExchangeJson.formatLeg(request.id(), move));
        if (failure != null) {
          return failure;
        }
        if (hasSettlementHook) {
          // A receiver learns the item's move count only from the settlement.
          long moveCount = isGiving ? ledger.getItemMoveCount(move.item()) + 1 : 0;
          unpreviewedHooks.add(
              new ExchangeChange.AddHook(
                  settlementHook,
                  ExchangeJson.formatLeg(request.id(), new DecidedMove(move, moveCount)),
                  request.player()));
        }
        if (isGiving) {
          ledger.removeItem(move.item());
        } else {
          ledger.addItem(move.item(), 0);
        }
      }
    }
    for (Transfer transfer : request.legs().transfers()) {
      if (objectId.equals(isGiving ? transfer.from() : transfer.to())) {
        Failure failure =
            checkLeg(hook, settlementHook, () -> ExchangeJson.formatLeg(request.id(), transfer));
        if (failure != null) {
          return failure;
        }
        if (hasSettlementHook) {
          unpreviewedHooks.add(
              new ExchangeChange.AddHook(
                  settlementHook,
                  ExchangeJson.formatLeg(request.id(), transfer),
                  request.player()));
        }
        // A previewed hook may have burnt or minted since the amounts were checked.
        String currency = transfer.currency();
        ledger.adjustBalance(
            currency,
            isGiving
                ? -Math.min(transfer.amount(), ledger.getBalance(currency))
                : Math.min(transfer.amount(), ledger.getBalanceCapacity(currency)));
      }
    }
    return null;
  }

  private @Nullable Failure checkLeg(Hook hook, Hook settlementHook, Supplier<String> formatLeg) {
    // Later checks would read a state that lacks this leg.
    Failure budgetFailure = host.checkHookBudget(settlementHook, request.player());
    if (budgetFailure != null) {
      return Refusals.rejectedByHook(objectId, settlementHook, formatLeg.get(), budgetFailure);
    }
    if (!host.hasHook(hook)) {
      return null;
    }
    String legJson = formatLeg.get();
    Failure failure = host.canRunScript() ? runHooks(hook, legJson) : QUARANTINED;
    return failure == null ? null : Refusals.rejectedByHook(objectId, hook, legJson, failure);
  }

  private @Nullable Failure runHooks(Hook hook, String legJson) {
    for (ExchangeChange.AddHook earlier : unpreviewedHooks) {
      Failure failure = admitHookRun(hook);
      if (failure != null) {
        return failure;
      }
      host.previewHook(earlier.hook(), earlier.legJson(), earlier.player());
    }
    unpreviewedHooks.clear();
    Failure failure = admitHookRun(hook);
    return failure != null ? failure : host.runHook(hook, legJson, request.player());
  }

  /** Returns why no further hook may run, or null. All runs occupy the executor without a break. */
  private @Nullable Failure admitHookRun(Hook checkingHook) {
    if (cpuLimit != null) {
      return cpuLimit.apply(checkingHook);
    }
    cpuLimit = hasRunHook ? host.startHookLimit(request.player()) : null;
    hasRunHook = true;
    return null;
  }
}
