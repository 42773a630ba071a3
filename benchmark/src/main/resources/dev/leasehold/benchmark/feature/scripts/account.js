// The object of the transaction benchmark. Its points are plain state.
import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ points: 0 }),

  methods: {
    open() {},

    deposit: (ctx, { amount }) => (ctx.state.points += amount),

    async pay(ctx, { payees }) {
      const { result } = await ctx.exchange(() => ({
        calls: payees.map((/** @type {string} */ object) => ({ object, method: "deposit", args: { amount: 1 } })),
        commit(results) {
          ctx.state.points -= results.length;
          return results.length;
        },
      }));
      return result;
    },
  },

  queries: {
    getPoints: (ctx) => ctx.state.points,
  },
});
