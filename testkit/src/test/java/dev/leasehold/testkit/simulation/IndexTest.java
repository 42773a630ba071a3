package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.object.bulk.ObjectHistory;
import dev.leasehold.object.bulk.ObjectLine;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.script.ScriptEngine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Indexes and {@code ctx.find} through deployments, edits, imports, quarantines and failovers. */
class IndexTest extends ScriptedClusterTestBase {
  private static final String BY_HP = "byHp: (state) => [state.zone, state.hp]";

  private static final String MIGRATION =
      "stateVersion: 2, migrations: { 2(state) { state.hp *= 10; } },";

  IndexTest() {
    super(createScript("", "indexes: { " + BY_HP + " },"));
  }

  private static String createScript(String declarations, String members) {
    return """
        import { defineObject } from "leasehold";
        %s
        const listIds = (page) => page.objects.map(({ id, key }) => `${id.slice(4)}=${key}`).join(" ");
        const find = (ctx, [index, options]) => ctx.find("box", index, options).then(listIds, (error) => error.reason);
        export default defineObject({
          init: () => ({}),
          %s
          methods: {
            set(ctx, fields) {
              Object.assign(ctx.state, fields);
            },
            setAndFind(ctx, fields) {
              Object.assign(ctx.state, fields);
              return find(ctx, ["byHp", {}]);
            },
            async setAfterSleep(ctx, [delayMs, fields]) {
              await ctx.sleep(delayMs);
              Object.assign(ctx.state, fields);
            },
            setInExchange: (ctx, [object, args]) =>
              ctx.exchange(() => ({ calls: [{ object, method: "set", args }] })).then(() => null),
            create: (ctx, id) => ctx.create(id),
            destroy: (ctx) => ctx.destroy(),
          },
          queries: {
            find,
            findPage: (ctx, options) => ctx.find("box", "byHp", options),
          },
        });
        """
        .formatted(declarations, members);
  }

  private void createBoxes() {
    callMethod("box/a", "set", "{'zone':7,'hp':30}");
    callMethod("box/b", "set", "{'zone':7,'hp':-2.5}");
    callMethod("box/c", "set", "{'zone':8,'hp':1}");
  }

  private String find(String index, String options) {
    return callMethod("box/a", "find", "['%s',%s]".formatted(index, options));
  }

