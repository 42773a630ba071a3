// A container whose capacity is counted in state, not read from the inventory.
import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ count: 0, maxCount: 0 }),
  methods: {
    setCapacity(ctx, { maxCount }) {
      ctx.state.maxCount = maxCount;
    },
    async createParts(ctx, { parts }) {
      const creations = [];
      for (const part of parts) {
        const outcome = await ctx.create(part, {}, { holder: ctx.id }).then(
          () => "ok",
          (error) => error.reason ?? error.code,
        );
        creations.push({ parts: [part], outcome });
      }
      return creations;
    },
    moveParts: (ctx, { moves }) => ctx.exchange(() => ({ moves })),
  },
  canReceive: (ctx) => ctx.state.count < ctx.state.maxCount,
  onReceived(ctx) {
    ctx.state.count++;
  },
});
