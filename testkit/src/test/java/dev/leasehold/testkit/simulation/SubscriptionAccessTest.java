package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.auth.Role;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.WorldSettings;
import dev.leasehold.script.ScriptEngine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A gateway that has missed a release or a revocation delivers no secret event. */
class SubscriptionAccessTest extends SessionTestBase {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        methods: {
          say: (ctx, text) => ctx.emit("said", text),
          runLater: (ctx, method) => ctx.setTimer("later", 100, method, "secret"),
          revoke: (ctx) => ctx.revokeSubscriptions("box/ann"),
          expel(ctx, text) {
            ctx.revokeSubscriptions("box/ann");
            // Moves the revocation out of the events that the shard replays.
            for (let index = 0; index < 8; index++) ctx.emit("said", text.padEnd(100_000));
          },
        },
        %s
      });
      """;
  private static final String OPEN = "playerAccess: { events: 'any' },";

  SubscriptionAccessTest() {
    super(SCRIPT.formatted(OPEN));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {"playerAccess: {} | FORBIDDEN", "playerAccess: { events: 'self' } | 1 secret"})
  void appliesPlayerAccessOfReleaseThatGatewayHasNotLoaded(String access, String ownerOutcome) {
    List<String> ann = subscribe(Role.PLAYER, "box/ann", 0);
    List<String> owner = subscribe(Role.PLAYER, "box/guild", 0);
    callMethod("box/guild", "runLater", "'say'");
    Map<String, String> sources = Map.of("scripts/box.js", SCRIPT.formatted(access));
    world.addRelease(number -> new Release(number, sources, ScriptEngine.validate(sources)));
    cluster.sendRequest(0, new ShardRequest.SetSettings(new WorldSettings(2, 2, false, List.of())));
    cluster.runFor(Duration.ofSeconds(1));
    cluster.waitFor(cluster.deployNextRelease());
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(ann).containsExactly("start", "FORBIDDEN");
    assertThat(owner).containsExactly("start", ownerOutcome);
  }

  @Test
  void checkThatOutlastsRevocationStoresNoAdmission() {
    deployScript(
        SCRIPT.formatted(
            OPEN
                + """
                queries: { isAllowed: () => true },
                async canSubscribe(ctx) {
                  const endMs = Date.now() + 200;
                  while (Date.now() < endMs) await ctx.call(ctx.id, "isAllowed");
                  return true;
                },
                """));
    callMethod("box/guild", "runLater", "'revoke'");
    subscribe(Role.PLAYER, "box/ann", 0);
    callMethod("box/guild", "say", "'secret'");

    assertThat(subscribe(Role.PLAYER, "box/ann", 0)).containsExactly("start", "gap");
  }

  @Test
  void withholdsEventsBetweenMissedRevocationAndNextAdmission() {
    deployScript(SCRIPT.formatted(OPEN + "canSubscribe: () => true"));
    callMethod("box/guild", "say", "'earlier'");
    cluster.startNode("worker-1");
    cluster.runFor(Duration.ofSeconds(1));
    cluster.waitFor(cluster.drainWorker("worker-1"));
    List<String> ann = subscribe("worker-1", Role.PLAYER, "box/ann", 1);

    cluster.pauseNode("worker-1");
    cluster.network.closeConnections(cluster.getProcess("worker-1"));
    callMethod("box/guild", "expel", "'secret'");
    cluster.resumeNode("worker-1");
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(ann).map(String::strip).containsExactly("start", "gap");

    callMethod("box/guild", "say", "'welcome'");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(ann).containsExactly("start", "gap", "11 welcome");
  }
}
