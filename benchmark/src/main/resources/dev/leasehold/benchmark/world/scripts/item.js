// Anything that can be carried. The runtime, not this state, records who holds it.
import { defineObject } from "leasehold";

export default defineObject({
  autoCreate: false,

  /** @param ctx @param {{description?: string}} args */
  init: (ctx, { description = "" }) => ({ description }),

  canReceive: () => false,

  queries: {
    describe: (ctx) => ({ description: ctx.state.description, holder: ctx.holder }),
  },

  playerAccess: { describe: "any" },
});
