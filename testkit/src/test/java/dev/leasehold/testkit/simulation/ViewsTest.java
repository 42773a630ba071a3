package dev.leasehold.testkit.simulation;

import static dev.leasehold.protocol.shard.GatewayMessage.CallMode.WRITE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.testkit.history.Watcher;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a watch receives, when its view runs, and what ends it. */
class ViewsTest extends WatchTestBase {
  private static final String SCRIPT =
      """
      import { defineObject, refuse, SortedMap } from "leasehold";
      export default defineObject({
        init: () => ({ hp: 10, note: "", members: { "box/ann": { score: 0 } }, ranks: new SortedMap() }),
        methods: {
          set(ctx, fields) { Object.assign(ctx.state, fields); },
          join(ctx, names) { for (const name of names) ctx.state.members[name] = { score: 0 }; },
          leave(ctx, name) { delete ctx.state.members[name]; },
          score(ctx, name) { ctx.state.members[name].score += 1; },
          rank(ctx, [key, value]) { ctx.state.ranks.set(key, value); },
          mint: (ctx, amount) => ctx.balances.mint("gold", amount),
          pay: (ctx, to) => ctx.exchange(() => ({ transfers: [{ currency: "gold", amount: 3, from: ctx.id, to }] })),
          create: (ctx, id) => ctx.create(id, {}, { holder: ctx.id }),
          destroy: (ctx) => ctx.destroy(),
          fail(ctx) { ctx.state.hp = -1; refuse("undone"); },
          async heal(ctx) { ctx.state.hp += 1; await ctx.sleep(200); ctx.state.hp += 1; },
          addPage(ctx) { (ctx.state.pages ??= []).push(Array.from({ length: 30_000 }, () => ({}))); },
          grow(ctx, length) { ctx.state.members.large = "x".repeat(length); },
        },
        queries: { getHp: (ctx) => ctx.state.hp },
        views: {
          hp(ctx) { console.log("hp"); return { hp: ctx.state.hp }; },
          assets(ctx) { console.log("assets"); return [ctx.balances.get("gold"), ...ctx.inventory.list()]; },
          members(ctx) { console.log("members"); return ctx.state.members; },
          roster(ctx) {
            console.log("roster");
            return ctx.state.members[ctx.caller] ? { members: ctx.state.members } : refuse("not_member");
          },
          top(ctx, { limit }) { console.log("top"); return ctx.state.ranks.range({ limit }); },
          version: (ctx) => ctx.version,
          checked(ctx) { console.log("checked"); if (ctx.state.hp < 1) throw new Error("secret"); return 1; },
          write(ctx) { ctx.state.hp = 0; },
          remote: (ctx) => ctx.call("box/2", "getHp"),
          page: (ctx, index) => ctx.state.pages[index],
          padding: (ctx, length) => Array.from({ length }, () => "x".repeat(1000)),
        },
        playerAccess: { hp: "self", members: "any", roster: "any", checked: "any" },
      });
      """;

  ViewsTest() {
    super(SCRIPT);
  }

  @BeforeEach
  void createBox() {
    callMethod("box/1", "set", "{}");
  }

  private long countRuns(String view) {
    return cluster.getScriptLog().stream().filter(entry -> entry.message().equals(view)).count();
  }

  private static String formatReplacement(String path, Object value) {
    return "[{'op':'replace','path':'%s','value':%s}]".formatted(path, value);
  }

  private long readVersion() {
    return ((ObjectReply.Success) cluster.waitFor(submitCall("box/1", "getHp", "{}"))).version();
  }

  @Test
  void runsViewOnlyAfterChangeOfWhatItRead() {
    Watcher hp = watchView("hp");
    Watcher assets = watchView("assets");
    Watcher version = watchView("version");

    changeBox("set", "{'note':'unread'}");
    changeBox("score", "'box/ann'");
    changeBox("fail", "{}");
    changeBox("set", "{'hp':7}");

    assertThat(hp.listMessages()).containsExactly("= {'hp':10}", formatReplacement("/hp", 7));
    assertThat(hp.updates.getLast().version()).isEqualTo(readVersion());
    assertThat(version.getValue()).isEqualTo(Long.toString(readVersion()));
    assertThat(assets.listMessages()).containsExactly("= [0]");
    assertThat(List.of(countRuns("hp"), countRuns("assets"))).containsExactly(2L, 1L);
  }

