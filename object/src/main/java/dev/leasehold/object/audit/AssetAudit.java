package dev.leasehold.object.audit;

import dev.leasehold.object.audit.AuditReport.Violation;
import dev.leasehold.object.exchange.CutSettlement;
import dev.leasehold.object.exchange.ExchangeAgent;
import dev.leasehold.object.exchange.PreparedCall;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.protocol.asset.ObjectLeg;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that inventories and items agree over a whole world, and adds up its currencies. Add every
 * object of one consistent cut, in any order, then call {@link #createReport} once. Memory follows
 * the number of objects, not their state.
 */
public final class AssetAudit {
  public static final int MAX_LISTED_VIOLATION_COUNT = 1_000;

  private record Position(String holder, long moveCount) {}

  private final Set<String> existingObjects = new HashSet<>();

  /** Where each item says that it is. */
  private final Map<String, Position> itemPositions = new LinkedHashMap<>();

  /** Where inventories say that each item is, in each holder's order. */
  private final Map<String, Position> listedPositions = new LinkedHashMap<>();

  private final Map<String, ExchangeAgent> openAgents = new LinkedHashMap<>();
  private final Map<String, PreparedCall> decidedCalls = new HashMap<>();
  private final Map<String, ObjectLeg.Restoration> decidedRestorations = new HashMap<>();
  private final Map<String, BigInteger> totals = new TreeMap<>();
  private final List<Violation> violations = new ArrayList<>();
  private long violationCount;

  /** Adds one object. A destroyed one matters too, because its destruction may be unsettled. */
  public void addObject(String objectId, boolean exists, ExchangeAgent agent) {
    AssetLedger ledger = agent.getLedger();
    if (exists) {
      addExistingObject(objectId, ledger);
    }
    if (agent.hasOpenWork()) {
      openAgents.put(objectId, agent);
    } else {
      addHoldings(objectId, ledger);
    }
  }

  /** Settles the open exchanges in the added agents, and checks the result. */
  public AuditReport createReport() {
    int openExchangeCount = settleOpenExchanges();
    listedPositions.forEach(this::checkListedItem);
    itemPositions.forEach(
        (item, position) -> {
          if (!existingObjects.contains(position.holder())) {
            addViolation(
                "missing_holder",
                item,
                "names " + position.holder() + " as its holder, which does not exist");
          } else if (!listedPositions.containsKey(item)) {
            addViolation(
                "lost_item",
                item,
                "names " + position.holder() + " as its holder, but is in no inventory");
          }
        });
    checkCycles();
    return new AuditReport(
        violationCount == 0,
        existingObjects.size(),
        itemPositions.size(),
        openExchangeCount,
        totals,
        violationCount,
        violations);
  }

  /**
   * Returns the held items, those of each holder oldest first. Valid after {@link #createReport}.
   */
  public Set<String> getListedItems() {
    return listedPositions.keySet();
  }

  /**
   * Gives {@code custody} the holder that {@code item} has after settlement. Valid after {@link
   * #createReport}.
   */
  public void updateHolder(String item, AssetLedger ledger) {
    Position position = itemPositions.get(item);
    if (position != null) {
      ledger.setInitialHolder(position.holder(), position.moveCount());
    }
  }

  /** Returns whether the object exists after settlement. Valid after {@link #createReport}. */
  public boolean containsObject(String objectId) {
    return existingObjects.contains(objectId);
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

  private void addExistingObject(String objectId, AssetLedger ledger) {
    existingObjects.add(objectId);
    String holder = ledger.getHolder();
    if (holder != null) {
      itemPositions.put(objectId, new Position(holder, ledger.getMoveCount()));
    }
  }

  private int settleOpenExchanges() {
    Map<String, Position> arrivingItems = new LinkedHashMap<>();
    List<Map.Entry<String, Position>> movedItems = new ArrayList<>();
    int exchangeCount =
        CutSettlement.settleExchanges(
            openAgents,
            new CutSettlement.Listener() {
              @Override
              public void onItemMoved(String item, String holder, long moveCount) {
                movedItems.add(Map.entry(item, new Position(holder, moveCount)));
              }

              @Override
              public void onItemArriving(String item, String holder, long moveCount) {
                Position position = new Position(holder, moveCount);
                if (position.equals(itemPositions.get(item))) {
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
                if (exists) {
                  addExistingObject(
                      objectId, Objects.requireNonNull(openAgents.get(objectId)).getLedger());
                } else {
                  existingObjects.remove(objectId);
                  itemPositions.remove(objectId);
                }
              }
            });
    for (Map.Entry<String, Position> moved : movedItems) {
      itemPositions.computeIfPresent(
          moved.getKey(),
          (_, known) ->
              moved.getValue().moveCount() > known.moveCount() ? moved.getValue() : known);
    }
    openAgents.forEach((objectId, agent) -> addHoldings(objectId, agent.getLedger()));
    arrivingItems.forEach(listedPositions::putIfAbsent);
    return exchangeCount;
  }

  private void addHoldings(String holder, AssetLedger ledger) {
    for (String item : ledger.listItems(null, 0, Integer.MAX_VALUE)) {
      Position other =
          listedPositions.putIfAbsent(item, new Position(holder, ledger.getItemMoveCount(item)));
      if (other != null) {
        addViolation(
            "duplicate_item",
            item,
            "is in the inventories of both " + other.holder() + " and " + holder);
      }
    }
    ledger
        .getBalances()
        .forEach(
            (currency, amount) -> {
              totals.merge(currency, BigInteger.valueOf(amount), BigInteger::add);
              if (amount < 0 || amount > AssetLedger.MAX_BALANCE) {
                addViolation("invalid_balance", holder, "has " + amount + " " + currency);
              }
            });
  }

  private void checkListedItem(String item, Position listed) {
    Position actual = itemPositions.get(item);
    String prefix = "is in the inventory of " + listed.holder();
    if (!existingObjects.contains(item)) {
      addViolation("missing_item", item, prefix + ", but does not exist");
    } else if (actual == null) {
      addViolation("wrong_holder", item, prefix + ", but has no holder");
    } else if (!actual.equals(listed)) {
      addViolation(
          "wrong_holder",
          item,
          prefix
              + " after move "
              + listed.moveCount()
              + ", but names "
              + actual.holder()
              + " as its holder after move "
              + actual.moveCount());
    }
  }

  private void checkCycles() {
    Map<String, String> firstVisitors = new HashMap<>();
    for (String start : itemPositions.keySet()) {
      String node = start;
      for (Position position = itemPositions.get(node);
          position != null;
          position = itemPositions.get(node)) {
        String firstVisitor = firstVisitors.putIfAbsent(node, start);
        if (firstVisitor != null) {
          if (firstVisitor.equals(start)) {
            addViolation("containment_cycle", node, "contains itself");
          }
          break;
        }
        node = position.holder();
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
