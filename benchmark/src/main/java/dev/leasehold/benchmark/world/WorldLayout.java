package dev.leasehold.benchmark.world;

import dev.leasehold.benchmark.load.ZipfDistribution;
import dev.leasehold.benchmark.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The population of the benchmark world, as a function of the scale alone.
 *
 * <p>The map consists of districts: rings of four rooms, with a shop in the first room and a door
 * between the second and third. Orcs are spread evenly. Players' home rooms follow a Zipf
 * distribution, so at scale 1 the busiest room has about 2,000 players.
 */
final class WorldLayout {
  static final String AUCTION_HOUSE = "auction/main";

  static final int ROOMS_PER_DISTRICT = 4;
  static final int GRID_SIZE = 12;
  static final int DAGGER_PRICE = 16;
  static final String COIN_PREFIX = "item/coin-";
  static final List<String> AUCTION_KINDS =
      List.of("amulet", "boots", "cloak", "gem", "helmet", "potion", "ring", "scroll");

  private final int playerCount;
  private final int districtCount;
  private final int zoneCount;
  private final int orcCount;
  private final int listingCount;
  private final int dormantCount;
  private final int smallObjectCount;
  private final int[] homeRooms;
  private final List<List<Integer>> residentsByRoom = new ArrayList<>();

  /**
   * Creates the layout for {@code scale}.
   *
   * @param storedObjectCount is raised if the active part of the world alone exceeds it
   * @param smallObjectCount further dormant objects, whose state is not padded
   */
  WorldLayout(double scale, int storedObjectCount, int smallObjectCount) {
    this.smallObjectCount = smallObjectCount;
    playerCount = (int) Math.max(4, Math.round(40_000 * scale));
    districtCount = (int) Math.max(1, Math.round(7_500 * scale));
    zoneCount = (int) Math.max(1, Math.round(4 * scale));
    listingCount = (int) Math.max(100, Math.round(100_000 * scale));
    int otherTickingCount = playerCount + getRoomCount() + districtCount + zoneCount + 1;
    orcCount = (int) Math.max(getRoomCount(), Math.round(300_000 * scale) - otherTickingCount);

    homeRooms = new int[playerCount];
    for (int room = 0; room < getRoomCount(); room++) {
      residentsByRoom.add(new ArrayList<>());
    }
    var distribution = new ZipfDistribution(getRoomCount(), Workload.ZIPF_EXPONENT);
    var random = new SplittableRandom(0);
    for (int player = 0; player < playerCount; player++) {
      // The most popular rooms are the shop rooms of different districts.
      int rank = distribution.drawRank(random);
      homeRooms[player] = rank % districtCount * ROOMS_PER_DISTRICT + rank / districtCount;
      residentsByRoom.get(homeRooms[player]).add(player);
    }
    int doorAndItemCount = 2 * districtCount + 2 * playerCount + getAuctionItemCount();
    dormantCount =
        Math.max(0, storedObjectCount - getTickingCount() - doorAndItemCount) + smallObjectCount;
  }

  int getPlayerCount() {
    return playerCount;
  }

  int getRoomCount() {
    return districtCount * ROOMS_PER_DISTRICT;
  }

  int getTickingCount() {
    return playerCount + getRoomCount() + districtCount + zoneCount + orcCount + 1;
  }

  int getStoredCount() {
    return getTickingCount() + 2 * districtCount + getItemCount() + dormantCount;
  }

  /** Returns the number of items in play: a coin and a dagger per player, and the auction items. */
  int getItemCount() {
    return 2 * playerCount + getAuctionItemCount();
  }

  /** Every second player starts with an item to list, which balances listings and purchases. */
  int getAuctionItemCount() {
    return listingCount + playerCount / 2;
  }

  int getDistrictCount() {
    return districtCount;
  }

  int getZoneCount() {
    return zoneCount;
  }

  int getOrcCount() {
    return orcCount;
  }

  int getListingCount() {
    return listingCount;
  }

  /** Returns the number of offline players and of their items, which no command touches. */
  int getDormantCount() {
    return dormantCount;
  }

  /** Returns the number of dormant objects without padding, which have the highest indexes. */
  int getSmallObjectCount() {
    return smallObjectCount;
  }

  int getHomeRoom(int player) {
    return homeRooms[player];
  }

  List<Integer> getResidents(int room) {
    return residentsByRoom.get(room);
  }

  List<String> listTickingObjects() {
    List<String> ids = new ArrayList<>(List.of(AUCTION_HOUSE));
    IntStream.range(0, zoneCount).forEach(index -> ids.add("zone/" + index));
    IntStream.range(0, districtCount).forEach(index -> ids.add(formatShopId(index)));
    IntStream.range(0, getRoomCount()).forEach(index -> ids.add(formatRoomId(index)));
    IntStream.range(0, playerCount).forEach(index -> ids.add(Workload.formatPlayerId(index)));
    IntStream.range(0, orcCount).forEach(index -> ids.add("orc/" + index));
    return ids;
  }

  static String formatRoomId(int room) {
    return "room/" + room;
  }

  static String formatShopId(int district) {
    return "shop/" + district;
  }

  static String formatDaggerId(int player) {
    return "item/dagger-" + player;
  }

  static String formatAuctionItemId(int serialNumber) {
    return "item/" + AUCTION_KINDS.get(serialNumber % AUCTION_KINDS.size()) + "-" + serialNumber;
  }

  /** Returns the number at the end of an ID such as "room/7" or "item/gem-7". */
  static int parseIndex(String id) {
    return Integer.parseInt(
        id, Math.max(id.indexOf('/'), id.lastIndexOf('-')) + 1, id.length(), 10);
  }

  /** An item is always listed at the same price, so that any reply that names it can be checked. */
  static int getBuyout(int serialNumber) {
    return 1000 + (int) (serialNumber * 7919L % 9000);
  }

  static int getNeighbor(int room, boolean isEast) {
    int position = room % ROOMS_PER_DISTRICT;
    return room - position + Math.floorMod(position + (isEast ? 1 : -1), ROOMS_PER_DISTRICT);
  }

  /** Returns the ID of this room's side of the door in the given direction, if there is one. */
  static @Nullable String findDoor(int room, boolean isEast) {
    return room % ROOMS_PER_DISTRICT == (isEast ? 1 : 2) ? "door/" + room : null;
  }
}
