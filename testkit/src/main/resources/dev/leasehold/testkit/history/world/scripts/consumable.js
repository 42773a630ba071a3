import { defineObject, refuse } from "leasehold";

export default defineObject({
  autoCreate: false,
  init(ctx, { token, isRefused }) {
    if (isRefused) refuse("bad_recipe");
    if (token) ctx.send(ctx.holder, "confirmCreation", { token });
    return { useCount: 0 };
  },
  methods: {
    use: (ctx) => ++ctx.state.useCount,
    async destroySelf(ctx) {
      await ctx.destroy();
    },
  },
  queries: {
    getHolder: (ctx) => ctx.holder,
    describe: (ctx) => ({ holder: ctx.holder, version: ctx.version, useCount: ctx.state.useCount }),
  },
});
