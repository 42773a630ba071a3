package dev.leasehold.object.inventory;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.leasehold.object.inventory.LedgerChange.AddMoveRecord;
import dev.leasehold.object.inventory.LedgerChange.PutItem;
import dev.leasehold.object.inventory.LedgerChange.RemoveItem;
import dev.leasehold.object.inventory.LedgerChange.SetBalance;
import dev.leasehold.object.inventory.LedgerChange.SetHolder;
import dev.leasehold.protocol.asset.MoveRecord;
import dev.leasehold.protocol.codec.ByteReader;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.script.LedgerView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * One object's inventory, balances and holder, with the delta and the undo log of the current turn
 * record.
 *
 * <p>Which items and amounts are reserved is not stored here. The owner of the reservations derives
 * it when it loads them.
 */
public final class AssetLedger implements LedgerView {
  /** JavaScript's {@code Number.MAX_SAFE_INTEGER}. */
  public static final long MAX_BALANCE = (1L << 53) - 1;

  public static final int MAX_CURRENCY_LENGTH = 64;
  public static final int MAX_ITEM_COUNT = 1_000_000;
  public static final int MAX_MOVE_RECORD_COUNT = 20;

  private static final int ESTIMATED_ENTRY_BYTES = 32;

  /** {@code timeMillis} is the initiator's wall-clock time at the decision. */
  public record Destruction(String exchangeId, long timeMillis) {}

  private record UnwrittenChange(LedgerChange change, @Nullable LedgerChange inverse) {}

  // Collections are null until they are needed, because most objects hold nothing.
  private @Nullable Inventory inventory;
  private boolean awaitsImportedItems;
  private @Nullable Set<String> reservedItems;
  private @Nullable Balances balances;
  private @Nullable List<UnwrittenChange> unwrittenChanges;
  private @Nullable NavigableMap<Long, MoveRecord> moveRecords;
  private @Nullable String holder;
  private @Nullable Destruction destruction;

  // The sizes of inventory and balances, which every turn reads. Each saves two cache misses.
  private int heldItemCount;
  private int currencyCount;

  private long moveCount;
  private long lastSequence;
  private long snapshotSequence;
  private int scriptReadCount;
  private int cursorKey;

  /**
   * Returns whether {@code currency} has 1 to {@link #MAX_CURRENCY_LENGTH} characters and survives
   * encoding as UTF-8.
   */
  public static boolean isValidCurrency(String currency) {
    return !currency.isEmpty()
        && currency.length() <= MAX_CURRENCY_LENGTH
        && currency.equals(new String(currency.getBytes(UTF_8), UTF_8));
  }

  @Override
  public @Nullable String getHolder() {
    return holder;
  }

  /** Returns this object for one access by a script. */
  public LedgerView getScriptView() {
    scriptReadCount++;
    return this;
  }

  /** Returns a number that changes with every {@link #getScriptView}. */
  public int getScriptReadCount() {
    return scriptReadCount;
  }

  public long getMoveCount() {
    return moveCount;
  }

  /** Returns this object's latest moves between holders, oldest first. */
  public List<MoveRecord> getMoveRecords() {
    return moveRecords == null ? List.of() : List.copyOf(moveRecords.values());
  }

  /** Sets the holder of an object that is being created or imported. */
  public void setInitialHolder(String initialHolder, long initialMoveCount) {
    recordChange(new SetHolder(initialHolder, initialMoveCount), new SetHolder(holder, moveCount));
  }

  /** Anticipates moves whose records have not arrived. This cannot be undone. */
  public void advanceHolder(String latestHolder, long latestMoveCount) {
    if (latestMoveCount > moveCount) {
      recordChange(new SetHolder(latestHolder, latestMoveCount), null);
    }
  }

  public void clearHolder() {
    recordChange(new SetHolder(null, 0), new SetHolder(holder, moveCount));
  }

  /** Undoes a provisional {@code init}, which can have changed nothing else here. */
  public void clearHolderAndBalances() {
    clearHolder();
    getBalances().forEach((currency, amount) -> adjustBalance(currency, -amount));
  }

