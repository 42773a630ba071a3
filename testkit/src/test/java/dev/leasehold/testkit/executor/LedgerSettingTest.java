package dev.leasehold.testkit.executor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.testkit.simulation.SimulatedCluster;
import dev.leasehold.testkit.simulation.SimulatedWorld;
import dev.leasehold.worker.executor.ExecutorLimits;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LedgerSettingTest {
  private static final String SCRIPT =
      """
      import { defineObject } from "leasehold";
      export default defineObject({
        %s
        methods: {
          wait: (ctx) => ctx.sleep(60000),
          mint: (ctx) => void ctx.balances.mint("gold", 20),
        },
      });
      """;

  @AutoClose
  private final SimulatedWorld world =
      new SimulatedWorld(
          List.of(
              Map.of("scripts/bank.js", SCRIPT.formatted("")),
              Map.of(
                  "scripts/bank.js",
                  SCRIPT.formatted("stateVersion: 2, migrations: { 2() {} },"),
                  "leasehold.json",
                  "{\"publishLedger\": true}")));

  private final SimulatedCluster cluster =
      new SimulatedCluster(
          1, world, SimulatedCluster.Options.createDefault(ExecutorLimits.DEFAULT));

  @Test
  void publishesMintOfObjectWhoseMigrationWaits() {
    var suspendedCall = cluster.submitCall("bank/1", "wait", "{}");
    cluster.runFor(Duration.ofSeconds(1));
    cluster.waitFor(cluster.deployNextRelease());
    callMethod("bank/1", "mint", "{}");
    cluster.runFor(Duration.ofSeconds(1));

    assertThat(suspendedCall).isNotDone();
    assertThat(callMethod("leasehold-feed/ledger", "read", "{\"from\":0,\"to\":1}"))
        .contains("bank/1", "amount\\\":20");
  }

  private String callMethod(String objectId, String method, String arguments) {
    ObjectReply reply = cluster.waitFor(cluster.submitCall(objectId, method, arguments));
    assertThat(reply).isInstanceOf(ObjectReply.Success.class);
    return new String(((ObjectReply.Success) reply).result(), UTF_8);
  }
}
