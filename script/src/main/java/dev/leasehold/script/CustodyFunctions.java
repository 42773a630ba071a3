package dev.leasehold.script;

import com.oracle.truffle.js.runtime.objects.JSObject;
import dev.leasehold.script.js.PropertyKey;
import dev.leasehold.script.js.Realm;
import dev.leasehold.script.js.Values;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Builds {@code ctx.holder}, {@code ctx.inventory} and {@code ctx.balances}. */
final class CustodyFunctions {
  private static final int MAX_CURRENCY_LENGTH = 64;
  private static final PropertyKey TYPE = new PropertyKey("type");
  private static final PropertyKey AFTER = new PropertyKey("after");
  private static final PropertyKey LIMIT = new PropertyKey("limit");
  private static final PropertyKey OBJECT = new PropertyKey("object");

  private CustodyFunctions() {}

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
                steps.get().hostAccess.observeNumber(host -> host.getCustody().getItemCount())),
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
                      .observeNumber(host -> host.getCustody().hasItem(item) ? 1 : 0)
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
          return createIdArray(realm, listPage(steps.get(), type, after, limit));
        });
    realm.defineFunction(
        inventory,
        "listReserved",
        _ ->
            createIdArray(
                realm, steps.get().hostAccess.observeIds(CustodyView::listReservedItems)));
    realm.shareObject(inventory);
    return inventory;
  }

  /**
   * Records the position of a full page's last item, which may leave and return before the next
   * page.
   */
  private static List<String> listPage(
      Step step, @Nullable String type, @Nullable String after, int limit) {
    Map<String, Long> pageEnds = step.continuation.pageEnds;
    Invocation invocation = step.handler.invocation;
    PageRequest request =
        new PageRequest(
            type,
            after,
            pageEnds == null ? null : pageEnds.get(after),
            limit,
            invocation.caller(),
            invocation.name());
    List<String> items = step.hostAccess.observeIds(custody -> custody.listPage(request));
    if (pageEnds != null) {
      items.forEach(pageEnds::remove);
    }
    if (!items.isEmpty() && items.size() == limit) {
      if (pageEnds == null) {
        pageEnds = new HashMap<>(2);
        step.continuation.pageEnds = pageEnds;
      }
      pageEnds.put(
          items.getLast(),
          step.hostAccess.observeNumber(
              host -> host.getCustody().getItemSequence(items.getLast())));
    }
    return items;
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
                  .observeNumber(host -> host.getCustody().getReservedBalance(currency)));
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
    return step.hostAccess.observeNumber(host -> host.getCustody().getBalance(currency))
        + step.hostAccess.getBalanceChange(currency);
  }

  private static Object mintAmount(Step step, String currency, long amount) {
    step.requireWritable("ctx.balances.mint");
    long capacity =
        step.hostAccess.observeNumber(host -> host.getCustody().getBalanceCapacity(currency));
    if (amount > capacity - step.hostAccess.getBalanceChange(currency)) {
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
