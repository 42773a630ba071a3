package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.release.Release;
import dev.leasehold.script.ScriptEngine;
import java.time.Duration;
import java.util.Map;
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

  private void deploySuccessor(int number, String migration) {
    Map<String, String> sources = Map.of("scripts/box.js", SCRIPT.formatted(number, migration));
    Release active = world.getRelease(number - 1);
    world.addRelease(
        _ ->
            new Release(number, sources, ScriptEngine.validate(sources))
                .withPredecessor(active, active));
    cluster.waitFor(cluster.deployNextRelease());
  }
}
