package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The cut of an export has no work that the export would omit. */
class SettledCutTest extends ScriptedClusterTestBase {
  SettledCutTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({}),
          methods: {
            sendMessage: (ctx) => ctx.send("box/receiver", "receiveMessage"),
            receiveMessage() {},
            suspendHandler: (ctx) => ctx.sleep(2000),
          },
        });
        """);
  }

  @Test
  void refusesCutWithUnconsumedMessageWithinShard() {
    cluster.sendRequest(0, new ShardRequest.ReserveIds(List.of("box/receiver"), true));
    callMethod("box/1", "sendMessage", "{}");
    assertThat(captureSettledCut()).isInstanceOf(ShardResponse.Failure.class);

    cluster.sendRequest(0, new ShardRequest.ReserveIds(List.of("box/receiver"), false));
    cluster.waitUntilIdle();
    assertThat(captureSettledCut()).isInstanceOf(ShardResponse.Done.class);
  }

  @Test
  void refusesCutWithSleepingHandler() {
    var reply = submitCall("box/1", "suspendHandler", "{}");
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(captureSettledCut()).isInstanceOf(ShardResponse.Failure.class);

    awaitOutcome(reply);
    assertThat(captureSettledCut()).isInstanceOf(ShardResponse.Done.class);
  }

  private ShardResponse captureSettledCut() {
    long cutId = cluster.random.nextLong();
    cluster.sendRequest(0, new ShardRequest.HoldChannels(cutId));
    ShardResponse response = cluster.sendRequest(0, new ShardRequest.CaptureCut(cutId, true));
    cluster.sendRequest(0, new ShardRequest.ReleaseCut(cutId));
    return response;
  }
}
