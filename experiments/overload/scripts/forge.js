import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ callCount: 0 }),
  methods: {
    work(ctx, { count = 2500 }) {
      let length = 0;
      for (let index = 0; index < count; index++) length += JSON.stringify([index]).length;
      ctx.state.callCount += 1;
      return length;
    },
    emitNoise: (ctx) => ctx.emit("noise", "x".repeat(50_000)),
  },
  queries: {
    getCallCount: (ctx) => ctx.state.callCount,
    getLargeResult: (_ctx, { length = 100_000 }) => "x".repeat(length),
  },
});