  @Test
  void patchesReturnedStateWithoutRunningView() {
    String names =
        IntStream.range(0, 500).mapToObj(index -> "'p/" + index + "'").toList().toString();
    callMethod("box/1", "join", names);
    Watcher members = watchView("members");

    changeBox("score", "'p/250'");

    assertThat(members.listMessages()).last().isEqualTo(formatReplacement("/p~1250/score", 1));
    assertThat(countRuns("members")).isEqualTo(1);
  }

  @Test
  void sharesEvaluationUnlessArgumentsDifferOrViewReadsCaller() {
    callMethod("box/1", "join", "['box/bob']");
    List<Watcher> rosters = new ArrayList<>();
    List<Watcher> tops = new ArrayList<>();
    for (String subject : List.of("box/ann", "box/bob", "box/ann")) {
      rosters.add(watchView("box/1", "roster", "{}", subject));
      watchView("box/1", "members", "{}", subject);
      tops.add(
          watchView(
              "box/1",
              "top",
              tops.isEmpty() ? "{'limit':1}" : "{'limit':2}",
              subject.substring(4)));
    }

    changeBox("score", "'box/bob'");
    changeBox("rank", "['b',2]");
    changeBox("rank", "['a',1]");

    assertThat(List.of(countRuns("members"), countRuns("roster"), countRuns("top")))
        .containsExactly(1L, 2L, 6L);
    assertThat(rosters).allMatch(roster -> roster.getValue().contains("'box/bob':{'score':1}"));
    assertThat(tops)
        .map(Watcher::getValue)
        .containsExactly("[['a',1]]", "[['a',1],['b',2]]", "[['a',1],['b',2]]");
  }

  @Test
  void showsEachTurnOfSuspendedHandlerAndEdit() {
    Watcher hp = watchView("hp");

    changeBox("heal", "{}");
    awaitOutcome(
        cluster.submitRequest(
            "box/1", WRITE, new ObjectRequest.Edit(readVersion(), "{\"hp\":1}".getBytes(UTF_8))));
    waitForUpdates();

    assertThat(hp.updates)
        .map(update -> update.value().path("hp").asInt())
        .containsExactly(10, 11, 12, 1);
  }

  @Test
  void showsExchangesThatAnotherObjectInitiates() {
    Watcher assets = watchView("assets");

    callMethod("box/2", "mint", "5");
    callMethod("box/2", "pay", "'box/1'");
    waitForUpdates();
    changeBox("create", "'box/sword'");

    assertThat(assets.listMessages())
        .containsExactly(
            "= [0]", formatReplacement("/0", 3), "[{'op':'add','path':'/1','value':'box/sword'}]");
  }

  @Test
  void followsHotSwapAndMigrationOfIdleObject() {
    Watcher hp = watchView("hp");
    String swapped = SCRIPT.replace("{ hp: ctx.state.hp }", "{ hp: 2 * ctx.state.hp }");

    deployScript(swapped);
    waitForUpdates();
    deployScript(
        swapped.replace(
            "methods:", "stateVersion: 2, migrations: { 2(state) { state.hp += 1; } }, methods:"));
    waitForUpdates();

    assertThat(hp.listMessages())
        .containsExactly("= {'hp':10}", formatReplacement("/hp", 20), formatReplacement("/hp", 22));
    assertThat(hp.updates).map(SimulatedWatch.Update::version).containsExactly(1L, 2L, 3L);
  }

  @Test
  void mergesVersionsOfBusyObject() {
    Watcher hp = watchView("hp");

    for (int count = 1; count <= 1000; count++) {
      submitCall("box/1", "set", "{'hp':" + count + "}");
      cluster.runFor(Duration.ofNanos(200_000));
    }
    waitForUpdates();

    assertThat(hp.getValue()).isEqualTo("{'hp':1000}");
    assertThat(hp.updates).hasSizeBetween(10, 60);
    assertThat(hp.updates).map(SimulatedWatch.Update::version).isSorted().doesNotHaveDuplicates();
  }

