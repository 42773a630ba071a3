import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ callCount: 0 }),
  methods: {
    work(ctx) {
      let length = 0;
      for (let index = 0; index < 2500; index++) length += JSON.stringify([index]).length;
      ctx.state.callCount += 1;
      return length;
    },
    emitNoise: (ctx) => ctx.emit("noise", "x".repeat(50_000)),
  },
  queries: {
    getCallCount: (ctx) => ctx.state.callCount,
    getLargeResult: () => "x".repeat(100_000),
  },
});
