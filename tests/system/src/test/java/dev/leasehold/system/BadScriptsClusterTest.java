package dev.leasehold.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.leasehold.admin.client.AdminClient;
import dev.leasehold.admin.client.AdminException;
import dev.leasehold.admin.cluster.ClusterSize;
import dev.leasehold.admin.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The bad scripts that need real threads and clocks; the simulated tests cover the others. */
class BadScriptsClusterTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      const IS_CORRECTED = %s;
      function recurseForever() {
        try { recurseForever(); } finally { recurseForever(); }
      }
      const DEFECTS = {
        loop() { for (;;); },
        recursion: function recurse() { return recurse() + 1; },
        memory() { for (let list = [1]; ; ) list = list.concat(list); },
        finallyRecursion: recurseForever,
        hugeAllocation: () => new Array(2 ** 31 - 2).toSorted(),
        builtInLoop: () => Array.prototype.indexOf.call({ length: 2 ** 40 }, 1),
      };
      export default defineObject({
        init: () => ({ callCount: 0, tickCount: 0, createdAt: Date.now() }),
        tickIntervalMs: 200,
        tick(ctx) { ctx.state.tickCount += 1; },
        methods: {
          run(ctx, { defect }) {
            ctx.state.callCount += 1;
            if (defect && !IS_CORRECTED) DEFECTS[defect]();
            return ctx.state.callCount;
          },
        },
        queries: {
          countMissingTicks: ({ state }) => Math.floor((Date.now() - state.createdAt) / 200) - state.tickCount,
        },
      });
      """;
  private static final List<String> DEFECTS =
      List.of("loop", "recursion", "memory", "finallyRecursion", "hugeAllocation", "builtInLoop");

  @TempDir Path directory;

  @Test
  void defectsFailTheirCallsLoseNothingAndAreHealedByARelease() throws Exception {
    try (LocalCluster cluster =
        LocalCluster.start(
            directory.resolve("cluster"), new ClusterSize(1, 1, 1), writeWorld(false))) {
      AdminClient client = cluster.createAdminClient();
      callWithRetry(client, "thing/healthy", "run", Map.of());
      for (String defect : DEFECTS) {
        callWithRetry(client, "thing/" + defect, "run", Map.of());
        assertThatThrownBy(
                () -> callWithRetry(client, "thing/" + defect, "run", Map.of("defect", defect)))
            .as(defect)
            .isInstanceOfSatisfying(
                AdminException.class,
                error -> assertThat(error.getCode()).isEqualTo("script_error"))
            .hasMessageFindingMatch("limit|stack");
      }
      long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(60);
      while (callWithRetry(client, "thing/healthy", "countMissingTicks", Map.of()).asInt() > 1) {
        assertThat(deadlineNanos - System.nanoTime())
            .as("time left for thing/healthy to catch up")
            .isPositive();
        Thread.sleep(200);
      }

      client.deploy(writeWorld(true));
      for (String defect : DEFECTS) {
        assertThat(
                callWithRetry(client, "thing/" + defect, "run", Map.of("defect", defect)).asInt())
            .as(defect)
            .isEqualTo(2);
      }
    }
  }

  private static JsonNode callWithRetry(
      AdminClient client, String objectId, String method, Object arguments) throws Exception {
    String callId = UUID.randomUUID().toString();
    for (int attempt = 1; ; attempt++) {
      try {
        return client.call(objectId, method, arguments, callId).get("result");
      } catch (AdminException error) {
        if (attempt == 20 || !List.of("unavailable", "outcome_unknown").contains(error.getCode())) {
          throw error;
        }
      }
    }
  }

  private Path writeWorld(boolean isCorrected) throws IOException {
    Path scripts = Files.createDirectories(directory.resolve("world/scripts"));
    Files.writeString(
        scripts.resolve("thing.js"), SCRIPT.replace("%s", Boolean.toString(isCorrected)));
    return scripts.getParent();
  }
}