  @Test
  void givesSlowClientSnapshot() {
    Watcher hp = watchView("hp");

    hp.client.isCongested = true;
    changeBox("set", "{'hp':1}");
    changeBox("set", "{'hp':2}");
    assertThat(countRuns("hp")).isEqualTo(2);
    hp.client.isCongested = false;
    hp.client.watch.resume();
    waitForUpdates();
    changeBox("set", "{'hp':3}");

    assertThat(hp.listMessages())
        .containsExactly("= {'hp':10}", "= {'hp':2}", formatReplacement("/hp", 3));
  }

  @ParameterizedTest
  @ValueSource(strings = {"kill", "drain", "election"})
  void continuesWithSnapshotAfterOwnerOrLeaderChanges(String fault) {
    cluster.startNode("worker-1");
    cluster.runFor(Duration.ofSeconds(1));
    Watcher hp = watchThrough("worker-1", "box/1", "hp", "{}", "service");

    switch (fault) {
      case "kill" -> cluster.killNode("worker-0");
      case "drain" -> cluster.waitFor(cluster.drainWorker("worker-0"));
      default -> cluster.killNode(cluster.shards.getFirst().findLeaderName());
    }
    cluster.runFor(Duration.ofSeconds(5));
    changeBox("set", "{'hp':3}");

    assertThat(hp.listMessages())
        .containsExactly("= {'hp':10}", "= {'hp':10}", formatReplacement("/hp", 3));
  }

