package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Operations that need no other object cannot extend a turn without limit. */
class LongTurnTest extends ScriptedClusterTestBase {
  LongTurnTest() {
    super(
        """
        import { defineObject, refuse } from "leasehold";
        const COUNT = 1500;
        function countStep({ state, version }) {
          state.stepCounts[version] = (state.stepCounts[version] ?? 0) + 1;
          return ++state.totalCount;
        }
        async function retryOperation(ctx, startOperation) {
          while (countStep(ctx) < COUNT) await startOperation().catch(() => {});
        }
        const startExchanges = (ctx) =>
          Array.from({ length: COUNT }, () => ctx.exchange(() => ({ commit: () => countStep(ctx) })));
        function exchangeRecursively(ctx) {
          ctx.exchange(() => ({ commit: () => void (countStep(ctx) < COUNT && exchangeRecursively(ctx)) }));
        }
        export default defineObject({
          init: (ctx) => (ctx.balances.mint("gold", 1), { stepCounts: {}, totalCount: 0 }),
          methods: {
            retryPayment(ctx) {
              const transfers = [{ currency: "gold", amount: 2, from: ctx.id, to: "box/b" }];
              return retryOperation(ctx, () => ctx.exchange(() => ({ transfers })));
            },
            retryDestruction: (ctx) => retryOperation(ctx, () => ctx.destroy()),
            exchangeConcurrently: (ctx) => Promise.all(startExchanges(ctx)),
            exchangeRecursively,
            async failDuringExchanges(ctx) {
              await Promise.race([ctx.sleep(0), Promise.allSettled(startExchanges(ctx))]);
              refuse(`${ctx.state.totalCount}`);
            },
          },
          queries: {
            getTotalCount: (ctx) => ctx.state.totalCount,
            getMaxStepCount: (ctx) => Math.max(...Object.values(ctx.state.stepCounts)),
          },
        });
        """);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"retryPayment", "retryDestruction", "exchangeConcurrently", "exchangeRecursively"})
  void continuesInLaterTurns(String method) {
    callMethod("box/a", method, "{}");
    cluster.waitUntilIdle();

    assertThat(callMethod("box/a", "getTotalCount", "{}")).isEqualTo("1500");
    assertThat(Integer.parseInt(callMethod("box/a", "getMaxStepCount", "{}"))).isLessThan(300);
  }

  @Test
  void failedHandlerAbortsItsPostponedExchanges() {
    String failure = callMethod("box/a", "failDuringExchanges", "{}");
    cluster.waitUntilIdle();

    String commitCount = callMethod("box/a", "getTotalCount", "{}");
    assertThat(commitCount).isNotEqualTo("1500");
    assertThat(failure).contains(commitCount);
  }
}
