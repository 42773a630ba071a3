package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ImportPhase;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Service requests and feeds, through the calls that client libraries make. */
class QueuesTest extends ScriptedClusterTestBase {
  private static final String SERVICE = "leasehold-service/payments";
  private static final String FEED = "leasehold-feed/news";

  QueuesTest() throws IOException {
    super(
        Map.of(
            "leasehold.json",
            "{\"publishLedger\": true, \"queueRetentionMiB\": 1}",
            "scripts/player.js",
            readPurchaseRecipe(),
            "scripts/box.js",
            """
        import { defineObject, refuse } from "leasehold";
        export default defineObject({
          init: (ctx, { gold = 0 }) => void ctx.balances.mint("gold", gold),
          methods: {
            pay: (ctx, options) => ctx.callService("payments", "verify", { cents: 5 }, options),
            upload: (ctx, length) => ctx.callService("payments", "store", "x".repeat(length)),
            tryPay: (ctx, options) => ctx.callService("payments", "verify", {}, options)
              .catch((error) => [error.code, error.reason, error.details]),
            post(ctx, { first, count = 1, length = 0, fails }) {
              for (let index = 0; index < count; index++) ctx.publish("news", [first + index, '"'.repeat(length)]);
              if (fails) refuse("undone");
            },
            spread(ctx, { first, count }) {
              for (let index = 0; index < count; index++) ctx.publish(`topic${first + index}`, 0);
            },
            touch() {},
            getVersion: (ctx) => ctx.version,
            async lockItem(ctx, item) {
              const requires = [{ item, holder: ctx.id, version: await ctx.call(item, "getVersion") }];
              ctx.balances.mint("gold", 1);
              await ctx.exchange(() => ({ requires, transfers: [{ currency: "gold", amount: 1, from: ctx.id, to: "box/payee" }] }));
            },
            flood(ctx, target) {
              for (let index = 0; index < 10_000; index++) ctx.send(target, "touch");
            },
            grow: (ctx) => void (ctx.state = { text: "x".repeat(200_000) }),
            craft: (ctx, { item, fails }) => ctx.exchange(() => ({
              creates: [{ item, args: { gold: 7 }, holder: ctx.id }],
              commit() {
                ctx.balances.mint("gold", 2);
                ctx.balances.burn("gold", 1);
                if (fails) refuse("undone");
              },
            })),
            async scatter(ctx, { count }) {
              ctx.balances.mint("gold", count);
              const transfer = { currency: "gold", amount: 1, from: ctx.id, to: "box/item" };
              await ctx.exchange(() => ({ transfers: Array(count).fill(transfer) }));
            },
          },
        });
        """));
  }

  @Test
  void redeliversRequestWithItsIdAcrossKillAndTakesFirstResponse() {
    CompletableFuture<ObjectReply> purchase = submitCall("box/1", "pay", "{}");
    cluster.runFor(Duration.ofSeconds(1));
    JsonNode request = claimEntries(SERVICE, "default").getFirst();
    assertThat(request.path("args")).hasToString("{\"cents\":5}");
    cluster.runFor(Duration.ofSeconds(4));
    callMethod(SERVICE, "renew", "{'group':'default','offsets':[0]}");
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(claimEntries(SERVICE, "default")).isEmpty();
    assertThat(purchase).isNotDone();

    restartWorker();
    assertThat(claimEntries(SERVICE, "default")).containsExactly(request);
    sendResponse(request, 0, "'result':'first'");
    sendResponse(request, 0, "'result':'second'");
    assertThat(
            awaitOutcome(
                cluster.submitCall("box/1", "pay", "{}", new CallKey("service", "call-1"))))
        .isEqualTo("'first'");
    cluster.runFor(Duration.ofSeconds(7));
    assertThat(claimEntries(SERVICE, "default")).isEmpty();
    cluster.waitUntilIdle();
  }

  @Test
  void serviceAndFeedContinueAfterARangeMove() {
    CompletableFuture<ObjectReply> purchase = submitCall("box/1", "pay", "{}");
    assertThat(claimEntries(FEED, "early")).isEmpty();
    callMethod("box/2", "post", "{'first':0,'count':2}");
    cluster.runFor(Duration.ofSeconds(1));
    JsonNode request = claimEntries(SERVICE, "default").getFirst();

    new SimulatedMoves(cluster, 1).replaceOnlyShard();

    assertThat(claimEntries(SERVICE, "default")).as("the claim has moved too").isEmpty();
    sendResponse(request, 0, "'result':'paid'");
    assertThat(awaitOutcome(purchase)).isEqualTo("'paid'");
    callMethod("box/2", "post", "{'first':2}");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(listNumbers(claimEntries(FEED, "early"))).containsExactly(0, 1, 2);
  }

