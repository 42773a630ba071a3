package dev.leasehold.benchmark.world;

import dev.leasehold.benchmark.load.ZipfDistribution;
import dev.leasehold.benchmark.workload.Workload;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * The listings of the auction house according to acknowledged trades. Items are identified by
 * serial number. Thread-safe.
 */
final class AuctionModel {
  /** Listings minus purchases. Replies arrive in any order, so it may briefly be -1 or 2. */
  private final int[] listingCounts;

  private final int[] bids;

  /** The items with a positive listing count, most popular first. */
  private final int[] itemsByRank;

  private final int[] ranks;
  private final ZipfDistribution popularity;
  private int listedCount;
  private long tradeCount;

  AuctionModel(WorldLayout layout, Map<String, Integer> bidsByItem) {
    int itemCount = layout.getAuctionItemCount();
    listingCounts = new int[itemCount];
    bids = new int[itemCount];
    itemsByRank = new int[itemCount];
    ranks = new int[itemCount];
    popularity = new ZipfDistribution(layout.getListingCount(), Workload.ZIPF_EXPONENT);
    bidsByItem.forEach(
        (id, bid) -> {
          int item = WorldLayout.parseIndex(id);
          addListing(item);
          bids[item] = bid;
        });
  }

  /** Draws a listed item. Several players may draw the same one and race for it. */
  synchronized int drawItem(RandomGenerator random) {
    return itemsByRank[popularity.drawRank(random) % Math.max(1, listedCount)];
  }

  synchronized int getBid(int item) {
    return bids[item];
  }

  synchronized int getListingCount(int item) {
    return listingCounts[item];
  }

  synchronized long getTradeCount() {
    return tradeCount;
  }

  synchronized void recordListing(int item) {
    tradeCount++;
    addListing(item);
  }

  synchronized void recordBid(int item, int amount) {
    tradeCount++;
    bids[item] = Math.max(bids[item], amount);
  }

  synchronized void recordPurchase(int item) {
    tradeCount++;
    bids[item] = 0;
    if (--listingCounts[item] == 0) {
      int lastItem = itemsByRank[--listedCount];
      itemsByRank[ranks[item]] = lastItem;
      ranks[lastItem] = ranks[item];
    }
  }

  private void addListing(int item) {
    if (++listingCounts[item] == 1) {
      ranks[item] = listedCount;
      itemsByRank[listedCount++] = item;
    }
  }
}
