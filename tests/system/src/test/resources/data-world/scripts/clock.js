import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ lastTick: 0 }),
  tickIntervalMs: 200,
  tick(ctx) {
    ctx.state.lastTick = ctx.tickNumber;
  },
});
