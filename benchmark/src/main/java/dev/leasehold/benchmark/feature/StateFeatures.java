package dev.leasehold.benchmark.feature;

import static dev.leasehold.benchmark.feature.Demand.READ;
import static dev.leasehold.benchmark.feature.Demand.WRITE;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.benchmark.feature.client.Transport;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.IntConsumer;

/** The features that concern one object's arguments and state. */
final class StateFeatures {
  static final List<Integer> ELEMENT_COUNTS = List.of(10, 10_000, 100_000);

  private static final int COLD_OBJECTS_PER_TRANSPORT = 4;
  private static final int MAP_ENTRY_BYTES = 1000;
  private static final int MAP_ENTRY_OVERHEAD_BYTES = 40;
  private static final List<Integer> PAYLOAD_BYTES = List.of(100, 100_000, 1_000_000);
  private static final List<Integer> STATE_BYTES = List.of(100, 32_000, 64_000_000);

  static final List<Feature> ALL =
      List.of(
          createEcho("payload", fixture -> RandomPayloads.drawAscii(fixture.random, fixture.size)),
          createEcho(
              "payload-text", fixture -> RandomPayloads.drawText(fixture.random, fixture.size)),
          createEcho(
              "payload-records",
              fixture -> RandomPayloads.drawRecords(fixture.random, fixture.size)),
          new Feature("map-write", STATE_BYTES, StateFeatures::prepareMapWrite, _ -> WRITE),
          new Feature("map-query", STATE_BYTES, StateFeatures::prepareMapQuery, _ -> READ),
          new Feature(
              "map-rank", List.of(10, 10_000, 500_000), StateFeatures::prepareRank, _ -> WRITE),
          new Feature("byte-array", STATE_BYTES, StateFeatures::prepareByteArray, _ -> WRITE),
          new Feature("object-fields", ELEMENT_COUNTS, StateFeatures::prepareFields, _ -> WRITE),
          new Feature("array-queue", ELEMENT_COUNTS, StateFeatures::prepareArray, _ -> WRITE),
          new Feature(
              "timers",
              List.of(1, 100, 1000),
              StateFeatures::prepareTimers,
              _ -> WRITE.withHops(3)),
          new Feature(
                  "activation",
                  List.of(100, 32_000, 6_400_000),
                  StateFeatures::prepareActivation,
                  size -> WRITE.withHops(1).addBytes(size))
              .withMaxOperationCount(COLD_OBJECTS_PER_TRANSPORT),
          new Feature(
                  "import",
                  List.of(100, 10_000, 100_000),
                  StateFeatures::prepareImport,
                  WRITE::addTurns)
              .withTransports(Transport.HTTP)
              .withMaxOperationCount(3));

  private StateFeatures() {}

  private static Feature createEcho(String name, Function<Fixture, JsonNode> drawPayload) {
    return new Feature(
        name,
        PAYLOAD_BYTES,
        fixture -> {
          JsonNode payload = drawPayload.apply(fixture);
          return _ -> fixture.requireEqual(payload, fixture.call(fixture.id, "echo", payload));
        },
        size -> WRITE.addBytes(2L * size));
  }

  /** Inserts a key before a random one, reads that one's rank, and removes the key again. */
  private static IntConsumer prepareRank(Fixture fixture) {
    fixture.fillObject("fillRanking", fixture.size, "");
    return _ -> {
      int index = fixture.random.nextInt(fixture.size);
      fixture.expectResult(index + 1L, "updateRank", Map.of("index", index));
    };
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

  /** Makes the first call to an imported object whose state is an array of 100-byte records. */
  private static IntConsumer prepareActivation(Fixture fixture) {
    String records =
        String.join(
            ",", Collections.nCopies(fixture.size / 100, "{\"text\":\"" + "x".repeat(88) + "\"}"));
    fixture.importItems(
        fixture.id,
        COLD_OBJECTS_PER_TRANSPORT * Transport.values().length,
        "{\"count\":7,\"records\":[" + records + "]}");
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
