package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.shard.CallKey;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** A call whose ID expires while its handler runs. */
class LateReplyTest extends ScriptedClusterTestBase {
  private static final CallKey CALL_KEY =
      new CallKey(
          "service",
          "%08x-%04x-7000-8000-000000000000"
              .formatted(
                  VirtualClock.START_TIME_MILLIS >> 16, VirtualClock.START_TIME_MILLIS & 0xFFFF));

  private final VirtualClock clock = new VirtualClock(cluster);

  LateReplyTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          init: () => ({ count: 0 }),
          methods: { runJob: (ctx) => ctx.sleep(15 * 60_000).then(() => ++ctx.state.count) },
        });
        """);
  }

  @Test
  void keepsReplyForTenMinutesAfterTheHandlerHasEnded() {
    assertThat(sendAttempt()).contains("no reply within the timeout");
    skipMinutes(14);
    skipMinutes(1);
    assertThat(sendAttempt()).isEqualTo("1");
    skipMinutes(8);
    assertThat(sendAttempt()).isEqualTo("1");
    skipMinutes(12);
    assertThat(sendAttempt()).contains("more than 10 minutes old");
  }

  private String sendAttempt() {
    return awaitOutcome(cluster.submitCall("box/a", "runJob", "{}", CALL_KEY));
  }

  private void skipMinutes(int minutes) {
    clock.skipTime(Duration.ofMinutes(minutes).toMillis());
    cluster.runFor(Duration.ofSeconds(6));
  }
}
