import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ tickCount: 0 }),
  tickIntervalMs: 500,
  tick(ctx) {
    ctx.state.tickCount += 1;
  },
  methods: { start() {} },
});