  /**
   * Records a move of this object, which cannot be undone. Moves by different initiators may arrive
   * out of order.
   */
  public void recordMove(MoveRecord move) {
    recordChange(new AddMoveRecord(move), null);
  }

  /** Returns 0 if this object has no record of a move. */
  public long getLastMoveTimeMillis() {
    return moveRecords == null ? 0 : moveRecords.lastEntry().getValue().timeMillis();
  }

  /** Returns null unless this object is a destroyed item. Version 0.4.0 did not record it. */
  public @Nullable Destruction getDestruction() {
    return destruction;
  }

  /** This cannot be undone. */
  public void setDestruction(@Nullable Destruction newDestruction) {
    recordChange(new LedgerChange.SetDestruction(newDestruction), null);
  }

  /** Returns whether {@code item} is held and not reserved. */
  @Override
  public boolean hasItem(String item) {
    return holdsItem(item) && !isReserved(item);
  }

  /** Returns whether {@code item} is held, reserved or not. */
  public boolean holdsItem(String item) {
    return findEntry(item) != null;
  }

  public boolean isReserved(String item) {
    return reservedItems != null && reservedItems.contains(item);
  }

  /** Returns the number of items that are not reserved. */
  @Override
  public int getItemCount() {
    return heldItemCount - (reservedItems == null ? 0 : reservedItems.size());
  }

  /** Returns the move count with which {@code item}, which must be held, arrived here. */
  public long getItemMoveCount(String item) {
    return getEntry(item).moveCount();
  }

  @Override
  public List<String> listItems(@Nullable String type, long afterSequence, int limit) {
    List<String> items = new ArrayList<>();
    if (inventory != null) {
      for (PutItem entry : inventory.getEntriesAfter(afterSequence, type)) {
        if (items.size() >= limit) {
          break;
        }
        if (!isReserved(entry.item())) {
          items.add(entry.item());
        }
      }
    }
    return items;
  }

  @Override
  public int getCursorKey() {
    return cursorKey;
  }

  public void setCursorKey(int key) {
    recordChange(new LedgerChange.SetCursorKey(key), new LedgerChange.SetCursorKey(cursorKey));
  }

  @Override
  public long getItemSequence(String item) {
    return getEntry(item).sequence();
  }

  /** Lists the reserved items, oldest first. */
  @Override
  public List<String> listReservedItems() {
    if (reservedItems == null) {
      return List.of();
    }
    List<String> items = new ArrayList<>(reservedItems);
    items.sort(Comparator.comparingLong(item -> getEntry(item).sequence()));
    return items;
  }

  public void addItem(String item, long itemMoveCount) {
    PutItem previous = findEntry(item);
    recordChange(
        new PutItem(item, lastSequence + 1, itemMoveCount),
        previous == null ? new RemoveItem(item, lastSequence + 1) : previous);
  }

  public void removeItem(String item) {
    PutItem entry = getEntry(item);
    recordChange(new RemoveItem(item, entry.sequence()), entry);
  }

  public void setReserved(String item, boolean isReserved) {
    if (reservedItems == null) {
      reservedItems = new HashSet<>(2);
    }
    if (isReserved) {
      reservedItems.add(item);
    } else if (reservedItems.remove(item) && reservedItems.isEmpty()) {
      reservedItems = null;
    }
  }

  /** Returns the amount that is not reserved. */
  @Override
  public long getBalance(String currency) {
    return findBalance(currency).getAvailable();
  }

  @Override
  public long getReservedBalance(String currency) {
    return findBalance(currency).reserved();
  }

  /** Returns the amount that this object has agreed to receive in unsettled exchanges. */
  public long getIncomingBalance(String currency) {
    return findBalance(currency).incoming();
  }

  /** Returns how much more this object can mint or agree to receive. */
  @Override
  public long getBalanceCapacity(String currency) {
    Balances.Balance balance = findBalance(currency);
    return MAX_BALANCE - balance.total() - balance.incoming();
  }

  public int getCurrencyCount() {
    return currencyCount;
  }

