package dev.leasehold.object.audit;

import dev.leasehold.object.audit.AuditReport.Violation;
import dev.leasehold.object.exchange.CutSettlement;
import dev.leasehold.object.exchange.ExchangeAgent;
import dev.leasehold.object.exchange.PreparedCall;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.protocol.asset.ObjectLeg;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that inventories and items agree over a whole world, and adds up its currencies. Add every
 * object of one consistent cut, in any order, then call {@link #createReport} once. Memory follows
 * the number of objects, not their state.
 */
public final class AssetAudit {
  public static final int MAX_LISTED_VIOLATION_COUNT = 1_000;

  private record Position(int item, int holder, long moveCount) {}

  private final IdTable ids = new IdTable();
  private final BitSet existingObjects = new BitSet();

  /** Where each item says that it is. */
  private final ItemPositions itemPositions = new ItemPositions();

  /** Where inventories say that each item is. */
  private final ItemPositions listedPositions = new ItemPositions();

  /** The items of {@link #listedPositions}, in each holder's order. */
  private final IntArrayList listedItems = new IntArrayList();

  private final Map<String, ExchangeAgent> openAgents = new LinkedHashMap<>();
  private final Map<String, PreparedCall> decidedCalls = new HashMap<>();
  private final Map<String, ObjectLeg.Restoration> decidedRestorations = new HashMap<>();
  private final Map<String, BigInteger> totals = new TreeMap<>();
  private final List<Violation> violations = new ArrayList<>();
  private long violationCount;

  /**
   * Adds one object, and returns its index in {@link #getIds}. A destroyed one matters too, because
   * its destruction may be unsettled.
   */
  public int addObject(String objectId, boolean exists, ExchangeAgent agent) {
    int index = ids.addId(objectId);
    AssetLedger ledger = agent.getLedger();
    if (exists) {
      addExistingObject(index, ledger);
    }
    if (agent.hasOpenWork()) {
      openAgents.put(objectId, agent);
    } else {
      addHoldings(index, ledger);
    }
    return index;
  }

  /** Settles the open exchanges in the added agents, and checks the result. */
  public AuditReport createReport() {
    int openExchangeCount = settleOpenExchanges();
    listedItems.forEach(this::checkListedItem);
    long itemCount = 0;
    for (int item = IdTable.NONE + 1; item < ids.getEndIndex(); item++) {
      if (itemPositions.containsItem(item)) {
        itemCount++;
        checkHeldItem(item);
      }
    }
    checkCycles();
    return new AuditReport(
        violationCount == 0,
        existingObjects.cardinality(),
        itemCount,
        openExchangeCount,
        totals,
        violationCount,
        violations);
  }

  /** Returns the table of the objects' indexes. */
  public IdTable getIds() {
    return ids;
  }

  /**
   * Returns the held items, those of each holder oldest first. Valid after {@link #createReport}.
   */
  public IntList getListedItems() {
    return listedItems;
  }

  /**
   * Returns the holder that {@code item} has after settlement, or {@link IdTable#NONE}. Valid after
   * {@link #createReport}.
   */
  public int getHolder(int item) {
    return itemPositions.getHolder(item);
  }

  /** Gives {@code ledger} the result of {@link #getHolder}, if there is one. */
  public void updateHolder(int item, AssetLedger ledger) {
    if (itemPositions.containsItem(item)) {
      ledger.setInitialHolder(ids.getId(getHolder(item)), itemPositions.getMoveCount(item));
    }
  }

  /** Returns whether the object exists after settlement. Valid after {@link #createReport}. */
  public boolean containsObject(int index) {
    return existingObjects.get(index);
  }

  /**
   * Returns the decided call that the object's log has yet to apply, or null. Valid after {@link
   * #createReport}.
   */
  public @Nullable PreparedCall findDecidedCall(String objectId) {
    return decidedCalls.get(objectId);
  }

  /** Like {@link #findDecidedCall}. */
  public ObjectLeg.@Nullable Restoration findDecidedRestoration(String objectId) {
    return decidedRestorations.get(objectId);
  }

  private void addExistingObject(int index, AssetLedger ledger) {
    existingObjects.set(index);
    String holder = ledger.getHolder();
    if (holder != null) {
      itemPositions.setPosition(index, ids.addId(holder), ledger.getMoveCount());
    }
  }

  private int settleOpenExchanges() {
    Map<String, Position> arrivingItems = new LinkedHashMap<>();
    List<Position> movedItems = new ArrayList<>();
    int exchangeCount =
        CutSettlement.settleExchanges(
            openAgents,
            new CutSettlement.Listener() {
              @Override
              public void onItemMoved(String item, String holder, long moveCount) {
                movedItems.add(new Position(ids.addId(item), ids.addId(holder), moveCount));
              }

              @Override
              public void onItemArriving(String item, String holder, long moveCount) {
                Position position = new Position(ids.addId(item), ids.addId(holder), moveCount);
                if (itemPositions.hasPosition(position.item(), position.holder(), moveCount)) {
                  arrivingItems.put(item, position);
                }
              }

              @Override
              public void onCallDecided(String objectId, PreparedCall call) {
                decidedCalls.put(objectId, call);
              }

              @Override
              public void onRestorationDecided(ObjectLeg.Restoration leg) {
                decidedRestorations.put(leg.item(), leg);
              }

              @Override
              public void onExistenceChanged(String objectId, boolean exists) {
                int index = ids.addId(objectId);
                if (exists) {
                  addExistingObject(
                      index, Objects.requireNonNull(openAgents.get(objectId)).getLedger());
                } else {
                  existingObjects.clear(index);
                  itemPositions.setPosition(index, IdTable.NONE, 0);
                }
              }
            });
    for (Position moved : movedItems) {
      if (itemPositions.containsItem(moved.item())
          && moved.moveCount() > itemPositions.getMoveCount(moved.item())) {
        itemPositions.setPosition(moved.item(), moved.holder(), moved.moveCount());
      }
    }
    openAgents.forEach((objectId, agent) -> addHoldings(ids.addId(objectId), agent.getLedger()));
    for (Position arriving : arrivingItems.values()) {
      tryListItem(arriving.item(), arriving.holder(), arriving.moveCount());
    }
    return exchangeCount;
  }

  /** Returns false if an inventory already lists {@code item}. */
  private boolean tryListItem(int item, int holder, long moveCount) {
    if (listedPositions.containsItem(item)) {
      return false;
    }
    listedPositions.setPosition(item, holder, moveCount);
    listedItems.add(item);
    return true;
  }

  private void addHoldings(int holder, AssetLedger ledger) {
    for (String itemId : ledger.listItems(null, 0, Integer.MAX_VALUE)) {
      int item = ids.addId(itemId);
      if (!tryListItem(item, holder, ledger.getItemMoveCount(itemId))) {
        addViolation(
            "duplicate_item",
            itemId,
            "is in the inventories of both %s and %s"
                .formatted(ids.getId(listedPositions.getHolder(item)), ids.getId(holder)));
      }
    }
    ledger
        .getBalances()
        .forEach(
            (currency, amount) -> {
              totals.merge(currency, BigInteger.valueOf(amount), BigInteger::add);
              if (amount < 0 || amount > AssetLedger.MAX_BALANCE) {
                addViolation(
                    "invalid_balance", ids.getId(holder), "has " + amount + " " + currency);
              }
            });
  }

  private void checkListedItem(int item) {
    int holder = listedPositions.getHolder(item);
    long moveCount = listedPositions.getMoveCount(item);
    if (itemPositions.hasPosition(item, holder, moveCount)) {
      return;
    }
    String itemId = ids.getId(item);
    String prefix = "is in the inventory of " + ids.getId(holder);
    if (!existingObjects.get(item)) {
      addViolation("missing_item", itemId, prefix + ", but does not exist");
    } else if (!itemPositions.containsItem(item)) {
      addViolation("wrong_holder", itemId, prefix + ", but has no holder");
    } else {
      addViolation(
          "wrong_holder",
          itemId,
          "%s after move %s, but names %s as its holder after move %s"
              .formatted(
                  prefix, moveCount, ids.getId(getHolder(item)), itemPositions.getMoveCount(item)));
    }
  }

  private void checkHeldItem(int item) {
    boolean hasHolder = existingObjects.get(getHolder(item));
    if (!hasHolder || !listedPositions.containsItem(item)) {
      addViolation(
          hasHolder ? "lost_item" : "missing_holder",
          ids.getId(item),
          "names %s as its holder, %s"
              .formatted(
                  ids.getId(getHolder(item)),
                  hasHolder ? "but is in no inventory" : "which does not exist"));
    }
  }

  private void checkCycles() {
    int[] firstVisitors = new int[ids.getEndIndex()];
    for (int start = IdTable.NONE + 1; start < firstVisitors.length; start++) {
      for (int node = start; itemPositions.containsItem(node); node = getHolder(node)) {
        if (firstVisitors[node] != IdTable.NONE) {
          if (firstVisitors[node] == start) {
            addViolation("containment_cycle", ids.getId(node), "contains itself");
          }
          break;
        }
        firstVisitors[node] = start;
      }
    }
  }

  /** {@code predicate} continues a sentence that begins with {@code objectId}. */
  public void addViolation(String kind, String objectId, String predicate) {
    if (violationCount++ < MAX_LISTED_VIOLATION_COUNT) {
      violations.add(new Violation(kind, objectId, objectId + " " + predicate));
    }
  }
}
