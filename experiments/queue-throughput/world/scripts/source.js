import { defineObject } from "leasehold";

export default defineObject({
  methods: {
    post(ctx, /** @type {number} */ count) {
      ctx.state.count ??= 0;
      for (let index = 0; index < count; index++) ctx.publish("news", [ctx.state.count++, "x".repeat(150)]);
    },
    ask: (ctx, /** @type {number} */ value) => ctx.callService("echo", "reply", value),
  },
});
