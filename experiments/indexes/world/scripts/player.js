import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ mail: [], count: 0 }),
  methods: {
    receiveMail(ctx, { number }) {
      ctx.state.mail.push(number);
    },
    act: (ctx) => ++ctx.state.count,
  },
  queries: {
    read: (ctx) => ctx.state,
    findOrcs: (ctx, options) => ctx.find("orc", "byZoneAndHp", options),
  },
});
