import { defineObject } from "leasehold";

const HAS_INDEX = true;

export default defineObject({
  init: () => ({ zone: 0, hp: 1, name: "" }),
  indexes: HAS_INDEX ? { byZoneAndHp: (state) => [state.zone, state.hp] } : {},
  methods: {
    hit(ctx) {
      ctx.state.hp = (ctx.state.hp + 37) % 1000;
      return ctx.state.hp;
    },
  },
  queries: { read: (ctx) => ctx.state },
});