  /** Returns the positive amounts that are not reserved, sorted by currency. */
  public Map<String, Long> getBalances() {
    return collectAmounts(Balances.Balance::getAvailable);
  }

  /** Returns the positive reserved amounts, sorted by currency. */
  public Map<String, Long> getReservedBalances() {
    return collectAmounts(Balances.Balance::reserved);
  }

  /** Adds {@code difference}, which the caller has checked against the balance and its capacity. */
  @Override
  public void adjustBalance(String currency, long difference) {
    long available = getBalance(currency);
    if (-difference > available || difference > getBalanceCapacity(currency)) {
      throw new IllegalStateException(
          "difference (%d) takes the balance of %s (%d) out of range"
              .formatted(difference, currency, available));
    }
    if (difference != 0) {
      long total = available + getReservedBalance(currency);
      recordChange(new SetBalance(currency, total + difference), new SetBalance(currency, total));
    }
  }

  public void adjustReservedBalance(
      String currency, long reservedDifference, long incomingDifference) {
    getOrCreateBalances().adjustReservations(currency, reservedDifference, incomingDifference);
    updateCounts();
  }

  /** Records that an import will add items. This is not saved, because the header has it. */
  public void expectImportedItems() {
    awaitsImportedItems = true;
  }

  public boolean awaitsImportedItems() {
    return awaitsImportedItems;
  }

  /**
   * Returns whether this object has no item and no balance, reserved and imported ones included.
   */
  public boolean holdsNothing() {
    return !awaitsImportedItems
        && (inventory == null || inventory.size() == 0)
        && collectAmounts(Balances.Balance::total).isEmpty();
  }

  /** Returns a position for {@link #rollBack}. It is valid until {@link #writeChanges}. */
  public int getSavepoint() {
    return unwrittenChanges == null ? 0 : unwrittenChanges.size();
  }

  /** Undoes the changes made since {@code savepoint}. */
  public void rollBack(int savepoint) {
    while (unwrittenChanges != null && unwrittenChanges.size() > savepoint) {
      UnwrittenChange undone = unwrittenChanges.removeLast();
      applyChange(requireNonNull(undone.inverse(), "The change has no inverse"));
      if (undone.change() instanceof PutItem entry) {
        lastSequence = entry.sequence() - 1;
      }
    }
  }

  public boolean hasChanges() {
    return getSavepoint() > 0;
  }

  /** Returns whether the unwritten changes include one of the inventory or a balance. */
  public boolean hasAssetChanges() {
    for (int index = 0; index < getSavepoint(); index++) {
      LedgerChange change = requireNonNull(unwrittenChanges).get(index).change();
      if (change instanceof PutItem
          || change instanceof RemoveItem
          || change instanceof SetBalance) {
        return true;
      }
    }
    return false;
  }

  /** Writes the changes since the last call, and discards the undo log. */
  public void writeChanges(ByteWriter output) {
    output.writeInt(getSavepoint());
    if (unwrittenChanges != null) {
      for (UnwrittenChange unwritten : unwrittenChanges) {
        LedgerChange.CODEC.write(output, unwritten.change());
      }
      unwrittenChanges = null;
    }
  }

  /** Applies what one call of {@link #writeChanges} wrote. */
  public void loadChanges(ByteReader input) {
    for (int remaining = input.readInt(); remaining > 0; remaining--) {
      applyChange(LedgerChange.CODEC.read(input));
    }
  }

  /** Restates everything but the inventory in the unwritten changes. */
  public void beginSnapshot() {
    snapshotSequence = 0;
    if (cursorKey != 0) {
      appendChange(new LedgerChange.SetCursorKey(cursorKey), null);
    }
    if (lastSequence > 0) {
      appendChange(new LedgerChange.SetLastSequence(lastSequence), null);
    }
    if (holder != null) {
      appendChange(new SetHolder(holder, moveCount), null);
    }
    if (destruction != null) {
      appendChange(new LedgerChange.SetDestruction(destruction), null);
    }
    if (moveRecords != null) {
      moveRecords.values().forEach(move -> appendChange(new AddMoveRecord(move), null));
    }
    if (balances != null) {
      balances.forEach(
          (currency, balance) -> appendChange(new SetBalance(currency, balance.total()), null));
    }
  }

