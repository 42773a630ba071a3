package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InventoryPagingTest extends ScriptedClusterTestBase {
  InventoryPagingTest() {
    super(
        """
        import { defineObject } from "leasehold";
        export default defineObject({
          methods: {
            isOpen: (ctx) => ctx.state.isOpen === true,
            open: (ctx) => (ctx.state.isOpen = true),
            async listAcrossReturn(ctx) {
              for (const key of "abcd") await ctx.create(`box/${key}`, {}, { holder: ctx.id });
              await ctx.create("box/other", {});
              const item = ctx.inventory.list({ limit: 2 }).at(-1);
              await ctx.exchange(() => ({ moves: [{ item, from: ctx.id, to: "box/other" }] }));
              await ctx.exchange(() => ({ moves: [{ item, from: "box/other", to: ctx.id }] }));
              console.log("returned");
              while (!(await ctx.call("box/other", "isOpen")));
              return [ctx.inventory.list({ after: item }), ctx.inventory.list({ after: item })];
            },
          },
        });
        """);
  }

  @Test
  void handlerContinuesAfterAReturnedItemOnAnotherWorker() {
    var listing = submitCall("box/holder", "listAcrossReturn", "{}");
    cluster.runUntil("the item has returned", () -> !cluster.getScriptLog().isEmpty());
    cluster.startNode("worker-1");
    cluster.waitFor(cluster.drainWorker("worker-0"));
    callMethod("box/other", "open", "{}");

    assertThat(awaitOutcome(listing)).isEqualTo("[['box/c','box/d','box/b'],[]]");
  }
}
