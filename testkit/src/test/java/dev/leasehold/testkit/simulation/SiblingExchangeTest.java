package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** An exchange that begins in the turn in which another branch of its handler needs a rerun. */
class SiblingExchangeTest extends ScriptedClusterTestBase {
  SiblingExchangeTest() {
    super(
        """
        import { defineObject, refuse } from "leasehold";
        const pay = (ctx, amount) =>
          ctx.exchange(() => ({ transfers: [{ currency: "gold", amount, from: ctx.id, to: "box/shop" }] }));
        async function buyCrown(ctx) {
          try {
            await pay(ctx, 5000).catch(() => {});
            ctx.state.attemptCount++;
            refuse("too_expensive");
          } finally {
            await ctx.call("box/shop", "mint");
          }
        }
        export default defineObject({
          init: () => ({ attemptCount: 0 }),
          methods: {
            mint(ctx) { ctx.balances.mint("gold", 100); },
            buyBoth: (ctx) => Promise.all([
              pay(ctx, 5000).catch(() => pay(ctx, 10)).then(() => "paid", (error) => error.message),
              buyCrown(ctx).catch((error) => error.reason),
            ]),
          },
        });
        """);
  }

  @Test
  void exchangeWaitsForTheRerun() {
    callMethod("box/shop", "mint", "{}");
    callMethod("box/ann", "mint", "{}");
    assertThat(callMethod("box/ann", "buyBoth", "{}")).isEqualTo("['paid','too_expensive']");
  }
}
