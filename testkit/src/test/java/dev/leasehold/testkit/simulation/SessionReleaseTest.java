package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.gateway.forwarding.Call;
import dev.leasehold.gateway.forwarding.SessionRegistry;
import dev.leasehold.gateway.json.Arguments;
import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.release.Canary;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.CallKey;
import dev.leasehold.script.ScriptEngine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Access rules, sessions and subscriptions across deployments, canaries and waiting migrations. */
class SessionReleaseTest extends SessionTestBase {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        init: () => ({ log: "" }),
        methods: {
          startRest: (ctx) => void ctx.sleep(30_000),
          append: (ctx) => (ctx.state.log += "a"),
          say: (ctx, text) => ctx.emit("said", text),
        },
        queries: { getLog: (ctx) => ctx.state.log },
        %s
      });
      """;
  private static final String MIGRATION =
      "stateVersion: 2, migrations: { 2() {} }, reverseMigrations: { 2() {} },";
  private static final String ON_CONNECT = "onConnect: (ctx) => void (ctx.state.log += '+'),";
  private static final String ON_DISCONNECT = "onDisconnect: (ctx) => void (ctx.state.log += '-'),";
  private static final String HOOKS = ON_CONNECT + ON_DISCONNECT;
  private static final String OPEN =
      "playerAccess: { events: 'any', append: 'self', getLog: 'any' },";
  private static final String ONLY_ANN =
      OPEN + "canSubscribe: (ctx, subject) => subject === 'box/ann',";
  private static final String EVERYONE = OPEN + "canSubscribe: () => true,";
  private static final Duration REST_DURATION = Duration.ofSeconds(31);
  private static final Duration GRACE_PERIOD = Duration.ofSeconds(11);

  SessionReleaseTest() {
    super(SCRIPT.formatted(""));
  }

  @Test
  void appliesAccessRulesOfOldReleaseWhileMigrationWaits() {
    callMethod("box/ann", "startRest", "{}");
    callMethod("box/guild", "startRest", "{}");
    deployRelease(MIGRATION + OPEN);
    assertThat(callAsPlayer("append")).contains("playerAccess of release 1");
    assertThat(callAsPlayer("getLog")).contains("playerAccess of release 1");
    assertThat(subscribe(Role.PLAYER, "box/ann", 0)).containsExactly("FORBIDDEN");

    cluster.runFor(REST_DURATION);
    assertThat(callAsPlayer("append")).isEqualTo("'a'");
    assertThat(subscribe(Role.PLAYER, "box/ann", 0)).containsExactly("start");
  }

  @Test
  void appliesRemovedCanSubscribeWhileReverseMigrationWaits() {
    deployRelease(MIGRATION + ONLY_ANN);
    callMethod("box/guild", "startRest", "{}");
    deployRelease(OPEN, null, Map.of("box", new Release.Reversal(2, 1)));
    assertThat(subscribe(Role.PLAYER, "box/eve", 0)).containsExactly("FORBIDDEN");
    cluster.runFor(REST_DURATION);
    assertThat(subscribe(Role.PLAYER, "box/eve", 0)).containsExactly("start");
  }

  @Test
  void keepsWaitingReverseMigrationOutsideCanaryThatRaisesVersionAgain() {
    deployRelease(MIGRATION + ONLY_ANN);
    callMethod("box/guild", "startRest", "{}");
    deployRelease(OPEN, null, Map.of("box", new Release.Reversal(2, 1)));
    Canary canary = new Canary(3, 1, List.of());
    assertThat(canary.includesObject("box/guild")).isFalse();
    deployRelease(MIGRATION + OPEN, canary, Map.of());
    assertThat(subscribe(Role.PLAYER, "box/eve", 0)).containsExactly("FORBIDDEN");
    cluster.runFor(REST_DURATION);
    assertThat(callMethod("box/guild", "append", "{}")).isEqualTo("'a'");
  }

  @Test
  void subscribesToMissingObjectOfMigratedTypeWithoutHook() {
    deployRelease(MIGRATION + OPEN);
    List<String> ann = subscribe(Role.PLAYER, "box/ann", 0);
    sayText("first");
    assertThat(ann).containsExactly("start", "1 first");
  }

  @Test
  void appliesAddedCanSubscribeOnceObjectHasMigrated() {
    deployRelease(OPEN);
    callMethod("box/guild", "startRest", "{}");
    List<String> ann = subscribe(Role.PLAYER, "box/ann", 0);
    List<String> eve = subscribe(Role.PLAYER, "box/eve", 0);
    deployRelease(MIGRATION + ONLY_ANN);
    sayText("public");
    cluster.runFor(REST_DURATION);
    sayText("private");

    assertThat(ann).containsExactly("start", "1 public", "2 private");
    assertThat(eve).containsExactly("start", "1 public", "FORBIDDEN");
  }

  @Test
  void endsSubscriptionThatRolledBackReleaseAllowed() {
    deployRelease(EVERYONE);
    callMethod("box/guild", "append", "{}");
    List<String> ann = subscribe(Role.PLAYER, "box/ann", 0);
    List<String> eve = subscribe(Role.PLAYER, "box/eve", 0);
    deployRelease(ONLY_ANN);
    assertThat(eve).containsExactly("start", "FORBIDDEN");
    sayText("private");
    assertThat(ann).containsExactly("start", "1 private");
  }

  @Test
  void withholdsEventsWhenNewCanSubscribeFailsAfterAwait() {
    deployRelease(EVERYONE);
    callMethod("box/guild", "append", "{}");
    callMethod("box/ann", "append", "{}");
    List<String> ann = subscribe(Role.PLAYER, "box/ann", 0);
    List<String> missingPlayer = subscribe(Role.PLAYER, "box/missing", 0);
    deployRelease(
        OPEN + "canSubscribe: async (ctx, id) => (await ctx.call(id, 'getLog')) === 'a',");
    sayText("private");
    assertThat(ann).containsExactly("start", "1 private");
    assertThat(missingPlayer).containsExactly("start", "SCRIPT_ERROR");
  }

  @Test
  void endsSessionWhileCreationLimitStopsTimers() {
    exhaustCreationLimit();
    attach("worker-0", "box/spawned-0", "key").close();
    cluster.runFor(GRACE_PERIOD);
    assertThat(callMethod("box/spawned-0", "getLog", "{}")).isEqualTo("'+-'");
  }

  @Test
  void firesHeldTimerOnceCreationLimitHasEnded() {
    exhaustCreationLimit();
    cluster.runFor(Duration.ofSeconds(601));
    assertThat(cluster.getScriptLog())
        .anyMatch(entry -> entry.message().equals("box/spawned-0 fired"));
  }

  /** Leaves box/spawned-0 with a timer that is due after 1 s. */
  private void exhaustCreationLimit() {
    deployScript(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({ log: "" }),
          methods: {
            start: (ctx, method) => ctx.setTimer("timer", 1000, method),
            spawn(ctx) {
              for (let index = 0; index < 50; index++) ctx.send(`box/spawned-${index}`, "start", "fire");
            },
            fire: (ctx) => console.log(`${ctx.id} fired`),
          },
          queries: { getLog: (ctx) => ctx.state.log },
          %s
        });
        """
            .formatted(HOOKS));
    callMethod("box/root", "start", "'spawn'");
    cluster.runFor(Duration.ofSeconds(3));
    assertThat(cluster.getScriptLog())
        .anyMatch(entry -> entry.message().contains("multiplied"))
        .noneMatch(entry -> entry.message().endsWith("fired"));
  }

  @Test
  void writesRetryableDeadLetterWhenRollbackRemovesOnDisconnect() {
    deployRelease(HOOKS);
    SessionRegistry.Attachment attachment = attach("worker-0", "box/ann", "key");
    deployRelease("");
    attachment.close();
    cluster.runFor(GRACE_PERIOD);
    assertThat(listDeadLetters())
        .extracting(DeadLetterContent::method)
        .containsExactly("onDisconnect");

    deployRelease(HOOKS);
    retryDeadLetter("box/ann", listDeadLetters().getFirst());
    assertThat(getLog("box/ann")).isEqualTo("'+-'");
  }

  @Test
  void pairsHooksOrWritesDeadLetterDuringCanary() {
    deployRelease(HOOKS);
    List<String> players = IntStream.range(0, 10).mapToObj(index -> "box/" + index).toList();
    var attachments = players.stream().map(player -> attach("worker-0", player, "key")).toList();
    Canary canary = new Canary(2, 50, List.of());
    deployRelease(ON_CONNECT, canary, Map.of());
    attachments.forEach(SessionRegistry.Attachment::close);
    cluster.runFor(GRACE_PERIOD);

    for (String player : players) {
      assertThat(getLog(player)).isEqualTo(canary.includesObject(player) ? "'+'" : "'+-'");
    }
    assertThat(listDeadLetters())
        .isNotEmpty()
        .hasSameSizeAs(players.stream().filter(canary::includesObject).toList());
  }

  @Test
  void writesNoDeadLetterForTypeThatNeverHadOnDisconnect() {
    deployRelease(ON_CONNECT);
    attach("worker-0", "box/ann", "key").close();
    cluster.runFor(GRACE_PERIOD);
    assertThat(listDeadLetters()).isEmpty();
  }

  @Test
  void runsAddedHooksInPairsAfterWaitingMigration() {
    callMethod("box/ann", "startRest", "{}");
    deployRelease(MIGRATION + HOOKS);
    attach("worker-0", "box/ann", "brief").close();
    SessionRegistry.Attachment attachment = attach("worker-0", "box/ann", "key");
    cluster.runFor(REST_DURATION);
    assertThat(callMethod("box/ann", "append", "{}")).isEqualTo("'+a'");
    attachment.close();
    cluster.runFor(GRACE_PERIOD);
    assertThat(getLog("box/ann")).isEqualTo("'+a-'");
    assertThat(listDeadLetters()).isEmpty();
  }

  @Test
  void migratesAlthoughRunsOfOnDisconnectOverlap() {
    assertMigratesDuringOverlappingRuns("onDisconnect");
  }

  @Test
  void migratesAlthoughRunsOfOnConnectOverlap() {
    assertMigratesDuringOverlappingRuns("onConnect");
  }

  private void assertMigratesDuringOverlappingRuns(String hookName) {
    deployRelease(hookName + ": (ctx) => void ctx.sleep(5000),");
    for (int index = 0; index < 20; index++) {
      attach("worker-0", "box/ann", "key" + index).close();
      cluster.runFor(Duration.ofSeconds(2));
      if (index == 6) {
        deployRelease(
            "stateVersion: 2, migrations: { 2(state) { state.log = 'migrated'; } }, %s() {},"
                .formatted(hookName));
      }
    }
    assertThat(getLog("box/ann")).isEqualTo("'migrated'");
  }

  @Test
  void admitsNewSessionsAlthoughLongRunsOfOnConnectDelayMigration() {
    deployRelease("onConnect: (ctx) => void ctx.sleep(30_000),");
    attach("worker-0", "box/ann", "first").close();
    deployRelease(MIGRATION + ON_CONNECT);
    for (int index = 0; index < 8; index++) {
      // It fails if the gateway's requests would, after 10 s.
      attach("worker-0", "box/ann", "key" + index).close();
      cluster.runFor(Duration.ofSeconds(6));
    }
  }

  @Test
  void runsNoHookForReconnectBehindBacklog() {
    beginBacklog(2);
    getRegistry("worker-0").attachConnection("box/ann", "key", _ -> {});
    cluster.runFor(Duration.ofSeconds(8));
    assertThat(getLog("box/ann")).isEqualTo("'+'");
  }

  @Test
  void runsBothHooksForLateReconnectBehindBacklog() {
    beginBacklog(2);
    cluster.runFor(Duration.ofMillis(2500));
    getRegistry("worker-0").attachConnection("box/ann", "key", _ -> {});
    cluster.runFor(Duration.ofSeconds(8));
    assertThat(getLog("box/ann")).isEqualTo("'+-+'");
  }

  @Test
  void endsSessionOnceBehindBacklogOfSeveralGracePeriods() {
    beginBacklog(6);
    cluster.runFor(Duration.ofSeconds(60));
    assertThat(getLog("box/ann")).isEqualTo("'+-'");
    assertThat(listDeadLetters()).isEmpty();
  }

  /** Returns 8.5 s after a disconnection, while 2,000 turns of {@code turnMillis} are queued. */
  private void beginBacklog(int turnMillis) {
    deployScript(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({ log: "" }),
          methods: {
            touch() {},
            flood(ctx) {
              for (let index = 0; index < 2000; index++) ctx.send("box/ann", "touch");
            },
          },
          queries: { getLog: (ctx) => ctx.state.log },
          %s
        });
        """
            .formatted(HOOKS));
    attach("worker-0", "box/ann", "key").close();
    cluster.runFor(Duration.ofSeconds(8));
    getExecutorThread().setTurnCostNanos(turnMillis * Scheduler.MILLISECOND);
    submitCall("box/source", "flood", "{}");
    cluster.runFor(Duration.ofMillis(500));
  }

  @Test
  void runsAddedOnConnectForOpenSessionOfInactiveObject() {
    deployRelease(ON_DISCONNECT);
    attach("worker-0", "box/ann", "key");
    cluster.runFor(REST_DURATION);
    deployRelease(HOOKS);
    assertThat(callMethod("box/ann", "append", "{}")).isEqualTo("'+a'");
  }

  private void deployRelease(String members) {
    deployRelease(members, null, Map.of());
  }

  private void deployRelease(
      String members, @Nullable Canary canary, Map<String, Release.Reversal> reversals) {
    Map<String, String> sources = Map.of("scripts/box.js", SCRIPT.formatted(members));
    world.addRelease(
        number -> new Release(number, sources, ScriptEngine.validate(sources), canary, reversals));
    cluster.waitFor(cluster.deployNextRelease());
    cluster.runFor(Duration.ofSeconds(1));
  }

  private void sayText(String text) {
    callMethod("box/guild", "say", "'" + text + "'");
    cluster.runFor(Duration.ofSeconds(1));
  }

  private String getLog(String objectId) {
    return callMethod(objectId, "getLog", "{}");
  }

  /** Repeats one call ID per method, which a refusal must leave unused. */
  private String callAsPlayer(String method) {
    CompletableFuture<ObjectReply> reply = new CompletableFuture<>();
    Call call =
        Call.createInvocation(
            Role.PLAYER,
            "box/ann",
            method,
            Arguments.parse("{}".getBytes(UTF_8)),
            new CallKey("box/ann", method),
            Call.DEFAULT_TIMEOUT_MILLIS);
    requireNonNull(cluster.workers.get("worker-0")).forwarder.submitCall(call, reply::complete);
    return awaitOutcome(reply);
  }
}
