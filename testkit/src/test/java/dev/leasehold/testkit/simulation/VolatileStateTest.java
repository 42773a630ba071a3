package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.protocol.object.DirectMessage;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.Signal;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.script.ScriptEngine;
import dev.leasehold.transport.DirectLink;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Signals, frames, and what durable handlers and views see of the volatile state. */
class VolatileStateTest extends SignalTestBase {
  private static final String SCRIPT =
      """
      import { ByteArray, defineObject, refuse, SortedMap } from "leasehold";
      export default defineObject({
        init: () => ({ saved: { hp: 1 }, gold: 0 }),
        initVolatile: (ctx) => ({ values: structuredClone(ctx.state.saved), notes: [], clock: { frames: 0, ms: 0 } }),
        frame(ctx) { ctx.volatile.clock.frames++; ctx.volatile.clock.ms += ctx.elapsedMs; },
        signals: {
          set(ctx, fields) { Object.assign(ctx.volatile.values, fields); },
          note(ctx, text) { ctx.volatile.notes.push(text); },
          copyGold(ctx) { ctx.volatile.values.gold = ctx.state.gold; },
          relay(ctx, { to, text }) { ctx.signal(to, "note", text); },
          sign(ctx) { ctx.volatile.notes.push(ctx.caller); },
          fill(ctx, count) {
            for (let index = 0; index < count; index++) ctx.volatile.values["k" + index] = { x: index };
            ctx.volatile.ranks = new SortedMap([["a", 1]]);
          },
          misbehave(ctx, kind) {
            ctx.volatile.notes.push(kind);
            if (kind === "state") ctx.state.saved.hp = 2;
            if (kind === "key") ctx.state.added = 2;
            if (kind === "send") ctx.send(ctx.id, "start");
            if (kind === "mint") ctx.balances.mint("gold", 1);
            if (kind === "call") ctx.call(ctx.id, "values");
            if (kind === "alias") ctx.volatile.values = ctx.state.saved;
            if (kind === "size") ctx.volatile.text = "x".repeat(17 << 20);
            if (kind === "refuse") refuse("no");
          },
          ignore() {},
          addContainers(ctx) { ctx.volatile.boxes = { map: new SortedMap([["a", { list: [1] }]]), bytes: new ByteArray(2) }; },
        },
        methods: {
          start() {},
          save(ctx) { ctx.state.saved = ctx.volatile.values; ctx.state.saved.isSaved = true; },
          write(ctx, path) { path.reduce((value, key) => value[key], ctx.volatile).hp = 5; },
          earn(ctx, { to = ctx.id, fails }) { ctx.state.gold++; ctx.signal(to, "note", "earned"); if (fails) refuse("no"); },
          earnWith: (ctx, { fails }) => ctx.exchange(() => ({
            calls: [{ object: "box/1", method: "earn", args: {} }],
            commit() { if (fails) refuse("no"); },
          })),
          earnLater(ctx) { ctx.setTimer("earn", 100, "earn", { to: ["box/1", "box/2"] }); },
          async readAround(ctx) {
            const before = ctx.volatile.values.k7;
            await ctx.sleep(3000);
            return [before.x, ctx.volatile.values.k7?.x ?? "reset"];
          },
          destroy: (ctx) => ctx.destroy(),
          writeContainer(ctx, { index, saves }) {
            if (saves) ctx.state.boxes = ctx.volatile.boxes;
            const { map, bytes } = saves ? ctx.state.boxes : ctx.volatile.boxes;
            [
              () => map.set("b", 2), () => map.delete("a"), () => { map.get("a").list = 2; }, () => map.get("a").list.push(2),
              () => { map.get("a").added = 2; }, () => map.get("a").list.splice(0, 1), () => bytes.write(0, [7]),
            ][index]();
            return JSON.stringify(ctx.state.boxes) !== JSON.stringify(ctx.volatile.boxes);
          },
        },
        queries: {
          getSaved: (ctx) => ctx.state.saved,
          probe: (ctx) => [
            Object.keys(ctx.volatile.values).length, "k1" in ctx.volatile.values, ctx.volatile.missing ?? null,
            ctx.volatile.ranks.get("a"), structuredClone(ctx.volatile).values.k2, JSON.stringify(ctx.volatile.notes),
          ],
        },
        views: {
          values(ctx) { console.log("values"); return ctx.volatile.values; },
          notes: (ctx) => ctx.volatile.notes,
          clock: (ctx) => ctx.volatile.clock,
          gold: (ctx) => ctx.state.gold,
          keys: (ctx) => Object.keys(ctx.volatile),
        },
        playerAccess: { note: "any", sign: "self", notes: "any" },
      });
      """;

