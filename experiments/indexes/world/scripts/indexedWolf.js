import { defineObject } from "leasehold";

export default defineObject({
  init: (ctx) => ({ zone: ctx.id.length, hp: Math.floor(Math.random() * 1000) }),
  indexes: { byZoneAndHp: (state) => [state.zone, state.hp] },
  tickIntervalMs: 1000,
  tick(ctx) {
    ctx.state.hp = (ctx.state.hp + 37) % 1000;
  },
  methods: {
    hit: (ctx) => (ctx.state.hp = (ctx.state.hp + 41) % 1000),
    setTicking: (ctx, isTicking) => (isTicking ? ctx.startTicks() : ctx.stopTicks()),
  },
});
