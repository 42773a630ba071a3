package dev.leasehold.benchmark.world;

import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.workload.ObjectSnapshot;
import dev.leasehold.benchmark.workload.WorldSnapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Compares the world after a run with the world before it and the acknowledged commands. */
final class WorldVerifier {
  private final WorldModel model;
  private final WorldSnapshot before;
  private final WorldSnapshot after;
  private final Violations violations;

  WorldVerifier(WorldModel model, WorldSnapshot after, Violations violations) {
    this.model = model;
    this.after = after;
    this.violations = violations;
    before = model.initialSnapshot;
  }

  void verifySharedObjects() {
    verifyObjectCalls();
    verifyMessages();
    verifyOccupants();
    verifyTrades();
  }

  /** Both ends of these calls and sends count them, so a lost or repeated one shows in the sums. */
  private void verifyObjectCalls() {
    violations.checkEqual(
        "Steps seen by rooms",
        sumChanges("orc/", "stepCount") + sumChanges("player/", "stepCount"),
        sumChanges("room/", "stepCount"));
    violations.checkEqual(
        "Gestures seen by rooms",
        sumChanges("player/", "gestureCount"),
        sumChanges("room/", "gestureCount"));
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

  private long getChange(String id, String counter) {
    return after.getObject(id).getCounter(counter) - before.getObject(id).getCounter(counter);
  }

  private long sumChanges(String idPrefix, String counter) {
    return after.sumValues(idPrefix, object -> object.getCounter(counter))
        - before.sumValues(idPrefix, object -> object.getCounter(counter));
  }
}
