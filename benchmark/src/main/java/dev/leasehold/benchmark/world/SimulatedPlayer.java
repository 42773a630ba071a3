package dev.leasehold.benchmark.world;

import static dev.leasehold.benchmark.world.WorldLayout.AUCTION_HOUSE;
import static dev.leasehold.benchmark.world.WorldLayout.ROOMS_PER_DISTRICT;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.load.Command;
import dev.leasehold.benchmark.load.SimulatedClient;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.workload.ObjectSnapshot;
import dev.leasehold.benchmark.workload.Workload;
import dev.leasehold.benchmark.workload.WorldSnapshot;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Chooses a player's commands, and predicts their replies from a model of that player. */
final class SimulatedPlayer implements SimulatedClient {
  /** One command in eight goes to the auction house: 5,000 of 40,000 a second at scale 1. */
  private static final double AUCTION_PERCENTAGE = Workload.PEAK_PERCENTAGE;

  private static final int UNARMED_DAMAGE = 4;
  private static final int DAGGER_DAMAGE = 7;
  private static final int PAGE_SIZE = 10;

  /** With this many listings, a search below the highest prices always fills its page. */
  private static final int FULL_PAGE_LISTING_COUNT = 5000;

  private final WorldModel world;
  private final WorldLayout layout;
  private final String id;
  private final String token;
  private final String dagger;
  private final int homeRoom;
  private final RandomGenerator random;
  private final Set<String> inventory;
  private final LocationHistory history = new LocationHistory();
  private int room;
  private long x;
  private long y;
  private long stepCount;
  private long damageDealt;
  private long acknowledgedGestureCount;
  private long issuedGestureCount;
  private boolean hasOpenedDoor;
  private @Nullable String itemOnFloor;

  SimulatedPlayer(
      WorldModel world, int index, WorldSnapshot before, String token, RandomGenerator random) {
    layout = world.layout;
    this.world = world;
    this.token = token;
    this.random = random;
    id = Workload.formatPlayerId(index);
    dagger = WorldLayout.formatDaggerId(index);
    homeRoom = layout.getHomeRoom(index);
    ObjectSnapshot initial = before.getObject(id);
    inventory = new LinkedHashSet<>(initial.inventory());
    room = Workload.parseIndex(initial.room());
    x = initial.getCounter("x");
    y = initial.getCounter("y");
    stepCount = initial.getCounter("stepCount");
    damageDealt = initial.getCounter("damageDealt");
    acknowledgedGestureCount = initial.getCounter("gestureCount");
    issuedGestureCount = acknowledgedGestureCount;
  }

  @Override
  public String getToken() {
    return token;
  }

  @Override
  public Mode getMode() {
    return Mode.SEQUENTIAL;
  }

  /** Keeps about the usual shares of auction commands, other queries, and writes. */
  @Override
  public Command createExtraCommand() {
    double percentile = random.nextDouble(100);
    if (percentile < AUCTION_PERCENTAGE) {
      return createSearch();
    }
    return percentile < 40 ? createConcurrentLook() : createGesture();
  }

  @Override
  public Command createNextCommand() {
    // A total weight above 100 covers the auction commands' range a second time.
    double percentile = random.nextDouble(world.getTotalCommandWeight()) % 100;
    if (percentile < 6.25) {
      return createSearch();
    } else if (percentile < 7.5) {
      return createBid();
    } else if (percentile < AUCTION_PERCENTAGE) {
      String item =
          findItem(held -> !held.equals(dagger) && !held.startsWith(WorldLayout.COIN_PREFIX));
      return item == null ? createBuyOut() : createListing(item);
    } else if (percentile < 15) {
      return room % ROOMS_PER_DISTRICT == 0 && isInHomeDistrict(room)
          ? createShopTrade()
          : createStatusQuery();
    } else if (percentile < 20) {
      return createTakeOrDrop();
    } else if (percentile < 25) {
      return createStatusQuery();
    } else if (percentile < 35) {
      return createSay();
    } else if (percentile < 50) {
      return createAttack();
    } else if (percentile < (room == homeRoom ? 54 : 90)) {
      // Players soon return home, which preserves the skew of the rooms' populations.
      return createTravel();
    }
    return random.nextBoolean() ? createLook() : createWalk();
  }

