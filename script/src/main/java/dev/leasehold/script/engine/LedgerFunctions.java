package dev.leasehold.script.engine;

import com.oracle.truffle.js.runtime.objects.JSObject;
import dev.leasehold.script.LedgerView;
import dev.leasehold.script.graal.PropertyKey;
import dev.leasehold.script.graal.Realm;
import dev.leasehold.script.graal.Values;
import dev.leasehold.script.replay.StepInput;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds {@code ctx.holder}, {@code ctx.inventory} and {@code ctx.balances}. */
final class LedgerFunctions {
  private static final long DESTROYED_CAPACITY = Long.MAX_VALUE;

  private static final int MAX_CURRENCY_LENGTH = 64;
  private static final Pattern CURSOR_SYNTAX = Pattern.compile("[0-9a-f]{8}([0-9a-f]{1,15})");
  private static final PropertyKey TYPE = new PropertyKey("type");
  private static final PropertyKey AFTER = new PropertyKey("after");
  private static final PropertyKey CURSOR = new PropertyKey("cursor");
  private static final PropertyKey ITEMS = new PropertyKey("items");
  private static final PropertyKey LIMIT = new PropertyKey("limit");
  private static final PropertyKey OBJECT = new PropertyKey("object");

  private LedgerFunctions() {}

  static void define(Realm realm, JSObject context, Supplier<Step> steps) {
    Realm.defineComputed(
        context,
        "holder",
        () -> {
          List<String> holder =
              steps
                  .get()
                  .hostAccess
                  .observeIds(custody -> Stream.ofNullable(custody.getHolder()).toList());
          return Values.fromString(holder.isEmpty() ? null : holder.getFirst());
        },
        null);
    Realm.defineConstant(context, "inventory", createInventory(realm, steps));
    Realm.defineConstant(context, "balances", createBalances(realm, steps));
  }

  static String requireCurrency(Object value) {
    return Values.requireName("currency", value, MAX_CURRENCY_LENGTH);
  }

  /** Returns a refusal whose details name the running object. */
  static RuntimeException createRefusal(Step step, String reason, String message) {
    step.recordRefusal();
    Object details = step.release.realm.createObject();
    Values.setProperty(details, OBJECT, Values.fromString(step.instance.objectId));
    return step.release.failures.createRefusal(reason, message, details);
  }

  private static Object createInventory(Realm realm, Supplier<Step> steps) {
    JSObject inventory = realm.createObject();
    Realm.defineComputed(
        inventory,
        "size",
        () ->
            Values.fromLong(
                steps.get().hostAccess.observeNumber(host -> host.getLedger().getItemCount())),
        null);
    realm.defineFunction(
        inventory,
        "has",
        arguments -> {
          String item = Values.asString(arguments.get(0));
          return item != null
              && steps
                      .get()
                      .hostAccess
                      .observeNumber(host -> host.getLedger().hasItem(item) ? 1 : 0)
                  == 1;
        });
    realm.defineFunction(
        inventory,
        "list",
        arguments -> {
          Object options = Values.requireOptions(arguments.get(0));
          String type = Values.requireOptionalString("type", Values.getProperty(options, TYPE));
          String after = Values.requireOptionalString("after", Values.getProperty(options, AFTER));
          int limit = Values.requireLimit(Values.getProperty(options, LIMIT));
          return createIdArray(realm, listItems(steps.get(), type, after, limit));
        });
    realm.defineFunction(
        inventory,
        "listPage",
        arguments -> listPage(steps.get(), Values.requireOptions(arguments.get(0))));
    realm.defineFunction(
        inventory,
        "listReserved",
        _ ->
            createIdArray(realm, steps.get().hostAccess.observeIds(LedgerView::listReservedItems)));
    realm.shareObject(inventory);
    return inventory;
  }

  private static List<String> listItems(
      Step step, @Nullable String type, @Nullable String after, int limit) {
    if (step.handler.isLegacy) {
      return listForLegacyHandler(step, type, after, limit);
    }
    if (after != null) {
      throw Values.createTypeError(
          "list has no option after; use ctx.inventory.listPage({type, cursor, limit})");
    }
    return step.hostAccess.observeIds(custody -> custody.listItems(type, 0, limit));
  }

  private static Object listPage(Step step, Object options) {
    String type = Values.requireOptionalString("type", Values.getProperty(options, TYPE));
    String cursor = Values.requireOptionalString("cursor", Values.getProperty(options, CURSOR));
    int limit =
        Math.min(Values.requireLimit(Values.getProperty(options, LIMIT)), Integer.MAX_VALUE - 1);
    long afterSequence = cursor == null ? 0 : parseCursor(step, cursor);
    // One more item shows whether another page follows.
    List<String> items =
        step.hostAccess.observeIds(custody -> custody.listItems(type, afterSequence, limit + 1));
    String nextCursor = null;
    if (items.size() > limit) {
      items = items.subList(0, limit);
      nextCursor =
          formatCursor(step, limit == 0 ? afterSequence : observeSequence(step, items.getLast()));
    }
    Object page = step.release.realm.createObject();
    Values.setProperty(page, ITEMS, createIdArray(step.release.realm, items));
    Values.setProperty(page, CURSOR, Values.fromString(nextCursor));
    return page;
  }

