package dev.leasehold.benchmark.world;

import dev.leasehold.benchmark.load.ZipfDistribution;
import dev.leasehold.benchmark.workload.Workload;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The population of the benchmark world, as a function of the scale alone.
 *
 * <p>The map consists of districts: rings of four rooms, with a shop in the first room and a door
 * between the second and third. Orcs are spread evenly. Players' home rooms follow a Zipf
 * distribution, so at scale 1 the busiest room has about 2,000 players.
 *
 * <p>With partition keys, the IDs of a district's rooms, doors, shop and orcs begin with its key. A
 * player's ID has none, because it cannot change, and players then travel between districts.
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
  private final int houseCount;
  private final double rankWidth;
  private final boolean usesPartitionKeys;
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
  WorldLayout(
      double scale, int storedObjectCount, int smallObjectCount, boolean usesPartitionKeys) {
    this.usesPartitionKeys = usesPartitionKeys;
    rankWidth = Workload.computeRankWidth(scale);
    houseCount = (int) Math.ceil(scale);
    this.smallObjectCount = smallObjectCount;
    playerCount = (int) Math.max(4, Math.round(40_000 * scale));
    districtCount = (int) Math.max(1, Math.round(7_500 * scale));
    zoneCount = (int) Math.max(1, Math.round(4 * scale));
    listingCount = (int) Math.max(100, Math.round(100_000 * scale));
    int otherTickingCount = playerCount + getRoomCount() + districtCount + zoneCount + houseCount;
    orcCount = (int) Math.max(getRoomCount(), Math.round(300_000 * scale) - otherTickingCount);

    homeRooms = new int[playerCount];
    for (int room = 0; room < getRoomCount(); room++) {
      residentsByRoom.add(new ArrayList<>());
    }
    var distribution = createPopularity(getRoomCount());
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
    return playerCount + getRoomCount() + districtCount + zoneCount + orcCount + houseCount;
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
    List<String> ids = new ArrayList<>(listHouses());
    IntStream.range(0, zoneCount).forEach(index -> ids.add("zone/" + index));
    IntStream.range(0, districtCount).forEach(index -> ids.add(formatShopId(index)));
    IntStream.range(0, getRoomCount()).forEach(index -> ids.add(formatRoomId(index)));
    IntStream.range(0, playerCount).forEach(index -> ids.add(Workload.formatPlayerId(index)));
    IntStream.range(0, orcCount).forEach(index -> ids.add(formatOrcId(index)));
    return ids;
  }

  ZipfDistribution createPopularity(int objectCount) {
    return new ZipfDistribution(objectCount, Workload.ZIPF_EXPONENT, rankWidth);
  }

  boolean usesPartitionKeys() {
    return usesPartitionKeys;
  }

  int getHouseCount() {
    return houseCount;
  }

  List<String> listHouses() {
    return IntStream.range(0, houseCount).mapToObj(WorldLayout::formatHouseId).toList();
  }

  /** Returns the only auction house that lists the item. Each house has all kinds. */
  int getHouse(int serialNumber) {
    return serialNumber / AUCTION_KINDS.size() % houseCount;
  }

  /** Consumes no random number if there is one house. */
  int drawHouse(RandomGenerator random) {
    return houseCount == 1 ? 0 : random.nextInt(houseCount);
  }

  /** Returns the room to and from which a portal leads. It is {@code room} if there is none. */
  int getPortalRoom(int room) {
    int district = districtCount - 1 - room / ROOMS_PER_DISTRICT;
    return usesPartitionKeys ? district * ROOMS_PER_DISTRICT + room % ROOMS_PER_DISTRICT : room;
  }

  static String formatHouseId(int house) {
    return house == 0 ? AUCTION_HOUSE : "auction/" + house;
  }

  String formatRoomId(int room) {
    return formatId("room/", room / ROOMS_PER_DISTRICT, room);
  }

  String formatShopId(int district) {
    return formatId("shop/", district, district);
  }

  String formatOrcId(int orc) {
    return formatId("orc/", orc % getRoomCount() / ROOMS_PER_DISTRICT, orc);
  }

  private String formatId(String prefix, int district, int index) {
    return usesPartitionKeys ? prefix + "{district" + district + "}" + index : prefix + index;
  }

  static String formatDaggerId(int player) {
    return "item/dagger-" + player;
  }

  static String formatAuctionItemId(int serialNumber) {
    return "item/" + AUCTION_KINDS.get(serialNumber % AUCTION_KINDS.size()) + "-" + serialNumber;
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
  @Nullable String findDoor(int room, boolean isEast) {
    return room % ROOMS_PER_DISTRICT == (isEast ? 1 : 2)
        ? formatId("door/", room / ROOMS_PER_DISTRICT, room)
        : null;
  }
}
