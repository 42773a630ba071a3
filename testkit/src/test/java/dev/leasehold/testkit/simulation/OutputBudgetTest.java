package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ObjectImage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store node's unsent output stays within its budget, whatever its clients ask for. */
class OutputBudgetTest extends ScriptedClusterTestBase {
  OutputBudgetTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({ count: 0, regions: [] }),
          methods: {
            download(ctx) { ctx.state.count++; return "x".repeat(1 << 20); },
            broadcast(ctx, ids) { ctx.send(ids, "receive", "x".repeat(1 << 20)); },
            receive(ctx) { ctx.state.count++; },
            addKey(ctx) { ctx.state[String(ctx.state.count++).padEnd(1 << 20)] = 1; },
            setText(ctx) { ctx.state.text = String(ctx.state.count++ % 10).repeat(1 << 20); },
            addTiles(ctx) { ctx.state.regions.push(String.fromCharCode(1).repeat(6 << 20)); },
            addTimers(ctx) {
              for (let index = 0; index < 1000; index++) {
                ctx.setTimer(String(ctx.state.count++).padEnd(256, String.fromCharCode(1)), 1e9, "receive");
              }
            },
            addRegion(ctx) { ctx.state.regions.push(String(ctx.state.count++).padEnd(1 << 20)); },
          },
          queries: { getCount: (ctx) => ctx.state.count, getMap: () => "x".repeat(4 << 20) },
        });
        """);
    cluster =
        new SimulatedCluster(
            1, world, new SimulatedCluster.Options(1, 1, 1, 500_000, ExecutorLimits.DEFAULT));
  }

  @Test
  void burstOfRetriesLoadsOnlyTheRepliesThatFit() {
    List<CallKey> keys =
        IntStream.range(0, 30)
            .mapToObj(index -> new CallKey("service", "download-" + index))
            .toList();
    keys.forEach(key -> cluster.waitFor(submitDownload(key)));
    List<CompletableFuture<ObjectReply>> retries = keys.stream().map(this::submitDownload).toList();
    assertBoundedOutput(retries);

    for (int index = 0; index < keys.size(); index++) {
      if (retries.get(index).join() instanceof ObjectReply.Failure failure) {
        assertThat(failure.code()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(cluster.waitFor(submitDownload(keys.get(index))))
            .isInstanceOf(ObjectReply.Success.class);
      }
    }
    assertThat(callMethod("box/1", "getCount", "{}")).isEqualTo("30");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void batchCountsAsInputUntilItCommitsOrTheTermEnds(boolean endsTerm) {
    callMethod("box/1", "receive", "{}");
    cluster.shards.getFirst().addCommitDelay(100_000_000);
    CompletableFuture<ObjectReply> reply = submitCall("box/1", "setText", "{}");
    cluster.runUntil("the batch is counted", () -> !cluster.inputBudget.tryAcquireBytes(0));
    if (endsTerm) {
      cluster.shards.getFirst().deposeLeader(1, 0);
    }
    cluster.waitFor(reply);
    assertThat(cluster.inputBudget.tryAcquireBytes(0)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"setText", "download", "broadcast"})
  void turnFailsIfTheHeapsOfTheStoreCannotTakeIt(String method) {
    cluster.shards.getFirst().maxEntryBytes = 1_000_000;
    cluster.shards.getFirst().deposeLeader(1);
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(callMethod("box/1", method, "['box/1']")).contains("heaps allow 1000000");
    callMethod("box/1", "receive", "{}");
    assertThat(callMethod("box/1", "getCount", "{}")).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void editFailsIfTheHeapsOfTheStoreCannotTakeIt(boolean hasShortJson) {
    cluster.shards.getFirst().maxEntryBytes = 1_000_000;
    cluster.shards.getFirst().deposeLeader(1);
    cluster.runFor(Duration.ofSeconds(1));
    var reply = (ObjectReply.Success) cluster.waitFor(submitCall("box/1", "receive", "{}"));
    String value =
        hasShortJson ? "[" + "0.1,".repeat(200_000) + "0]" : '"' + "x".repeat(1_000_000) + '"';
    byte[] state = ("{\"text\":" + value + "}").getBytes(UTF_8);
    var edit = new ObjectRequest.Edit(reply.version(), state);
    assertThat(awaitOutcome(cluster.submitRequest("box/1", GatewayMessage.CallMode.WRITE, edit)))
        .contains("heaps allow 1000000");
    assertThat(callMethod("box/1", "getCount", "{}")).isEqualTo("1");
  }

  @Test
  void turnLimitFollowsTheReplicasWithoutAnElection() {
    callMethod("box/1", "receive", "{}");
    cluster.shards.getFirst().maxEntryBytes = 1_000_000;
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(callMethod("box/1", "setText", "{}")).contains("heaps allow 1000000");

    cluster.shards.getFirst().maxEntryBytes = 2_000_000;
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(callMethod("box/1", "setText", "{}")).isEqualTo("null");
  }

  @Test
  void importFailsIfTheHeapsOfTheStoreCannotTakeAnObject() {
    cluster.shards.getFirst().maxEntryBytes = 1_000_000;
    var object =
        new ShardRequest.ImportedObject("box/1", ObjectFlags.EXISTS, 0, 0, new byte[1_000_001]);
    assertThat(cluster.sendRequest(0, new ShardRequest.ImportObjects(List.of(object))))
        .isInstanceOfSatisfying(
            ShardResponse.Failure.class,
            failure -> assertThat(failure.message()).contains("box/1", "heaps allow 1000000"));
  }

  @Test
  void broadcastIsEncodedAsTheConnectionDrains() {
    List<String> ids = IntStream.range(0, 28).mapToObj(index -> "box/" + index).toList();
    assertBoundedOutput(
        List.of(submitCall("box/sender", "broadcast", "['" + String.join("','", ids) + "']")));
    ids.forEach(id -> assertThat(callMethod(id, "getCount", "{}")).isEqualTo("1"));
  }

  @Test
  void largeLogIsReadAsTheConnectionDrains() {
    IntStream.range(0, 20).forEach(_ -> callMethod("box/1", "addRegion", "{}"));
    cluster.startNode("worker-1");
    cluster.runFor(Duration.ofSeconds(1));
    cluster.killNode("worker-0");
    CompletableFuture<ObjectReply> count = submitCall("box/1", "getCount", "{}");
    assertBoundedOutput(List.of(count));
    assertThat(awaitOutcome(count)).isEqualTo("20");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void largeLogIsReadInPagesOfOneVersion(boolean usesCut) {
    IntStream.range(0, 12).forEach(_ -> callMethod("box/1", "addRegion", "{}"));
    cluster.sendRequest(0, new ShardRequest.HoldChannels(1));
    cluster.sendRequest(0, new ShardRequest.CaptureCut(1));
    cluster.sendRequest(0, new ShardRequest.ResumeChannels(1));
    cluster.runFor(Duration.ofSeconds(1));
    IntStream.range(0, 6).forEach(_ -> callMethod("box/1", "addRegion", "{}"));

    ShardResponse.ImagePage page =
        readPage(
            usesCut
                ? new ShardRequest.ReadCutObjects(1, "")
                : new ShardRequest.ReadObjects(List.of("box/1")));
    while (!page.isComplete()) {
      callMethod("box/1", "addRegion", "{}");
      page = page.appendSegments(readPage(page.createContinuation()));
    }
    byte[] state =
        ObjectLog.load("box/1", page.objects().getFirst().log()).getScript().getStateJson();
    assertThat(state.length >> 20).as("regions").isEqualTo(usesCut ? 12 : 18);
  }

  @Test
  void executorSendsLargeAnswersAFewAtATime() {
    callMethod("box/1", "receive", "{}");
    var replies =
        IntStream.range(0, 41)
            .mapToObj(
                _ ->
                    submitCall("box/1", "getMap", "{}")
                        .thenApply(ObjectReply.Success.class::isInstance))
            .toList();
    replies.forEach(reply -> assertThat(cluster.waitFor(reply)).isTrue());
  }

  @Test
  void inspectionTruncatesListsWhoseJsonIsTooLarge() {
    IntStream.range(0, 45).forEach(_ -> callMethod("box/1", "addTimers", "{}"));
    String description =
        awaitOutcome(
            cluster.submitRequest(
                "box/1", GatewayMessage.CallMode.READ, new ObjectRequest.Inspect()));
    assertThat(description).contains("'version':45", "'omittedTimerCount':44000");
  }

  @Test
  void inspectionOmitsAStateWhoseJsonIsTooLarge() {
    callMethod("box/1", "addTiles", "{}");
    String description =
        awaitOutcome(
            cluster.submitRequest(
                "box/1", GatewayMessage.CallMode.READ, new ObjectRequest.Inspect()));
    assertThat(description.length()).isLessThan(1_000);
    assertThat(description)
        .contains("'version':1", "stateOmittedReason")
        .doesNotContain("'state':");
  }

  @Test
  void snapshotSplitsTheKeysOfOneObjectOverSeveralRecords() {
    IntStream.range(0, 6).forEach(_ -> callMethod("box/1", "addKey", "{}"));
    IntStream.range(0, 16).forEach(_ -> callMethod("box/1", "setText", "{}"));
    cluster.runFor(Duration.ofSeconds(2));

    var page =
        (ShardResponse.ImagePage)
            cluster.sendRequest(0, new ShardRequest.ReadObjects(List.of("box/1")));
    while (!page.isComplete()) {
      page = page.appendSegments(readPage(page.createContinuation()));
    }
    ObjectImage image = page.objects().getFirst();
    assertThat(image.countLogBytes()).as("compacted log").isLessThan(20 << 20);
    assertThat(image.log().stream().map(segment -> segment.length))
        .as("segment sizes")
        .allMatch(length -> length < 4 << 20);
    assertThat(ObjectLog.load("box/1", image.log()).getScript().getStateJson().length >> 20)
        .isEqualTo(7);
  }

  private ShardResponse.ImagePage readPage(ShardRequest request) {
    var page = (ShardResponse.ImagePage) cluster.sendRequest(0, request);
    assertThat(page.objects().getFirst().countLogBytes()).as("page size").isLessThan(8 << 20);
    return page;
  }

  private CompletableFuture<ObjectReply> submitDownload(CallKey key) {
    return cluster.submitCall("box/1", "download", "{}", key);
  }

  private void assertBoundedOutput(List<CompletableFuture<ObjectReply>> replies) {
    cluster.runUntil(
        "all calls are answered",
        () -> {
          assertThat(cluster.network.getUnsentBytes("store-0"))
              .as("unsent bytes")
              .isLessThan(12 << 20);
          return replies.stream().allMatch(CompletableFuture::isDone);
        });
  }
}
