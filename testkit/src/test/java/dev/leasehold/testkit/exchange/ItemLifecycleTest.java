package dev.leasehold.testkit.exchange;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import dev.leasehold.testkit.simulation.SimulatedCluster;
import dev.leasehold.testkit.simulation.SimulatedWorld;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Crafting, versions, sleeps, deferred destruction, paging and failed hooks, on a simulated
 * cluster. JSON in these tests uses single quotes.
 */
final class ItemLifecycleTest {
  private static final ObjectMapper JSON =
      JsonMapper.builder().enable(JsonReadFeature.ALLOW_SINGLE_QUOTES).build();
  private static SimulatedWorld world;

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, world, new SimulatedCluster.Options(3, 3, 2, 500_000, ExecutorLimits.DEFAULT));

  @BeforeAll
  static void loadWorld() throws IOException {
    try (var input = ItemLifecycleTest.class.getResourceAsStream("/exchange/workshop.js")) {
      String source = new String(input.readAllBytes(), UTF_8);
      world =
          new SimulatedWorld(
              List.of(
                  Map.of("scripts/o.js", source),
                  Map.of("scripts/o.js", source.replace("Number(\"1\")", "2"))));
    }
  }

  @AfterAll
  static void closeWorld() {
    world.close();
  }

  @BeforeEach
  void createOre() {
    call("o/ann", "assign", "{}");
    call("o/bob", "assign", "{}");
    assertThat(exchange("'creates':[{'item':'o/ore','holder':'o/ann','args':{'count':100}}]"))
        .isEqualTo("ok");
  }

  @AfterEach
  void checkThatAllWorkEnds() {
    cluster.waitUntilIdle();
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.QUARANTINED)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          insufficient_funds | ],'transfers':[{'currency':'gold','amount':1,'from':'o/bob','to':'o/ann'}]
          bad_recipe         | ,{'item':'o/slag','args':{'isRefused':true}}]
          already_exists     | ,{'item':'o/bob'}]
          version_changed    | ],'requires':[{'item':'o/ore','holder':'o/ann','version':0}]
          version_changed    | ],'requires':[{'item':'o/ore','holder':'o/ann','version':99}]
          invalid_move       | ,{'item':'o/gem','holder':'o/sword'}]
          invalid_move       | ,{'item':'o/sword'}]
          """)
  void refusedCraftLeavesNothingAndCanBeRepeated(String expectedReason, String defect) {
    String craft =
        "'destroys':[{'item':'o/ore','holder':'o/ann'}],'creates':[{'item':'o/sword','holder':'o/ann','args':{'hasEffects':true}}";

    assertThat(exchange(craft + defect)).isEqualTo(expectedReason);
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ALL))
        .extracting(object -> object.header().objectId())
        .containsExactlyInAnyOrder("o/ann", "o/bob", "o/market", "o/ore");

    assertThat(exchange(craft + defect)).isEqualTo(expectedReason);
    assertThat(exchange(craft + "]")).isEqualTo("ok");
    assertThat(call("o/ann", "describe", "{}")).isEqualTo("[0,null,0,'o/sword']");
    assertThat(call("o/sword", "describe", "{}")).isEqualTo("[0,'o/ann',7]");
    assertThat(call("o/ore", "note", "'late'")).contains("does not exist");
    cluster.waitUntilIdle();
    assertThat(call("o/ann", "getNotes", "{}"))
        .isEqualTo("['o/ore from null','o/ore to null','o/sword from null','init of o/sword']");
    assertThat(call("o/sword", "getNotes", "{}")).isEqualTo("['cooled']");
  }

  @Test
  void sendFromCommitFollowsTheCreation() {
    call("o/ann", "createAndGreet", "'o/new'");

    assertThat(call("o/new", "describe", "{}")).isEqualTo("[3,null,0]");
    assertThat(call("o/new", "getNotes", "{}")).isEqualTo("['hello']");
  }

  @Test
  void destroyedItemMustBeIdleAndEmptyAfterThePlan() {
    exchange("'creates':[{'item':'o/gem','holder':'o/ore'}]");
    String destruction = "'destroys':[{'item':'o/ore','holder':'o/ann'}]";
    String extraction = destruction + ",'moves':[{'item':'o/gem','from':'o/ore','to':'o/ann'}]";

    assertThat(exchange(destruction)).isEqualTo("not_empty");
    assertThat(exchange("'destroys':[{'item':'o/gem','holder':'o/bob'}]")).isEqualTo("not_holder");
    var sleep = submitCall("o/ore", "sleep", "500");
    cluster.runFor(Duration.ofMillis(100));
    assertThat(exchange(extraction)).isEqualTo("busy");
    cluster.waitFor(sleep);
    assertThat(exchange(extraction)).isEqualTo("ok");
    assertThat(call("o/ann", "describe", "{}")).isEqualTo("[0,null,0,'o/gem']");
  }

  @Test
  void onlyAChangeOfContentInvalidatesAVersion() {
    call("o/ore", "assign", "{'count':99}");
    String version = call("o/ore", "getVersion", "{}");
    call("o/ore", "startTicks", "{}");
    // The ticks fill the log, so that a snapshot replaces it.
    cluster.runFor(Duration.ofSeconds(40));
    restartWorkers();
    assertThat(sellOre("o/ann", "o/bob", version)).isEqualTo("ok");
    assertThat(sellOre("o/bob", "o/ann", version)).isEqualTo("ok");

    call("o/ore", "assign", "{'count':1}");
    restartWorkers();
    assertThat(sellOre("o/ann", "o/bob", version)).isEqualTo("version_changed");

    version = call("o/ore", "getVersion", "{}");
    exchange("'creates':[{'item':'o/gem','holder':'o/ore'}]");
    assertThat(sellOre("o/ann", "o/bob", version)).isEqualTo("version_changed");
  }

  @Test
  void sleepSurvivesACrashAndAHotSwapWhileOtherHandlersRun() {
    submitCall("o/bob", "sleep", "20000");
    assertThat(Integer.parseInt(call("o/bob", "sleep", "250"))).isBetween(250, 260);
    cluster.waitFor(cluster.deployNextRelease());
    restartWorkers();
    call("o/bob", "note", "'meanwhile'");
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(call("o/bob", "getNotes", "{}"))
        .isEqualTo("['slept 250','meanwhile','slept 20000','migrated']");
    assertThat(call("o/bob", "sleep", "3600001"))
        .contains("delayMs must be a number from 0 to 3600000");
  }

  @Test
  void destructionWhenIdleWaitsForHandlersAndAdmitsNoCall() {
    var sleep = submitCall("o/ore", "sleep", "8000");
    assertThat(call("o/ore", "destroy", "{}")).contains("other open handlers");

    // The outer handler waits for the one that asks for the destruction.
    assertThat(
            call("o/ore", "call", "{'target':'o/ore','method':'destroy','args':{'whenIdle':true}}"))
        .isEqualTo("null");
    assertThat(sleep).isNotDone();
    restartWorkers();

    assertThat(call("o/ore", "note", "'late'")).isEqualTo("o/ore is being destroyed");
    assertThat(call("o/ann", "list", "{}")).isEqualTo("['o/ore']");
    cluster.waitUntilIdle();
    assertThat(call("o/ann", "list", "{}")).isEqualTo("[]");
    assertThat(call("o/ore", "note", "'late'")).contains("does not exist");
  }

  @Test
  void objectRunsAgainIfItsHolderRefusesTheDestruction() {
    call("o/ann", "assign", "{'keepsItems':true}");
    call("o/ore", "destroy", "{'whenIdle':true}");
    cluster.waitUntilIdle();

    assertThat(call("o/ore", "describe", "{}")).isEqualTo("[100,'o/ann',0]");
    assertThat(cluster.getScriptLog())
        .singleElement()
        .matches(entry -> entry.message().contains("was not destroyed"));
  }

  @Test
  void pagesContinueAfterAnItemThatLeftAndReturned() throws IOException {
    for (int index = 1; index <= 6; index++) {
      exchange("'creates':[{'item':'o/" + index + "','holder':'o/bob'}]");
    }
    JsonNode page = JSON.readTree(call("o/bob", "listPage", "{'limit':2}"));
    assertThat(call("o/ann", "listPage", "{'cursor':" + page.get("cursor") + "}"))
        .contains("cursor is not from listPage of o/ann");
    exchange("'moves':[{'item':'o/2','from':'o/bob','to':'o/ann'}]");
    exchange("'moves':[{'item':'o/2','from':'o/ann','to':'o/bob'}]");
    call("o/bob", "listPage", "{}");
    restartWorkers();

    List<String> pages = new ArrayList<>();
    while (!page.get("cursor").isNull()) {
      page =
          JSON.readTree(
              call("o/bob", "listPage", "{'limit':2,'cursor':" + page.get("cursor") + "}"));
      pages.add(page.get("items").toString().replace('"', '\''));
    }

    assertThat(pages).containsExactly("['o/3','o/4']", "['o/5','o/6']", "['o/2']");
    assertThat(call("o/bob", "list", "{'after':'o/1'}")).contains("use ctx.inventory.listPage");
  }

  @Test
  void failedHookLeavesADeadLetterThatCanBeRetried() {
    call("o/bob", "assign", "{'hookThrows':true}");
    exchange("'moves':[{'item':'o/ore','from':'o/ann','to':'o/bob'}]");
    call("o/bob", "assign", "{'hookThrows':false}");
    assertThat(call("o/bob", "getNotes", "{}")).isEqualTo("[]");

    for (var page :
        cluster.sendToAllShards(
            new ShardRequest.ListDeadLetters("", 0, 10), ShardResponse.DeadLetterPage.class)) {
      for (var letter : page.deadLetters()) {
        cluster.waitFor(
            cluster.submitRequest(
                letter.objectId(),
                GatewayMessage.CallMode.CREATE,
                new ObjectRequest.RetryDeadLetter(
                    DeadLetterContent.CODEC.decode(letter.payload()))));
      }
    }

    assertThat(call("o/bob", "getNotes", "{}")).isEqualTo("['o/ore from o/ann']");
  }

  private String sellOre(String seller, String buyer, String version) {
    return exchange(
        "'moves':[{'item':'o/ore','from':'%s','to':'%s'}],'requires':[{'item':'o/ore','holder':'%s','version':%s}]"
            .formatted(seller, buyer, seller, version));
  }

  /** Returns {@code ok}, or the reason of the refusal. */
  private String exchange(String legs) {
    return call("o/market", "exchange", "{" + legs + "}").replace("'", "");
  }

  private void restartWorkers() {
    List<String> names = List.of("worker-0", "worker-1");
    names.forEach(cluster::killNode);
    names.forEach(cluster::startNode);
    cluster.runFor(Duration.ofSeconds(3));
  }

  private CompletableFuture<ObjectReply> submitCall(
      String objectId, String method, String arguments) {
    return cluster.submitCall(objectId, method, arguments.replace('\'', '"'));
  }

  /** Returns the result, or the message of a failure. */
  private String call(String objectId, String method, String arguments) {
    return switch (cluster.waitFor(submitCall(objectId, method, arguments))) {
      case ObjectReply.Success success -> new String(success.result(), UTF_8).replace('"', '\'');
      case ObjectReply.Failure failure -> failure.message();
    };
  }
}
