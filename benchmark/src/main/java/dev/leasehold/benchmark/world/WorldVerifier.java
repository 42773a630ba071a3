package dev.leasehold.benchmark.world;

import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.workload.Effects;
import dev.leasehold.benchmark.workload.ObjectSnapshot;
import dev.leasehold.benchmark.workload.Workload;
import dev.leasehold.benchmark.workload.WorldSnapshot;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** Compares the world after a run with the world before it and the acknowledged commands. */
final class WorldVerifier {
  private final WorldLayout layout;
  private final WorldSnapshot before;
  private final WorldSnapshot after;
  private final Effects effects;
  private final Violations violations;

  WorldVerifier(
      WorldLayout layout,
      WorldSnapshot before,
      WorldSnapshot after,
      Effects effects,
      Violations violations) {
    this.layout = layout;
    this.before = before;
    this.after = after;
    this.effects = effects;
    this.violations = violations;
  }

  void verifySharedObjects() {
    verifyGold();
    verifyObjectCalls();
    verifyMessages();
    verifyOccupants();
    verifyShops();
    IntStream.range(0, layout.getHouseCount()).forEach(this::verifyAuctionHouse);
  }

  /** A sale or a refund changes the gold of a player of any partition. */
  private void verifyGold() {
    for (int player = 0; player < layout.getPlayerCount(); player++) {
      String id = Workload.formatPlayerId(player);
      violations.checkEqual(
          id + " gold",
          before.getObject(id).gold() + getSum(WorldModel.Sum.GOLD_BY_PLAYER, player),
          after.getObject(id).gold());
    }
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
    for (int room = 0; room < layout.getRoomCount(); room++) {
      String id = layout.formatRoomId(room);
      long count = getSum(WorldModel.Sum.MESSAGES_BY_ROOM, room);
      violations.checkEqual(id + " new message count", count, getChange(id, "messageCount"));
      long consecutiveSum =
          count * before.getObject(id).getCounter("messageCount") + count * (count + 1) / 2;
      violations.checkEqual(
          id + " sum of returned message numbers",
          consecutiveSum,
          getSum(WorldModel.Sum.MESSAGE_NUMBERS_BY_ROOM, room));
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
    for (int room = 0; room < layout.getRoomCount(); room++) {
      String id = layout.formatRoomId(room);
      violations.checkEqual(
          id + " occupant set",
          occupantsByRoom.getOrDefault(id, Set.of()),
          after.getObject(id).members().keySet());
    }
  }

  private void verifyShops() {
    for (int district = 0; district < layout.getDistrictCount(); district++) {
      String id = layout.formatShopId(district);
      violations.checkEqual(
          id + " new trade count",
          getSum(WorldModel.Sum.TRADES_BY_SHOP, district),
          getChange(id, "tradeCount"));
    }
  }

  private void verifyAuctionHouse(int house) {
    String id = WorldLayout.formatHouseId(house);
    ObjectSnapshot auction = after.getObject(id);
    Set<String> initialItems = before.getObject(id).members().keySet();
    violations.checkEqual(
        "Auction trade count of " + id,
        getSum(WorldModel.Sum.TRADES_BY_HOUSE, house),
        getChange(id, "tradeCount"));
    violations.checkEqual(
        "Gold in escrow of " + id,
        auction.members().values().stream().mapToLong(Integer::longValue).sum(),
        auction.gold());
    Set<String> heldItems = new HashSet<>(auction.inventory());
    for (int serialNumber = 0; serialNumber < layout.getAuctionItemCount(); serialNumber++) {
      String item = WorldLayout.formatAuctionItemId(serialNumber);
      int expectedCount = initialItems.contains(item) ? 1 : 0;
      if (layout.getHouse(serialNumber) == house) {
        expectedCount += (int) getSum(WorldModel.Sum.LISTINGS_BY_ITEM, serialNumber);
      }
      violations.checkEqual(
          item + " listing count", expectedCount, auction.members().containsKey(item) ? 1 : 0);
      violations.checkEqual(
          item + " count in escrow", expectedCount, heldItems.contains(item) ? 1 : 0);
    }
  }

  private long getSum(WorldModel.Sum sum, int index) {
    return effects.getSum(sum.name(), index);
  }

  private long getChange(String id, String counter) {
    return after.getObject(id).getCounter(counter) - before.getObject(id).getCounter(counter);
  }

  private long sumChanges(String idPrefix, String counter) {
    return after.sumValues(idPrefix, object -> object.getCounter(counter))
        - before.sumValues(idPrefix, object -> object.getCounter(counter));
  }
}