  VolatileStateTest() {
    super(SCRIPT);
  }

  @BeforeEach
  void createObjects() {
    callMethod("box/1", "start", "{}");
    callMethod("box/2", "start", "{}");
  }

  @Test
  void sendsOnePatchPerFrameWithoutRecords() {
    Watcher values = watchView("values");
    runMillis(200);
    long batchCount = cluster.readWorkerCounter("leasehold.batches");

    sendSignal("box/1", "set", "{'hp':2}", "service");
    sendSignal("box/1", "set", "{'hp':3}", "service");
    runMillis(110);

    assertThat(values.listMessages())
        .containsExactly("= {'hp':1}", "[{'op':'replace','path':'/hp','value':3}]");
    runMillis(1000);
    assertThat(cluster.readWorkerCounter("leasehold.batches")).isEqualTo(batchCount);
    assertThat(listLogMessages()).as("runs of the view").containsExactly("values");
  }

  @Test
  void publishesAtOnceWithoutFrames() {
    deployScript(SCRIPT.replaceFirst("frame\\(ctx\\).*", ""));
    Watcher notes = watchView("notes");

    sendSignal("box/1", "note", "'a'", "service");
    runMillis(5);

    assertThat(notes.getValue()).isEqualTo("['a']");
  }

  @Test
  void skipsMissedFramesAndReportsElapsedTime() {
    Watcher clock = watchView("clock");
    runMillis(1000);
    JsonNode before = clock.updates.getLast().value();

    cluster.pauseNode(findOwner("box/1"));
    runMillis(400);
    cluster.resumeNode(findOwner("box/1"));
    runMillis(600);

    JsonNode after = clock.updates.getLast().value();
    assertThat(after.path("frames").asInt() - before.path("frames").asInt()).isBetween(6, 7);
    assertThat(after.path("ms").asInt() - before.path("ms").asInt()).isBetween(900, 1100);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "state | state.saved is read-only in a signal",
        "key | state is read-only in a signal",
        "send | ctx.send is not allowed in a signal, which can change only ctx.volatile",
        "mint | is not allowed in a signal",
        "call | ctx.call is not allowed in a signal",
        "alias | volatile.values is the same container as state.saved",
        "size | the limit is 16777216"
      })
  void undoesSignalThatAttemptsDurableChange(String kind, String message) {
    sendSignal("box/1", "misbehave", "'" + kind + "'", "service");
    sendSignal("box/1", "misbehave", "'refuse'", "service");
    sendSignal("box/1", "note", "'last'", "service");
    runMillis(100);

    assertThat(listLogMessages()).singleElement().asString().contains(message);
    assertThat(callMethod("box/1", "notes", "{}")).isEqualTo("['last']");
    assertThat(callMethod("box/1", "getSaved", "{}")).isEqualTo("{'hp':1}");
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 500})
  void givesDurableHandlersReadOnlyCopies(int count) {
    sendSignal("box/1", "fill", "" + count, "service");
    runMillis(100);

    assertThat(callMethod("box/1", "probe", "{}"))
        .isEqualTo("[" + (count + 1) + ",true,null,1,{'x':2},'[]']");
    for (String path : List.of("[]", "['values']", "['values','k1']")) {
      assertThat(callMethod("box/1", "write", path)).startsWith("TypeError");
    }
    assertThat(callMethod("box/1", "save", "{}")).isEqualTo("null");
    String values = callMethod("box/1", "values", "{}");
    assertThat(callMethod("box/1", "getSaved", "{}"))
        .isEqualTo(values.replaceFirst("}$", ",'isSaved':true}"));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6})
  void refusesWriteToCopiedContainerButNotToItsSavedCopy(int index) {
    sendSignal("box/1", "addContainers", "{}", "service");
    runMillis(100);

    assertThat(callMethod("box/1", "writeContainer", "{'index':" + index + "}"))
        .contains("Only signals and frames can change ctx.volatile");
    assertThat(callMethod("box/1", "writeContainer", "{'saves':true,'index':" + index + "}"))
        .isEqualTo("true");
  }

  @Test
  void replaysLoggedCopyAfterFailureHasResetState() {
    sendSignal("box/1", "fill", "5000", "service");
    runMillis(100);
    long batchBytes = cluster.readWorkerCounter("leasehold.batch.bytes");
    CompletableFuture<ObjectReply> reply = submitCall("box/1", "readAround", "{}");
    runMillis(100);
    assertThat(cluster.readWorkerCounter("leasehold.batch.bytes") - batchBytes).isLessThan(400);

    cluster.killNode(findOwner("box/1"));

    assertThat(awaitOutcome(reply)).isEqualTo("[7,'reset']");
  }

  @Test
  void sendsSignalsOfSavedTurnsOnly() {
    callMethod("box/1", "earn", "{'fails':true}");
    callMethod("box/1", "earn", "{}");
    callMethod("box/1", "earn", "{'to':'box/2'}");
    sendSignal("box/1", "relay", "{'to':'box/2','text':'relayed'}", "service");
    runMillis(100);

    assertThat(callMethod("box/1", "notes", "{}")).isEqualTo("['earned']");
    assertThat(callMethod("box/2", "notes", "{}")).isEqualTo("['earned','relayed']");
  }

  @Test
  void sendsSignalOfExchangeCallOnlyIfItApplies() {
    callMethod("box/2", "earnWith", "{'fails':true}");
    callMethod("box/2", "earnWith", "{}");
    runMillis(100);

    assertThat(callMethod("box/1", "notes", "{}")).isEqualTo("['earned']");
  }

  @Test
  void revealsNothingOfUncommittedTurn() {
    String owner = findOwner("box/1");
    cluster.sendRequest(0, new ShardRequest.MoveObject("box/2", findOtherWorker("box/1")));
    List<Watcher> watchers =
        List.of(
            watchView("gold"),
            watchView("values"),
            watchView("notes"),
            watchView("box/2", "notes", "{}", "service"));
    sendSignal("box/1", "relay", "{'to':'box/2','text':'a'}", "service");
    runMillis(200);
    callMethod("box/1", "earnLater", "{}");
    watchers.forEach(watcher -> watcher.updates.clear());

    // The lease stays valid, because renewals have a connection of their own.
    cluster.storeNames.forEach(
        store ->
            cluster.network.stallConnections(
                owner, store + SimulatedCluster.CLOCKED_SUFFIX, 2 * Scheduler.SECOND));
    runMillis(200);
    long signalCount = cluster.readWorkerCounter("leasehold.signals");
    sendSignal("box/1", "copyGold", "{}", "service");
    runMillis(1500);

    assertThat(cluster.readWorkerCounter("leasehold.signals")).isEqualTo(signalCount + 1);
    assertThat(watchers).allMatch(watcher -> watcher.updates.isEmpty());
    runMillis(1000);
    assertThat(watchers)
        .map(Watcher::getValue)
        .containsExactly("1", "{'hp':1,'gold':1}", "['earned']", "['a','earned']");
  }

  @Test
  void runsNoSignalWithoutLeaseAndDropsLowerEpoch() {
    Watcher notes = watchView("notes");
    String owner = findOwner("box/1");
    List<SimulatedNetwork.Direction> directions =
        cluster.storeNames.stream()
            .map(store -> new SimulatedNetwork.Direction(owner, store))
            .toList();

    cluster.network.block(directions);
    runMillis(600);
    sendSignal("box/1", "note", "'without lease'", "service");
    runMillis(3000);
    sendSignal("box/1", "note", "'new owner'", "service");
    cluster.network.unblock(directions);
    runMillis(2000);

    assertThat(findOwner("box/1")).isNotEqualTo(owner);
    assertThat(cluster.readWorkerCounter("leasehold.signals")).isEqualTo(1);
    assertThat(notes.updates)
        .map(update -> formatJson(update.value()))
        .containsOnly("[]", "['new owner']")
        .endsWith("['new owner']");
  }

  @Test
  void resetsStateWithinOneSecondOfWorkerKill() {
    Watcher values = watchView("values");
    sendSignal("box/1", "set", "{'hp':2}", "service");
    runMillis(50);
    callMethod("box/1", "save", "{}");
    sendSignal("box/1", "set", "{'hp':3}", "service");
    runMillis(200);
    assertThat(values.getValue()).isEqualTo("{'hp':3}");

    cluster.killNode(findOwner("box/1"));
    runMillis(100);
    sendSignal("box/1", "set", "{'mp':1}", "service");
    runMillis(900);

    assertThat(values.getValue()).isEqualTo("{'hp':2,'isSaved':true,'mp':1}");
  }

  @Test
  void carriesStateAndSignalsThroughMovesAndDrain() {
    Watcher notes = watchView("notes");
    List<Integer> sent = new ArrayList<>();
    cluster.scheduler.scheduleWhile(
        Scheduler.MILLISECOND,
        () -> {
          sendSignal("box/1", "note", "" + sent.size(), "service");
          return sent.add(sent.size()) && sent.size() < 2000;
        });

    for (int count = 0; count < 4; count++) {
      cluster.sendRequest(0, new ShardRequest.MoveObject("box/1", findOtherWorker("box/1")));
      runMillis(100);
    }
    String owner = findOwner("box/1");
    cluster.waitFor(cluster.drainWorker(owner));
    cluster.killNode(owner);
    runMillis(2500);

    assertThat(notes.getValue()).isEqualTo(sent.toString().replace(" ", ""));
  }

  @Test
  void carriesStateAndSignalsThroughRangeMoves() {
    Watcher notes = watchView("notes");
    SimulatedMoves moves = new SimulatedMoves(cluster, 1);
    CompletableFuture<?> changes =
        moves
            .addShard()
            .thenCompose(_ -> moves.removeShard(0))
            .thenCompose(_ -> moves.addShard())
            .thenCompose(_ -> moves.removeShard(1));
    List<Integer> sent = new ArrayList<>();

    while (!changes.isDone() || sent.size() < 100) {
      sendSignal("box/1", "note", "" + sent.size(), "service");
      sent.add(sent.size());
      runMillis(2);
    }
    changes.join();
    runMillis(1000);

    assertThat(notes.getValue()).isEqualTo(sent.toString().replace(" ", ""));
    assertThat(refusals).isEmpty();
  }

  @Test
  void keepsOrderOfSignalsWhoseSenderMoves() {
    cluster.sendRequest(0, new ShardRequest.MoveObject("box/1", "worker-2"));
    cluster.sendRequest(0, new ShardRequest.MoveObject("box/2", "worker-0"));
    runMillis(200);
    Watcher notes = watchView("notes");
    sendSignal("box/2", "relay", "{'to':'box/1','text':1}", "service");
    runMillis(200);
    var delayedLink = List.of(new SimulatedNetwork.Direction("worker-0", "worker-2"));
    cluster.network.block(delayedLink);

    sendSignal("box/2", "relay", "{'to':'box/1','text':2}", "service");
    runMillis(100);
    cluster.sendRequest(0, new ShardRequest.MoveObject("box/2", "worker-1"));
    sendSignal("box/2", "relay", "{'to':'box/1','text':3}", "service");
    runMillis(200);
    cluster.network.unblock(delayedLink);
    runMillis(1000);

    assertThat(notes.getValue()).isEqualTo("[1,2,3]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsSignalThatArrivesAfterThoseOfSendersNextOwner(boolean movesReceiver) {
    cluster.sendRequest(0, new ShardRequest.MoveObject("box/1", "worker-2"));
    cluster.sendRequest(0, new ShardRequest.MoveObject("box/2", "worker-0"));
    runMillis(200);
    Watcher notes = watchView("notes");
    sendSignal("box/2", "relay", "{'to':'box/1','text':1}", "service");
    runMillis(200);
    var delayedLink = List.of(new SimulatedNetwork.Direction("worker-0", "worker-2"));
    cluster.network.block(delayedLink);

    sendSignal("box/2", "relay", "{'to':'box/1','text':2}", "service");
    runMillis(100);
    cluster.sendRequest(0, new ShardRequest.MoveObject("box/2", "worker-1"));
    sendSignal("box/2", "relay", "{'to':'box/1','text':3}", "service");
    runMillis(100);
    if (movesReceiver) {
      cluster.sendRequest(0, new ShardRequest.MoveObject("box/1", "worker-1"));
    }
    runMillis(1400);
    assertThat(notes.getValue()).isEqualTo("[1,3]");
    cluster.network.unblock(delayedLink);
    runMillis(1000);

    assertThat(notes.getValue()).isEqualTo("[1,3]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void dropsDelayedSignalsOfReplacedLink(boolean delaysOpening) {
    DirectLink earlier = connectToOwner();
    DirectLink later = connectToOwner();
    if (!delaysOpening) {
      openRoute(earlier, 1);
    }
    openRoute(later, 2);
    later.send(new DirectMessage.Send(1, new Signal("note", new byte[] {'2'}, "service", false)));
    runMillis(20);

    if (delaysOpening) {
      openRoute(earlier, 1);
    }
    earlier.send(new DirectMessage.Send(1, new Signal("note", new byte[] {'1'}, "service", false)));
    runMillis(20);

    assertThat(callMethod("box/1", "notes", "{}")).isEqualTo("[2]");
  }

  private DirectLink connectToOwner() {
    SimulatedProcess process = cluster.gateways.get(GATEWAY).process;
    DirectLink link =
        new DirectLink(
            process,
            new DirectLink.Handler() {
              @Override
              public void onMessage(DirectMessage message) {}

              @Override
              public void onClosed() {}
            });
    cluster.network.connect(findOwner("box/1") + "/direct", process, link);
    return link;
  }

  private void openRoute(DirectLink link, int linkNumber) {
    link.send(new DirectMessage.OpenLink("thread", linkNumber));
    link.send(new DirectMessage.OpenRoute(1, "box/1", /* epoch= */ 1));
    runMillis(20);
  }

  @Test
  void startsWithoutStateIfPreviousOwnerIsUnreachable() {
    sendSignal("box/1", "note", "'a'", "service");
    runMillis(100);
    String destination = findOtherWorker("box/1");
    cluster.network.block(List.of(new SimulatedNetwork.Direction(findOwner("box/1"), destination)));

    cluster.sendRequest(0, new ShardRequest.MoveObject("box/1", destination));

    assertThat(callMethod("box/1", "notes", "{}")).isEqualTo("[]");
  }

  @Test
  void keepsStateThroughElectionAndHotSwapButNotMigration() {
    Watcher notes = watchView("notes");
    sendSignal("box/1", "note", "'a'", "service");
    runMillis(200);
    cluster.storeNames.forEach(cluster::killNode);
    cluster.storeNames.forEach(cluster::startNode);
    runMillis(3000);

    deployScript(SCRIPT.replace("notes: [],", "notes: [], arrows: [],"));
    sendSignal("box/1", "note", "'b'", "service");
    runMillis(500);
    assertThat(notes.getValue()).isEqualTo("['a','b']");
    assertThat(callMethod("box/1", "keys", "{}")).isEqualTo("['values','notes','clock','arrows']");

    deployScript(SCRIPT.replace("init: ", "stateVersion: 2, migrations: { 2() {} }, init: "));
    runMillis(500);
    assertThat(notes.getValue()).isEqualTo("[]");
  }

  @Test
  void staysActiveWhileSignalledAndThenDropsState() {
    for (int second = 0; second < 20; second++) {
      sendSignal("box/1", "set", "{'k" + second % 19 + "':1}", "service");
      runMillis(1000);
    }
    assertThat(callMethod("box/1", "values", "{}")).contains("'k1':1");

    runMillis(20_000);

    assertThat(cluster.listObjects(ShardRequest.ObjectFilter.ACTIVE)).isEmpty();
    assertThat(callMethod("box/1", "values", "{}")).isEqualTo("{'hp':1}");
  }

  @Test
  void appliesAccessRulesAndCreatesNoObject() {
    sendSignal("box/1", "sign", "{}", "box/2");
    sendSignal("box/1", "set", "{}", "box/1");
    sendSignal("box/1", "start", "{}", "service");
    sendSignal("box/absent", "note", "1", "service");
    sendSignal("box/1", "sign", "{}", "box/1");
    runMillis(200);
    cluster.waitFor(
        cluster.changeSettings(
            cluster.getSettings().createNextVersion(1, false, List.of("box.note"))));
    sendSignal("box/1", "note", "'before the gateway knows'", "service");
    runMillis(200);

    assertThat(refusals)
        .map(failure -> failure.code().getWireName())
        .startsWith("forbidden", "forbidden", "not_found", "not_found");
    assertThat(callMethod("box/1", "notes", "{}")).isEqualTo("['box/1']");
    assertThat(callMethod("box/absent", "notes", "{}")).contains("does not exist");
  }

  @Test
  void appliesAccessOfReleaseThatGatewayHasNotLoaded() {
    checkAccessAfterDeployment(/* delaysWorker= */ false);
  }

  @Test
  void appliesAccessOfDeploymentThatReachesWorkerLate() {
    checkAccessAfterDeployment(/* delaysWorker= */ true);
  }

  @Test
  void endsDeploymentOnceUnreachableWorkerHasLostItsLeases() {
    Map<String, String> sources = Map.of("scripts/box.js", SCRIPT.replace("note: \"any\", ", ""));
    world.addRelease(number -> new Release(number, sources, ScriptEngine.validate(sources)));
    Watcher notes = watchView("notes");
    String owner = findOwner("box/1");
    cluster.network.block(
        cluster.stores.keySet().stream()
            .map(store -> new SimulatedNetwork.Direction(store, owner))
            .toList());

    cluster.sendRequest(0, new ShardRequest.SetSettings(new WorldSettings(2, 2, false, List.of())));
    for (int count = 0; count < 50; count++) {
      sendSignal("box/1", "note", "'player'", "box/ann");
      runMillis(10);
    }
    sendSignal("box/1", "note", "'service'", "service");
    runMillis(600);

    assertThat(notes.listMessages()).noneMatch(message -> message.contains("player"));
    assertThat(notes.getValue()).isEqualTo("['service']");
  }

  private void checkAccessAfterDeployment(boolean delaysWorker) {
    Map<String, String> sources = Map.of("scripts/box.js", SCRIPT.replace("note: \"any\", ", ""));
    world.addRelease(number -> new Release(number, sources, ScriptEngine.validate(sources)));
    Watcher notes = watchView("notes");
    String owner = findOwner("box/1");
    List<SimulatedNetwork.Direction> delayedLinks =
        cluster.stores.keySet().stream()
            .filter(_ -> delaysWorker)
            .map(store -> new SimulatedNetwork.Direction(store, owner))
            .toList();
    cluster.network.block(delayedLinks);
    // The signals leave at the moment of the response, be that before or after the delay ends.
    var _ =
        cluster
            .submitShardRequest(
                0, new ShardRequest.SetSettings(new WorldSettings(2, 2, false, List.of())))
            .thenRun(
                () -> {
                  sendSignal("box/1", "note", "'player'", "box/ann");
                  sendSignal("box/1", "note", "'service'", "service");
                });
    runMillis(30);
    cluster.network.unblock(delayedLinks);
    runMillis(600);

    assertThat(notes.getValue()).isEqualTo("['service']");
  }

  @Test
  void endsWatchesOfDestroyedObject() {
    Watcher notes = watchView("notes");

    changeBox("destroy", "{}");

    assertThat(notes.listMessages()).containsExactly("= []", "not_found");
  }

  @Test
  void sendsClientsElsewhereIfOnlyTheDirectLinkFails() {
    Watcher notes = watchView("notes");

    cluster.network.block(List.of(new SimulatedNetwork.Direction(GATEWAY, findOwner("box/1"))));
    cluster.runUntil("the watch fails", () -> notes.failure != null);

    assertThat(notes.failure.reason()).isEqualTo("gateway_unavailable");
  }

  @Test
  void floodDelaysNeitherCommandsNorOtherSenders() {
    Watcher notes = watchView("notes");
    cluster.workers.get(findOwner("box/1")).executorThread.setTurnCostNanos(100_000);
    // Ten times what the executor can run.
    cluster.scheduler.scheduleWhile(
        10 * Scheduler.MILLISECOND,
        () -> {
          IntStream.range(0, 1000).forEach(_ -> sendSignal("box/1", "ignore", "{}", "flooder"));
          return true;
        });
    runMillis(1500);

    long startMicros = cluster.getTimeMicros();
    callMethod("box/1", "start", "{}");
    long callMicros = cluster.getTimeMicros() - startMicros;
    sendSignal("box/1", "note", "'a'", "box/ann");
    runMillis(130);

    assertThat(callMicros).isLessThan(15_000);
    assertThat(notes.getValue()).isEqualTo("['a']");
    assertThat(cluster.readWorkerCounter("leasehold.signals.dropped")).isGreaterThan(100_000);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "signals: { async a() {} } | signals.a must not be async",
        "signals: { a() {} }, methods: { a() {} } | needs a name that no method",
        "frameIntervalMs: 5 | frameIntervalMs must be an integer from 10 to 1000",
        "spatialViews: { a: { entities() {} } } | spatialViews.a.radius must be a number",
        "spatialViews: { a: { entities() {}, radius: 1, centre: 1 } } | Unknown key"
      })
  void refusesInvalidDefinition(String members, String message) {
    String script =
        "import { defineObject } from 'leasehold'; export default defineObject({ "
            + members
            + " });";

    assertThatThrownBy(() -> ScriptEngine.validate(Map.of("scripts/box.js", script)))
        .hasMessageContaining(message);
  }
}
