package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.script.ScriptEngine;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What the clients of a spatial view see, in a row of zones that are 200 units wide. */
class SpatialViewsTest extends SignalTestBase {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      const getIndex = (ctx) => Number(ctx.id.slice(4));
      export default defineObject({
        initVolatile: () => ({ entities: {} }),
        frame(ctx) {
          for (const [id, entity] of Object.entries(ctx.volatile.entities)) {
            if (!entity.speed) continue;
            entity.position.x += entity.speed;
            if (entity.position.x < 0 || entity.position.x >= 800) entity.position.x += 2 * (entity.speed *= -1);
            const index = Math.floor(entity.position.x / 200);
            if (index === getIndex(ctx)) continue;
            ctx.signal(`box/${index}`, "put", { [id]: entity });
            delete ctx.volatile.entities[id];
          }
        },
        signals: {
          put(ctx, entities) { Object.assign(ctx.volatile.entities, entities); },
          remove(ctx, id) { delete ctx.volatile.entities[id]; },
        },
        methods: { start() {} },
        queries: { list: (ctx) => ctx.volatile.entities },
        spatialViews: {
          nearby: {
            entities: (ctx) => ctx.volatile.entities,
            radius: 100,
            neighbors: (ctx) => (getIndex(ctx) > 9 ? [] : [`box/${getIndex(ctx) - 1}`, `box/${getIndex(ctx) + 1}`]),
          },
        },
        playerAccess: { nearby: "any" },
      });
      """;

  SpatialViewsTest() {
    super(SCRIPT);
  }

  @BeforeEach
  void createZones() {
    IntStream.of(0, 1, 2, 3, 10).forEach(index -> callMethod("box/" + index, "start", "{}"));
  }

  @Test
  void reportsEnterMoveChangeAndLeave() {
    putEntities(
        10,
        "'p/ann':{'position':{'x':1}},'far':{'position':{'x':101.01}},'odd':{'position':{'x':'1'}},'none':5");
    Watcher ann = watchNearby(10, "p/ann");

    putEntities(10, "'far':{'position':{'x':1,'z':-100,'heading':3.14159},'hp':2}");
    putEntities(10, "'far':{'position':{'x':1,'z':-99.5,'heading':3.14159},'hp':2}");
    putEntities(10, "'far':{'position':{'x':1,'z':-99.5},'hp':1}");
    putEntities(10, "'far':{'position':{'x':1,'y':11,'z':-99.5},'hp':1}");

    assertThat(ann.listMessages())
        .containsExactly(
            "= {'p/ann':{'position':{'x':1.0,'y':0.0,'z':0.0,'heading':0.0}}}",
            "[{'op':'add','path':'/far','value':{'hp':2,'position':{'x':1.0,'y':0.0,'z':-100.0,'heading':3.14}}}]",
            "[{'op':'replace','path':'/far/position','value':{'x':1.0,'y':0.0,'z':-99.5,'heading':3.14}}]",
            "[{'op':'replace','path':'/far','value':{'hp':1,'position':{'x':1.0,'y':0.0,'z':-99.5,'heading':0.0}}}]",
            "[{'op':'remove','path':'/far'}]");
  }

  @Test
  void showsNothingWithoutOwnEntityOrFromUnrelatedZone() {
    putEntities(0, "'p/ann':{'position':{'x':1}},'orc':{'position':{'x':2}}");
    putEntities(10, "'p/bob':{'position':{'x':1}},'orc':{'position':{'x':3}}");

    List<Watcher> watchers =
        List.of(watchNearby(0, "p/ann"), watchNearby(10, "p/bob"), watchNearby(10, "p/ann"));

    assertThat(watchers)
        .map(SpatialViewsTest::readPositions)
        .containsExactly(
            Map.of("p/ann", 1.0, "orc", 2.0), Map.of("p/bob", 1.0, "orc", 3.0), Map.of());
  }

  @Test
  void followsEntitiesAcrossBordersWithoutGapOrDouble() {
    putEntities(
        0, "'p/ann':{'position':{'x':150},'speed':7},'dog':{'position':{'x':170},'speed':7}");
    Watcher ann = watchNearby(0, "p/ann");

    runMillis(4000);
    cluster.sendRequest(0, new ShardRequest.MoveObject("box/2", findOtherWorker("box/2")));
    runMillis(4000);

    assertThat(ann.client.objectId).isEqualTo("box/3");
    assertThat(ann.updates).hasSizeBetween(70, 90).allMatch(update -> update.value().size() == 2);
    assertThat(ann.updates)
        .map(update -> update.value().at("/dog/position/x").asDouble())
        .isSorted();
    assertThat(ann.client.receivedBytes / ann.updates.size()).isLessThan(20);
  }

  @Test
  void updatesDistantZonesAtDifferentTimesButEachClientOncePerFrame() {
    putEntities(0, "'p/ann':{'position':{'x':10},'speed':0.1}");
    putEntities(2, "'orc':{'position':{'x':580},'speed':0.1}");
    putEntities(3, "'p/bob':{'position':{'x':650},'speed':0.1}");
    Watcher ann = watchNearby(0, "p/ann");
    Watcher bob = watchNearby(3, "p/bob");
    runMillis(500);
    int annCount = ann.updates.size();
    cluster.runUntil("Ann has the next frame", () -> ann.updates.size() > annCount);
    int bobCount = bob.updates.size();

    runMillis(6);
    assertThat(bob.updates).hasSize(bobCount);
    runMillis(1000);

    assertThat(bob.updates.subList(bobCount, bob.updates.size()))
        .hasSize(10)
        .allMatch(update -> update.patch().size() == 2);
  }

  @Test
  void removesEntityThatJumpsAwayWhileOwnZoneIsStill() {
    putEntities(0, "'p/ann':{'position':{'x':190}}");
    putEntities(1, "'orc':{'position':{'x':210}},'dog':{'position':{'x':390},'speed':0.1}");
    Watcher ann = watchNearby(0, "p/ann");
    assertThat(readPositions(ann)).containsKey("orc");

    putEntities(1, "'orc':{'position':{'x':380}}");
    runMillis(200);

    assertThat(readPositions(ann)).containsOnlyKeys("p/ann");
  }

  @Test
  void convergesToEntitiesWithinRadius() {
    SplittableRandom random = new SplittableRandom(7);
    Map<String, Watcher> watchers = new TreeMap<>();
    Map<String, Integer> positions = new TreeMap<>();
    for (int index = 0; index < 12; index++) {
      positions.put("p/" + index, random.nextInt(800));
      putEntity("p/" + index, positions.get("p/" + index));
      watchers.put("p/" + index, watchNearby(positions.get("p/" + index) / 200, "p/" + index));
    }
    for (int round = 0; round < 25; round++) {
      Watcher slow = watchers.get("p/" + random.nextInt(12));
      slow.client.isCongested = true;
      for (int step = 0; step < 40; step++) {
        String id = random.nextBoolean() ? "p/" + random.nextInt(12) : "orc" + random.nextInt(60);
        Integer previous = positions.remove(id);
        if (previous != null) {
          sendSignal("box/" + previous / 200, "remove", "'" + id + "'", "service");
        }
        if (id.startsWith("p/") || random.nextInt(4) > 0) {
          positions.put(
              id,
              previous == null
                  ? random.nextInt(800)
                  : Math.clamp(previous + random.nextInt(-20, 21), 0, 799));
          putEntity(id, positions.get(id));
        }
        runMillis(random.nextInt(20));
      }
      slow.client.isCongested = false;
      runMillis(600);

      watchers.forEach(
          (subject, watcher) -> {
            Map<String, Double> expected = new TreeMap<>();
            positions.forEach(
                (id, x) ->
                    expected.compute(
                        id,
                        (_, _) ->
                            Math.abs(x - positions.get(subject)) <= 100
                                ? Double.valueOf(x)
                                : null));
            assertThat(readPositions(watcher)).as(subject).isEqualTo(expected);
          });
    }
  }

  @Test
  void movesDistantEntitiesOfCrowdLessOftenButInTheEnd() {
    String format =
        IntStream.range(0, 400)
            .mapToObj(
                index -> "'p/%d':{'position':{'x':%s,'y':%%1$d}}".formatted(index, index / 5.0))
            .collect(Collectors.joining(","));
    putEntities(10, format.formatted(0));
    Watcher watcher = watchNearby(10, "p/0");

    putEntities(10, format.formatted(1));
    runMillis(300);

    assertThat(watcher.updates).hasSize(3);
    JsonNode first = watcher.updates.get(1).value();
    assertThat(watcher.updates.get(1).patch().size()).isBetween(240, 270);
    assertThat(IntStream.range(0, 100))
        .allMatch(index -> first.path("p/" + index).at("/position/y").asInt() == 1);
    assertThat(watcher.updates.getLast().value())
        .allMatch(entity -> entity.at("/position/y").asInt() == 1);
  }

  @Test
  void prefersChangingRecordToOneWhoseRemovalWasLost() {
    putEntities(1, "'p/ann':{'position':{'x':205}}");
    putEntities(0, "'p/ann':{'position':{'x':199}}");
    Watcher ann = watchNearby(1, "p/ann");

    putEntities(1, "'p/ann':{'position':{'x':210}}");
    assertThat(readPositions(ann)).containsEntry("p/ann", 210.0);

    cluster.sendRequest(0, new ShardRequest.MoveObject("box/0", findOtherWorker("box/0")));
    runMillis(500);
    cluster.sendRequest(0, new ShardRequest.MoveObject("box/1", findOtherWorker("box/1")));
    runMillis(500);
    assertThat(ann.updates).hasSize(2);
  }

  @Test
  void dropsEntitiesThatFailureOfNeighborHasReset() {
    cluster.sendRequest(0, new ShardRequest.MoveObject("box/1", findOtherWorker("box/0")));
    putEntities(0, "'p/ann':{'position':{'x':190}}");
    putEntities(1, "'orc':{'position':{'x':210}}");
    Watcher ann = watchNearby(0, "p/ann");
    assertThat(readPositions(ann)).containsOnlyKeys("p/ann", "orc");

    cluster.killNode(findOwner("box/1"));
    runMillis(100);
    putEntity("elf", 220);
    runMillis(900);

    assertThat(readPositions(ann)).containsOnlyKeys("p/ann", "elf");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "nearby: \"any\" | nearby: \"self\" | forbidden",
        "nearby: { | other: { | not_found",
        "entities: (ctx) => ctx.volatile.entities | entities: () => [] | script_error",
        "`box/${getIndex(ctx) + 1}` | \"orc/1\" | script_error"
      })
  void endsWatchUnderReleaseThatGatewayHasNotLoaded(
      String original, String replacement, String code) {
    putEntities(0, "'p/ann':{'position':{'x':1}}");
    Watcher ann = watchNearby(0, "p/ann");
    String script = SCRIPT.replace(original, replacement);
    Map<String, String> sources =
        Map.of(
            "scripts/box.js",
            script.contains("other") ? script.replace("nearby", "other") : script);
    world.addRelease(number -> new Release(number, sources, ScriptEngine.validate(sources)));

    cluster.sendRequest(0, new ShardRequest.SetSettings(new WorldSettings(2, 2, false, List.of())));
    runMillis(600);

    assertThat(ann.listMessages()).hasSize(2).last().asString().startsWith(code);
    runMillis(25_000);
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE)).isEmpty();
  }

  private Watcher watchNearby(int zoneIndex, String subject) {
    return watchView("box/" + zoneIndex, "nearby", "{}", subject);
  }

  private void putEntities(int zoneIndex, String members) {
    sendSignal("box/" + zoneIndex, "put", "{" + members + "}", "service");
    runMillis(130);
  }

  private void putEntity(String id, int x) {
    sendSignal("box/" + x / 200, "put", "{'%s':{'position':{'x':%d}}}".formatted(id, x), "service");
  }

  private static Map<String, Double> readPositions(Watcher watcher) {
    return watcher.updates.getLast().value().properties().stream()
        .collect(
            Collectors.toMap(
                Map.Entry::getKey, entry -> entry.getValue().at("/position/x").asDouble()));
  }
}
