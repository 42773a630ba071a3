package dev.leasehold.benchmark.world;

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

  private volatile boolean isAuctionPeak;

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

  /** Doubles the weight of auction commands among those that players choose from now on. */
  public void setAuctionPeak(boolean isAuctionPeak) {
    this.isAuctionPeak = isAuctionPeak;
  }

  /** Returns the sum of all commands' weights, as a percentage of the usual command rate. */
  public double getTotalCommandWeight() {
    return isAuctionPeak ? 100 + SimulatedPlayer.AUCTION_PERCENTAGE : 100;
  }

  void addGold(String player, long amount) {
    if (amount != 0) {
      goldChangesByPlayer.addAndGet(WorldLayout.parseIndex(player), amount);
    }
  }
}
