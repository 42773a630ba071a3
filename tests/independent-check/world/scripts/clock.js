// Records the number and time of each tick. No client calls it during the faults.
import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ ticks: /** @type {number[][]} */ ([]) }),
  tickIntervalMs: 1000,
  tick(ctx) {
    ctx.state.ticks.push([ctx.tickNumber, Date.now()]);
  },
  methods: { start: () => null },
});
