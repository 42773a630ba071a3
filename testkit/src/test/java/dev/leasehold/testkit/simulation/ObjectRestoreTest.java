package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.archive.Archive;
import dev.leasehold.admin.archive.ArchiveWriter;
import dev.leasehold.admin.archive.CutReader;
import dev.leasehold.admin.archive.ObjectRestorer;
import dev.leasehold.admin.archive.Retention;
import dev.leasehold.admin.ledger.LedgerFilter;
import dev.leasehold.admin.ledger.LedgerSearch;
import dev.leasehold.admin.ledger.LedgerTotals;
import dev.leasehold.object.audit.AssetAudit;
import dev.leasehold.object.audit.AuditReport;
import dev.leasehold.object.inventory.AssetLedger;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code object restore} and the ledger, on three shards. JSON here uses single quotes. */
class ObjectRestoreTest {
  private static final ShardMap SHARD_MAP = ShardMap.createUniform(3, true);
  private static final String SETTINGS = "{\"publishLedger\": true}";
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        %s
        init: () => ({ level: 1, receivedCount: 0, alarmCount: 0 }),
        onReceived(ctx) { ctx.state.receivedCount += 1; },
        methods: {
          mint(ctx, amount) { ctx.balances.mint("gold", amount); ctx.state.level += 1; },
          async mintLater(ctx, amount) { await ctx.sleep(10); ctx.balances.mint("gold", amount); },
          forward: (ctx, { to, method, args }) => ctx.call(to, method, args),
          mintInPlan: (ctx, to) => ctx.exchange(() => ({ calls: [{ object: to, method: "mint", args: 3 }] })),
          create: (ctx, item) => ctx.create(item, {}, { holder: ctx.id }),
          give: (ctx, { item, to }) => ctx.exchange(() => ({ moves: [{ item, from: ctx.id, to }] })),
          move: (ctx, move) => ctx.exchange(() => ({ moves: [move] })),
          pay: (ctx, { amount, to }) =>
            ctx.exchange(() => ({ transfers: [{ currency: "gold", amount, from: ctx.id, to }] })),
          destroy: (ctx) => ctx.destroy(),
          wait: (ctx, milliseconds) => ctx.sleep(milliseconds),
          setAlarm(ctx, delay) { ctx.setTimer("alarm", delay, "ring", {}); },
          ring(ctx) { ctx.state.alarmCount += 1; },
          trade: (ctx, { to, destroys }) => ctx.exchange(() => {
            const items = ctx.inventory.list({ limit: 1 });
            return destroys
              ? { destroys: items.map((item) => ({ item, holder: ctx.id })) }
              : {
                  moves: items.map((item) => ({ item, from: ctx.id, to })),
                  transfers: [{ currency: "gold", amount: 1, from: to, to: ctx.id }],
                };
          }),
        },
      });
      """;

  @AutoClose
  private final SimulatedWorld world =
      new SimulatedWorld(
          List.of(Map.of("scripts/box.js", SCRIPT.formatted(""), "leasehold.json", SETTINGS)));

  private SimulatedCluster cluster = createCluster(1);
  private SimulatedLiveObjects liveObjects = new SimulatedLiveObjects(cluster, SHARD_MAP);

  @TempDir Path directory;

  @Test
  void revertsStateBalancesAndItemsOnceAndKeepsNewerItems() throws Exception {
    callMethod("box/ann", "mint", "100");
    callMethod("box/bob", "mint", "5");
    callMethod("box/ann", "create", "'box/sword'");
    archiveCut();
    callMethod("box/bob", "mint", "9000");
    callMethod("box/ann", "pay", "{'amount':40,'to':'box/bob'}");
    callMethod("box/ann", "give", "{'item':'box/sword','to':'box/bob'}");
    callMethod("box/bob", "create", "'box/shield'");
    callMethod("box/bob", "setAlarm", "5000");
    long version = inspectObject("box/bob").path("version").asLong();

    ObjectRestorer.Result dryRun = restoreObjects(Set.of(), true, "box/ann", "box/bob");
    assertThat(describeObject("box/bob"))
        .isEqualTo("level 3, received 3, gold 9045, [box/sword, box/shield]");
    liveObjects.lostReplyCount = 2;
    ObjectRestorer.Result result = restoreObjects(Set.of(), false, "box/ann", "box/bob");

    assertThat(result.objects())
        .isEqualTo(dryRun.objects())
        .containsExactly(
            new ObjectRestorer.ObjectChange(
                "box/ann", false, false, Map.of("gold", 40L), List.of(), false),
            new ObjectRestorer.ObjectChange(
                "box/bob", false, true, Map.of("gold", -9040L), List.of("box/shield"), false));
    assertThat(describeObject("box/ann")).isEqualTo("level 2, received 1, gold 100, [box/sword]");
    assertThat(describeObject("box/bob")).isEqualTo("level 2, received 0, gold 5, [box/shield]");
    assertThat(inspectObject("box/bob").path("version").asLong()).isGreaterThan(version);
    assertThat(searchLedger(new LedgerFilter(0, Long.MAX_VALUE, null, null, null, result.callId())))
        .map(entry -> entry.at("/data/kind").asText() + entry.at("/data/amount").asText())
        .containsExactlyInAnyOrder("mint40", "burn9040", "exchange");
    cluster.runFor(Duration.ofSeconds(6));
    assertThat(inspectObject("box/bob").at("/state/alarmCount").asInt()).isOne();
    checkAuditAndLedger();
  }

  @Test
  void namesTheHolderOfAnItemThatItWouldDuplicate() throws Exception {
    callMethod("box/ann", "mint", "100");
    callMethod("box/ann", "create", "'box/sword'");
    archiveCut();
    callMethod("box/ann", "mint", "1");
    callMethod("box/mule", "mint", "7");
    // The plan sees the sword with its holder.
    liveObjects.beforeExchange =
        () -> callMethod("box/ann", "give", "{'item':'box/sword','to':'box/mule'}");

    assertThatThrownBy(() -> restoreObjects(Set.of(), false, "box/ann"))
        .hasMessageContaining("box/mule holds box/sword of box/ann");
    assertThatThrownBy(() -> restoreObjects(Set.of(), false, "box/ann", "box/mule"))
        .hasMessageContaining("box/mule is not in the cut");
    assertThat(describeObject("box/ann")).isEqualTo("level 3, received 1, gold 101, []");

    restoreObjects(Set.of("box/mule"), false, "box/ann");
    assertThat(describeObject("box/ann")).isEqualTo("level 2, received 1, gold 100, [box/sword]");
    assertThat(describeObject("box/mule")).isEqualTo("level 2, received 1, gold 7, []");
    checkAuditAndLedger();
  }

  @Test
  void revivesADestroyedBagWithItsContentsAndTimer() throws Exception {
    callMethod("box/ann", "create", "'box/bag'");
    callMethod("box/bag", "create", "'box/gem'");
    callMethod("box/bag", "create", "'box/key'");
    callMethod("box/bag", "mint", "8");
    callMethod("box/gem", "setAlarm", "5000");
    archiveCut();
    callMethod("box/bag", "give", "{'item':'box/key','to':'box/ann'}");
    callMethod("box/bag", "pay", "{'amount':8,'to':'box/ann'}");
    callMethod("box/gem", "destroy", "{}");
    callMethod("box/bag", "destroy", "{}");
    assertThat(readCustody("box/bag").getDestruction()).isNotNull();
    assertThatThrownBy(() -> restoreObjects(Set.of(), false, "box/gem"))
        .hasMessageContaining("box/bag held a restored item, and is destroyed");

    restoreObjects(Set.of(), false, "box/ann");

    assertThat(describeObject("box/ann")).isEqualTo("level 1, received 1, gold 0, [box/bag]");
    assertThat(describeObject("box/bag"))
        .isEqualTo("level 2, received 2, gold 8, [box/key, box/gem]");
    assertThat(readCustody("box/bag").getDestruction()).isNull();
    cluster.runFor(Duration.ofSeconds(6));
    assertThat(inspectObject("box/gem").at("/state/alarmCount").asInt()).isOne();
    callMethod("box/bag", "give", "{'item':'box/gem','to':'box/ann'}");
    assertThat(readCustody("box/gem").getMoveRecords())
        .map(move -> move.moveCount() + " " + move.from() + " " + move.to())
        .containsExactly("0 null box/bag", "1 null box/bag", "2 box/bag box/ann");
    checkAuditAndLedger();
  }

  @Test
  void refusesARevivedItemThatWouldContainItsHolder() throws Exception {
    callMethod("box/ann", "create", "'box/chest'");
    callMethod("box/chest", "create", "'box/bag'");
    callMethod("box/bag", "create", "'box/purse'");
    archiveCut();
    callMethod("box/bag", "give", "{'item':'box/purse','to':'box/ann'}");
    callMethod("box/bag", "destroy", "{}");
    liveObjects.beforeExchange =
        () -> callMethod("box/ann", "give", "{'item':'box/chest','to':'box/purse'}");

    assertThatThrownBy(() -> restoreObjects(Set.of("box/ann"), false, "box/bag"))
        .hasMessageContaining("would contain itself");
    checkAuditAndLedger();
  }

  @Test
  void waitsForAnOpenHandlerAndChangesNothingIfItLasts() throws Exception {
    callMethod("box/ann", "mint", "1");
    callMethod("box/bob", "mint", "1");
    archiveCut();
    callMethod("box/ann", "mint", "1");
    cluster.submitCall("box/bob", "wait", "70000");
    cluster.runFor(Duration.ofSeconds(1));

    assertThatThrownBy(() -> restoreObjects(Set.of(), false, "box/ann", "box/bob"))
        .hasMessageContainingAll("nothing was restored within 60 s", "box/bob has open handlers");
    assertThat(describeObject("box/ann")).contains("gold 2");
    restoreObjects(Set.of(), false, "box/ann", "box/bob");
    assertThat(describeObject("box/ann")).contains("gold 1");
  }

  @Test
  void restoresManyObjectsOfWhichSomeAlwaysHaveAnOpenTick() throws Exception {
    deployMembers("tickIntervalMs: 500, async tick(ctx) { await ctx.sleep(100); },");
    String[] objectIds =
        IntStream.range(0, 60).mapToObj(index -> "box/" + index).toArray(String[]::new);
    for (String objectId : objectIds) {
      callMethod(objectId, "mint", "1");
    }
    archiveCut();
    callMethod("box/7", "mint", "1");

    restoreObjects(Set.of(), false, objectIds);

    assertThat(describeObject("box/7")).contains("gold 1,");
  }

  @Test
  void migratesTheArchivedStateToTheActiveRelease() throws Exception {
    callMethod("box/ann", "mint", "1");
    archiveCut();
    callMethod("box/ann", "mint", "1");
    deployMembers("stateVersion: 2, migrations: { 2(state) { state.level *= 100; } },");
    assertThat(describeObject("box/ann")).startsWith("level 300,");

    restoreObjects(Set.of(), false, "box/ann");
    callMethod("box/ann", "mint", "1");

    assertThat(describeObject("box/ann")).startsWith("level 201,");
  }

  @Test
  void volatileStateBeginsAgainFromTheRestoredState() throws Exception {
    callMethod("box/ann", "setAlarm", "60000");
    archiveCut();
    callMethod("box/ann", "mint", "1");
    deployMembers(
        "initVolatile: (ctx) => ({ level: ctx.state.level }), queries: { read: (ctx) => ctx.volatile.level },");
    int levelBefore = callMethod("box/ann", "read", "{}").asInt();

    restoreObjects(Set.of(), false, "box/ann");

    assertThat(List.of(levelBefore, callMethod("box/ann", "read", "{}").asInt()))
        .containsExactly(2, 1);
  }

  private void deployMembers(String members) {
    Map<String, String> sources = Map.of("scripts/box.js", SCRIPT.formatted(members));
    world.addRelease(number -> new Release(number, sources, ScriptEngine.validate(sources)));
    cluster.waitFor(cluster.deployNextRelease());
  }

  @Test
  void ledgerEntriesNameTheirCause() throws Exception {
    callMethod("box/bob", "forward", "{'to':'box/ann','method':'mint','args':1}");
    callMethod("box/bob", "forward", "{'to':'box/ann','method':'mintLater','args':2}");
    callMethod("box/bob", "mintInPlan", "'box/ann'");
    callMethod(
        "box/bob", "forward", "{'to':'box/ann','method':'pay','args':{'amount':4,'to':'box/bob'}}");

    List<JsonNode> entries =
        searchLedger(new LedgerFilter(0, Long.MAX_VALUE, "box/ann", null, "box/bob", null));

    assertThat(entries)
        .map(entry -> entry.at("/data/method").asText() + " " + entry.at("/data/release"))
        .containsExactly("box.mint 1", "box.mintLater 1", "box.mint 1", "box.pay 1");
    assertThat(entries)
        .map(entry -> entry.at("/data/callId").textValue())
        .doesNotContainNull()
        .doesNotHaveDuplicates();
    assertThat(searchLedger(new LedgerFilter(0, Long.MAX_VALUE, "box/bob", null, null, null)))
        .hasSize(1);
  }

  @Test
  void ledgerSearchReadsOnlyTheSegmentsOfItsPeriod() throws Exception {
    List<Long> times = new ArrayList<>();
    for (int round = 0; round < 5; round++) {
      cluster.runFor(Duration.ofSeconds(1));
      times.add(getTimeMillis());
      IntStream.range(0, 700)
          .mapToObj(index -> cluster.submitCall("box/" + "x".repeat(150) + index % 7, "mint", "1"))
          .toList()
          .forEach(cluster::waitFor);
    }
    FeedReader feed = new FeedReader();
    List<JsonNode> entries = new ArrayList<>();

    LedgerSearch.searchEntries(
        feed,
        new LedgerFilter(times.get(2), times.get(3) - 1, null, null, null, null),
        entries::add);

    assertThat(entries).hasSize(700);
    assertThat(feed.readState().path("segments")).hasSizeGreaterThan(3);
    assertThat(feed.readCount).isBetween(1, 2);
  }

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("restore.seedCount", 3));
  }

  /** Both the cuts and the restores meet open trades. */
  @ParameterizedTest
  @MethodSource("listSeeds")
  void duplicatesAndLosesNothingAmidTradesAndFaults(long seed) throws Exception {
    cluster = createCluster(seed);
    liveObjects = new SimulatedLiveObjects(cluster, SHARD_MAP);
    String[] players = {"box/a", "box/b", "box/c", "box/d"};
    for (String player : players) {
      callMethod(player, "mint", "100");
      for (int index = 0; index < 3; index++) {
        callMethod(player, "create", "'%s-%d'".formatted(player, index));
      }
    }
    FaultInjector faults = new FaultInjector(cluster, new ArrayList<>(), () -> {});
    faults.start();
    SplittableRandom random = new SplittableRandom(seed);
    for (int round = 0; round < 6; round++) {
      startTrades(players, random, /* destroysItems= */ false);
      archiveCut();
      startTrades(players, random, /* destroysItems= */ true);
      liveObjects.beforeExchange = () -> startTrades(players, random, /* destroysItems= */ true);
      try {
        restoreObjects(Set.of(), false, players);
      } catch (IOException error) {
        // Overlapping faults can outlast the command. Its exchange must end once they do.
        assertThat(error).hasMessageContaining("its outcome is unknown");
        faults.stop();
        cluster.runFor(Duration.ofSeconds(5));
        cluster.waitUntilIdle();
        assertThat(auditWorld().violations()).isEmpty();
        restoreObjects(Set.of(), false, players);
        faults = new FaultInjector(cluster, new ArrayList<>(), () -> {});
        faults.start();
      }
      AuditReport report = auditWorld();
      assertThat(report.violations()).isEmpty();
      assertThat(report.balances().get("gold")).isEqualTo(400);
    }
    faults.stop();
    cluster.waitUntilIdle();
    checkAuditAndLedger();
  }

  private void startTrades(String[] players, SplittableRandom random, boolean destroysItems) {
    for (int count = 0; count < 6; count++) {
      int index = random.nextInt(players.length);
      cluster.submitRequest(
          cluster.pickApiNode(),
          players[index],
          GatewayMessage.CallMode.WRITE,
          new ObjectRequest.Invoke(
              "trade",
              "{\"to\":\"%s\",\"destroys\":%b}"
                  .formatted(
                      players[(index + random.nextInt(1, players.length)) % players.length],
                      destroysItems && random.nextInt(6) == 0)
                  .getBytes(UTF_8),
              null,
              false));
      cluster.scheduler.runFor(random.nextLong(2 * Scheduler.MILLISECOND));
    }
  }

  @Test
  void revivedItemIgnoresMovesThatWereInTransitAtItsDestruction() throws Exception {
    List<String> brokers = listObjectIds(0, 2);
    List<String> holders = listObjectIds(1, 3);
    String item = listObjectIds(2, 1).getFirst();
    holders.forEach(holder -> callMethod(holder, "mint", "1"));
    brokers.forEach(broker -> callMethod(broker, "mint", "1"));
    callMethod(holders.getFirst(), "create", "'" + item + "'");
    while (cluster.shards.stream().map(SimulatedGroup::findLeaderName).distinct().count() < 3) {
      cluster.pickRandom(cluster.shards).deposeLeader(Scheduler.MILLISECOND);
      cluster.runFor(Duration.ofSeconds(1));
    }
    archiveCut();
    var partition =
        List.of(
            new SimulatedNetwork.Direction(
                cluster.shards.get(0).findLeaderName(), cluster.shards.get(2).findLeaderName()));
    cluster.network.block(partition);
    for (int index = 0; index < 2; index++) {
      var _ =
          cluster.submitCall(
              brokers.get(index),
              "move",
              "{\"item\":\"%s\",\"from\":\"%s\",\"to\":\"%s\"}"
                  .formatted(item, holders.get(index), holders.get(index + 1)));
      cluster.runFor(Duration.ofMillis(300));
    }
    callMethod(holders.getLast(), "trade", "{'destroys':true}");

    // A restore whose initiator is on shard 0 waits for the partition's end.
    long nowMillis = getTimeMillis();
    long seed =
        LongStream.iterate(0, next -> next + 1)
            .filter(next -> findInitiatorShardId(nowMillis, next) != 0)
            .findFirst()
            .orElseThrow();
    cluster.scheduler.schedule(Scheduler.SECOND, () -> cluster.network.unblock(partition));
    long startMicros = cluster.getTimeMicros();
    restoreObjects(() -> nowMillis, seed, Set.of(), false, holders.getFirst());
    assertThat(cluster.getTimeMicros() - startMicros)
        .as("it precedes the moves")
        .isLessThan(1_000_000);

    checkAuditAndLedger();
    assertThat(readCustody(item).getHolder()).isEqualTo(holders.getFirst());
    assertThat(readCustody(item).getMoveCount()).isEqualTo(3);
  }

  private static int findInitiatorShardId(long timeMillis, long seed) {
    String callId = CallIds.createUuidV7(timeMillis, new SplittableRandom(seed));
    return SHARD_MAP.getShardId(ObjectRequest.Restore.getInitiatorId(callId));
  }

  private static List<String> listObjectIds(int shardId, int count) {
    return IntStream.iterate(0, index -> index + 1)
        .mapToObj(index -> "box/" + index)
        .filter(id -> SHARD_MAP.getShardId(id) == shardId)
        .limit(count)
        .toList();
  }

  private SimulatedCluster createCluster(long seed) {
    return new SimulatedCluster(
        seed, world, new SimulatedCluster.Options(3, 3, 3, 500_000, ExecutorLimits.DEFAULT));
  }

  private long getTimeMillis() {
    return SimulatedProcess.START_TIME_MILLIS + cluster.getTimeMicros() / 1000;
  }

  private void archiveCut() throws Exception {
    Retention retention = new Retention(Duration.ofSeconds(1), Duration.ofDays(1), Long.MAX_VALUE);
    try (ArchiveWriter writer =
        new ArchiveWriter(directory, retention, 1 << 20, Runnable::run, _ -> {})) {
      while (true) {
        try {
          writer.archiveCut(new SimulatedCutSource(cluster, () -> SHARD_MAP));
          return;
        } catch (IOException error) {
          assertThat(error).hasMessageContaining("has no cut");
        }
      }
    }
  }

  private ObjectRestorer.Result restoreObjects(
      Set<String> giverIds, boolean isDryRun, String... objectIds) throws Exception {
    return restoreObjects(
        this::getTimeMillis, cluster.random.nextLong(), giverIds, isDryRun, objectIds);
  }

  private ObjectRestorer.Result restoreObjects(
      LongSupplier clockMillis,
      long seed,
      Set<String> giverIds,
      boolean isDryRun,
      String... objectIds)
      throws Exception {
    try (CutReader cut = new Archive(directory, Instant::toString).openLatestCut()) {
      return new ObjectRestorer(
              cut,
              liveObjects,
              clockMillis,
              millis -> cluster.runFor(Duration.ofMillis(millis)),
              new SplittableRandom(seed))
          .restoreObjects(List.of(objectIds), giverIds, isDryRun);
    }
  }

  private void checkAuditAndLedger() throws Exception {
    cluster.waitUntilIdle();
    AuditReport report = auditWorld();
    assertThat(report.violations()).isEmpty();
    LedgerTotals totals = new LedgerTotals("object");
    searchLedger(new LedgerFilter(0, Long.MAX_VALUE, null, null, null, null))
        .forEach(totals::addEntry);
    assertThat(totals.listRows())
        .isNotEmpty()
        .allSatisfy(
            row -> {
              AssetLedger custody = readCustody(row.path("object").asText());
              assertThat(row.path("gain").asLong())
                  .as(row.toString())
                  .isEqualTo(
                      row.hasNonNull("currency")
                          ? custody.getBalance("gold")
                          : custody.getItemCount());
            });
  }

  /** Audits one consistent cut, and takes another if a leader changes. */
  private AuditReport auditWorld() {
    while (true) {
      long cutId = cluster.random.nextLong();
      List<ShardResponse> responses = new ArrayList<>();
      for (ShardRequest step :
          List.of(
              new ShardRequest.HoldChannels(cutId),
              new ShardRequest.CaptureCut(cutId),
              new ShardRequest.ResumeChannels(cutId),
              new ShardRequest.ReadCutObjects(cutId, ""),
              new ShardRequest.ReleaseCut(cutId))) {
        responses.addAll(cluster.sendToAllShards(step, ShardResponse.class));
      }
      if (responses.stream().noneMatch(ShardResponse.Failure.class::isInstance)) {
        AssetAudit audit = new AssetAudit();
        for (ShardResponse response : responses) {
          if (response instanceof ShardResponse.ImagePage page) {
            page.objects().forEach(image -> addObject(audit, image));
          }
        }
        return audit.createReport();
      }
    }
  }

  private static void addObject(AssetAudit audit, ObjectImage image) {
    String objectId = image.header().objectId();
    audit.addObject(
        objectId,
        (image.header().flags() & ObjectFlags.EXISTS) != 0,
        ObjectLog.load(objectId, image.log()).getExchanges());
  }

  private List<JsonNode> searchLedger(LedgerFilter filter) throws Exception {
    cluster.waitUntilIdle();
    List<JsonNode> entries = new ArrayList<>();
    assertThat(LedgerSearch.searchEntries(new FeedReader(), filter, entries::add)).isTrue();
    return entries;
  }

  private final class FeedReader implements LedgerSearch.Feed {
    int readCount;

    @Override
    public JsonNode readState() {
      return inspectObject("leasehold-feed/ledger").path("state");
    }

    /** One thread at a time may run the simulation. */
    @Override
    public synchronized JsonNode readEntries(long fromOffset, long toOffset) {
      readCount++;
      return callMethod(
          "leasehold-feed/ledger", "read", "{'from':%d,'to':%d}".formatted(fromOffset, toOffset));
    }
  }

  private AssetLedger readCustody(String objectId) {
    ObjectImage image = liveObjects.readImages(List.of(objectId)).getFirst();
    return ObjectLog.load(objectId, image.log()).getExchanges().getLedger();
  }

  private String describeObject(String objectId) {
    JsonNode object = inspectObject(objectId);
    return "level %s, received %s, gold %d, %s"
        .formatted(
            object.at("/state/level"),
            object.at("/state/receivedCount"),
            object.at("/balances/gold").asInt(),
            object.path("inventory").valueStream().map(JsonNode::asText).toList());
  }

  private JsonNode inspectObject(String objectId) {
    return parseResult(
        cluster.waitFor(
            cluster.submitRequest(
                objectId, GatewayMessage.CallMode.READ, new ObjectRequest.Inspect())));
  }

  private JsonNode callMethod(String objectId, String method, String arguments) {
    JsonNode result =
        parseResult(
            cluster.waitFor(cluster.submitCall(objectId, method, arguments.replace('\'', '"'))));
    // The hooks run after the reply.
    cluster.runFor(Duration.ofMillis(20));
    return result;
  }

  private static JsonNode parseResult(ObjectReply reply) {
    assertThat(reply).isInstanceOf(ObjectReply.Success.class);
    return SimulatedClient.parseJson(((ObjectReply.Success) reply).result());
  }
}
