import { defineObject, refuse } from "leasehold";

// An interrupted import has reserved the IDs of the gates, so every message to one is undelivered.
export default defineObject({
  init: () => ({ received: [] }),
  methods: {
    echo: (_ctx, args) => args,
    fail: () => refuse("closed"),
    receive(ctx, /** @type {{text: string}} */ { text }) {
      ctx.state.received.push(text);
    },
  },
  queries: { read: (ctx) => ctx.state },
});
