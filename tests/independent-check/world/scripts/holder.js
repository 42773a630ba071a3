// Creates, moves and lists parts.
import { defineObject } from "leasehold";

export default defineObject({
  methods: {
    async createParts(ctx, { parts }) {
      for (const part of parts) await ctx.create(part, {}, { holder: ctx.id });
    },
    async createThenSend(ctx, { part, holder }) {
      const creation = ctx.create(part, { creator: ctx.id }, { holder });
      ctx.send(part, "record", { index: 0 });
      const call = ctx.call(part, "record", { index: 1 });
      ctx.send(part, "record", { index: 2 });
      await Promise.all([creation, call]);
    },
    moveParts: (ctx, { moves }) => ctx.exchange(() => ({ moves })),
  },
  queries: { listParts: (ctx, { cursor, limit }) => ctx.inventory.listPage({ cursor, limit }) },
});
