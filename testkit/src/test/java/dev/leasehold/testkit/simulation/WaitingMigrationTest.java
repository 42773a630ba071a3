package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.release.Canary;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.script.ScriptEngine;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class WaitingMigrationTest extends ScriptedClusterTestBase {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        methods: { start: (ctx) => void ctx.sleep(50_000) },
        queries: { getRelease: () => %d },
        %s
      });
      """;

  WaitingMigrationTest() {
    super(SCRIPT.formatted(1, ""));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void objectRunsLatestReleaseOfItsStateVersion(boolean restartsWorker) {
    callMethod("box/a", "start", "{}");
    deploySuccessor(2, "");
    if (restartsWorker) {
      assertThat(callMethod("box/a", "getRelease", "{}")).isEqualTo("2");
    }
    deploySuccessor(3, "stateVersion: 2, migrations: { 2() {} }");
    deploySuccessor(4, "stateVersion: 2, migrations: { 2() {} }");
    if (restartsWorker) {
      cluster.killNode("worker-0");
      cluster.startNode("worker-0");
      cluster.runFor(Duration.ofSeconds(1));
    }

    assertThat(callMethod("box/a", "getRelease", "{}")).isEqualTo("2");
    // Unused releases are unloaded meanwhile.
    cluster.runFor(Duration.ofSeconds(35));
    assertThat(callMethod("box/a", "getRelease", "{}")).isEqualTo("2");
    cluster.runFor(Duration.ofSeconds(20));
    assertThat(callMethod("box/a", "getRelease", "{}")).isEqualTo("4");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void objectStaysOnItsCanaryUnderLaterOnes(boolean isPromoted) {
    Canary canary = new Canary(1, 99, List.of());
    callMethod("box/a", "start", "{}");
    deploySuccessor(2, "", canary);
    assertThat(callMethod("box/a", "getRelease", "{}")).isEqualTo("2");
    deploySuccessor(3, "stateVersion: 2, migrations: { 2() {} }", canary);
    deploySuccessor(4, "stateVersion: 2, migrations: { 2() {} }", isPromoted ? null : canary);
    cluster.killNode("worker-0");
    cluster.startNode("worker-0");
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(callMethod("box/a", "getRelease", "{}")).isEqualTo("2");
  }

  private void deploySuccessor(int number, String migration) {
    deploySuccessor(number, migration, null);
  }

  private void deploySuccessor(int number, String migration, @Nullable Canary canary) {
    Map<String, String> sources = Map.of("scripts/box.js", SCRIPT.formatted(number, migration));
    Release active = world.getRelease(number - 1);
    world.addRelease(
        _ ->
            new Release(number, sources, ScriptEngine.validate(sources), canary, Map.of())
                .withPredecessor(active, world.getRelease(active.getBaseNumber())));
    cluster.waitFor(cluster.deployNextRelease());
  }
}
