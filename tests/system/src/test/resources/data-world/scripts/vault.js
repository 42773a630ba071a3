import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ startedCount: 0, finishedCount: 0, isStopped: false }),
  methods: {
    async provision(ctx, { item }) {
      ctx.balances.mint("gems", 1);
      await ctx.create(item, {}, { holder: ctx.id });
    },
    /** Trades `item` back and forth until `stop`, so that a trade is nearly always open. */
    async trade(ctx, { item, peer }) {
      if (ctx.state.isStopped) return;
      ctx.state.startedCount += 1;
      const [from, to] = ctx.inventory.has(item) ? [ctx.id, peer] : [peer, ctx.id];
      await ctx.exchange(() => ({
        moves: [{ item, from, to }],
        transfers: [{ currency: "gems", amount: 1, from, to }],
      }));
      ctx.state.finishedCount += 1;
      ctx.send(ctx.id, "trade", { item, peer });
    },
    destroy: (ctx) => ctx.destroy(),
    announce: (ctx) => ctx.emit("announced", {}),
    stop(ctx) {
      ctx.state.isStopped = true;
    },
  },
});
