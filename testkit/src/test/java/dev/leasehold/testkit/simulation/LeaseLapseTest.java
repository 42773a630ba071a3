package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.shard.ObjectFlags;
import dev.leasehold.protocol.shard.ShardRequest;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** No turn starts under a lease that has lapsed while its object was being prepared. */
class LeaseLapseTest extends ScriptedClusterTestBase {
  LeaseLapseTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          stateVersion: 2,
          migrations: { 2: () => console.log("migration") },
          methods: { ping: () => console.log("ping") },
        });
        """);
  }

  @ParameterizedTest
  @CsvSource({"loadActivation, 0", "migrateState, 1"})
  void runsNoTurnUntilLeaseIsRenewed(String slowMethod, int expectedTurnCount) {
    ObjectLog log = ObjectLog.createEmpty("box/1");
    log.getScript().setStateJson("{}".getBytes(UTF_8), 1);
    cluster.sendRequest(
        0,
        new ShardRequest.ImportObjects(
            List.of(
                new ShardRequest.ImportedObject(
                    "box/1", ObjectFlags.EXISTS, 0, 0, log.encodeChanges()))));
    CompletableFuture<?> fault =
        injectFault(slowMethod, () -> getExecutorThread().stallTask(2 * Scheduler.SECOND));
    CompletableFuture<ObjectReply> reply = submitCall("box/1", "ping", "{}");

    // This returns at the end of the stalled task, before any further renewal.
    cluster.waitFor(fault);
    assertThat(cluster.getScriptLog()).hasSize(expectedTurnCount);

    assertThat(awaitOutcome(reply)).isEqualTo("null");
    assertThat(cluster.getScriptLog())
        .map(entry -> entry.message())
        .containsExactly("migration", "ping");
  }
}
