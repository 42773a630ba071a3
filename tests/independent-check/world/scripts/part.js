// An item that a message can also create. It then has no creator and no holder.
import { defineObject } from "leasehold";

export default defineObject({
  init: (_ctx, { creator = null }) => ({ creator, messages: /** @type {unknown[]} */ ([]) }),
  methods: {
    record: (ctx, { index }) => ctx.state.messages.push({ index, holder: ctx.holder }),
    destroy: (ctx) => ctx.destroy(),
  },
});