  /** Compares the player's final state with the model. */
  void verifyState(WorldSnapshot snapshot, Violations violations) {
    ObjectSnapshot actual = snapshot.getObject(id);
    violations.checkEqual(id + " inventory", inventory, new HashSet<>(actual.inventory()));
    violations.checkEqual(id + " room", getRoomId(), actual.room());
    violations.checkEqual(id + " stepCount", stepCount, actual.getCounter("stepCount"));
    violations.checkEqual(id + " damageDealt", damageDealt, actual.getCounter("damageDealt"));
    violations.checkInRange(
        id + " gestureCount",
        acknowledgedGestureCount,
        issuedGestureCount,
        actual.getCounter("gestureCount"));
  }

  private Command createGesture() {
    long minCount = acknowledgedGestureCount + 1;
    issuedGestureCount++;
    return new Command(
        id,
        "gesture",
        "{}",
        false,
        List.of(getRoomId()),
        Set.of(),
        result -> {
          acknowledgedGestureCount++;
          return result.longValue() >= minCount && result.longValue() <= issuedGestureCount;
        },
        () -> issuedGestureCount--);
  }

  /** The player may be changing rooms meanwhile, within its district or through its portal. */
  private Command createConcurrentLook() {
    return Command.createQuery(
        id,
        "look",
        "{}",
        List.of(getRoomId()),
        result -> {
          int shownRoom = Workload.parseIndex(result.path("id").asText());
          return isInHomeDistrict(shownRoom) || shownRoom == layout.getPortalRoom(homeRoom);
        });
  }

  private boolean isInHomeDistrict(int otherRoom) {
    return otherRoom / ROOMS_PER_DISTRICT == homeRoom / ROOMS_PER_DISTRICT;
  }

  private LocationHistory.Location getLocation() {
    return new LocationHistory.Location(getRoomId(), x, y);
  }

  Command createLook() {
    var interval = history.beginQuery(getLocation());
    return Command.createQuery(
        id,
        "look",
        "{}",
        List.of(getRoomId()),
        result -> {
          JsonNode items = result.path("items");
          itemOnFloor =
              items.isEmpty() ? null : items.get(random.nextInt(items.size())).textValue();
          return showsLocation(result, interval.listLocations());
        });
  }

  private boolean showsLocation(JsonNode description, List<LocationHistory.Location> locations) {
    String roomId = description.path("id").asText();
    for (JsonNode occupant : description.path("occupants")) {
      if (occupant.path("id").asText().equals(id)) {
        return locations.contains(readLocation(roomId, occupant));
      }
    }
    List<String> roomIds =
        locations.stream().map(LocationHistory.Location::roomId).distinct().toList();
    return roomIds.contains(roomId)
        && (roomIds.size() > 1 || description.path("playerCount").intValue() > PAGE_SIZE);
  }

  private static LocationHistory.Location readLocation(String roomId, JsonNode position) {
    return new LocationHistory.Location(
        roomId, position.path("x").asLong(-1), position.path("y").asLong(-1));
  }

  Command createStatusQuery() {
    var interval = history.beginQuery(getLocation());
    Set<String> initialItems = Set.copyOf(inventory);
    return Command.createQuery(
        id,
        "getStatus",
        "{}",
        List.of(),
        result -> {
          List<String> items = result.path("items").valueStream().map(JsonNode::asText).toList();
          Set<String> itemSet = Set.copyOf(items);
          return itemSet.size() == items.size()
              && items.stream()
                  .allMatch(item -> initialItems.contains(item) || interval.mayHaveMovedItem(item))
              && initialItems.stream()
                  .allMatch(item -> itemSet.contains(item) || interval.mayHaveMovedItem(item))
              && interval
                  .listLocations()
                  .contains(readLocation(result.path("room").asText(), result));
        });
  }

  Command createWalk() {
    int targetX = random.nextInt(WorldLayout.GRID_SIZE);
    int targetY = random.nextInt(WorldLayout.GRID_SIZE);
    return createMovement(
        new LocationHistory.Location(getRoomId(), targetX, targetY),
        "walk",
        "{\"x\":" + targetX + ",\"y\":" + targetY + "}",
        List.of(getRoomId()),
        Set.of(),
        result -> {
          x = targetX;
          y = targetY;
          stepCount++;
          return readLocation(getRoomId(), result).equals(getLocation());
        });
  }

