package dev.leasehold.benchmark.world;

import static dev.leasehold.benchmark.workload.ImportChunk.createCounters;
import static dev.leasehold.benchmark.world.WorldLayout.ROOMS_PER_DISTRICT;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.benchmark.load.ZipfDistribution;
import dev.leasehold.benchmark.workload.ImportChunk;
import dev.leasehold.benchmark.workload.Workload;
import java.util.Arrays;
import java.util.Base64;
import java.util.Locale;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BiFunction;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Produces the world of a {@link WorldLayout} in the import format. The output comes in chunks that
 * can be generated in any order and on any thread; an item is in the same chunk as its holder.
 */
final class WorldGenerator {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final int DORMANT_CHUNK_SIZE = 50;
  private static final int DORMANT_OBJECTS_PER_PLAYER = 10;
  private static final int TERRAIN_BYTES = 3_000_000;
  private static final long LISTING_END_TIME_MILLIS = 4_102_444_800_000L; // The year 2100.

  private final WorldLayout layout;
  private final ZipfDistribution chiefDistribution;

  WorldGenerator(WorldLayout layout) {
    this.layout = layout;
    chiefDistribution = layout.createPopularity(layout.getOrcCount());
  }

  int getChunkCount() {
    return getDormantEndIndex() + layout.getHouseCount() - 1;
  }

  /** The chunks of the auction houses after the first begin at this index. */
  private int getDormantEndIndex() {
    return 1
        + layout.getDistrictCount()
        + Math.ceilDiv(layout.getDormantCount(), DORMANT_CHUNK_SIZE);
  }

  /** Returns JSON Lines that depend only on the layout and {@code chunkIndex}. */
  byte[] generateChunk(int chunkIndex) {
    var chunk = new Chunk(new SplittableRandom(chunkIndex).split());
    if (chunkIndex == 0) {
      chunk.addZones();
      chunk.addAuctionHouse(0);
    } else if (chunkIndex <= layout.getDistrictCount()) {
      chunk.addDistrict(chunkIndex - 1);
    } else if (chunkIndex >= getDormantEndIndex()) {
      chunk.addAuctionHouse(1 + chunkIndex - getDormantEndIndex());
    } else {
      chunk.addDormantObjects((chunkIndex - 1 - layout.getDistrictCount()) * DORMANT_CHUNK_SIZE);
    }
    return chunk.lines.encodeLines();
  }

  private static ObjectNode encodeSortedMap(NavigableMap<String, JsonNode> map) {
    ObjectNode encoded = NODES.objectNode();
    ArrayNode entries = encoded.putArray("$sortedMap");
    map.forEach((key, value) -> entries.addArray().add(key).add(value));
    return encoded;
  }

  private final class Chunk {
    private final RandomGenerator random;
    private final ImportChunk lines;

    Chunk(RandomGenerator random) {
      this.random = random;
      lines = new ImportChunk(random, StatePadding::addHistory);
    }

    void addZones() {
      for (int zone = 0; zone < layout.getZoneCount(); zone++) {
        byte[] terrain = new byte[TERRAIN_BYTES];
        random.nextBytes(terrain);
        ObjectNode state = NODES.objectNode().put("isPopulated", true);
        state.putObject("snowDepths").put("$bytes", Base64.getEncoder().encodeToString(terrain));
        lines.addTickingObject("zone/" + zone, state);
      }
    }

    void addAuctionHouse(int house) {
      var listings = new TreeMap<String, JsonNode>();
      var priceIndex = new TreeMap<String, JsonNode>();
      for (int serialNumber = 0; serialNumber < layout.getListingCount(); serialNumber++) {
        if (layout.getHouse(serialNumber) != house) {
          continue;
        }
        String item = WorldLayout.formatAuctionItemId(serialNumber);
        int buyout = WorldLayout.getBuyout(serialNumber);
        String seller = Workload.formatPlayerId(random.nextInt(layout.getPlayerCount()));
        listings.put(
            item,
            NODES
                .objectNode()
                .put("seller", seller)
                .put("buyout", buyout)
                .put("bid", 0)
                .putNull("bidder")
                .put("endTime", LISTING_END_TIME_MILLIS));
        String kind = item.substring("item/".length(), item.lastIndexOf('-'));
        priceIndex.put(
            String.format(Locale.ROOT, "%s:%09d:%s", kind, buyout, item), NODES.textNode(item));
      }
      ObjectNode state = createCounters("tradeCount").put("expiryCursor", "");
      state.set("listings", encodeSortedMap(listings));
      state.set("priceIndex", encodeSortedMap(priceIndex));
      lines.addTickingObject(WorldLayout.formatHouseId(house), state);
      listings.keySet().forEach(item -> addItem(item, WorldLayout.formatHouseId(house)));
    }

