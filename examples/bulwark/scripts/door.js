// One side of a door. The side with the lower ID is the primary: it orders all changes and mirrors
// them to its twin, so the sides agree even when one is opened while the other is being closed.
import { defineObject } from "leasehold";

const AUTO_CLOSE_DELAY_MS = 30_000;

export default defineObject({
  autoCreate: false,

  /** @param ctx @param {{twin: string}} args */
  init: (ctx, { twin }) => ({ twin, isOpen: false }),

  methods: {
    /** @param ctx @param {{isOpen: boolean}} args */
    async setOpen(ctx, { isOpen }) {
      const { twin } = ctx.state;
      if (twin < ctx.id) {
        await ctx.call(twin, "setOpen", { isOpen });
        return;
      }
      ctx.state.isOpen = isOpen;
      if (isOpen) ctx.setTimer("close", AUTO_CLOSE_DELAY_MS, "setOpen", { isOpen: false });
      else ctx.cancelTimer("close");
      await ctx.call(twin, "mirror", { isOpen });
    },

    /** @param ctx @param {{isOpen: boolean}} args */
    mirror(ctx, { isOpen }) {
      ctx.state.isOpen = isOpen;
    },
  },

  views: {
    isOpen: (ctx) => ctx.state.isOpen,
  },

  playerAccess: { isOpen: "any" },
});
