package dev.leasehold.object.exchange;

import static dev.leasehold.object.exchange.ExchangeJson.formatString;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.asset.ObjectLeg;
import dev.leasehold.protocol.object.ObjectReply.Failure;

/**
 * The refusals that the runtime gives. In each, {@code details.object} names the object that caused
 * it.
 */
final class Refusals {
  private Refusals() {}

  static Failure notHolder(String objectId, String item) {
    return createRefusal(
        "not_holder", objectId + " does not hold " + item, objectId, formatItemField(item));
  }

  static Failure insufficientFunds(String objectId, String currency, long amount, long balance) {
    return createRefusal(
        "insufficient_funds",
        objectId + " has " + balance + " " + currency + " and must give " + amount,
        objectId,
        formatCurrencyField(currency) + ",\"amount\":" + amount + ",\"balance\":" + balance);
  }

  /**
   * A hook's own {@code refuse(reason)} is passed on. Returning false, or an error, becomes {@code
   * rejected}.
   */
  static Failure rejectedByHook(String objectId, Hook hook, String legJson, Failure cause) {
    if (cause.code() == ErrorCode.REFUSED && !cause.equals(ExchangeHost.HOOK_RETURNED_FALSE)) {
      return cause;
    }
    return createRefusal(
        "rejected",
        hook.getScriptName() + " of " + objectId + " rejected the exchange: " + cause.message(),
        objectId,
        ",\"hook\":\"" + hook.getScriptName() + "\",\"leg\":" + legJson);
  }

  /** A call's own {@code refuse(reason)} is passed on. Any other failure names the leg. */
  static Failure failedCall(ObjectLeg.Call call, Failure cause) {
    return cause.code() == ErrorCode.REFUSED
        ? cause
        : new Failure(
            cause.code(),
            call.describe() + " failed: " + cause.message(),
            cause.reason(),
            cause.details());
  }

  static Failure unreadableLog(String objectId) {
    return createRefusal(
        "rejected", objectId + " is quarantined, and its log cannot be read", objectId, "");
  }

  static Failure inventoryFull(String objectId) {
    return createRefusal(
        "rejected",
        objectId + " would hold more than " + AssetLedger.MAX_ITEM_COUNT + " items",
        objectId,
        "");
  }

  static Failure balanceOverflow(String objectId, String currency) {
    return createRefusal(
        "invalid_move",
        objectId + " would have more than " + AssetLedger.MAX_BALANCE + " " + currency,
        objectId,
        formatCurrencyField(currency));
  }

  static Failure containmentCycle(String item) {
    return createRefusal(
        "containment_cycle", item + " would contain itself", item, formatItemField(item));
  }

  static Failure invalidMove(String objectId, String message) {
    return createRefusal("invalid_move", message, objectId, "");
  }

  static Failure noSuchObject(String objectId) {
    return createRefusal("no_such_object", objectId + " does not exist", objectId, "");
  }

  static Failure alreadyExists(String objectId) {
    return createRefusal("already_exists", objectId + " exists or was destroyed", objectId, "");
  }

  static Failure notEmpty(String objectId) {
    return createRefusal(
        "not_empty",
        objectId
            + " cannot be destroyed while it holds items or currency, or an unfinished import has items for it",
        objectId,
        "");
  }

  static Failure busyForRestore(String objectId) {
    return createRefusal("busy", objectId + " has open handlers or exchanges", objectId, "");
  }

  static Failure busy(String objectId) {
    return createRefusal(
        "busy",
        objectId + " cannot be destroyed while it has other open handlers or exchanges",
        objectId,
        "");
  }

  static Failure creationUndecided(String objectId) {
    return createRefusal("busy", "An undecided exchange is creating " + objectId, objectId, "");
  }

  static Failure versionChanged(String item, long objectVersion) {
    return createRefusal(
        "version_changed",
        item + " is not as it was at version " + objectVersion,
        item,
        formatItemField(item));
  }

  private static String formatItemField(String item) {
    return ",\"item\":" + formatString(item);
  }

  private static String formatCurrencyField(String currency) {
    return ",\"currency\":" + formatString(currency);
  }

  private static Failure createRefusal(
      String reason, String message, String objectId, String otherFields) {
    return new Failure(
        ErrorCode.REFUSED,
        message,
        reason,
        ("{\"object\":" + formatString(objectId) + otherFields + "}").getBytes(UTF_8));
  }
}
