package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.gateway.forwarding.SessionRegistry;
import dev.leasehold.protocol.object.DeadLetterContent;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Session hooks that suspend or fail. Each logs its start, and its end with the session count. */
class SessionHookOrderTest extends SessionTestBase {
  SessionHookOrderTest() {
    super(
        """
        import { defineObject, refuse } from "leasehold";
        async function runHook(ctx, sign) {
          const sessionCount = ctx.sessions.length;
          ctx.state.log += `(${sign}`;
          await ctx.sleep(ctx.state.delayMs);
          ctx.state.log += `${sessionCount})`;
        }
        export default defineObject({
          init: () => ({ log: "", delayMs: 0, isBanned: false }),
          onConnect: (ctx) => (ctx.state.isBanned ? refuse("banned") : runHook(ctx, "+")),
          onDisconnect: (ctx) => runHook(ctx, "-"),
          methods: {
            configure: (ctx, options) => void Object.assign(ctx.state, options),
            startTimer: (ctx, delayMs) => ctx.setTimer("mark", delayMs, "logTimer"),
            logTimer: (ctx) => void (ctx.state.log += "t"),
          },
          queries: { getLog: (ctx) => ctx.state.log },
        });
        """);
  }

  @Test
  void startsOnDisconnectAfterSuspendedOnConnectAcrossFailover() {
    callMethod("box/ann", "configure", "{'delayMs':25000}");
    callMethod("box/ann", "startTimer", "12000");
    attach("worker-0", "box/ann", "key").close();
    callMethod("box/ann", "configure", "{'delayMs':0}");
    cluster.runFor(Duration.ofSeconds(14));
    assertThat(getLog()).isEqualTo("'(+t'");
    cluster.killNode("worker-0");
    cluster.startNode("worker-0");
    cluster.runFor(Duration.ofSeconds(14));
    assertThat(getLog()).isEqualTo("'(+t1)(-0)'");
  }

  @Test
  void attachesReturningClientAfterOnDisconnectHasEnded() {
    attach("worker-0", "box/ann", "key").close();
    callMethod("box/ann", "configure", "{'delayMs':5000}");
    cluster.runFor(Duration.ofSeconds(11));
    assertThat(getLog()).isEqualTo("'(+1)(-'");
    attach("worker-0", "box/ann", "key");
    assertThat(getLog()).isEqualTo("'(+1)(-0)(+'");
    attach("worker-0", "box/ann", "tablet");
    cluster.runFor(Duration.ofSeconds(6));
    assertThat(getLog()).isEqualTo("'(+1)(-0)(+1)(+2)'");
  }

  @Test
  void countsSessionWhoseOnConnectFailedAndRefusesLateRetry() {
    callMethod("box/ann", "configure", "{'isBanned':true}");
    SessionRegistry.Attachment phone = attach("worker-0", "box/ann", "phone");
    callMethod("box/ann", "configure", "{'isBanned':false}");
    attach("worker-0", "box/ann", "tablet").close();
    phone.close();
    cluster.runFor(Duration.ofSeconds(12));

    DeadLetterContent letter = listDeadLetters().getFirst();
    assertThat(retryDeadLetter("box/ann", letter)).contains("has ended");
    assertThat(getLog()).isEqualTo("'(+2)(-1)(-0)'");
  }

  private String getLog() {
    return callMethod("box/ann", "getLog", "{}");
  }
}