  @Test
  void keepsObjectActiveOnlyWhileItIsWatched() {
    Watcher hp = watchView("hp");
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(hp.listMessages()).hasSize(1);
    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE)).hasSize(1);

    hp.client.watch.cancel();
    cluster.runFor(Duration.ofSeconds(20));

    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE)).isEmpty();
  }

  @Test
  void endsOnlyWatchesThatViewRefuses() {
    callMethod("box/1", "join", "['box/bob']");
    Watcher ann = watchView("box/1", "roster", "{}", "box/ann");
    Watcher bob = watchView("box/1", "roster", "{}", "box/bob");

    changeBox("leave", "'box/bob'");
    changeBox("score", "'box/ann'");

    assertThat(bob.listMessages()).hasSize(2).endsWith("refused not_member");
    assertThat(ann.getValue()).isEqualTo("{'members':{'box/ann':{'score':1}}}");
    assertThat(watchView("box/1", "roster", "{}", "box/eve").listMessages())
        .containsExactly("refused not_member");
  }

  @Test
  void reportsErrorOfViewButHidesItsTextFromPlayers() {
    Watcher service = watchView("checked");
    Watcher player = watchView("box/1", "checked", "{}", "box/ann");

    changeBox("set", "{'hp':0}");

    assertThat(player.listMessages()).containsExactly("= 1", "script_error");
    assertThat(player.failure.message()).doesNotContain("secret");
    assertThat(service.failure.message()).contains("secret");
    assertThat(watchView("write").failure.message()).contains("read-only");
    assertThat(watchView("remote").failure.message()).contains("ctx.call is not allowed in a view");
    assertThat(callMethod("box/1", "remote", "{}")).contains("ctx.call is not allowed in a view");
  }

  @Test
  void reportsMissingAndDestroyedObjects() {
    Watcher hp = watchView("hp");

    changeBox("destroy", "{}");

    assertThat(hp.listMessages()).containsExactly("= {'hp':10}", "not_found");
    assertThat(hp.failure.message()).isEqualTo("box/1 was destroyed");
    assertThat(watchView("hp").failure.message()).isEqualTo("box/1 was destroyed");
    assertThat(watchView("box/2", "hp", "{}", "service").failure.message())
        .isEqualTo("box/2 does not exist");
    assertThat(watchView("getHp").failure.message()).isEqualTo("type box has no view getHp");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "members: \"any\" | members: \"self\" | forbidden",
        "views: { | views: {}, queries: { | not_found"
      })
  void appliesReleaseThatGatewayHasNotLoaded(String original, String replacement, String code) {
    Watcher members = watchView("box/1", "members", "{}", "box/ann");
    callMethod("box/1", "set", "{}");
    Map<String, String> sources = Map.of("scripts/box.js", SCRIPT.replace(original, replacement));
    world.addRelease(number -> new Release(number, sources, ScriptEngine.validate(sources)));

    cluster.sendRequest(0, new ShardRequest.SetSettings(new WorldSettings(2, 2, false, List.of())));
    waitForUpdates();

    assertThat(members.listMessages()).hasSize(2).last().asString().startsWith(code);
  }

  @Test
  void appliesPlayerAccessAndDisabledMethods() {
    assertThat(watchView("box/1", "hp", "{}", "box/ann").listMessages())
        .containsExactly("forbidden");
    assertThat(watchView("box/1", "assets", "{}", "box/1").listMessages())
        .containsExactly("forbidden");
    Watcher hp = watchView("box/1", "hp", "{}", "box/1");

    cluster.waitFor(
        cluster.changeSettings(
            cluster.getSettings().createNextVersion(1, false, List.of("box.hp"))));
    waitForUpdates();

    assertThat(hp.listMessages()).containsExactly("= {'hp':10}", "forbidden method_disabled");
  }

  @Test
  void refusesValueAboveSizeLimit() {
    Watcher members = watchView("members");

    changeBox("grow", "1000000");
    changeBox("grow", "1100000");

    assertThat(members.updates).hasSize(2);
    assertThat(members.failure.code()).isEqualTo(ErrorCode.TOO_LARGE);
    assertThat(watchView("box/1", "padding", "5000", "service").listMessages())
        .containsExactly("too_large");
  }

  @Test
  void limitsAndReleasesHeapOfEvaluations() {
    List<Watcher> watchers =
        IntStream.of(901, 902, 903)
            .mapToObj(length -> watchView("box/1", "padding", "" + length, "service"))
            .toList();
    assertThat(watchers).map(watcher -> watcher.updates.size()).containsExactly(1, 1, 0);
    assertThat(watchers.getLast().listMessages()).containsExactly("overloaded");

    watchers.getFirst().client.watch.cancel();

    assertThat(watchView("box/1", "padding", "903", "service").failure).isNull();
  }

  @Test
  void countsCopiesOfStateTowardHeapLimit() {
    IntStream.range(0, 3).forEach(_ -> callMethod("box/1", "addPage", "{}"));
    Watcher hp = watchView("hp");

    List<Watcher> pages =
        IntStream.range(0, 3)
            .mapToObj(index -> watchView("box/1", "page", "" + index, "service"))
            .toList();
    changeBox("set", "{'hp':1}");

    assertThat(pages)
        .map(page -> page.failure == null ? null : page.failure.code())
        .containsExactly(null, null, ErrorCode.OVERLOADED);
    assertThat(hp.getValue()).isEqualTo("{'hp':1}");
  }

  @Test
  void sharesFailureOfViewAcrossRounds() {
    List<Watcher> watchers = Stream.generate(() -> watchView("checked")).limit(5).toList();
    slowDownRounds();

    changeBox("set", "{'hp':0}");
    cluster.runFor(Duration.ofSeconds(5));

    assertThat(watchers).allMatch(watcher -> watcher.failure.message().contains("secret"));
    assertThat(countRuns("checked")).isEqualTo(2);
  }

  @Test
  void servesOtherSubjectsBetweenCostlyWatchesOfOne() {
    IntStream.range(0, 50).forEach(index -> watchView("box/1", "hp", "" + index, "busy"));
    Watcher other = watchView("hp");
    slowDownRounds();

    changeBox("set", "{'hp':1}");

    assertThat(other.getValue()).isEqualTo("{'hp':1}");
    assertThat(countRuns("hp")).as("runs").isLessThan(51 + 20);
  }

  /** Makes each run of a view take longer than a round may. */
  private void slowDownRounds() {
    SimulatedThread thread = getExecutorThread();
    thread.setClockListener(
        () -> {
          // Stalling reads the clock too.
          List<String> methods =
              StackWalker.getInstance()
                  .walk(frames -> frames.map(StackWalker.StackFrame::getMethodName).toList());
          if (methods.contains("evaluateView") && !methods.contains("stallTask")) {
            thread.stallTask(11_000_000);
          }
        });
  }
}
