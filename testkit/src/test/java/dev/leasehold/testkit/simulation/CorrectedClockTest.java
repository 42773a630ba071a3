package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.CallIds;
import dev.leasehold.protocol.shard.CallKey;
import java.time.Duration;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class CorrectedClockTest extends ScriptedClusterTestBase {
  CorrectedClockTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({ methods: { echo: (ctx, args) => args } });
        """);
  }

  @Test
  void acceptsNewCallIdAfterClocksWereADayAhead() {
    cluster.storeNames.forEach(
        name -> cluster.getProcess(name).setClockOffsetMillis(Duration.ofDays(1).toMillis()));
    callWithIdOf(VirtualClock.START_TIME_MILLIS + Duration.ofDays(1).toMillis());
    cluster.runFor(Duration.ofSeconds(30));
    cluster.storeNames.forEach(name -> cluster.getProcess(name).setClockOffsetMillis(0));
    cluster.runFor(Duration.ofSeconds(30));

    assertThat(callWithIdOf(VirtualClock.START_TIME_MILLIS + 60_000)).isEqualTo("1");
  }

  private String callWithIdOf(long timeMillis) {
    CallKey key = new CallKey("service", CallIds.createUuidV7(timeMillis, new SplittableRandom(1)));
    return awaitOutcome(cluster.submitCall("box/a", "echo", "1", key));
  }
}
