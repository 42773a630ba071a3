// The object of the counter benchmark: a counter beside 1 KiB of other state.
import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ counter: 0, payload: "" }),

  tick({ state }) {
    state.counter += 1;
  },

  methods: {
    initialize(ctx, { payload, isTicking }) {
      ctx.state.payload = payload;
      if (!isTicking) ctx.stopTicks();
    },

    stopTicks(ctx) {
      ctx.stopTicks();
      return { counter: ctx.state.counter, tickNumber: ctx.tickNumber };
    },

    increment: (ctx) => (ctx.state.counter += 1),

    async callChain(ctx, { remainingIds }) {
      ctx.state.counter += 1;
      if (remainingIds.length === 0) return 1;
      const [nextId, ...rest] = remainingIds;
      return 1 + (await ctx.call(nextId, "callChain", { remainingIds: rest }));
    },
  },

  queries: {
    getCounter: (ctx) => ctx.state.counter,
  },
});
