// Holds items and gold, and initiates trades as the seller, the buyer or a third party.
import { defineObject } from "leasehold";

export default defineObject({
  init: () => /** @type {Record<string, any[]>} */ ({ committed: [], given: [], received: [] }),
  methods: {
    async createHoldings(ctx, { items, gold }) {
      ctx.balances.mint("gold", gold);
      for (const item of items) await ctx.create(item, {}, { holder: ctx.id });
    },
    async trade(ctx, { token, item, seller, buyer, price }) {
      const { moves } = await ctx.exchange(() => ({
        moves: [{ item, from: seller, to: buyer, data: token }],
        transfers: [{ currency: "gold", amount: price, from: buyer, to: seller }],
        commit: () => ctx.state.committed.push(token),
      }));
      return { moveCount: moves[0].moveCount };
    },
  },
  onGiven(ctx, leg) {
    if (leg.data) ctx.state.given.push(leg.data);
  },
  onReceived(ctx, leg) {
    if (leg.data) ctx.state.received.push(leg.data);
  },
});
