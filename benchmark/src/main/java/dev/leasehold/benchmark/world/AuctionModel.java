package dev.leasehold.benchmark.world;

import dev.leasehold.benchmark.load.ZipfDistribution;
import dev.leasehold.benchmark.workload.Workload;
import dev.leasehold.benchmark.workload.WorldSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The listings from which players choose, according to the acknowledged trades of all partitions.
 * Every partition applies them in the same order, so all agree on the most popular items. Items are
 * identified by serial number. Thread-safe.
 */
final class AuctionModel {
  // The changes that are not bids, whose amounts are positive.
  static final int LISTING = 0;
  static final int PURCHASE = -1;

  private final WorldLayout layout;

  /** Listings minus purchases. Replies arrive in any order, so it may briefly be -1 or 2. */
  private final int[] listingCounts;

  private final int[] bids;

  /** For each house, the items with a positive listing count, most popular first. */
  private final List<List<Integer>> itemsByHouse = new ArrayList<>();

  private final int[] ranks;
  private final ZipfDistribution popularity;

  AuctionModel(WorldLayout layout, WorldSnapshot snapshot) {
    this.layout = layout;
    int itemCount = layout.getAuctionItemCount();
    listingCounts = new int[itemCount];
    bids = new int[itemCount];
    ranks = new int[itemCount];
    popularity =
        new ZipfDistribution(
            layout.getListingCount() / layout.getHouseCount(), Workload.ZIPF_EXPONENT);
    for (String house : layout.listHouses()) {
      itemsByHouse.add(new ArrayList<>());
      snapshot
          .getObject(house)
          .members()
          .forEach(
              (id, bid) -> {
                int item = Workload.parseIndex(id);
                applyChange(item, LISTING);
                bids[item] = bid;
              });
    }
  }

  /** Draws a listed item, if there is one. Several players may draw the same and race for it. */
  synchronized int drawItem(RandomGenerator random) {
    List<Integer> items = itemsByHouse.get(layout.drawHouse(random));
    return items.isEmpty() ? 0 : items.get(popularity.drawRank(random) % items.size());
  }

  synchronized int getBid(int item) {
    return bids[item];
  }

  /** {@code change} is {@link #LISTING}, {@link #PURCHASE} or the amount of a bid. */
  synchronized void applyChange(int item, int change) {
    List<Integer> items = itemsByHouse.get(layout.getHouse(item));
    if (change == LISTING && ++listingCounts[item] == 1) {
      ranks[item] = items.size();
      items.add(item);
    } else if (change == PURCHASE && --listingCounts[item] == 0) {
      int lastItem = items.getLast();
      items.set(ranks[item], lastItem);
      ranks[lastItem] = ranks[item];
      items.removeLast();
    }
    bids[item] = change == PURCHASE ? 0 : Math.max(bids[item], change);
  }
}
