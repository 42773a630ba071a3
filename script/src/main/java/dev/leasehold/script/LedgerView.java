package dev.leasehold.script;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** An object's inventory, holder and balances, as {@code ctx} shows them. */
public interface LedgerView {
  @Nullable String getHolder();

  boolean hasItem(String item);

  int getItemCount();

  /**
   * Lists the unreserved items whose {@link #getItemSequence} is above {@code afterSequence},
   * oldest first.
   */
  List<String> listItems(@Nullable String type, long afterSequence, int limit);

  /** Returns a number that changes when an import renumbers the items. */
  int getCursorKey();

  /** Returns the number that orders {@code item}, which must be held, by its latest arrival. */
  long getItemSequence(String item);

  List<String> listReservedItems();

  long getBalance(String currency);

  long getReservedBalance(String currency);

  /** Returns the largest amount that may be minted. */
  long getBalanceCapacity(String currency);

  /** Applies a mint or burn, already checked, of a step that has succeeded. */
  void adjustBalance(String currency, long difference);
}
