package dev.leasehold.testkit.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.Quarantine;
import dev.leasehold.protocol.shard.ShardRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HotSwapTest extends ExecutorTestBase {
  @Test
  void migrationWaitsForAnOldHandlerWhoseCallCycleIsAdmitted() {
    CompletableFuture<ObjectReply> oldHandler = startHandler(/* callCount= */ 60);
    cluster.waitFor(cluster.deployNextRelease());
    assertThat(oldHandler).isNotDone();

    assertThat(call("actor/a", "append", "{'entry':'new'}").asInt()).isEqualTo(2);
    assertThat(awaitResult(oldHandler)).hasToString("[1]");
    assertThat(getEntries("actor/a")).containsExactly("migrated-2", "new");
  }

  @Test
  void ticksKeepTheirScheduleWhileAMigrationWaits() {
    call("actor/a", "startTicks", "{}");
    CompletableFuture<ObjectReply> oldHandler = startHandler(/* callCount= */ 1_500);
    cluster.waitFor(cluster.deployNextRelease());
    long tickNumber = inspect("actor/a").get("tickNumber").asLong();

    cluster.runFor(Duration.ofSeconds(4));

    JsonNode document = inspect("actor/a");
    assertThat(oldHandler).isNotDone();
    assertThat(document.get("stateVersion").asInt()).isOne();
    assertThat(document.get("tickNumber").asLong()).isGreaterThanOrEqualTo(tickNumber + 2);
    cluster.waitUntilIdle();
    assertThat(getEntries("actor/a")).containsExactly("migrated-2");
  }

  @Test
  void suspendingTicksContinueAndDoNotPostponeAMigration() {
    call("actor/a", "startTicks", "{'tickTarget':'actor/c'}");
    CompletableFuture<ObjectReply> oldHandler =
        submitCall("actor/a", "runFor", "{'durationMs':5000}");
    cluster.runFor(Duration.ofMillis(50));
    cluster.waitFor(cluster.deployNextRelease());
    long tickNumber = inspect("actor/a").get("tickNumber").asLong();

    awaitResult(oldHandler);
    cluster.runFor(Duration.ofMillis(100));

    JsonNode document = inspect("actor/a");
    assertThat(document.get("tickNumber").asLong()).isGreaterThanOrEqualTo(tickNumber + 2);
    assertThat(document.get("stateVersion").asInt()).isEqualTo(2);
    cluster.runFor(Duration.ofSeconds(4));
    assertThat(inspect("actor/a").get("tickNumber").asLong())
        .isGreaterThanOrEqualTo(tickNumber + 4);
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(inspect("actor/a").get("tickNumber").asLong())
        .isGreaterThanOrEqualTo(document.get("tickNumber").asLong() + 3);
  }

  @Test
  void objectRunsCallsAndTimersOnItsOldReleaseWhileAMigrationWaits() {
    var oldHandler = submitCall("actor/a", "awaitEntry", "{'entry':'open','delayMs':3000}");
    cluster.runFor(Duration.ofMillis(50));
    cluster.waitFor(cluster.deployNextRelease());

    assertThat(call("actor/a", "append", "{'entry':'waiting'}").asInt()).isOne();

    assertThat(awaitResult(oldHandler).asInt()).isOne();
    assertThat(getEntries("actor/a")).containsExactly("waiting", "open", "migrated-2");
  }

  @Test
  void overlappingHandlersDoNotPostponeAMigrationNorDelayOtherMethods() {
    List<CompletableFuture<ObjectReply>> replies = new ArrayList<>();
    for (int index = 0; index < 16; index++) {
      replies.add(submitCall("actor/a", "runFor", "{'durationMs':2200}"));
      var append = submitCall("actor/a", "append", "{'entry':'x'}");
      cluster.runFor(Duration.ofMillis(500));
      if (index == 0) {
        cluster.waitFor(cluster.deployNextRelease());
      } else if (index > 2) {
        assertThat(append).isDone();
      }
    }

    assertThat(inspect("actor/a").get("stateVersion").asInt()).isEqualTo(2);
    assertThat(replies.stream().map(reply -> awaitResult(reply).asInt()).toList())
        .isSorted()
        .startsWith(1, 1)
        .endsWith(2);
  }

  @Test
  void laterHandlerThatDependsOnItsOwnHeldMethodStillEnds() {
    submitCall("actor/a", "runFor", "{'durationMs':1500}");
    cluster.runFor(Duration.ofMillis(50));
    cluster.waitFor(cluster.deployNextRelease());
    var laterHandler =
        submitCall(
            "actor/a",
            "call",
            "{'target':'actor/a','method':'awaitEntry','args':{'entry':'open'}}");
    cluster.runFor(Duration.ofSeconds(2));

    call("actor/a", "call", "{'target':'actor/a','method':'append','args':{'entry':'open'}}");

    assertThat(awaitResult(laterHandler).asInt()).isOne();
    assertThat(getEntries("actor/a")).containsExactly("open", "migrated-2");
  }

  @Test
  void manualQuarantineOutlastsReleasesAndReportsOfWorkers() {
    int shardId = ShardMap.createUniform(SHARD_COUNT, false).getShardId("actor/a");
    call("actor/a", "append", "{'entry':'old'}");
    cluster.sendRequest(
        shardId,
        new ShardRequest.SetQuarantine("actor/a", Quarantine.createManual("under review")));
    cluster.sendRequest(
        shardId, new ShardRequest.SetQuarantine("actor/a", Quarantine.inferFromWorkerDeaths(1)));
    cluster.sendRequest(shardId, new ShardRequest.ReportSurvivedProbe("actor/a"));
    cluster.waitFor(cluster.deployNextRelease());

    assertThat(awaitFailure(submitCall("actor/a", "append", "{'entry':'refused'}")).message())
        .contains("until an operator lifts the quarantine: under review");
    cluster.sendRequest(shardId, new ShardRequest.SetQuarantine("actor/a", null));
    assertThat(getEntries("actor/a")).containsExactly("old", "migrated-2");
  }

  @Test
  void failureBeforeTheHandlerStartsLeavesTheCallIdUnused() {
    Supplier<CompletableFuture<ObjectReply>> order =
        () ->
            cluster.submitCall(
                "actor/a", "append", "{\"entry\":\"order\"}", new CallKey("service", "order-1"));
    call("actor/a", "append", "{'entry':'old'}");
    cluster.sendRequest(
        ShardMap.createUniform(SHARD_COUNT, false).getShardId("actor/a"),
        new ShardRequest.SetQuarantine("actor/a", new Quarantine(1, "under test")));
    ObjectReply.Failure quarantined = awaitFailure(order.get());
    cluster.waitFor(cluster.deployNextRelease());
    cluster.waitFor(cluster.deployNextRelease());
    ObjectReply.Failure unmigrated = awaitFailure(order.get());
    cluster.waitFor(cluster.deployNextRelease());

    assertThat(quarantined.message()).contains("quarantined");
    assertThat(unmigrated.message()).contains("cannot be migrated");
    assertThat(List.of(quarantined, unmigrated)).allMatch(ObjectReply.Failure::isRetrySafe);
    assertThat(awaitResult(order.get()).asInt()).isEqualTo(4);
    assertThat(awaitResult(order.get()).asInt()).isEqualTo(4);
    assertThat(getEntries("actor/a")).containsOnlyOnce("order");
    assertThat(
            awaitFailure(submitCall("actor/a", "call", "{'target':'actor/a','method':'unknown'}"))
                .isRetrySafe())
        .isFalse();
  }

  @Test
  void oldHandlerFinishesOnAWorkerThatStartedAfterTheSwap() {
    startLongHandler();
    cluster.waitFor(cluster.deployNextRelease());
    restartWorkers(Duration.ofSeconds(2));
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.OPEN_WORK)).isNotEmpty();
    cluster.waitUntilIdle();
    assertThat(cluster.getScriptLog()).isEmpty();
    assertThat(getEntries("actor/a")).containsExactly("migrated-2");
  }

  @Test
  void cancellingTheOldHandlerLetsTheMigrationRun() {
    CompletableFuture<ObjectReply> oldHandler = startLongHandler();
    cluster.waitFor(cluster.deployNextRelease());
    var handler =
        awaitResult(
                cluster.submitRequest(
                    "actor/a", GatewayMessage.CallMode.READ, new ObjectRequest.ListHandlers()))
            .get(0);
    assertThat(handler.get("method").asText()).isEqualTo("callThroughPeer");
    awaitResult(
        cluster.submitRequest(
            "actor/a",
            GatewayMessage.CallMode.WRITE,
            new ObjectRequest.CancelHandler(
                handler.get("handlerId").asLong(), /* isForced= */ true)));
    assertThat(awaitFailure(oldHandler).message()).contains("terminated");
    assertThat(getEntries("actor/a")).containsExactly("migrated-2");
  }

  @Test
  void newWorkerTakesObjectsOnlyAfterLoadingTheRelease() {
    CompletableFuture<Boolean> fetchDelay = new CompletableFuture<>();
    cluster.startNode("worker-2");
    cluster.delayReleaseFetches("worker-2", fetchDelay);
    cluster.runFor(Duration.ofSeconds(1));

    for (int index = 0; index < 12; index++) {
      call("actor/" + index, "startTicks", "{}");
    }

    fetchDelay.complete(true);
    cluster.runFor(Duration.ofSeconds(1));
    call("actor/a", "startTicks", "{}");
    assertThat(inspect("actor/a").get("worker").asText()).isEqualTo("worker-2");
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void editEndsTheListingOfAFailedMigrationUnlessItFailsAgain(int stateVersion) {
    call("actor/a", "append", "{'entry':'old'}");
    cluster.waitFor(cluster.deployNextRelease());
    cluster.waitFor(cluster.deployNextRelease());
    var edit =
        new ObjectRequest.Edit(
            inspect("actor/a").path("version").asLong(),
            "{\"entries\":[]}".getBytes(UTF_8),
            stateVersion);

    awaitResult(cluster.submitRequest("actor/a", GatewayMessage.CallMode.WRITE, edit));
    inspect("actor/a");
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.QUARANTINED))
        .hasSize(3 - stateVersion);
    cluster.waitFor(cluster.deployNextRelease());
  }

  @Test
  void correctedReleaseHealsAFailedMigration() {
    call("actor/a", "append", "{'entry':'old'}");
    call(
        "actor/a",
        "setTimer",
        "{'name':'t','delayMs':2000,'method':'append','args':{'entry':'timer'}}");
    cluster.waitFor(cluster.deployNextRelease());
    cluster.waitFor(cluster.deployNextRelease());
    assertThat(awaitFailure(submitCall("actor/a", "append", "{'entry':'refused'}")).message())
        .contains("cannot be migrated", "defective migration", "actor.js:");
    cluster.runFor(Duration.ofSeconds(40));
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.QUARANTINED))
        .extracting(object -> object.header().objectId())
        .containsExactly("actor/a");
    cluster.waitFor(cluster.deployNextRelease());
    cluster.runFor(Duration.ofSeconds(6));
    assertThat(getEntries("actor/a")).containsExactly("old", "migrated-2", "migrated-3", "timer");
  }

  @Test
  void quarantinedHandlerResumesWhenTheNextReleaseLiftsTheQuarantine() {
    call("actor/c", "append", "{'entry':'c'}");
    call(
        "actor/c",
        "send",
        "{'target':'actor/a','method':'call','args':{'target':'actor/b','method':'callThroughPeer','args':{'peer':'actor/c','count':50}}}");
    cluster.runFor(Duration.ofMillis(50));
    cluster.sendRequest(
        ShardMap.createUniform(SHARD_COUNT, false).getShardId("actor/a"),
        new ShardRequest.SetQuarantine("actor/a", new Quarantine(1, "under test")));
    assertThat(awaitFailure(submitCall("actor/a", "append", "{'entry':'refused'}")).message())
        .contains("quarantined", "under test");
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(inspect("actor/a").get("suspendedHandlerCount").asInt()).isOne();
    cluster.waitFor(cluster.deployNextRelease());
    cluster.waitUntilIdle();
    assertThat(listDeadLetters()).isEmpty();
    assertThat(getEntries("actor/a")).containsExactly("migrated-2");
  }

  private CompletableFuture<ObjectReply> startLongHandler() {
    return startHandler(/* callCount= */ 150);
  }

  private CompletableFuture<ObjectReply> startHandler(int callCount) {
    call("actor/b", "append", "{'entry':'b'}");
    CompletableFuture<ObjectReply> reply =
        submitCall("actor/a", "callThroughPeer", "{'peer':'actor/b','count':" + callCount + "}");
    cluster.runFor(Duration.ofMillis(50));
    return reply;
  }
}
