package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.object.DeadLetterContent;
import dev.leasehold.protocol.object.ObjectReply;
import dev.leasehold.protocol.object.ObjectRequest;
import dev.leasehold.protocol.shard.GatewayMessage;
import dev.leasehold.protocol.shard.RuntimeRecord;
import dev.leasehold.protocol.shard.ShardRequest;
import dev.leasehold.protocol.shard.ShardResponse;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A dead letter's retry that is suspended during {@code export --omit-open-work}. */
class OmittedRetryTest extends ScriptedClusterTestBase {
  OmittedRetryTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({ isBroken: true }),
          methods: {
            start: (ctx) => void ctx.send(ctx.id, "reward"),
            repair: (ctx) => void (ctx.state.isBroken = false),
            async reward(ctx) {
              if (ctx.state.isBroken) throw new Error("defect");
              ctx.balances.mint("gold", 50);
              await ctx.sleep(600_000);
            },
          },
        });
        """);
  }

  @Test
  void exportedReplyRecordsThatTheRetryHasSavedATurn() {
    callMethod("box/1", "start", "{}");
    cluster.waitUntilIdle();
    var letters =
        (ShardResponse.DeadLetterPage)
            cluster.sendRequest(0, new ShardRequest.ListDeadLetters("", 0, 1));
    var letter = DeadLetterContent.CODEC.decode(letters.deadLetters().getFirst().payload());
    assertThat(letter.mayRepeatSavedTurns(letter.failure())).isFalse();
    callMethod("box/1", "repair", "{}");
    var retry =
        cluster.submitRequest(
            "box/1", GatewayMessage.CallMode.CREATE, new ObjectRequest.RetryDeadLetter(letter));
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(retry).isNotDone();

    cluster.sendRequest(0, new ShardRequest.HoldChannels(1));
    cluster.sendRequest(0, new ShardRequest.CaptureCut(1));
    cluster.sendRequest(0, new ShardRequest.ResumeChannels(1));
    var page =
        (ShardResponse.RuntimeRecordPage)
            cluster.sendRequest(0, new ShardRequest.ReadCutRuntimeRecords(1, new byte[0]));

    assertThat(page.records())
        .filteredOn(RuntimeRecord.UsedCallId.class::isInstance)
        .map(record -> ObjectReply.CODEC.decode(((RuntimeRecord.UsedCallId) record).reply()))
        .filteredOn(ObjectReply.Failure.class::isInstance)
        .map(reply -> letter.mayRepeatSavedTurns((ObjectReply.Failure) reply))
        .containsExactly(true);
  }
}