  private void releaseObjects() {
    cluster.runUntil(
        "no object is active",
        () -> cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE).isEmpty());
  }

  @Test
  void selectsRangesInBothDirections() {
    createBoxes();
    assertThat(find("byHp", "{}")).isEqualTo("'b=7,-2.5 a=7,30 c=8,1'");
    assertThat(find("byHp", "{'from':[7],'to':[7,10]}")).isEqualTo("'b=7,-2.5'");
    assertThat(find("byHp", "{'prefix':7,'reverse':true}")).isEqualTo("'a=7,30 b=7,-2.5'");
    assertThat(find("byHp", "{'from':[7,30],'to':[8,1]}")).isEqualTo("'a=7,30'");
    assertThat(find("byHp", "{'from':9,'to':8}")).isEqualTo("''");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pagesWithACursor(boolean isReverse) {
    createBoxes();
    List<String> ids = new ArrayList<>();
    String cursor = "null";
    do {
      String options = "{'limit':1,'reverse':%b,'cursor':%s}".formatted(isReverse, cursor);
      JsonNode page =
          SimulatedClient.parseJson(
              callMethod("box/a", "findPage", options).replace('\'', '"').getBytes(UTF_8));
      ids.add(page.at("/objects/0/id").asText());
      cursor = page.path("cursor").toString();
    } while (!cursor.equals("null"));
    assertThat(isReverse ? ids.reversed() : ids).containsExactly("box/b", "box/a", "box/c");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      quoteCharacter = '"',
      textBlock =
          """
          byName # {} # The type box has no index byName
          byHp # {'form':[1]} # Unknown option "form"
          byHp # {'limit':0} # limit must be an integer from 1 to 1000
          byHp # {'limit':1.5} # limit must be an integer from 1 to 1000
          byHp # {'cursor':'AQ'} # cursor is not the cursor of an earlier page
          byHp # {'from':[{}]} # from can have only null, booleans, finite numbers and strings
          byHp # {'to':[1,2,3,4,5,6,7,8,9]} # to has 9 elements
          """)
  void refusesInvalidArguments(String index, String options, String expectedMessage) {
    createBoxes();
    assertThat(find(index, options)).contains(expectedMessage);
  }

  @Test
  void findSeesTheHandlersOwnChange() {
    createBoxes();
    cluster.shards.getFirst().addCommitDelay(50 * Scheduler.MILLISECOND);
    assertThat(callMethod("box/c", "setAndFind", "{'zone':1}"))
        .isEqualTo("'c=1,1 b=7,-2.5 a=7,30'");
  }

  @Test
  void followsCreationExchangesAndDestruction() {
    createBoxes();
    callMethod("box/a", "create", "'box/d'");
    assertThat(callMethod("box/a", "setInExchange", "['box/c',{'hp':2}]")).isEqualTo("null");
    callMethod("box/b", "destroy", "null");
    assertThat(find("byHp", "{}")).isEqualTo("'d=, a=7,30 c=8,2'");
  }

  @Test
  void activatesNoFoundObject() {
    createBoxes();
    releaseObjects();
    assertThat(find("byHp", "{'prefix':8}")).isEqualTo("'c=8,1'");
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE)).hasSize(1);
  }

  @Test
  void buildsANewIndexAndReleasesItsObjects() {
    createBoxes();
    releaseObjects();
    deployScript(
        createScript(
            "", "indexes: { " + BY_HP + ", low: (state) => state.hp < 9 ? state.hp : null },"));
    assertThat(find("low", "{}")).isEqualTo("'b=-2.5 c=1'");
    cluster.runFor(Duration.ofMillis(200));
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE)).hasSize(1);
  }

  @Test
  void rebuildsOnlyIfWhatTheFunctionUsesHasChanged() {
    String members = "indexes: { scaled: (state) => scale(state.hp) },";
    String declarations =
        "const RULES = { factor: %d }; const OTHER = %d; const scale = (hp) => hp * RULES.factor;";
    createBoxes();
    deployScript(createScript(declarations.formatted(2, 0), members));
    assertThat(find("scaled", "{}")).isEqualTo("'b=-5 c=2 a=60'");
    releaseObjects();
    long activationCount = cluster.readWorkerCounter("leasehold.activations");
    deployScript(createScript(declarations.formatted(2, 1), members));
    assertThat(find("scaled", "{}")).isEqualTo("'b=-5 c=2 a=60'");
    assertThat(cluster.readWorkerCounter("leasehold.activations")).isEqualTo(activationCount + 1);
    deployScript(createScript(declarations.formatted(-2, 1), members));
    assertThat(find("scaled", "{}")).isEqualTo("'a=-60 c=-2 b=5'");
  }

  @Test
  void indexThatReturnsHasTheChangesMadeWithoutIt() {
    createBoxes();
    releaseObjects();
    deployScript(createScript("", ""));
    callMethod("box/c", "set", "{'zone':1}");
    callMethod("box/d", "set", "{'zone':2}");
    deployScript(createScript("", "indexes: { " + BY_HP + " },"));
    assertThat(find("byHp", "{}")).isEqualTo("'c=1,1 d=2, b=7,-2.5 a=7,30'");
  }

  @Test
  void objectWhoseMigrationWaitsKeepsTheKeyOfItsState() {
    createBoxes();
    CompletableFuture<ObjectReply> sleep = submitCall("box/c", "setAfterSleep", "[8000,{'hp':4}]");
    cluster.runFor(Duration.ofMillis(100));
    deployScript(createScript("", MIGRATION + "indexes: { " + BY_HP + " },"));
    assertThat(find("byHp", "{}")).isEqualTo("'b=7,-25 a=7,300 c=8,1'");
    cluster.waitFor(sleep);
    assertThat(find("byHp", "{}")).isEqualTo("'b=7,-25 a=7,300 c=8,40'");
  }

  @Test
  void editThatRepairsAFailedMigrationRestoresTheKey() {
    createBoxes();
    long version =
        ((ObjectReply.Success) cluster.waitFor(submitCall("box/c", "set", "{}"))).version();
    deployScript(
        createScript(
            "",
            "stateVersion: 2, migrations: { 2(state) { if (state.hp === 1) throw new Error(); } }, indexes: { "
                + BY_HP
                + " },"));
    assertThat(find("byHp", "{}")).isEqualTo("'b=7,-2.5 a=7,30'");
    assertThat(
            cluster.waitFor(
                cluster.submitRequest(
                    "box/c",
                    GatewayMessage.CallMode.WRITE,
                    new ObjectRequest.Edit(version, "{\"zone\":9}".getBytes(UTF_8), 2))))
        .isInstanceOf(ObjectReply.Success.class);
    assertThat(find("byHp", "{}")).isEqualTo("'b=7,-2.5 a=7,30 c=9,'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          const factor = %d; # factor # true
          const scales = new Map([["hp", [{ factor: %d }]]]); # scales.get("hp")[0].factor # true
          const createScale = (factor) => () => factor; const scale = createScale(%d); # Math.abs(scale()) # true
          globalThis.FACTOR = %d; # globalThis.FACTOR # false
          const base = %d; class Rules { factor = base; } # new Rules().factor # false
          const key = {}; const factors = new WeakMap([[key, %d]]); # factors.get(key) # false
          const factors = new Int32Array([0, 1, 2, 3]).subarray(%d); # factors[0] # false
          const factor = new Number(%d); # factor # false
          """)
  void idChangesWithEveryValueThatTheFunctionReads(
      String declarations, String factor, boolean isExact) {
    BiFunction<Integer, String, Long> computeId =
        (value, comment) ->
            ScriptEngine.validate(
                    Map.of(
                        "scripts/box.js",
                        createScript(
                            declarations.formatted(value) + comment,
                            "indexes: { scaled: (state) => state.hp * " + factor + " },")))
                .types()
                .getFirst()
                .indexes()
                .getFirst()
                .id();
    long id = computeId.apply(2, "");
    assertThat(computeId.apply(3, "")).isNotEqualTo(id);
    assertThat(computeId.apply(2, "// Changes no key.") == id).isEqualTo(isExact);
  }

  @Test
  void changedIndexDoesNotAnswerWhileAMigrationWaits() {
    createBoxes();
    CompletableFuture<ObjectReply> sleep = submitCall("box/c", "setAfterSleep", "[8000,{'hp':4}]");
    cluster.runFor(Duration.ofMillis(100));
    deployScript(createScript("", MIGRATION + "indexes: { byHp: ({ zone, hp }) => [zone, hp] },"));
    assertThat(find("byHp", "{}")).isEqualTo("'index_building'");
    cluster.waitFor(sleep);
    assertThat(find("byHp", "{}")).isEqualTo("'b=7,-25 a=7,300 c=8,40'");
  }

  @Test
  void followsEditsAndImports() {
    createBoxes();
    long version =
        ((ObjectReply.Success) cluster.waitFor(submitCall("box/b", "set", "{}"))).version();
    cluster.waitFor(
        cluster.submitRequest(
            "box/b",
            GatewayMessage.CallMode.WRITE,
            new ObjectRequest.Edit(version, "{\"zone\":9}".getBytes(UTF_8))));
    var line =
        new ObjectLine(
            "box/i",
            "{\"zone\":3}".getBytes(UTF_8),
            0,
            null,
            0,
            Map.of(),
            null,
            0,
            List.of(),
            false);
    cluster.sendRequest(
        0,
        new ShardRequest.ImportObjects(
            List.of(
                line.buildObject(
                    world.getRelease(1).manifest(), List.of(), false, ObjectHistory.NONE))));
    assertThat(find("byHp", "{}")).isEqualTo("'i=3, a=7,30 c=8,1 b=9,'");
  }

  @Test
  void quarantinedObjectDelaysNoBuildAndIsIndexedOnceItRuns() {
    createBoxes();
    cluster.sendRequest(
        0, new ShardRequest.SetQuarantine("box/c", Quarantine.createManual("test")));
    deployScript(createScript("", "indexes: { hp: (state) => state.hp },"));
    assertThat(find("hp", "{}")).isEqualTo("'b=-2.5 a=30'");
    releaseObjects();
    cluster.sendRequest(0, new ShardRequest.SetQuarantine("box/c", null));
    assertThat(find("hp", "{}")).isEqualTo("'b=-2.5 c=1 a=30'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '#',
      textBlock =
          """
          state.missing.name # TypeError
          NaN # A key can have only null, booleans, finite numbers and strings
          "x".repeat(600) # A key has 602 bytes
          Date.now() # must depend on the state alone
          crypto.randomUUID() # must depend on the state alone
          state.hp++ # read-only in an index
          """)
  void failingIndexOmitsTheObjectAndLogsWhy(String expression, String expectedMessage) {
    createBoxes();
    deployScript(
        createScript(
            "",
            "indexes: { bad: (state) => state.zone === 8 ? %s : 1, %s },"
                .formatted(expression, BY_HP)));
    assertThat(find("bad", "{}")).isEqualTo("'a=1 b=1'");
    assertThat(find("byHp", "{'prefix':8}")).isEqualTo("'c=8,1'");
    assertThat(cluster.getScriptLog())
        .anySatisfy(
            entry ->
                assertThat(entry.message())
                    .contains("indexes.bad omits the object", expectedMessage));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5, 6})
  void suspendedFindSurvivesItsWorker(int delayStepCount) {
    createBoxes();
    cluster.startNode("worker-1");
    cluster.runFor(Duration.ofSeconds(1));
    cluster.shards.getFirst().addCommitDelay(10 * Scheduler.MILLISECOND);
    CompletableFuture<ObjectReply> reply =
        cluster.submitRequest(
            cluster.workers.get("worker-1"),
            "box/c",
            GatewayMessage.CallMode.WRITE,
            new ObjectRequest.Invoke("setAndFind", "{\"hp\":5}".getBytes(UTF_8), null, false));
    cluster.runFor(Duration.ofMillis(5L * delayStepCount));
    cluster.killNode("worker-0");
    assertThat(awaitOutcome(reply)).isEqualTo("'b=7,-2.5 a=7,30 c=8,5'");
  }

  @Test
  void restoredBackupHasItsIndexes() {
    createBoxes();
    find("byHp", "{}");
    cluster = cluster.restoreBackup(new SimulatedBackup(cluster).takeBackup());
    callMethod("box/c", "set", "{'zone':1}");
    assertThat(find("byHp", "{'reverse':true}")).isEqualTo("'a=7,30 b=7,-2.5 c=1,1'");
  }
}
