package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestoredVersionTest extends ScriptedClusterTestBase {
  RestoredVersionTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({}),
          methods: {
            createItem: (ctx) => ctx.create("box/item", {}, { holder: ctx.id }),
            setCount(ctx, count) { if (ctx.state.count !== count) ctx.state.count = count; },
            setLongTimer: (ctx) => ctx.setTimer("long", 1e9, "setCount", "x".repeat(4000)),
            checkVersion: (ctx, version) =>
              ctx.exchange(() => ({ requires: [{ item: "box/item", holder: ctx.id, version }] }))
                .then(() => true, (error) => error.reason),
          },
          queries: { getVersion: (ctx) => ctx.version },
        });
        """);
  }

  @Test
  void requiresRefusesUndoneVersionsAndAcceptsTheOthers() {
    callMethod("box/holder", "createItem", "{}");
    List<String> keptVersions = new ArrayList<>(List.of(setCount(1)));
    List<String> undoneVersions = new ArrayList<>();
    for (int round = 0; round < 2; round++) {
      var backup = new SimulatedBackup(cluster).takeBackup();
      undoneVersions.add(setCount(100));
      cluster = cluster.restoreBackup(backup);
      keptVersions.add(setCount(1));
    }

    for (int snapshotTurnCount : List.of(0, 0, 8)) {
      IntStream.range(0, snapshotTurnCount)
          .forEach(_ -> callMethod("box/item", "setLongTimer", "{}"));
      if (snapshotTurnCount > 0) {
        restartWorker();
      }
      assertThat(keptVersions).map(this::checkVersion).containsOnly("true");
      assertThat(undoneVersions).map(this::checkVersion).containsOnly("'version_changed'");
      restartWorker();
    }

    assertThat(checkVersion(setCount(2))).isEqualTo("true");
    assertThat(keptVersions).map(this::checkVersion).containsOnly("'version_changed'");
  }

  private void restartWorker() {
    cluster.killNode("worker-0");
    cluster.startNode("worker-0");
    cluster.runFor(Duration.ofSeconds(3));
  }

  /** Returns the new version. */
  private String setCount(int count) {
    var reply =
        (ObjectReply.Success)
            cluster.waitFor(submitCall("box/item", "setCount", String.valueOf(count)));
    assertThat(callMethod("box/item", "getVersion", "{}"))
        .isEqualTo(String.valueOf(reply.version()));
    return String.valueOf(reply.version());
  }

  private String checkVersion(String version) {
    return callMethod("box/holder", "checkVersion", version);
  }
}
