package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Exchanges that name an object whose {@code ctx.create} their handler has not awaited. */
class ExchangeAfterCreationTest extends ScriptedClusterTestBase {
  ExchangeAfterCreationTest() {
    super(
        """
        import { defineObject } from "leasehold";
        const createTransfer = (ctx, currency, to) => ({ currency, amount: 1, from: ctx.id, to });
        const fillBag = (ctx, holder) =>
          Promise.all(
            [
              ctx.create("box/bag", {}, { holder }),
              ctx.exchange(() => ({ transfers: [createTransfer(ctx, "gold", "box/bag")] })),
              ctx.create("box/pouch", {}, { holder: "box/bag" }),
              ctx.create("box/gem", {}, { holder: "box/pouch" }),
            ].map((operation) => operation.then(() => "ok", (error) => error.reason)),
          );
        export default defineObject({
          init: () => ({ givenCount: 0 }),
          canReceive: (ctx) => ctx.id !== "box/full",
          onGiven: (ctx) => void ctx.state.givenCount++,
          methods: {
            mint: (ctx) => void ctx.balances.mint("gold", 10),
            fillBag,
            payAndSetTimer(ctx) {
              ctx.setTimer("poll", 1, "poll");
              const transfers = Array.from({ length: 99 }, (_, index) => {
                ctx.balances.mint(`coin${index}`, 1);
                return createTransfer(ctx, `coin${index}`, "box/shop");
              });
              return ctx.exchange(() => ({ transfers })).then(() => {});
            },
            async poll(ctx) {
              if (ctx.state.givenCount === 0) return ctx.setTimer("poll", 1, "poll");
              ctx.state.outcome = [ctx.state.givenCount < 98, ...(await fillBag(ctx, ctx.id))];
            },
          },
          queries: { getOutcome: (ctx) => ctx.state.outcome },
        });
        """);
  }

  @BeforeEach
  void createObjects() {
    for (String name : new String[] {"ann", "shop", "full"}) {
      callMethod("box/" + name, "mint", "{}");
    }
  }

  @Test
  void followsCreationThatAwaitsPendingHooks() {
    getExecutorThread().setTurnCostNanos(2 * Scheduler.MILLISECOND);
    callMethod("box/ann", "payAndSetTimer", "{}");
    cluster.runFor(Duration.ofSeconds(2));
    assertThat(callMethod("box/ann", "getOutcome", "{}")).isEqualTo("[true,'ok','ok','ok','ok']");
  }

  @Test
  void followsCreationThatAwaitsItsHolder() {
    assertThat(callMethod("box/ann", "fillBag", "'box/shop'")).isEqualTo("['ok','ok','ok','ok']");
  }

  @Test
  void failsAfterRefusedCreation() {
    assertThat(callMethod("box/ann", "fillBag", "'box/full'"))
        .isEqualTo("['rejected','no_such_object','no_such_object','no_such_object']");
  }
}
