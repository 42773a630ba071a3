package dev.leasehold.benchmark.feature;

import static dev.leasehold.benchmark.feature.Demand.READ;
import static dev.leasehold.benchmark.feature.Demand.WRITE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.feature.client.FeatureClient.Request;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** The features that involve several objects: calls, sends, exchanges and transactions. */
final class MessageFeatures {
  private static final List<Integer> DEPTHS = List.of(1, 3, 32);
  private static final List<Integer> LEG_COUNTS = List.of(1, 10, 100);

  static final List<Feature> ALL =
      List.of(
          new Feature(
              "call-chain",
              DEPTHS,
              fixture -> prepareChain(fixture, "callChain", ""),
              size -> WRITE.withHops(2 * size)),
          new Feature(
              "keyed-chain",
              DEPTHS,
              fixture -> prepareChain(fixture, "callChain", "{chain}"),
              size -> WRITE.withHops(2 * size).withPartitionKey()),
          new Feature(
              "query-chain",
              DEPTHS,
              fixture -> prepareChain(fixture, "queryChain", ""),
              size -> READ.withHops(2 * size)),
          new Feature(
              "parallel-calls",
              List.of(2, 20, 200),
              MessageFeatures::prepareCalls,
              size -> WRITE.withHops(2).addTurns(2 * size)),
          new Feature(
              "send",
              List.of(2, 200, 2000),
              MessageFeatures::prepareSend,
              size -> WRITE.withHops(5).addTurns(2 * size)),
          new Feature(
              "inventory-list",
              StateFeatures.ELEMENT_COUNTS,
              MessageFeatures::prepareListing,
              _ -> READ),
          new Feature(
              "inventory-move",
              StateFeatures.ELEMENT_COUNTS,
              fixture -> prepareMoves(fixture, 1),
              _ -> computeExchangeDemand(2)),
          new Feature(
              "exchange-legs",
              LEG_COUNTS,
              fixture -> prepareMoves(fixture, fixture.size),
              size -> computeExchangeDemand(size + 1)),
          new Feature(
              "exchange-race",
              List.of(2, 20, 200),
              MessageFeatures::prepareRace,
              size -> computeExchangeDemand(2 * size).withHops(12).addSocketMessages(2 * size)),
          new Feature(
              "transaction",
              LEG_COUNTS,
              fixture -> prepareTransaction(fixture, fixture.id),
              MessageFeatures::computeExchangeDemand),
          new Feature(
              "keyed-transaction",
              LEG_COUNTS,
              fixture -> prepareTransaction(fixture, fixture.id + "{party}"),
              size -> computeExchangeDemand(size).withPartitionKey()),
          new Feature(
              "create-destroy",
              LEG_COUNTS,
              MessageFeatures::prepareCreation,
              size -> WRITE.withHops(10).addTurns(10 * size)));

  private MessageFeatures() {}

  /** Each participant prepares and settles, and the initiator takes both responses. */
  private static Demand computeExchangeDemand(int participantCount) {
    return WRITE.withHops(4).addTurns(4 * participantCount);
  }

  private static IntConsumer prepareChain(Fixture fixture, String method, String partitionKey) {
    String rootId = fixture.id + partitionKey;
    Map<String, ?> arguments = Map.of("depth", fixture.size, "prefix", rootId);
    fixture.call(rootId, "callChain", arguments); // Creates the objects.
    return _ ->
        Fixture.requireEqual(fixture.size, fixture.call(rootId, method, arguments).longValue());
  }

  /** Increments {@code fixture.size} other objects in one transaction. */
  private static IntConsumer prepareTransaction(Fixture fixture, String initiator) {
    Map<String, ?> arguments = Map.of("size", fixture.size);
    fixture.call(initiator, "callPeers", arguments); // Creates the objects.
    return index ->
        Fixture.requireEqual(
            (index + 2L) * fixture.size,
            fixture.call(initiator, "transactWithPeers", arguments).longValue());
  }

  private static IntConsumer prepareCalls(Fixture fixture) {
    return index ->
        fixture.expectResult(
            (index + 1L) * fixture.size, "callPeers", Map.of("size", fixture.size));
  }

  /** Lasts until every receiver's answering message has arrived. */
  private static IntConsumer prepareSend(Fixture fixture) {
    return index -> {
      fixture.call(fixture.id, "sendToPeers", Map.of("size", fixture.size));
      fixture.waitForCount((index + 1L) * fixture.size);
    };
  }

  private static IntConsumer prepareListing(Fixture fixture) {
    fixture.importItems(fixture.id, fixture.size, "{}");
    JsonNode cursor = fixture.call(fixture.id, "findCursor", Map.of("limit", fixture.size / 2));
    return _ -> fixture.expectResult(4, "listItems", Map.of("cursor", cursor));
  }

  /** Moves {@code legCount} items of an inventory out and, in the next operation, back. */
  private static IntConsumer prepareMoves(Fixture fixture, int legCount) {
    fixture.importItems(fixture.id, fixture.size, "{}");
    List<String> items = IntStream.range(0, legCount).mapToObj(fixture::formatPeerId).toList();
    List<String> holders = List.of(fixture.id, fixture.id + "-receiver");
    fixture.call(holders.getLast(), "increment", Map.of());
    return index ->
        fixture.expectResult(
            legCount,
            "moveItems",
            Map.of(
                "items", items, "from", holders.get(index % 2), "to", holders.get(1 - index % 2)));
  }

  /** All contenders take one item at once. Exactly one must win, and it returns the item. */
  private static IntConsumer prepareRace(Fixture fixture) {
    fixture.importItems(fixture.id, 1, "{}");
    List<String> items = List.of(fixture.formatPeerId(0));
    List<Request> requests =
        IntStream.rangeClosed(1, fixture.size)
            .mapToObj(fixture::formatPeerId)
            .map(
                id ->
                    new Request(
                        id,
                        "moveItems",
                        Map.of("items", items, "from", fixture.id, "to", id),
                        false))
            .toList();
    return _ -> {
      List<Integer> moveCounts =
          fixture.getClient().callAll(requests).stream().map(JsonNode::intValue).toList();
      Fixture.requireEqual(1, Collections.frequency(moveCounts, 1));
      String winner = requests.get(moveCounts.indexOf(1)).object();
      fixture.expectResult(
          1, "moveItems", Map.of("items", items, "from", winner, "to", fixture.id));
    };
  }

  private static IntConsumer prepareCreation(Fixture fixture) {
    return _ ->
        fixture.expectResult(fixture.size, "createAndDestroy", Map.of("size", fixture.size));
  }
}
