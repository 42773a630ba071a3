package dev.leasehold.testkit.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage.CallMode;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The executor, and not only the shard, keeps a player from creating other objects. */
class PlayerCreationTest extends ScriptedClusterTestBase {
  PlayerCreationTest() {
    super(
        """
        import { defineObject, refuse } from "leasehold";
        export default defineObject({
          init: (ctx) => (ctx.caller === "service" ? refuse("not_now") : {}),
          playerAccess: { loot: "any" },
          methods: { loot: () => 100 },
        });
        """);
  }

  @Test
  void refusesCreationByPlayerWhileAnotherInputIsQueued() {
    var queuedCall = submitCall("box/chest", "loot", "{}");
    var playerCall = submitPlayerCall("box/chest", CallMode.WRITE);

    assertThat(awaitOutcome(queuedCall)).contains("not_now");
    assertThat(awaitOutcome(playerCall)).contains("box/chest does not exist");
    assertThat(awaitOutcome(submitPlayerCall("box/ann", CallMode.CREATE))).isEqualTo("100");
  }

  private CompletableFuture<ObjectReply> submitPlayerCall(String objectId, CallMode mode) {
    return cluster.submitRequest(
        objectId, mode, new ObjectRequest.Invoke("loot", "{}".getBytes(UTF_8), "box/ann", true));
  }
}
