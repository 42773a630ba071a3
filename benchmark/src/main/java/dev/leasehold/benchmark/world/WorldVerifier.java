package dev.leasehold.benchmark.world;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.load.Parallel;
import dev.leasehold.benchmark.load.Violations;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Compares the world after a run with the world before it and the acknowledged commands. */
public final class WorldVerifier {
  private final WorldModel model;
  private final WorldSnapshot before;
  private final WorldSnapshot after;
  private final Violations violations;

  public WorldVerifier(WorldModel model, WorldSnapshot after, Violations violations) {
    this.model = model;
    this.after = after;
    this.violations = violations;
    before = model.initialSnapshot;
  }

  /** Checks that every object ran each of its ticks once, and between the given counts of them. */
  public void verifyTicks(long minTickCount, long maxTickCount) {
    after.forEachObject(
        (id, object) -> {
          violations.checkEqual(id + " age", object.tickNumber(), object.getCounter("age"));
          long tickCount = object.tickNumber() - before.getObject(id).tickNumber();
          if (tickCount < minTickCount || tickCount > maxTickCount) {
            violations.add(
                id
                    + " ran "
                    + tickCount
                    + " ticks, expected "
                    + minTickCount
                    + " to "
                    + maxTickCount);
          }
        });
  }

  /** Checks that every orc has run each migration once. */
  public void verifyMigrations(long migrationCount) {
    for (int orc = 0; orc < model.layout.getOrcCount(); orc++) {
      String id = "orc/" + orc;
      violations.checkEqual(
          id + " migrationCount", migrationCount, after.getObject(id).getCounter("migrationCount"));
    }
  }

  /**
   * Checks players, rooms, trades, gold and items. {@code inspector} reads the items that moved.
   */
  public void verifyState(List<SimulatedPlayer> players, Function<String, JsonNode> inspector) {
    players.forEach(player -> player.verifyState(after, violations));
    violations.checkEqual(
        "Total gold",
        before.sumValues("", ObjectSnapshot::gold),
        after.sumValues("", ObjectSnapshot::gold));
    verifyObjectCalls();
    verifyMessages();
    verifyOccupants();
    verifyTrades();
    verifyCustody(inspector);
  }

  /** Both ends of these calls and sends count them, so a lost or repeated one shows in the sums. */
  private void verifyObjectCalls() {
    violations.checkEqual(
        "Steps seen by rooms",
        sumChanges("orc/", "stepCount") + sumChanges("player/", "stepCount"),
        sumChanges("room/", "stepCount"));
    violations.checkEqual(
        "Damage taken by orcs",
        sumChanges("player/", "damageDealt"),
        sumChanges("orc/", "damageTaken"));
    violations.checkEqual(
        "Damage taken by players",
        sumChanges("orc/", "damageDealt"),
        sumChanges("player/", "damageTaken"));
  }

  private void verifyMessages() {
    for (int room = 0; room < model.layout.getRoomCount(); room++) {
      String id = WorldLayout.formatRoomId(room);
      long count = model.messageCountsByRoom.get(room);
      violations.checkEqual(id + " new message count", count, getChange(id, "messageCount"));
      long consecutiveSum =
          count * before.getObject(id).getCounter("messageCount") + count * (count + 1) / 2;
      violations.checkEqual(
          id + " sum of returned message numbers",
          consecutiveSum,
          model.messageNumberSumsByRoom.get(room));
    }
  }

  private void verifyOccupants() {
    Map<String, Set<String>> occupantsByRoom = new HashMap<>();
    after.forEachObject(
        (id, object) -> {
          if (object.getCounter("health") > 0) {
            occupantsByRoom.computeIfAbsent(object.room(), _ -> new HashSet<>()).add(id);
          } else if (id.startsWith("orc/")) {
            violations.add(id + " did not respawn");
          }
        });
    for (int room = 0; room < model.layout.getRoomCount(); room++) {
      String id = WorldLayout.formatRoomId(room);
      violations.checkEqual(
          id + " occupant set",
          occupantsByRoom.getOrDefault(id, Set.of()),
          after.getObject(id).members().keySet());
    }
  }

  private void verifyTrades() {
    for (int district = 0; district < model.layout.getDistrictCount(); district++) {
      String id = WorldLayout.formatShopId(district);
      violations.checkEqual(
          id + " new trade count",
          model.tradeCountsByShop.get(district),
          getChange(id, "tradeCount"));
    }
    ObjectSnapshot auction = after.getObject(WorldLayout.AUCTION_HOUSE);
    violations.checkEqual(
        "Auction trade count",
        model.auction.getTradeCount(),
        getChange(WorldLayout.AUCTION_HOUSE, "tradeCount"));
    violations.checkEqual(
        "Gold in escrow",
        auction.members().values().stream().mapToLong(Integer::longValue).sum(),
        auction.gold());
    Set<String> heldItems = new HashSet<>(auction.inventory());
    for (int serialNumber = 0; serialNumber < model.layout.getAuctionItemCount(); serialNumber++) {
      String item = WorldLayout.formatAuctionItemId(serialNumber);
      int expectedCount = model.auction.getListingCount(serialNumber);
      violations.checkEqual(
          item + " listing count", expectedCount, auction.members().containsKey(item) ? 1 : 0);
      violations.checkEqual(
          item + " count in escrow", expectedCount, heldItems.contains(item) ? 1 : 0);
    }
  }

  private void verifyCustody(Function<String, JsonNode> inspector) {
    Map<String, String> holdersByItem = new HashMap<>();
    after.forEachObject(
        (id, object) -> {
          if (object.hasReservations()) {
            violations.add(id + " has reservations in an idle world");
          }
          for (String item : object.inventory()) {
            String otherHolder = holdersByItem.put(item, id);
            if (otherHolder != null) {
              violations.add(item + " is held by both " + otherHolder + " and " + id);
            }
          }
        });
    violations.checkEqual("Item count", model.layout.getItemCount(), holdersByItem.size());
    Set<String> movedItems = new HashSet<>(model.movedItems);
    before.forEachObject(
        (id, object) ->
            object.inventory().stream()
                .filter(item -> !id.equals(holdersByItem.get(item)))
                .forEach(movedItems::add));
    List<String> items = List.copyOf(movedItems);
    Parallel.forEachIndex(
        items.size(),
        WorldSnapshot.INSPECT_CONCURRENCY,
        index -> {
          String item = items.get(index);
          violations.checkEqual(
              item + " holder",
              holdersByItem.getOrDefault(item, "an object that lists it"),
              inspector.apply(item).path("holder").asText());
        });
  }

  private long getChange(String id, String counter) {
    return after.getObject(id).getCounter(counter) - before.getObject(id).getCounter(counter);
  }

  private long sumChanges(String idPrefix, String counter) {
    return after.sumValues(idPrefix, object -> object.getCounter(counter))
        - before.sumValues(idPrefix, object -> object.getCounter(counter));
  }
}
