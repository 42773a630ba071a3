package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Only the net change of a turn's timers counts toward their limit. */
class TimerLimitTest extends ScriptedClusterTestBase {
  TimerLimitTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          methods: {
            fire() {},
            change(ctx, actions) {
              for (const [name, length] of actions) {
                if (length === undefined) ctx.cancelTimer(name);
                else ctx.setTimer(name, 3_600_000, "fire", "a".repeat(length));
              }
            },
          },
        });
        """);
  }

  @Test
  void replacesAndCancelsTimersAtTheLimit() {
    for (int index = 0; index < 33; index++) {
      assertThat(changeTimers("['t" + index + "',1000000]")).isEqualTo("null");
    }
    assertThat(changeTimers("['new',1000000]")).contains("would exceed the limit");
    assertThat(changeTimers("['t0'],['t0'],['a',1000000],['b',1000000]"))
        .contains("would exceed the limit");

    assertThat(changeTimers("['t0',1000000],['t0',1000000]")).isEqualTo("null");
    assertThat(changeTimers("['new',1000000],['new']")).isEqualTo("null");
    assertThat(changeTimers("['new',1000000],['t1']")).isEqualTo("null");
  }

  private String changeTimers(String actions) {
    return callMethod("box/a", "change", "[" + actions + "]");
  }
}
