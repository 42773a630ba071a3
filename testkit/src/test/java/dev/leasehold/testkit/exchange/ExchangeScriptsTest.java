package dev.leasehold.testkit.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.testkit.simulation.SimulatedCluster;
import dev.leasehold.testkit.simulation.SimulatedWorld;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Exchanges as scripts see them, on a simulated cluster. JSON in these tests uses single quotes.
 */
final class ExchangeScriptsTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String BAG_SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: () => ({}),
        canReceive: (ctx) => ctx.inventory.size < 3,
        methods: { countItems: (ctx) => ctx.inventory.size },
      });
      """;
  private static final String CART_SCRIPT =
      """
      import { defineObject } from "leasehold";
      const count = (ctx, difference) => {
        ctx.state = { ...ctx.state, count: ctx.state.count + difference };
        ctx.state.history.push({ difference });
        ctx.balances.mint("hookRuns", 1);
        ctx.send(ctx.id, "notify");
        console.log("hook");
      };
      export default defineObject({
        init: () => ({ count: 0, history: [], notificationCount: 0 }),
        canReceive: (ctx) =>
          ctx.state.count < 2 && ctx.balances.get("hookRuns") === ctx.state.history.length,
        onReceived: (ctx) => count(ctx, 1),
        onGiven: (ctx) => count(ctx, -1),
        methods: {
          notify: (ctx) => ++ctx.state.notificationCount,
          describe: (ctx) => [ctx.inventory.size, ctx.state.count, ctx.state.history.length,
            ctx.state.notificationCount, ctx.balances.get("hookRuns")],
          async fill(ctx) {
            for (const key of "abc") await ctx.create("box/" + key, {}, { holder: ctx.id });
          },
          createAndCall(ctx, holder) {
            const creation = ctx.create("cart/new", {}, { holder }).catch((error) => error.reason);
            ctx.send("cart/new", "notify");
            return Promise.all([creation, ctx.call("cart/new", "notify")]);
          },
        },
      });
      """;

  private static SimulatedWorld world;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, world, new SimulatedCluster.Options(3, 3, 2, 500_000, ExecutorLimits.DEFAULT));

  @BeforeAll
  static void loadWorld() throws IOException {
    try (var source = ExchangeScriptsTest.class.getResourceAsStream("/exchange/box.js")) {
      world =
          new SimulatedWorld(
              List.of(
                  Map.of(
                      "scripts/bag.js",
                      BAG_SCRIPT,
                      "scripts/cart.js",
                      CART_SCRIPT,
                      "scripts/box.js",
                      new String(source.readAllBytes(), UTF_8))));
    }
  }

  @BeforeEach
  void createObjects() throws IOException {
    callMethod("box/buyer", "mint", "{'amount':10}");
    callMethod("box/shop", "create", "{'id':'box/sword','holder':'box/shop'}");
  }

  @Test
  void racingPurchasesSellAnItemOnce() throws IOException {
    var purchases =
        IntStream.range(0, 5)
            .mapToObj(_ -> submitCall("box/shop", "sellOldest", "{'buyer':'box/buyer'}"))
            .toList();

    assertThat(
            purchases.stream()
                .map(cluster::waitFor)
                .map(
                    reply ->
                        reply instanceof ObjectReply.Failure failure ? failure.reason() : "ok"))
        .containsExactlyInAnyOrder("ok", "sold_out", "sold_out", "sold_out", "sold_out");
    assertObject(
        "box/shop",
        "{'initialHolder':null,'hooks':['received box/sword','gave box/sword','received 3'],'saleCount':1,'items':[],'gold':2}");
    assertObject(
        "box/buyer",
        "{'initialHolder':null,'hooks':['received box/sword','gave 3'],'saleCount':0,'items':['box/sword'],'gold':7}");
  }

  @Test
  void concurrentCreationsRespectTheCapacityThatCanReceiveChecks() throws IOException {
    callMethod("bag/1", "countItems", "{}");
    var creations =
        IntStream.range(0, 10)
            .mapToObj(
                index ->
                    submitCall(
                        "box/" + index,
                        "create",
                        "{'id':'box/item" + index + "','holder':'bag/1'}"))
            .toList();

    assertThat(creations.stream().map(cluster::waitFor))
        .filteredOn(ObjectReply.Success.class::isInstance)
        .hasSize(3);
    assertThat(callMethod("bag/1", "countItems", "{}").asInt()).isEqualTo(3);
  }

  @Test
  void legsOfOneExchangeRespectACapacityThatHooksCountInState() throws IOException {
    callMethod("cart/1", "describe", "{}");
    for (String key : List.of("a", "b", "c")) {
      callMethod("box/shop", "create", "{'id':'box/" + key + "','holder':'box/shop'}");
    }
    UnaryOperator<String> formatDelivery =
        key -> "{'item':'box/" + key + "','from':'box/shop','to':'cart/1'}";
    String twoDeliveries = formatDelivery.apply("a") + "," + formatDelivery.apply("b");

    assertRefusal(
        "box/shop",
        "exchange",
        "{'moves':[" + twoDeliveries + "," + formatDelivery.apply("c") + "]}",
        "rejected");
    assertObject("cart/1", "[0,0,0,0,0]");
    callMethod("box/shop", "exchange", "{'moves':[" + twoDeliveries + "]}");
    assertObject("cart/1", "[2,2,2,2,2]");
    callMethod(
        "box/shop",
        "exchange",
        "{'moves':["
            + formatDelivery.apply("c")
            + ",{'item':'box/a','from':'cart/1','to':'box/shop'}]}");
    assertObject("cart/1", "[2,2,4,4,4]");
    assertThat(cluster.getScriptLog()).hasSize(4);
  }

  @Test
  void exchangeInTheTurnThatSettledAnotherSeesItsPendingHook() throws IOException {
    assertRefusal("cart/1", "fill", "{}", "rejected");
    assertObject("cart/1", "[2,2,2,2,2]");
  }

  @Test
  void messagesWaitForAnUnawaitedCreationWithAHolder() throws IOException {
    assertThat(callMethod("cart/1", "createAndCall", "'box/shop'")).hasToString("[\"cart/new\",2]");
  }

  @Test
  void messagesProceedAfterARefusedCreation() throws IOException {
    assertThat(callMethod("cart/1", "createAndCall", "'box/absent'"))
        .hasToString("[\"no_such_object\",2]");
  }

  @Test
  void refusalsLeaveNoTrace() throws IOException {
    assertRefusal("box/shop", "sellOldest", "{'buyer':'box/buyer','failsInCommit':true}", "closed");
    assertRefusal("box/shop", "sellOldest", "{'buyer':'box/absent'}", "no_such_object");
    assertRefusal("box/shop", "sellOldest", "{'buyer':'unknown/1'}", "no_such_object");
    String move = "{'moves':[{'item':'box/sword','from':'box/shop','to':'box/buyer','data':'%s'}]}";
    assertRefusal("box/buyer", "exchange", move.replace("%s", "bound"), "rejected");
    assertRefusal("box/shop", "exchange", move.replace("%s", "heavy"), "too_heavy");
    assertRefusal(
        "box/shop",
        "exchange",
        "{'requires':[{'item':'box/sword','holder':'box/buyer'}]}",
        "not_holder");
    for (String amount : List.of("-1", "1.5", "1e300")) {
      assertRefusal(
          "box/shop",
          "exchange",
          "{'transfers':[{'currency':'gold','from':'box/buyer','to':'box/shop','amount':"
              + amount
              + "}]}",
          "invalid_move");
    }
    assertRefusal(
        "box/shop",
        "create",
        "{'id':'box/new','args':{'isInvalid':true},'holder':'box/buyer'}",
        "bad_arguments");

    assertObject(
        "box/shop",
        "{'initialHolder':null,'hooks':['received box/sword'],'saleCount':0,'items':['box/sword'],'gold':0}");
    assertObject(
        "box/buyer", "{'initialHolder':null,'hooks':[],'saleCount':0,'items':[],'gold':10}");
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ALL)).hasSize(3);
  }

  @Test
  void failedHookDoesNotUndoTheExchange() throws IOException {
    JsonNode result =
        callMethod(
            "box/sword",
            "exchange",
            "{'moves':[{'item':'box/sword','from':'box/shop','to':'box/buyer','data':'throw'}]}");

    assertThat(result.at("/moves/0/moveCount").asInt()).isOne();
    assertObject(
        "box/buyer",
        "{'initialHolder':null,'hooks':[],'saleCount':0,'items':['box/sword'],'gold':10}");
  }

  @Test
  void destroyedItemLeavesItsHolderAndItsIdIsNotReused() throws IOException {
    callMethod("box/shop", "create", "{'id':'box/gem','holder':'box/sword'}");
    assertThat(callMethod("box/gem", "describe", "{}").path("initialHolder").asText())
        .isEqualTo("box/sword");
    assertRefusal("box/sword", "destroy", "{}", "not_empty");

    callMethod("box/gem", "destroy", "{}");

    assertThat(callMethod("box/sword", "describe", "{}").path("items")).isEmpty();
    assertRefusal("box/shop", "create", "{'id':'box/gem'}", "already_exists");
  }

  @Test
  void oneHandlerRunsAThousandExchangesAcrossARestart() throws IOException {
    callMethod("box/buyer", "mint", "{'amount':890}");
    var payments = submitCall("box/buyer", "payConcurrently", "{'to':'box/shop','count':1000}");
    while (cluster.listObjects(ShardRequest.ObjectFilter.OPEN_WORK).isEmpty()) {
      assertThat(payments).isNotDone();
    }
    assertThat(payments).isNotDone();
    for (String worker : List.of("worker-0", "worker-1")) {
      cluster.killNode(worker);
      cluster.startNode(worker);
    }

    // The reply is lost with the gateway, so the handler must finish without a caller.
    cluster.waitUntilIdle();
    assertThat(callMethod("box/buyer", "describe", "{}").path("paidCount").asInt()).isEqualTo(900);
    assertThat(callMethod("box/shop", "describe", "{}").path("gold").asInt()).isEqualTo(900);
  }

  private CompletableFuture<ObjectReply> submitCall(
      String objectId, String method, String arguments) {
    return cluster.submitCall(objectId, method, arguments.replace('\'', '"'));
  }

  private JsonNode callMethod(String objectId, String method, String arguments) throws IOException {
    return awaitResult(submitCall(objectId, method, arguments));
  }

  private JsonNode awaitResult(CompletableFuture<ObjectReply> pending) throws IOException {
    ObjectReply reply = cluster.waitFor(pending);
    assertThat(reply).isInstanceOf(ObjectReply.Success.class);
    return JSON.readTree(((ObjectReply.Success) reply).result());
  }

  private void assertRefusal(
      String objectId, String method, String arguments, String expectedReason) {
    assertThat(cluster.waitFor(submitCall(objectId, method, arguments)))
        .hasFieldOrPropertyWithValue("reason", expectedReason);
  }

  private void assertObject(String objectId, String expectedJson) throws IOException {
    cluster.waitUntilIdle();
    assertThat(callMethod(objectId, "describe", "{}"))
        .isEqualTo(JSON.readTree(expectedJson.replace('\'', '"')));
  }
}