  @Test
  void responseOvertakesBacklogOfItsCallerAndStopsNoOtherResponse() {
    CompletableFuture<ObjectReply> congested = submitCall("box/1", "pay", "{'timeoutMs':6000}");
    cluster.runFor(Duration.ofSeconds(1));
    JsonNode congestedRequest = claimEntries(SERVICE, "default").getFirst();
    getExecutorThread().setTurnCostNanos(Scheduler.MILLISECOND);
    callMethod("box/source", "flood", "'box/1'");
    cluster.runFor(Duration.ofSeconds(3));
    submitCall(
        SERVICE,
        "respond",
        "{'group':'default','from':0,'id':%s,'object':'box/1','result':5}"
            .formatted(congestedRequest.get("id")));
    CompletableFuture<ObjectReply> other = submitCall("box/2", "pay", "{}");
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(sendResponse(claimEntries(SERVICE, "default").getFirst(), 1, "'result':7")).isTrue();
    assertThat(awaitOutcome(other)).isEqualTo("7");
    assertThat(awaitOutcome(congested)).isEqualTo("5");
  }

  @Test
  void responsesToLockedCallerDoNotBlockTheEndOfItsLock() {
    callMethod("box/holder", "craft", "{'item':'box/item'}");
    List<CompletableFuture<ObjectReply>> calls =
        IntStream.range(0, 4).mapToObj(_ -> submitCall("box/item", "pay", "{}")).toList();
    cluster.runFor(Duration.ofSeconds(1));
    List<JsonNode> requests =
        calls.stream().map(_ -> claimEntries(SERVICE, "default").getFirst()).toList();
    // A reserved ID gets no owner, so the exchange stays undecided.
    cluster.sendRequest(0, new ShardRequest.ReserveIds(List.of("box/payee"), true));
    CompletableFuture<ObjectReply> exchange = submitCall("box/holder", "lockItem", "'box/item'");
    cluster.runFor(Duration.ofMillis(200));
    String result = "'" + "x".repeat(600_000) + "'";
    for (int index = 0; index < calls.size(); index++) {
      submitCall(
          SERVICE,
          "respond",
          "{'group':'default','from':%d,'id':%s,'object':'box/item','result':%s}"
              .formatted(index, requests.get(index).get("id"), result));
    }
    cluster.runFor(Duration.ofMillis(200));
    assertThat(calls).noneMatch(CompletableFuture::isDone);

    cluster.sendRequest(0, new ShardRequest.ReserveIds(List.of("box/payee"), false));
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(exchange).isDone();
    assertThat(calls).allMatch(call -> call.isDone() && awaitOutcome(call).equals(result));
  }