    void addDistrict(int district) {
      ObjectNode shop = createCounters("minStock", "craftedCount", "tradeCount");
      shop.putObject("catalog").put("dagger", WorldLayout.DAGGER_PRICE);
      lines
          .addTickingObject(layout.formatShopId(district), shop)
          .putObject("balances")
          .put("gold", ImportChunk.STARTING_GOLD);
      int[] rooms =
          IntStream.range(0, ROOMS_PER_DISTRICT)
              .map(position -> district * ROOMS_PER_DISTRICT + position)
              .toArray();
      // Orcs are stronger where there are more players, or crowds would keep them all dead.
      int orcHealth =
          40 * (1 + Arrays.stream(rooms).map(room -> layout.getResidents(room).size()).sum());
      for (int room : rooms) {
        var occupants = new TreeMap<String, JsonNode>();
        for (int orc = room; orc < layout.getOrcCount(); orc += layout.getRoomCount()) {
          occupants.put(layout.formatOrcId(orc), addOrc(orc, room, orcHealth));
        }
        for (int player : layout.getResidents(room)) {
          occupants.put(Workload.formatPlayerId(player), addPlayer(player, room));
        }
        addRoom(room, occupants);
      }
    }

    void addDormantObjects(int firstIndex) {
      int endIndex = Math.min(layout.getDormantCount(), firstIndex + DORMANT_CHUNK_SIZE);
      for (int index = firstIndex; index < endIndex; index++) {
        BiFunction<String, ObjectNode, ObjectNode> addLine =
            index < layout.getDormantCount() - layout.getSmallObjectCount()
                ? lines::addObject
                : lines::addUnpaddedObject;
        String player = "player/offline-" + index / DORMANT_OBJECTS_PER_PLAYER;
        if (index % DORMANT_OBJECTS_PER_PLAYER == 0) {
          ObjectNode state = createCreature(createOccupant("Sleeper " + index), 0, 100);
          addLine.apply(player, state.put("isOnline", false)).put("ticking", false);
        } else {
          addLine.apply("item/relic-" + index, createItem()).put("holder", player);
        }
      }
    }

    private void addRoom(int room, NavigableMap<String, JsonNode> occupants) {
      ObjectNode state =
          createCounters("messageCount", "stepCount", "noise", "gestureCount")
              .put("name", "Room " + room)
              .put("description", StatePadding.drawText(60, random))
              .put(
                  "shop",
                  room % ROOMS_PER_DISTRICT == 0
                      ? layout.formatShopId(room / ROOMS_PER_DISTRICT)
                      : null)
              .put("playerCount", layout.getResidents(room).size());
      if (layout.getPortalRoom(room) != room) {
        state.put("portal", layout.formatRoomId(layout.getPortalRoom(room)));
      }
      state.set("occupants", encodeSortedMap(occupants));
      ObjectNode exits = state.putObject("exits");
      for (boolean isEast : new boolean[] {true, false}) {
        int neighbor = WorldLayout.getNeighbor(room, isEast);
        ObjectNode exit =
            exits.putObject(isEast ? "east" : "west").put("room", layout.formatRoomId(neighbor));
        String door = layout.findDoor(room, isEast);
        if (door != null) {
          exit.put("door", door);
          lines.addObject(
              door,
              NODES
                  .objectNode()
                  .put("twin", layout.findDoor(neighbor, !isEast))
                  .put("isOpen", false));
        }
      }
      lines.addTickingObject(layout.formatRoomId(room), state);
    }

    /** Returns the orc's entry for its room. */
    private ObjectNode addOrc(int orc, int room, int health) {
      ObjectNode occupant = createOccupant("Orc " + orc);
      lines.addTickingObject(
          layout.formatOrcId(orc),
          createCreature(occupant, room, health)
              .put("maxHealth", health)
              .put("chief", layout.formatOrcId(chiefDistribution.drawRank(random)))
              .put("isSentry", false)
              .putNull("enemy")
              .put("pursuitEndAge", 0));
      return occupant;
    }

    /** Returns the player's entry for its room. */
    private ObjectNode addPlayer(int player, int room) {
      String id = Workload.formatPlayerId(player);
      ObjectNode occupant = createOccupant("Player " + player);
      lines
          .addTickingObject(
              id, createCreature(occupant, room, 100).put("isOnline", true).put("gestureCount", 0))
          .putObject("balances")
          .put("gold", ImportChunk.STARTING_GOLD);
      addItem(WorldLayout.COIN_PREFIX + player, id);
      addItem(WorldLayout.formatDaggerId(player), layout.formatShopId(room / ROOMS_PER_DISTRICT));
      if (player % 2 == 1) {
        addItem(WorldLayout.formatAuctionItemId(layout.getListingCount() + player / 2), id);
      }
      return occupant;
    }

    private ObjectNode createOccupant(String name) {
      return NODES
          .objectNode()
          .put("name", name)
          .put("x", random.nextInt(WorldLayout.GRID_SIZE))
          .put("y", random.nextInt(WorldLayout.GRID_SIZE));
    }

    private ObjectNode createCreature(ObjectNode occupant, int room, int health) {
      return createCounters("age", "stepCount", "damageDealt", "damageTaken")
          .put("room", layout.formatRoomId(room))
          .put("health", health)
          .setAll(occupant);
    }

    private void addItem(String id, String holder) {
      lines.addObject(id, createItem()).put("holder", holder);
    }

    private ObjectNode createItem() {
      return NODES.objectNode().put("description", StatePadding.drawText(40, random));
    }
  }
}
