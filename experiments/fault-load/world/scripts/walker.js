// Ticks often and sends numbered messages, so that the shards have the load of a busy cluster.
import { defineObject } from "leasehold";

const reportViolation = (ctx, text) => (ctx.state.violation ??= text);

export default defineObject({
  tickIntervalMs: 200,
  init: () => ({ peer: null, tickCount: 0, sentCount: 0, receivedCount: 0, createdMs: Date.now(), lastTickMs: 0, violation: null }),
  tick(ctx) {
    if (ctx.tickNumber !== ++ctx.state.tickCount) reportViolation(ctx, `C9: tick ${ctx.tickNumber} ran as tick ${ctx.state.tickCount}`);
    if (ctx.state.tickCount > (Date.now() - ctx.state.createdMs) / 200 + 2) reportViolation(ctx, `C18: tick ${ctx.tickNumber} ran early`);
    ctx.state.lastTickMs = Date.now();
    if (ctx.state.peer) ctx.send(ctx.state.peer, "receive", { number: ++ctx.state.sentCount });
  },
  methods: {
    setPeer: (ctx, { peer }) => void (ctx.state.peer = peer),
    receive(ctx, { number }) {
      if (number !== ++ctx.state.receivedCount) reportViolation(ctx, `C15: message ${number} arrived as message ${ctx.state.receivedCount}`);
    },
  },
  queries: { getState: (ctx) => ctx.state },
});