  @Test
  void rejectsWithRefusalOrTimeout() {
    CompletableFuture<ObjectReply> refused = submitCall("box/1", "tryPay", "{}");
    cluster.runFor(Duration.ofSeconds(1));
    sendResponse(
        claimEntries(SERVICE, "default").getFirst(),
        0,
        "'error':{'reason':'declined','details':[1]}");
    assertThat(awaitOutcome(refused)).isEqualTo("['refused','declined',[1]]");
    assertThat(callMethod("box/1", "tryPay", "{'timeoutMs':500}"))
        .isEqualTo("['outcome_unknown','timeout',null]");
    // A client would retry outcome_unknown, although this reply is final.
    assertThat(cluster.waitFor(submitCall("box/1", "pay", "{'timeoutMs':500}")))
        .isInstanceOfSatisfying(
            ObjectReply.Failure.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.SCRIPT_ERROR));
    assertThat(callMethod("box/1", "pay", "{'timeoutMs':-1}")).contains("timeoutMs");
  }

  @Test
  void storesGroupThatClaimsBeforeTheFirstEntry() {
    callMethod(FEED, "claim", "{'group':'early'}");
    callMethod("box/1", "post", "{'first':0}");
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(callMethod(FEED, "deleteGroup", "{'group':'early'}")).isEqualTo("true");
  }

  @Test
  void importReplacesFeedThatOnlyAConsumerHasUsed() {
    callMethod("box/1", "post", "{'first':0,'count':0}");
    assertThat(claimEntries(FEED, "early")).isEmpty();
    restartWorker();
    assertThat(claimEntries(FEED, "early")).isEmpty();
    setImportPhase(ImportPhase.RESERVING);
    callMethod("box/1", "post", "{'first':1}");
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(findImportConflicts()).isEmpty();
    assertThat(sendImportRequest(new ShardRequest.ReserveIds(List.of(FEED), true))).isEmpty();
    setImportPhase(ImportPhase.ENDED);
    ObjectLog log = ObjectLog.createEmpty(FEED);
    String state = "{'tail':['imported'],'tailOffset':0,'tailLength':8,'segmentsLength':0}";
    log.getScript().setStateJson(state.replace('\'', '"').getBytes(UTF_8), 1);
    var feed = new ShardRequest.ImportedObject(FEED, ObjectFlags.EXISTS, 0, 0, log.encodeChanges());
    assertThat(sendImportRequest(new ShardRequest.ImportObjects(List.of(feed)))).isEmpty();
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(callMethod(FEED, "read", "{'from':0,'to':2}"))
        .containsSubsequence("imported", "box/1");
  }

  @Test
  void importKeepsFeedThatGotAnEntryAfterItsConsumerStarted() {
    assertThat(claimEntries(FEED, "early")).isEmpty();
    callMethod("box/1", "post", "{'first':0}");
    cluster.runFor(Duration.ofSeconds(1));
    restartWorker();
    assertThat(listNumbers(claimEntries(FEED, "early"))).containsExactly(0);

    assertThat(findImportConflicts()).containsExactly(FEED);
    assertThat(sendImportRequest(new ShardRequest.ReserveIds(List.of(FEED), true)))
        .containsExactly(FEED);
  }

  @Test
  void feedWithoutEntriesDoesNotCountTowardTheQueueLimit() {
    callMethod("box/1", "spread", "{'first':0,'count':990}");
    for (int index = 0; index < 20; index++) {
      assertThat(claimEntries(FEED + index, "early")).isEmpty();
    }
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(callMethod("box/1", "post", "{'first':0}")).isEqualTo("null");
  }

  @Test
  void feedWithoutEntriesDoesNotCountTowardTheQueueLimitAfterARestore() {
    cluster = cluster.restoreBackup(new SimulatedBackup(cluster).takeBackup());
    callMethod("box/1", "spread", "{'first':0,'count':990}");
    for (int index = 0; index < 20; index++) {
      callMethod(FEED + index, "claim", "{'group':'early'}");
    }
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(callMethod("box/1", "post", "{'first':0}")).isEqualTo("null");
  }

  @Test
  void importKeepsFeedWithoutEntriesThatHasReportedARestore() {
    cluster = cluster.restoreBackup(new SimulatedBackup(cluster).takeBackup());
    assertThat(consumeFeed("{'group':'all'}")).containsExactly("restore 0");

    assertThat(findImportConflicts()).containsExactly(FEED);
    assertThat(sendImportRequest(new ShardRequest.ReserveIds(List.of(FEED), true)))
        .containsExactly(FEED);
  }

  private void setImportPhase(ImportPhase phase) {
    cluster.sendToAllShards(new ShardRequest.SetImportPhase(1, phase), ShardResponse.Done.class);
  }

  private List<String> findImportConflicts() {
    return sendImportRequest(new ShardRequest.FindImportConflicts(Map.of(FEED, "digest")));
  }

  private List<String> sendImportRequest(ShardRequest request) {
    return ((ShardResponse.Imported) cluster.sendRequest(0, request)).existingObjectIds();
  }

  @Test
  void keepsOnePositionAndOneOpenBatchPerGroup() {
    callMethod("box/1", "post", "{'first':9,'fails':true}");
    callMethod("box/1", "post", "{'first':0,'count':2}");
    List<JsonNode> batch = claimEntries(FEED, "first");
    callMethod("box/1", "post", "{'first':2}");
    assertThat(listNumbers(batch)).containsExactly(0, 1);
    assertThat(claimEntries(FEED, "first")).isEmpty();

    restartWorker();
    assertThat(claimEntries(FEED, "first")).isEqualTo(batch);
    callMethod(FEED, "acknowledge", "{'group':'first','from':0}");
    assertThat(listNumbers(claimEntries(FEED, "first"))).containsExactly(2);
    assertThat(listNumbers(claimEntries(FEED, "second"))).containsExactly(0, 1, 2);
    assertThat(callMethod(FEED, "append", "'{}'")).contains("no method");
  }

  @Test
  void boundsRetentionInInactiveSegmentsAndReportsMissedRange() {
    for (int first = 0; first < 400; first += 50) {
      callMethod("box/1", "post", "{'first':%d,'count':49,'length':2000}".formatted(first));
      callMethod(
          "box/1",
          "post",
          "{'first':%d,'length':%d}".formatted(first + 49, first == 100 ? 524_000 : 0));
    }
    restartWorker();
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE)).isEmpty();
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ALL)).hasSizeLessThanOrEqualTo(2 + 4);

    JsonNode missed = callForJson(FEED, "claim", "{'group':'late'}").at("/ranges/0");
    assertThat(callMethod(FEED, "read", missed.toString())).isEqualTo("null");
    callMethod(FEED, "acknowledge", "{'group':'late','from':0}");
    int offset = missed.path("to").asInt();
    assertThat(offset).isBetween(150, 220);
    while (offset < 400) {
      List<Integer> numbers = listNumbers(claimEntries(FEED, "late"));
      assertThat(numbers)
          .isNotEmpty()
          .isEqualTo(IntStream.range(offset, offset + numbers.size()).boxed().toList());
      callMethod(FEED, "acknowledge", "{'group':'late','from':%d}".formatted(offset));
      offset += numbers.size();
    }
    assertThat(cluster.getScriptLog()).isEmpty();
  }

  @Test
  void keepsEntriesBeyondRetentionUntilEachGroupHasAcknowledgedOrIsDeleted() {
    callMethod("box/1", "post", "{'first':0}");
    assertThat(claimEntries(FEED, "slow")).hasSize(1);
    assertThat(claimEntries(FEED, "abandoned")).hasSize(1);
    for (int first = 1; first < 401; first += 50) {
      callMethod("box/1", "post", "{'first':%d,'count':50,'length':2000}".formatted(first));
    }
    restartWorker();
    assertThat(callMethod(FEED, "read", "{'from':0,'to':1}")).isNotEqualTo("null");
    assertThat(consumeFeed("{'group':'slow'}"))
        .isEqualTo(IntStream.range(0, 401).mapToObj(String::valueOf).toList());
    assertThat(callMethod(FEED, "read", "{'from':0,'to':1}")).isNotEqualTo("null");

    callMethod(FEED, "deleteGroup", "{'group':'abandoned'}");
    assertThat(callMethod(FEED, "read", "{'from':0,'to':1}")).isEqualTo("null");
    callMethod("box/1", "post", "{'first':401,'count':99,'length':2000}");
    assertThat(consumeFeed("{'group':'slow'}"))
        .isEqualTo(IntStream.range(401, 500).mapToObj(String::valueOf).toList());
  }

  @Test
  void boundsFeedWhileDiskSpaceIsLowAndResumesPublishersWithoutItsConsumer() {
    callMethod("box/1", "post", "{'first':0}");
    assertThat(claimEntries(FEED, "abandoned")).hasSize(1);
    cluster.isDiskSpaceLow = true;
    // Services may publish while the group has a recent claim.
    cluster.runFor(Duration.ofSeconds(13));
    int count = 1;
    for (int index = 0; index < 8; index++) {
      String arguments = "{'first':%d,'count':50,'length':2000}".formatted(count);
      count += callMethod("box/1", "post", arguments).equals("null") ? 50 : 0;
    }
    assertThat(count).isLessThan(401);
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ALL)).hasSizeLessThanOrEqualTo(2 + 4);

    cluster.isDiskSpaceLow = false;
    // The notice expires within 4 s, and the stop of the publishers within a further 3 s.
    cluster.runFor(Duration.ofSeconds(4 + 3));
    assertThat(
            callMethod("box/1", "post", "{'first':%d,'count':99,'length':2000}".formatted(count)))
        .isEqualTo("null");
    assertThat(consumeFeed("{'group':'abandoned'}"))
        .isEqualTo(IntStream.range(0, count + 99).mapToObj(String::valueOf).toList());
  }

  @Test
  void reportsExpiredClaimAndUnclaimedRequestsBeyondRetentionAsOneGapEach() {
    startRequest("box/1");
    assertThat(claimEntries(SERVICE, "default")).hasSize(1);
    for (int index = 0; index < 8; index++) {
      submitCall("box/" + index, "upload", "270000");
    }
    cluster.runFor(Duration.ofSeconds(7));

    JsonNode ranges =
        callForJson(SERVICE, "claim", "{'group':'default','limit':10}").path("ranges");
    assertThat(
            ranges
                .valueStream()
                .map(
                    range ->
                        "%s-%s %s"
                            .formatted(
                                range.get("from"),
                                range.get("to"),
                                callForJson(SERVICE, "read", range.toString()).isNull()
                                    ? "gap"
                                    : "kept")))
        .containsExactly("0-1 gap", "1-6 gap", "6-7 kept", "7-8 kept", "8-9 kept");
  }

  @Test
  void stopsPublishersInsteadOfDroppingEntriesWhileDiskSpaceIsLow() {
    cluster =
        new SimulatedCluster(
            1, world, SimulatedCluster.Options.createDefault(ExecutorLimits.DEFAULT));
    callMethod("box/1", "post", "{'first':0}");
    assertThat(claimEntries(FEED, "slow")).hasSize(1);
    cluster.isDiskSpaceLow = true;
    cluster.runFor(Duration.ofSeconds(13));
    int count = 1;
    while (count < 401
        && callMethod("box/1", "post", "{'first':%d,'count':50,'length':2000}".formatted(count))
            .equals("null")) {
      count += 50;
      cluster.runFor(Duration.ofMillis(50));
    }
    assertThat(count).as("published entries").isBetween(200, 351);

    cluster.runFor(Duration.ofSeconds(20));
    for (int index = 0; index < 10; index++) {
      var refusal =
          (ObjectReply.Failure) cluster.waitFor(submitCall("box/" + index, "post", "{'first':-1}"));
      assertThat(refusal.code()).isEqualTo(ErrorCode.OVERLOADED);
      assertThat(refusal.message()).contains("\"slow\"", FEED);
    }
    assertThat(callMethod("box/1", "spread", "{'first':0,'count':1}")).isEqualTo("null");

    assertThat(claimEntries(FEED, "slow")).hasSize(1);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(callMethod("box/1", "post", "{'first':%d}".formatted(count++)))
        .as("a call of the running consumer")
        .isEqualTo("null");
    cluster.runFor(Duration.ofSeconds(6));
    assertThat(consumeFeed("{'group':'slow'}"))
        .isEqualTo(IntStream.range(0, count).mapToObj(String::valueOf).toList());
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(callMethod("box/1", "post", "{'first':500}")).isEqualTo("null");
  }

  @Test
  void reportsEarliestOffsetOfAllRestoresOfAnotherHistoryOnce() {
    callMethod("box/1", "post", "{'first':0}");
    consumeFeed("{'group':'all'}");
    var earlyBackup = new SimulatedBackup(cluster).takeBackup();
    callMethod("box/1", "post", "{'first':1,'count':3}");
    consumeFeed("{'group':'all'}");
    var lateBackup = new SimulatedBackup(cluster).takeBackup();

    cluster = cluster.restoreBackup(earlyBackup);
    callMethod("box/1", "post", "{'first':11}");
    assertThat(consumeFeed("{'group':'all'}")).containsExactly("restore 1", "11");
    long firstId = cluster.getSettings().getRestoreId();
    cluster = cluster.restoreBackup(new SimulatedBackup(cluster).takeBackup());
    assertThat(consumeFeed("{'group':'all'}")).containsExactly("restore 2");
    String claim =
        "{'group':'all','handledRestores':[{'id':%d,'from':1},{'id':%d,'from':2}]}"
            .formatted(firstId, cluster.getSettings().getRestoreId());

    cluster = cluster.restoreBackup(lateBackup);
    assertThat(consumeFeed(claim)).containsExactly("restore 1", "1", "2", "3");
    cluster = cluster.restoreBackup(new SimulatedBackup(cluster).takeBackup());
    assertThat(consumeFeed(claim)).containsExactly("restore 4");
  }

  @Test
  void publishesOnlySavedChangesToLedger() {
    assertThat(callMethod("box/1", "craft", "{'item':'box/failed','fails':true}"))
        .isEqualTo("undone");
    callMethod("box/1", "craft", "{'item':'box/item'}");
    callMethod("box/1", "scatter", "{'count':250}");
    cluster.waitUntilIdle();
    assertThat(claimEntries("leasehold-feed/ledger", "audit"))
        .map(
            entry ->
                "%s %s %d %d %d"
                    .formatted(
                        entry.path("object").asText(),
                        entry.at("/data/kind").asText(),
                        entry.at("/data/amount").asInt(),
                        entry.at("/data/moves").size(),
                        entry.at("/data/transfers").size()))
        .containsExactly(
            "box/1 mint 2 0 0",
            "box/1 burn 1 0 0",
            "box/1 exchange 0 1 0",
            "box/item mint 7 0 0",
            "box/1 mint 250 0 0",
            "box/1 exchange 0 0 200",
            "box/1 exchange 0 0 50");
  }

  @Test
  void keepsEveryEntryWhileWorkerRefusesGrowth() {
    callMethod("box/1", "post", "{'first':0}");
    // The suspended handlers keep these objects in memory.
    String outcome = "";
    for (int index = 0; index < 1000 && !outcome.contains("cannot grow"); index++) {
      outcome = callMethod("box/large" + index, "grow", "{}");
      submitCall("box/large" + index, "pay", "{}");
    }
    assertThat(outcome).contains("cannot grow");
    for (int first = 1; first < 301; first += 50) {
      callMethod("box/1", "post", "{'first':%d,'count':50,'length':1000}".formatted(first));
    }
    assertThat(callMethod("box/another", "grow", "{}")).contains("cannot grow");
    assertThat(consumeFeed("{'group':'all'}"))
        .isEqualTo(IntStream.range(0, 301).mapToObj(String::valueOf).toList());
    assertThat(listDeadLetters()).isEmpty();
  }

  @Test
  void ignoresClaimFromBeforeRestoreAndKeepsItsResponseAsDeadLetter() {
    var backup = new SimulatedBackup(cluster).takeBackup();
    startRequest("box/1");
    JsonNode undoneRequest = claimEntries(SERVICE, "default").getFirst();

    cluster = cluster.restoreBackup(backup);
    CompletableFuture<ObjectReply> purchase = startRequest("box/2");
    JsonNode request = claimEntries(SERVICE, "default").getFirst();
    assertThat(callMethod(SERVICE, "read", "{'restoreId':0,'from':0,'to':1}"))
        .isEqualTo("stale_claim");
    assertThat(sendResponse(undoneRequest, 0, "'restoreId':0,'result':'undone'")).isFalse();
    cluster.runFor(Duration.ofSeconds(5));
    callMethod(SERVICE, "renew", "{'group':'default','restoreId':0,'offsets':[0]}");
    cluster.runFor(Duration.ofSeconds(2));

    assertThat(claimEntries(SERVICE, "default")).containsExactly(request);
    assertThat(sendResponse(request, 0, "'result':'new'")).isTrue();
    assertThat(awaitOutcome(purchase)).isEqualTo("'new'");
    assertThat(listDeadLetters()).singleElement().asString().contains("undone");
  }

  @Test
  void reportsRestoreToEachGroupBeforeItsNextBatch() {
    callMethod("box/1", "post", "{'first':0,'count':2}");
    consumeFeed("{'group':'early'}");
    callMethod("box/1", "post", "{'first':2}");
    assertThat(claimEntries(FEED, "early")).hasSize(1);
    var backup = new SimulatedBackup(cluster).takeBackup();
    callMethod("box/1", "post", "{'first':3,'count':2}");
    assertThat(consumeFeed("{'group':'late'}")).hasSize(5);

    cluster = cluster.restoreBackup(backup);
    callMethod("box/1", "post", "{'first':13}");
    cluster.runFor(Duration.ofSeconds(6));
    assertThat(callForJson(FEED, "claim", "{'group':'early'}").path("ranges"))
        .hasToString("[{\"from\":3,\"to\":3}]");
    restartWorker();
    assertThat(consumeFeed("{'group':'early'}")).containsExactly("restore 3", "2", "13");
    assertThat(consumeFeed("{'group':'late'}")).containsExactly("restore 3", "0", "1", "2", "13");

    // Another process of the group only now finishes a batch of undone entries.
    callMethod(FEED, "acknowledge", "{'group':'late','restoreId':0,'from':0,'to':5}");
    assertThat(consumeFeed("{'group':'late'}")).containsExactly("restore 3", "13");
  }

  @Test
  void reportsRestoreWithoutFeedAndThenOneOfAnotherHistory() {
    var emptyBackup = new SimulatedBackup(cluster).takeBackup();
    callMethod("box/1", "post", "{'first':0,'count':2}");
    consumeFeed("{'group':'all'}");
    var laterBackup = new SimulatedBackup(cluster).takeBackup();

    cluster = cluster.restoreBackup(emptyBackup);
    assertThat(consumeFeed("{'group':'all'}")).containsExactly("restore 0");
    long restoreId = cluster.getSettings().getRestoreId();

    cluster = cluster.restoreBackup(laterBackup);
    assertThat(
            consumeFeed(
                "{'group':'all','handledRestores':[{'id':%d,'from':0}]}".formatted(restoreId)))
        .containsExactly("restore 0", "0", "1");
  }

  @Test
  void creditsPurchaseOnceAfterLateResponseAndServiceError() {
    String result = "'result':{'transactionId':'t1','gems':10}";
    submitCall("player/1", "buyGems", "{'receipt':'valid'}");
    cluster.runFor(Duration.ofSeconds(1));
    JsonNode request = claimEntries(SERVICE, "default").getFirst();
    cluster.runFor(Duration.ofSeconds(60));
    assertThat(sendResponse(request, 0, result)).isFalse();
    assertThat(listDeadLetters())
        .singleElement()
        .asString()
        .contains(request.path("id").asText(), "t1");

    restartWorker();
    cluster.runFor(Duration.ofSeconds(20));
    sendResponse(claimEntries(SERVICE, "default").getFirst(), 1, "'error':{'message':'failed'}");
    assertThat(callMethod("player/1", "getGems", "{}")).isEqualTo("0");
    cluster.runFor(Duration.ofSeconds(90));
    sendResponse(claimEntries(SERVICE, "default").getFirst(), 2, result);
    assertThat(callMethod("player/1", "getGems", "{}")).isEqualTo("10");

    int offset = 3;
    for (String outcome : List.of(result, "'error':{'reason':'bad_receipt'}")) {
      submitCall("player/1", "buyGems", "{'receipt':'repeated'}");
      cluster.runFor(Duration.ofSeconds(1));
      sendResponse(claimEntries(SERVICE, "default").getFirst(), offset++, outcome);
    }
    cluster.runFor(Duration.ofSeconds(90));
    assertThat(claimEntries(SERVICE, "default")).isEmpty();
    assertThat(callMethod("player/1", "getGems", "{}")).isEqualTo("10");
  }

  @Test
  void failsTurnThatExceedsTopicLimitAndKeepsOtherTopics() {
    assertThat(callMethod("box/1", "spread", "{'first':0,'count':2}")).isEqualTo("null");
    assertThat(callMethod("box/2", "spread", "{'first':2,'count':999}"))
        .contains("topic1000 exceeds the limit of 1000 topics");
    assertThat(callMethod("box/2", "spread", "{'first':0,'count':3}")).isEqualTo("null");
    cluster.waitUntilIdle();
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ALL)).hasSize(2 + 3);
  }

  @Test
  void countsExistingTopicsAfterRestartOfAllNodes() {
    assertThat(callMethod("box/1", "spread", "{'first':0,'count':5}")).isEqualTo("null");
    cluster.waitUntilIdle();
    restartWorker();
    assertThat(callMethod("box/2", "spread", "{'first':5,'count':996}"))
        .contains("exceeds the limit");
    cluster = cluster.restoreBackup(new SimulatedBackup(cluster).takeBackup());
    assertThat(callMethod("box/2", "spread", "{'first':5,'count':996}"))
        .contains("exceeds the limit");
    assertThat(callMethod("box/2", "spread", "{'first':0,'count':6}")).isEqualTo("null");
  }

  @Test
  void deliversReleasedRequestAtOnce() {
    startRequest("box/1");
    JsonNode request = claimEntries(SERVICE, "default").getFirst();
    assertThat(claimEntries(SERVICE, "default")).isEmpty();
    callMethod(SERVICE, "release", "{'group':'default','offsets':[0]}");
    assertThat(claimEntries(SERVICE, "default")).containsExactly(request);
  }

  @Test
  void deletesAcknowledgedRequestsButNoOpenOne() {
    // The first two each fill a segment, and the third stays in the tail.
    for (int length : List.of(270_000, 270_000, 1)) {
      submitCall("box/1", "upload", String.valueOf(length));
      cluster.runFor(Duration.ofMillis(500));
    }
    callMethod(SERVICE, "claim", "{'group':'default','limit':3}");
    callMethod(SERVICE, "acknowledge", "{'group':'default','from':0}");
    callMethod(SERVICE, "acknowledge", "{'group':'default','from':2}");
    cluster.runFor(Duration.ofSeconds(7));
    assertThat(claimEntries(SERVICE, "default")).hasSize(1);
    assertThat(callMethod(SERVICE, "read", "{'from':0,'to':1}")).isEqualTo("null");

    callMethod(SERVICE, "acknowledge", "{'group':'default','from':1}");
    assertThat(claimEntries(SERVICE, "default")).isEmpty();
    assertThat(callMethod(SERVICE, "read", "{'from':1,'to':2}")).isEqualTo("null");
    assertThat(callMethod(SERVICE, "read", "{'from':2,'to':3}")).isEqualTo("null");
    startRequest("box/1");
    assertThat(claimEntries(SERVICE, "default")).hasSize(1);
  }

  private static String readPurchaseRecipe() throws IOException {
    String page =
        Files.readString(Path.of(System.getProperty("leasehold.home"), "docs/recipes.md"));
    int startIndex = page.indexOf("// The type player,");
    return page.substring(startIndex, page.indexOf("```", startIndex));
  }

  private CompletableFuture<ObjectReply> startRequest(String objectId) {
    CompletableFuture<ObjectReply> reply = submitCall(objectId, "pay", "{}");
    cluster.runFor(Duration.ofSeconds(1));
    return reply;
  }

  /** Acknowledges all ranges, and returns each entry's number and each restore's offset. */
  private List<String> consumeFeed(String claimArguments) {
    List<String> received = new ArrayList<>();
    for (JsonNode claimed = callForJson(FEED, "claim", claimArguments);
        !claimed.isNull();
        claimed = callForJson(FEED, "claim", claimArguments)) {
      int from = claimed.at("/ranges/0/from").asInt();
      int to = claimed.at("/ranges/0/to").asInt();
      String claim =
          "{'restoreId':%s,'from':%d,'to':%d,%s"
              .formatted(claimed.get("restoreId"), from, to, claimArguments.substring(1));
      if (from == to) {
        received.add("restore " + from);
      }
      for (JsonNode text : callForJson(FEED, "read", claim)) {
        received.add(
            SimulatedClient.parseJson(text.asText().getBytes(UTF_8)).at("/data/0").asText());
      }
      callForJson(FEED, "acknowledge", claim);
    }
    return received;
  }

  /** Returns the arguments of each. */
  private List<String> listDeadLetters() {
    var page =
        (ShardResponse.DeadLetterPage)
            cluster.sendRequest(0, new ShardRequest.ListDeadLetters("", 0, 10));
    return page.deadLetters().stream()
        .map(
            letter ->
                new String(DeadLetterContent.CODEC.decode(letter.payload()).arguments(), UTF_8))
        .toList();
  }

  /** Also lets every claim expire. */
  private void restartWorker() {
    cluster.killNode("worker-0");
    cluster.startNode("worker-0");
    cluster.runFor(Duration.ofSeconds(10));
  }

  /** Returns whether a handler was waiting. */
  private boolean sendResponse(JsonNode request, int from, String outcome) {
    return callForJson(
            SERVICE,
            "respond",
            "{'group':'default','from':%d,'id':%s,'object':%s,%s}"
                .formatted(from, request.get("id"), request.get("object"), outcome))
        .booleanValue();
  }

  private List<JsonNode> claimEntries(String queueId, String group) {
    return callForJson(queueId, "claim", "{'group':'" + group + "'}")
        .path("ranges")
        .valueStream()
        .flatMap(range -> callForJson(queueId, "read", range.toString()).valueStream())
        .map(text -> SimulatedClient.parseJson(text.asText().getBytes(UTF_8)))
        .toList();
  }

  private JsonNode callForJson(String objectId, String method, String arguments) {
    ObjectReply reply = cluster.waitFor(submitCall(objectId, method, arguments));
    assertThat(reply).isInstanceOf(ObjectReply.Success.class);
    return SimulatedClient.parseJson(((ObjectReply.Success) reply).result());
  }

  private static List<Integer> listNumbers(List<JsonNode> entries) {
    return entries.stream().map(entry -> entry.at("/data/0").asInt()).toList();
  }
}
