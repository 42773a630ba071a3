package dev.leasehold.testkit.bench.world;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * The effects that acknowledged commands must have had on objects that players share. Thread-safe.
 */
public final class WorldModel {
  final WorldLayout layout;
  final WorldSnapshot initialSnapshot;
  final AuctionModel auction;
  final AtomicLongArray goldChangesByPlayer;
  final AtomicLongArray messageCountsByRoom;
  final AtomicLongArray messageNumberSumsByRoom;
  final AtomicLongArray tradeCountsByShop;
  final Set<String> movedItems = ConcurrentHashMap.newKeySet();

  public WorldModel(WorldLayout layout, WorldSnapshot initialSnapshot) {
    this.layout = layout;
    this.initialSnapshot = initialSnapshot;
    auction =
        new AuctionModel(layout, initialSnapshot.getObject(WorldLayout.AUCTION_HOUSE).members());
    goldChangesByPlayer = new AtomicLongArray(layout.getPlayerCount());
    messageCountsByRoom = new AtomicLongArray(layout.getRoomCount());
    messageNumberSumsByRoom = new AtomicLongArray(layout.getRoomCount());
    tradeCountsByShop = new AtomicLongArray(layout.getDistrictCount());
  }

  void addGold(String player, long amount) {
    if (amount != 0) {
      goldChangesByPlayer.addAndGet(WorldLayout.parseIndex(player), amount);
    }
  }
}
