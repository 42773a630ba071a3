package dev.leasehold.object.inventory;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import java.util.function.ToLongFunction;

/** One object's amounts by currency. A currency whose amounts are all 0 has no entry. */
final class Balances {
  /**
   * Invariant: {@code reserved <= total} and {@code total + incoming <= AssetLedger.MAX_BALANCE}.
   */
  record Balance(long total, long reserved, long incoming) {
    static final Balance ZERO = new Balance(0, 0, 0);

    long getAvailable() {
      return total - reserved;
    }
  }

  private final Map<String, Balance> balancesByCurrency = new TreeMap<>();

  Balance getBalance(String currency) {
    return balancesByCurrency.getOrDefault(currency, Balance.ZERO);
  }

  int getCurrencyCount() {
    return balancesByCurrency.size();
  }

  void setTotal(String currency, long total) {
    Balance balance = getBalance(currency);
    putBalance(currency, new Balance(total, balance.reserved(), balance.incoming()));
  }

  void adjustReservations(String currency, long reservedDifference, long incomingDifference) {
    Balance balance = getBalance(currency);
    putBalance(
        currency,
        new Balance(
            balance.total(),
            balance.reserved() + reservedDifference,
            balance.incoming() + incomingDifference));
  }

  void forEach(BiConsumer<String, Balance> action) {
    balancesByCurrency.forEach(action);
  }

  /** Returns the amounts other than 0, sorted by currency. */
  Map<String, Long> collectAmounts(ToLongFunction<Balance> amountReader) {
    Map<String, Long> amounts = new LinkedHashMap<>();
    forEach((currency, balance) -> amounts.put(currency, amountReader.applyAsLong(balance)));
    amounts.values().removeIf(amount -> amount == 0);
    return amounts;
  }

  private void putBalance(String currency, Balance balance) {
    balancesByCurrency.compute(currency, (_, _) -> balance.equals(Balance.ZERO) ? null : balance);
  }
}
