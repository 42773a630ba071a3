package dev.leasehold.benchmark.feature;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.load.Parallel;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * One feature of the feature benchmark.
 *
 * @param sizes small, usual and largest, in the unit that the name implies
 * @param setup prepares a fixture and returns the checked operation, which gets 0, 1, 2 and so on
 */
record Feature(
    String name, List<Integer> sizes, int maxOperationCount, Function<Fixture, IntConsumer> setup) {
  private static final int UNLIMITED = Integer.MAX_VALUE;
  private static final int COLD_OBJECT_COUNT = 8;
  private static final int MAP_ENTRY_BYTES = 1000;
  private static final int MAP_ENTRY_OVERHEAD_BYTES = 40;
  private static final List<Integer> STATE_BYTES = List.of(100, 32_000, 64_000_000);
  private static final List<Integer> ELEMENT_COUNTS = List.of(10, 10_000, 100_000);

  static final List<Feature> ALL =
      List.of(
          new Feature("payload", List.of(100, 100_000, 1_000_000), UNLIMITED, Feature::prepareEcho),
          new Feature("map-write", STATE_BYTES, UNLIMITED, Feature::prepareMapWrite),
          new Feature("map-query", STATE_BYTES, UNLIMITED, Feature::prepareMapQuery),
          new Feature("byte-array", STATE_BYTES, UNLIMITED, Feature::prepareByteArray),
          new Feature("object-fields", ELEMENT_COUNTS, UNLIMITED, Feature::prepareFields),
          new Feature("array-queue", ELEMENT_COUNTS, UNLIMITED, Feature::prepareArray),
          new Feature("timers", List.of(1, 100, 1000), UNLIMITED, Feature::prepareTimers),
          new Feature(
              "call-chain",
              List.of(1, 3, 32),
              UNLIMITED,
              fixture -> prepareChain(fixture, "callChain")),
          new Feature(
              "query-chain",
              List.of(1, 3, 32),
              UNLIMITED,
              fixture -> prepareChain(fixture, "queryChain")),
          new Feature("parallel-calls", List.of(2, 20, 200), UNLIMITED, Feature::prepareCalls),
          new Feature("send", List.of(2, 200, 2000), UNLIMITED, Feature::prepareSend),
          new Feature("events", List.of(2, 200, 2000), UNLIMITED, Feature::prepareEvents),
          new Feature("inventory-list", ELEMENT_COUNTS, UNLIMITED, Feature::prepareListing),
          new Feature(
              "inventory-move", ELEMENT_COUNTS, UNLIMITED, fixture -> prepareMoves(fixture, 1)),
          new Feature(
              "exchange-legs",
              List.of(1, 10, 100),
              UNLIMITED,
              fixture -> prepareMoves(fixture, fixture.size)),
          new Feature("exchange-race", List.of(2, 20, 200), UNLIMITED, Feature::prepareRace),
          new Feature("create-destroy", List.of(1, 10, 100), UNLIMITED, Feature::prepareCreation),
          new Feature(
              "activation",
              List.of(100, 32_000, 6_400_000),
              COLD_OBJECT_COUNT,
              Feature::prepareActivation),
          new Feature("import", List.of(100, 10_000, 100_000), 3, Feature::prepareImport));

  private static IntConsumer prepareEcho(Fixture fixture) {
    String text = "x".repeat(fixture.size - "{\"text\":\"\"}".length());
    return _ ->
        Fixture.requireEqual(
            0,
            text.compareTo(
                fixture.call(fixture.id, "echo", Map.of("text", text)).path("text").asText()));
  }

  private static IntConsumer prepareMapWrite(Fixture fixture) {
    fillMap(fixture);
    return index -> fixture.expectResult(index + 1L, "updateMap", Map.of());
  }

  private static IntConsumer prepareMapQuery(Fixture fixture) {
    fillMap(fixture);
    return _ -> fixture.expectResult(getTextLength(fixture), "readMap", Map.of());
  }

  private static void fillMap(Fixture fixture) {
    fixture.fillObject(
        "fillMap", Math.ceilDiv(fixture.size, MAP_ENTRY_BYTES), "x".repeat(getTextLength(fixture)));
  }

  private static int getTextLength(Fixture fixture) {
    return Math.min(fixture.size, MAP_ENTRY_BYTES) - MAP_ENTRY_OVERHEAD_BYTES;
  }

  private static IntConsumer prepareByteArray(Fixture fixture) {
    fixture.call(fixture.id, "allocateBytes", Map.of("size", fixture.size));
    return index -> fixture.expectResult(index % 256, "updateBytes", Map.of());
  }

  private static IntConsumer prepareFields(Fixture fixture) {
    fixture.fillObject("fillObject", fixture.size, "");
    return index -> fixture.expectResult(index, "replaceField", Map.of("size", fixture.size));
  }

  private static IntConsumer prepareArray(Fixture fixture) {
    fixture.fillObject("fillArray", fixture.size, "");
    return index -> fixture.expectResult(index, "rotateArray", Map.of());
  }

  /** Sets one more timer, without delay, and waits until it has fired. */
  private static IntConsumer prepareTimers(Fixture fixture) {
    fixture.fillObject("fillTimers", fixture.size - 1, "");
    return index -> {
      fixture.call(fixture.id, "setTimer", Map.of());
      fixture.waitForCount(index + 1L);
    };
  }

  private static IntConsumer prepareChain(Fixture fixture, String method) {
    Map<String, Integer> arguments = Map.of("depth", fixture.size);
    fixture.call(fixture.id, "callChain", arguments); // Creates the objects.
    return _ -> fixture.expectResult(fixture.size, method, arguments);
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

  private static IntConsumer prepareEvents(Fixture fixture) {
    SubscriberGroup subscribers = fixture.addSubscribers();
    return _ -> {
      fixture.call(fixture.id, "emitEvent", Map.of());
      subscribers.waitForDelivery();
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
    List<String> contenders =
        IntStream.rangeClosed(1, fixture.size).mapToObj(fixture::formatPeerId).toList();
    return _ -> {
      Set<String> winners = ConcurrentHashMap.newKeySet();
      Parallel.forEach(
          contenders,
          contender -> {
            if (fixture
                    .call(
                        contender,
                        "moveItems",
                        Map.of("items", items, "from", fixture.id, "to", contender))
                    .intValue()
                == 1) {
              winners.add(contender);
            }
          });
      Fixture.requireEqual(1, winners.size());
      fixture.expectResult(
          1,
          "moveItems",
          Map.of("items", items, "from", winners.iterator().next(), "to", fixture.id));
    };
  }

  private static IntConsumer prepareCreation(Fixture fixture) {
    return _ ->
        fixture.expectResult(fixture.size, "createAndDestroy", Map.of("size", fixture.size));
  }

  /** Makes the first call to an imported object whose state is an array of 100-byte records. */
  private static IntConsumer prepareActivation(Fixture fixture) {
    String records =
        String.join(
            ",", Collections.nCopies(fixture.size / 100, "{\"text\":\"" + "x".repeat(88) + "\"}"));
    fixture.importItems(
        fixture.id, COLD_OBJECT_COUNT, "{\"count\":7,\"records\":[" + records + "]}");
    return index ->
        Fixture.requireEqual(
            8, fixture.call(fixture.formatPeerId(index), "increment", Map.of()).longValue());
  }

  private static IntConsumer prepareImport(Fixture fixture) {
    return index -> {
      String holder = fixture.formatPeerId(index);
      fixture.importItems(holder, fixture.size, "{\"count\":7}");
      Fixture.requireEqual(
          7, fixture.call(holder + "-" + (fixture.size - 1), "getCount", Map.of()).longValue());
    };
  }
}
