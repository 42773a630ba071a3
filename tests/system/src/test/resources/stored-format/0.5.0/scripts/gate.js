import { defineObject } from "leasehold";

// An interrupted import has reserved the IDs of the gates, so every message to one is undelivered.
export default defineObject({
  init: () => ({ received: [] }),
  methods: {
    receive: (ctx, /** @type {string} */ text) => ctx.state.received.push(text),
  },
});