  private Command createSay() {
    String text = StatePadding.drawText(random.nextInt(10, 80), random);
    return createAction(
        "say",
        "{\"text\":\"" + text + "\"}",
        List.of(getRoomId()),
        Set.of(),
        result -> {
          long messageNumber = result.path("messageNumber").longValue();
          world.addToSum(WorldModel.Sum.MESSAGES_BY_ROOM, room, 1);
          world.addToSum(WorldModel.Sum.MESSAGE_NUMBERS_BY_ROOM, room, messageNumber);
          return messageNumber > 0;
        });
  }

  private Command createAttack() {
    return createAction(
        "attack",
        "{}",
        List.of(getRoomId()),
        Set.of("no_target", "not_here"),
        result -> {
          damageDealt += inventory.contains(dagger) ? DAGGER_DAMAGE : UNARMED_DAMAGE;
          if (result.path("health").asLong(-1) == 0) {
            world.recordDeath();
          }
          return result.path("damageDealt").longValue() == damageDealt;
        });
  }

  /** Leaves home or returns to it, after opening the door if there is one in the way. */
  private Command createTravel() {
    int portalRoom = layout.getPortalRoom(room);
    if (!isInHomeDistrict(room)
        || (room == homeRoom && portalRoom != room && random.nextInt(3) == 0)) {
      hasOpenedDoor = false;
      return createGo(portalRoom, "\"direction\":\"portal\"", null);
    }
    boolean isEast =
        room == homeRoom ? random.nextBoolean() : WorldLayout.getNeighbor(room, true) == homeRoom;
    int destination = WorldLayout.getNeighbor(room, isEast);
    String direction = isEast ? "\"direction\":\"east\"" : "\"direction\":\"west\"";
    String door = layout.findDoor(room, isEast);
    hasOpenedDoor = door != null && !hasOpenedDoor;
    if (door != null && hasOpenedDoor) {
      String twin = requireNonNull(layout.findDoor(destination, !isEast));
      return createAction(
          "setDoor",
          "{" + direction + ",\"isOpen\":true}",
          List.of(getRoomId(), door, twin),
          Set.of(),
          result -> result.path("isOpen").booleanValue());
    }
    return createGo(destination, direction, door);
  }

  private Command createGo(int destination, String direction, @Nullable String door) {
    String destinationId = layout.formatRoomId(destination);
    return createMovement(
        new LocationHistory.Location(destinationId, x, y),
        "go",
        "{" + direction + "}",
        door == null ? List.of(getRoomId()) : List.of(getRoomId(), door),
        door == null ? Set.of() : Set.of("door_closed"),
        result -> {
          room = destination;
          itemOnFloor = null;
          return result.path("room").asText().equals(destinationId);
        });
  }

  private Command createTakeOrDrop() {
    String coin = findItem(held -> held.startsWith(WorldLayout.COIN_PREFIX));
    String floorItem = itemOnFloor;
    itemOnFloor = coin;
    if (coin != null) {
      return createAction(
          "drop",
          formatArguments(coin, ""),
          List.of(getRoomId()),
          Set.of(),
          result -> removeItem(coin, result));
    }
    if (floorItem == null) {
      return createLook();
    }
    return createAction(
        "take",
        formatArguments(floorItem, ""),
        List.of(getRoomId(), floorItem),
        Set.of("not_holder"),
        result -> addItem(floorItem, result));
  }

  private Command createShopTrade() {
    int district = room / ROOMS_PER_DISTRICT;
    boolean isSale = inventory.contains(dagger);
    int price = isSale ? WorldLayout.DAGGER_PRICE / 2 : WorldLayout.DAGGER_PRICE;
    return createAction(
        isSale ? "sell" : "buy",
        formatArguments(dagger, ""),
        List.of(getRoomId(), layout.formatShopId(district)),
        Set.of(),
        result -> {
          world.addGold(id, isSale ? price : -price);
          world.addToSum(WorldModel.Sum.TRADES_BY_SHOP, district, 1);
          return (isSale ? removeItem(dagger, result) : addItem(dagger, result))
              && result.path("price").intValue() == price;
        });
  }

