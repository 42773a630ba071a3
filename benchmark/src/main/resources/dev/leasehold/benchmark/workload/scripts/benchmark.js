// The benchmark's own objects: the marker of the installed world, readers, and the links of a call chain.
import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ probeCount: 0, chainCount: 0 }),

  methods: {
    /** @param ctx @param {object} fields */
    update(ctx, fields) {
      Object.assign(ctx.state, fields);
    },

    isImported: (ctx) => ctx.state.isImported === true,

    /** Returns the length of the chain. @param ctx @param {{ids: string[]}} args */
    async callChain(ctx, { ids }) {
      ctx.state.chainCount += 1;
      return ids.length === 0 ? 1 : 1 + (await ctx.call(ids[0], "callChain", { ids: ids.slice(1) }));
    },
  },

  queries: {
    /** @param ctx @param {{ids: string[]}} args */
    readSnapshots: (ctx, { ids }) => Promise.all(ids.map((id) => ctx.call(id, "readSnapshot"))),
  },
});
