// An item that holds other items, bags included.
import { defineObject } from "leasehold";

export default defineObject({
  autoCreate: false,

  /** @param ctx @param {{capacity: number}} args */
  init: (ctx, { capacity }) => ({ capacity }),

  canReceive: (ctx) => ctx.inventory.size < ctx.state.capacity,

  queries: {
    describe: (ctx) => ({
      description: `It has room for ${ctx.state.capacity} items.`,
      holder: ctx.holder,
      items: ctx.inventory.list({}),
    }),
  },

  playerAccess: { describe: "any" },
});
