import { defineObject } from "leasehold";

export default defineObject({
  autoCreate: false,
  init: () => ({}),
  methods: {
    async destroySelf(ctx) {
      await ctx.destroy();
    },
  },
  queries: { getHolder: (ctx) => ctx.holder },
});
