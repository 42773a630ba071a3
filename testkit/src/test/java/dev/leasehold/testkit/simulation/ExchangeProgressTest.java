package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Exchanges and creations that nothing refuses must apply. */
class ExchangeProgressTest extends ScriptedClusterTestBase {
  ExchangeProgressTest() {
    super(
        """
        import { defineObject, refuse } from "leasehold";
        const sell = (ctx, buyer) =>
          ctx.exchange(() => ({
            moves: [{ item: ctx.inventory.list({ limit: 1 })[0] ?? refuse("sold_out"), from: ctx.id, to: buyer }],
            commit: () => ++ctx.state.saleCount,
          }));
        async function sellAll(ctx) {
          while (true) await sell(ctx, "box/buyer");
        }
        export default defineObject({
          init: (ctx, { quality = 0 }) => ({ quality, saleCount: 0 }),
          methods: {
            touch() {},
            createItems: (ctx, { holder, count }) =>
              Promise.all(Array.from({ length: count }, (_, index) => ctx.create(`${holder}-${index}`, {}, { holder }))),
            async createAndFail(ctx) {
              ctx.create("box/sword", { quality: 3 }, { holder: "box/buyer" });
              ctx.send("box/sword", "touch");
              await ctx.sleep(0);
              refuse("later_error");
            },
            async sellIntoBag(ctx) {
              for (let index = 0; index < 6; index++) sellAll(ctx).catch(() => {});
              return (await sell(ctx, "box/buyer-0")).result;
            },
            async requireOwnVersion(ctx) {
              ctx.state.quality++;
              await ctx.exchange(() => ({ requires: [{ item: ctx.id, holder: ctx.holder, version: ctx.version }] }));
            },
            async requireOutdatedVersion(ctx) {
              const { version } = ctx;
              ctx.state.quality++;
              await ctx.exchange(() => ({ requires: [{ item: ctx.id, holder: ctx.holder, version }] }));
            },
          },
          queries: { describe: (ctx) => [ctx.state.quality, ctx.holder] },
        });
        """);
    callMethod("box/buyer", "createItems", "{'holder':'box/buyer','count':1}");
  }

  @Test
  void laterErrorDoesNotAbortSavedCreation() {
    assertThat(callMethod("box/smith", "createAndFail", "{}")).contains("later_error");
    cluster.waitUntilIdle();

    assertThat(callMethod("box/sword", "describe", "{}")).isEqualTo("[3,'box/buyer']");
  }

  @Test
  void planThatOtherSalesKeepChangingIsDecided() {
    callMethod("box/shop", "createItems", "{'holder':'box/shop','count':150}");

    assertThat(callMethod("box/shop", "sellIntoBag", "{}")).as("sale number").matches("\\d\\d?");
    cluster.waitUntilIdle();
  }

  @Test
  void planMayRequireVersionThatItsOwnTurnHasCreated() {
    assertThat(callMethod("box/buyer-0", "requireOutdatedVersion", "{}")).contains("not as it was");
    assertThat(callMethod("box/buyer-0", "requireOwnVersion", "{}")).isEqualTo("null");
  }
}
