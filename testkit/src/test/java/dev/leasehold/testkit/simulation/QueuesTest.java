package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.protocol.shard.ShardRequest;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Service requests and feeds, through the calls that client libraries make. */
class QueuesTest extends ScriptedClusterTestBase {
  private static final String SERVICE = "leasehold-service/payments";
  private static final String FEED = "leasehold-feed/news";

  QueuesTest() {
    super(
        Map.of(
            "leasehold.json",
            "{\"publishLedger\": true, \"queueRetentionMiB\": 1}",
            "scripts/box.js",
            """
        import { defineObject, refuse } from "leasehold";
        export default defineObject({
          init: (ctx, { gold = 0 }) => void ctx.balances.mint("gold", gold),
          methods: {
            pay: (ctx, options) => ctx.callService("payments", "verify", { cents: 5 }, options),
            tryPay: (ctx, options) => ctx.callService("payments", "verify", {}, options)
              .catch((error) => [error.code, error.reason, error.details]),
            post(ctx, { first, count = 1, length = 0, fails }) {
              for (let index = 0; index < count; index++) ctx.publish("news", [first + index, '"'.repeat(length)]);
              if (fails) refuse("undone");
            },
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

  /** Also lets every claim expire. */
  private void restartWorker() {
    cluster.killNode("worker-0");
    cluster.startNode("worker-0");
    cluster.runFor(Duration.ofSeconds(10));
  }

  private void sendResponse(JsonNode request, int from, String outcome) {
    callForJson(
        SERVICE,
        "respond",
        "{'group':'default','from':%d,'id':%s,'object':%s,%s}"
            .formatted(from, request.get("id"), request.get("object"), outcome));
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