  /**
   * Restates about {@code maxBytes} more of the inventory, and returns whether the snapshot is
   * complete.
   */
  public boolean continueSnapshot(int maxBytes) {
    if (inventory == null) {
      return true;
    }
    int remainingCount = Math.max(1, maxBytes / ESTIMATED_ENTRY_BYTES);
    boolean fitsInOneChunk = inventory.size() <= remainingCount;
    for (PutItem entry :
        fitsInOneChunk
            ? inventory.getEntries()
            : inventory.getEntriesAfter(snapshotSequence, null)) {
      if (remainingCount-- == 0) {
        return false;
      }
      appendChange(entry, null);
      snapshotSequence = Math.max(snapshotSequence, entry.sequence());
    }
    return true;
  }

  private void recordChange(LedgerChange change, @Nullable LedgerChange inverse) {
    appendChange(change, inverse);
    applyChange(change);
  }

  private void appendChange(LedgerChange change, @Nullable LedgerChange inverse) {
    if (unwrittenChanges == null) {
      unwrittenChanges = new ArrayList<>(4);
    }
    unwrittenChanges.add(new UnwrittenChange(change, inverse));
  }

  private void applyChange(LedgerChange change) {
    switch (change) {
      case PutItem entry -> {
        if (inventory == null) {
          inventory = new Inventory();
        }
        inventory.putEntry(entry);
        lastSequence = Math.max(lastSequence, entry.sequence());
      }
      case LedgerChange.SetLastSequence(long sequence) ->
          lastSequence = Math.max(lastSequence, sequence);
      case LedgerChange.AddRemovals removals ->
          lastSequence =
              Math.max(
                  lastSequence,
                  removals.sequences().values().stream()
                      .reduce(removals.maxForgottenSequence(), Math::max));
      case LedgerChange.SetDestruction update -> destruction = update.destruction();
      case LedgerChange.SetCursorKey(int key) -> cursorKey = key;
      case RemoveItem(String item, long sequence) -> {
        lastSequence = Math.max(lastSequence, sequence);
        // The item is absent if it left before the snapshot reached it.
        if (inventory != null) {
          inventory.removeEntry(item);
        }
      }
      case SetBalance(String currency, long total) ->
          getOrCreateBalances().setTotal(currency, total);
      case SetHolder update -> {
        holder = update.holder();
        moveCount = update.moveCount();
      }
      case AddMoveRecord(MoveRecord move) -> applyMove(move);
    }
    updateCounts();
  }

  private void updateCounts() {
    heldItemCount = inventory == null ? 0 : inventory.size();
    currencyCount = balances == null ? 0 : balances.getCurrencyCount();
  }

  private void applyMove(MoveRecord move) {
    if (move.moveCount() > moveCount) {
      holder = move.to();
      moveCount = move.moveCount();
    }
    if (moveRecords == null) {
      moveRecords = new TreeMap<>();
    }
    moveRecords.put(move.moveCount(), move);
    if (moveRecords.size() > MAX_MOVE_RECORD_COUNT) {
      moveRecords.pollFirstEntry();
    }
  }

  private @Nullable PutItem findEntry(String item) {
    return inventory == null ? null : inventory.getEntry(item);
  }

  private PutItem getEntry(String item) {
    PutItem entry = findEntry(item);
    if (entry == null) {
      throw new IllegalStateException("item (" + item + ") is not in the inventory");
    }
    return entry;
  }

  private Balances.Balance findBalance(String currency) {
    return balances == null ? Balances.Balance.ZERO : balances.getBalance(currency);
  }

  private Balances getOrCreateBalances() {
    if (balances == null) {
      balances = new Balances();
    }
    return balances;
  }

  private Map<String, Long> collectAmounts(ToLongFunction<Balances.Balance> amountReader) {
    return balances == null ? new LinkedHashMap<>() : balances.collectAmounts(amountReader);
  }
}
