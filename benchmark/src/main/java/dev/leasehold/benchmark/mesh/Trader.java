package dev.leasehold.benchmark.mesh;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.leasehold.benchmark.load.Command;
import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.workload.Workload;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The trades of one player. Only this player moves its items, between itself and any entities, so
 * it knows their holders and no trade may be refused.
 */
final class Trader {
  private static final int MIN_ITEM_COUNT = 2;
  private static final int MAX_ITEM_COUNT = 4;
  private static final int MAX_PRICE = 100;

  private static final class Item {
    final String id;
    String holder;
    boolean isInOpenTrade;

    /** Unknown until the item's first move in this run. */
    OptionalLong moveCount = OptionalLong.empty();

    Item(String id, String holder) {
      this.id = id;
      this.holder = holder;
    }
  }

  private final MeshModel world;
  private final int player;
  private final String playerId;
  private final List<Item> items = new ArrayList<>();

  Trader(MeshModel world, int player, Map<String, String> holdersByItem) {
    this.world = world;
    this.player = player;
    playerId = Workload.formatPlayerId(player);
    for (int index = 0; index < world.layout.profile.itemsPerPlayer(); index++) {
      String id = world.layout.formatItemId(player, index);
      items.add(new Item(id, requireNonNull(holdersByItem.get(id), id)));
    }
  }

  /**
   * Creates a trade with a payment to or from {@code partner}. Of the chosen items, those that the
   * player holds go to the partner, and the others return from their holders. Returns null if open
   * trades have too many of the items.
   */
  @Nullable Command createTrade(int partner, RandomGenerator random) {
    if (!world.layout.profile.rotatesItems()) {
      Collections.shuffle(items, random);
    }
    List<Item> tradedItems =
        items.stream()
            .filter(item -> !item.isInOpenTrade)
            .limit(random.nextInt(MIN_ITEM_COUNT, MAX_ITEM_COUNT + 1))
            .toList();
    if (tradedItems.size() < MIN_ITEM_COUNT) {
      return null;
    }
    if (world.layout.profile.rotatesItems()) {
      items.removeAll(tradedItems);
      items.addAll(tradedItems);
    }
    String partnerId = world.layout.formatId(partner);
    List<String> relatedObjects = new ArrayList<>(List.of(partnerId));
    ArrayNode moves = JsonNodeFactory.instance.arrayNode();
    for (Item item : tradedItems) {
      item.isInOpenTrade = true;
      moves
          .addObject()
          .put("item", item.id)
          .put("from", item.holder)
          .put("to", selectReceiver(item, partnerId));
      Collections.addAll(relatedObjects, item.id, item.holder);
    }
    int price = random.nextInt(1, MAX_PRICE);
    int payer = random.nextBoolean() ? player : partner;
    int payee = payer == player ? partner : player;
    ObjectNode transfer =
        JsonNodeFactory.instance
            .objectNode()
            .put("currency", "gold")
            .put("amount", price)
            .put("from", world.layout.formatId(payer))
            .put("to", world.layout.formatId(payee));
    var write = new PendingWrite(world, player, new int[0], random);
    return new Command(
        playerId,
        "trade",
        write.formatArguments(",\"moves\":" + moves + ",\"transfers\":[" + transfer + ']'),
        false,
        relatedObjects,
        Set.of(),
        result -> {
          world.recordTransfer(payer, payee, price);
          boolean areMovesCorrect = recordMoves(tradedItems, partnerId, result.path("moveCounts"));
          return write.acknowledge(result.path("writeNumbers"), 1) && areMovesCorrect;
        },
        /* onNotExecuted= */ null);
  }

  void verifyHolders(Map<String, String> holdersByItem, Violations violations) {
    items.forEach(
        item ->
            violations.checkEqual("Holder of " + item.id, item.holder, holdersByItem.get(item.id)));
  }

  private String selectReceiver(Item item, String partnerId) {
    return item.holder.equals(playerId) ? partnerId : playerId;
  }

  /** Returns whether each item has moved exactly once since its last trade. */
  private boolean recordMoves(List<Item> tradedItems, String partnerId, JsonNode moveCounts) {
    boolean isCorrect = moveCounts.size() == tradedItems.size();
    for (int index = 0; index < tradedItems.size(); index++) {
      Item item = tradedItems.get(index);
      long moveCount = moveCounts.path(index).longValue();
      isCorrect &=
          item.moveCount.isEmpty() ? moveCount > 0 : moveCount == item.moveCount.getAsLong() + 1;
      item.moveCount = OptionalLong.of(moveCount);
      item.holder = selectReceiver(item, partnerId);
      item.isInOpenTrade = false;
      world.recordMove(item.id);
    }
    return isCorrect;
  }
}