  private Command createSearch() {
    String kind = WorldLayout.AUCTION_KINDS.get(random.nextInt(WorldLayout.AUCTION_KINDS.size()));
    int minPrice = random.nextInt(1000, 8000);
    int house = layout.drawHouse(random);
    return Command.createQuery(
        WorldLayout.formatHouseId(house),
        "search",
        "{\"kind\":\"" + kind + "\",\"minPrice\":" + minPrice + "}",
        List.of(),
        result -> {
          int previousPrice = minPrice;
          for (JsonNode offer : result) {
            String item = offer.path("item").asText();
            int price = offer.path("buyout").intValue();
            if (!item.startsWith(kind, "item/".length())
                || layout.getHouse(Workload.parseIndex(item)) != house
                || price < previousPrice
                || price != WorldLayout.getBuyout(Workload.parseIndex(item))) {
              return false;
            }
            previousPrice = price;
          }
          return result.isArray()
              && (result.size() == PAGE_SIZE || layout.getListingCount() < FULL_PAGE_LISTING_COUNT);
        });
  }

  Command createListing(String item) {
    int serialNumber = Workload.parseIndex(item);
    return createAuctionTrade(
        "list",
        item,
        ",\"buyout\":" + WorldLayout.getBuyout(serialNumber),
        Set.of(),
        result -> {
          world.recordAuctionTrade(serialNumber, AuctionModel.LISTING);
          return removeItem(item, result);
        });
  }

  private Command createBid() {
    int serialNumber = world.auction.drawItem(random);
    int amount = world.auction.getBid(serialNumber) + random.nextInt(1, 20);
    return createAuctionTrade(
        "bid",
        WorldLayout.formatAuctionItemId(serialNumber),
        ",\"amount\":" + amount,
        Set.of("not_listed", "bid_too_low", "bid_above_buyout"),
        result -> {
          world.recordAuctionTrade(serialNumber, amount);
          world.addGold(id, -amount);
          recordRefund(result);
          return result.path("amount").intValue() == amount
              && result.path("refund").intValue() < amount;
        });
  }

  private Command createBuyOut() {
    int serialNumber = world.auction.drawItem(random);
    String item = WorldLayout.formatAuctionItemId(serialNumber);
    int buyout = WorldLayout.getBuyout(serialNumber);
    return createAuctionTrade(
        "buyOut",
        item,
        ",\"maxPrice\":" + buyout,
        Set.of("not_listed", "not_holder"),
        result -> {
          String seller = result.path("seller").asText();
          int price = seller.equals(id) ? 0 : buyout;
          world.recordAuctionTrade(serialNumber, AuctionModel.PURCHASE);
          world.addGold(id, -price);
          world.addGold(seller, price);
          recordRefund(result);
          return addItem(item, result) && result.path("price").intValue() == price;
        });
  }

  private Command createAuctionTrade(
      String method,
      String item,
      String otherFields,
      Set<String> allowedRefusals,
      Predicate<JsonNode> resultCheck) {
    String house = WorldLayout.formatHouseId(layout.getHouse(Workload.parseIndex(item)));
    String houseField = house.equals(AUCTION_HOUSE) ? "" : ",\"house\":\"" + house + '"';
    return createAction(
        method,
        formatArguments(item, otherFields + houseField),
        List.of(house),
        allowedRefusals,
        resultCheck);
  }

  private void recordRefund(JsonNode result) {
    world.addGold(result.path("outbid").asText(), result.path("refund").longValue());
  }

  private boolean addItem(String item, JsonNode result) {
    world.movedItems.add(item);
    return inventory.add(item) && result.path("item").asText().equals(item);
  }

  private boolean removeItem(String item, JsonNode result) {
    world.movedItems.add(item);
    return inventory.remove(item) && result.path("item").asText().equals(item);
  }

  private @Nullable String findItem(Predicate<String> filter) {
    return inventory.stream().filter(filter).findFirst().orElse(null);
  }

  private String getRoomId() {
    return layout.formatRoomId(room);
  }

  private Command createAction(
      String method,
      String arguments,
      List<String> relatedObjects,
      Set<String> allowedRefusals,
      Predicate<JsonNode> resultCheck) {
    return createMovement(
        getLocation(), method, arguments, relatedObjects, allowedRefusals, resultCheck);
  }

  private Command createMovement(
      LocationHistory.Location target,
      String method,
      String arguments,
      List<String> relatedObjects,
      Set<String> allowedRefusals,
      Predicate<JsonNode> resultCheck) {
    history.addCommand(target, arguments);
    return new Command(
        id, method, arguments, false, relatedObjects, allowedRefusals, resultCheck, null);
  }

  private static String formatArguments(String item, String otherFields) {
    return "{\"item\":\"" + item + '"' + otherFields + '}';
  }
}