  private static long observeSequence(Step step, String item) {
    return step.hostAccess.observeNumber(host -> host.getLedger().getItemSequence(item));
  }

  /** The checksum exposes a cursor whose sequence would mean another position in this inventory. */
  private static String formatCursor(Step step, long sequence) {
    long key = step.hostAccess.observeNumber(host -> host.getLedger().getCursorKey());
    return "%08x%x".formatted(Objects.hash(step.instance.objectId, key, sequence), sequence);
  }

  private static long parseCursor(Step step, String cursor) {
    Matcher matcher = CURSOR_SYNTAX.matcher(cursor);
    if (matcher.matches()) {
      long sequence = Long.parseLong(matcher.group(1), 16);
      if (cursor.equals(formatCursor(step, sequence))) {
        return sequence;
      }
    }
    throw Values.createTypeError(
        "cursor is not from listPage of "
            + step.instance.objectId
            + ", or is older than its import; list from the start again");
  }

  /**
   * A handler that version 0.1.0 suspended has logged these observations, and may pass an item ID
   * as {@code after} until it ends.
   */
  private static List<String> listForLegacyHandler(
      Step step, @Nullable String type, @Nullable String after, int limit) {
    if (step.continuation.pageEnds == null) {
      step.continuation.pageEnds = new HashMap<>(2);
    }
    Map<String, Long> pageEnds = step.continuation.pageEnds;
    List<String> items =
        step.hostAccess.observeIds(
            custody ->
                custody.listItems(
                    type, after == null ? 0 : findLegacySequence(custody, pageEnds, after), limit));
    items.forEach(pageEnds::remove);
    if (!items.isEmpty() && items.size() == limit) {
      pageEnds.put(items.getLast(), observeSequence(step, items.getLast()));
    }
    return items;
  }

  private static long findLegacySequence(
      LedgerView custody, Map<String, Long> pageEnds, String after) {
    Long sequence = pageEnds.get(after);
    if (sequence != null) {
      return sequence;
    } else if (custody.hasItem(after) || custody.listReservedItems().contains(after)) {
      return custody.getItemSequence(after);
    } else if (custody.getItemCount() == 0) {
      return 0;
    }
    throw new IllegalArgumentException(
        "after (" + after + ") is not in the inventory; list from the start again");
  }

  private static Object createIdArray(Realm realm, List<String> ids) {
    Object[] elements = new Object[ids.size()];
    Arrays.setAll(elements, index -> Values.fromString(ids.get(index)));
    return realm.createArray(elements);
  }

  private static Object createBalances(Realm realm, Supplier<Step> steps) {
    JSObject balances = realm.createObject();
    realm.defineFunction(
        balances,
        "get",
        arguments -> Values.fromLong(getBalance(steps.get(), requireCurrency(arguments.get(0)))));
    realm.defineFunction(
        balances,
        "getReserved",
        arguments -> {
          String currency = requireCurrency(arguments.get(0));
          return Values.fromLong(
              steps
                  .get()
                  .hostAccess
                  .observeNumber(host -> host.getLedger().getReservedBalance(currency)));
        });
    realm.defineFunction(
        balances,
        "mint",
        arguments ->
            mintAmount(
                steps.get(), requireCurrency(arguments.get(0)), requireAmount(arguments.get(1))));
    realm.defineFunction(
        balances,
        "burn",
        arguments ->
            burnAmount(
                steps.get(), requireCurrency(arguments.get(0)), requireAmount(arguments.get(1))));
    realm.shareObject(balances);
    return balances;
  }

  private static long requireAmount(Object value) {
    return Values.requireInteger("amount", value, Values.MAX_SAFE_INTEGER);
  }

  private static long getBalance(Step step, String currency) {
    return step.hostAccess.observeNumber(host -> host.getLedger().getBalance(currency))
        + step.hostAccess.getBalanceChange(currency);
  }

  private static Object mintAmount(Step step, String currency, long amount) {
    step.requireWritable("ctx.balances.mint");
    boolean destroysObject =
        step.input instanceof StepInput.Commit && step.getExchange().destroysInitiator;
    // One observation covers both checks, so that the logs of earlier versions replay.
    long capacity =
        step.hostAccess.observeNumber(
            host ->
                destroysObject || host.isDestroyed()
                    ? DESTROYED_CAPACITY
                    : host.getLedger().getBalanceCapacity(currency));
    if (capacity == DESTROYED_CAPACITY) {
      throw Values.createTypeError(
          "Cannot mint "
              + amount
              + " "
              + currency
              + ", because "
              + step.instance.objectId
              + " is destroyed");
    } else if (amount > capacity - step.hostAccess.getBalanceChange(currency)) {
      throw Values.createRangeError(
          "Minting "
              + amount
              + " "
              + currency
              + " would make the balance exceed "
              + Values.MAX_SAFE_INTEGER);
    }
    step.hostAccess.changeBalance(currency, amount);
    return Values.UNDEFINED;
  }

  private static Object burnAmount(Step step, String currency, long amount) {
    step.requireWritable("ctx.balances.burn");
    long balance = getBalance(step, currency);
    if (amount > balance) {
      throw createRefusal(
          step,
          "insufficient_funds",
          "Cannot burn " + amount + " " + currency + "; the balance is " + balance);
    }
    step.hostAccess.changeBalance(currency, -amount);
    return Values.UNDEFINED;
  }
}
