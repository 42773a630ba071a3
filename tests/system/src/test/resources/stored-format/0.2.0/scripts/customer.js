import { defineObject, refuse } from "leasehold";

export default defineObject({
  init: () => ({ count: 0, isBusy: false }),
  methods: {
    publish(ctx, /** @type {{topic: string}} */ { topic }) {
      // The padding moves the first entries from the queue to a segment object.
      for (const number of [1, 2, 3, 4]) ctx.publish(topic, { number, padding: "x".repeat(100_000) });
    },
    mint: (ctx) => ctx.balances.mint("gems", 7),

    // Each method below is suspended at its last await.
    async sleep(ctx, /** @type {{delayMs: number}} */ { delayMs }) {
      await ctx.sleep(1);
      ctx.state.count += 1;
      await ctx.sleep(delayMs);
      return (ctx.state.count += 1);
    },
    async keepResponse(ctx, /** @type {{service: string}} */ { service }) {
      const { gems } = await ctx.callService(service, "verify", {});
      await ctx.call("gate/9", "echo", {});
      return gems;
    },
    async awaitResponse(ctx, /** @type {{timeoutMs: number}} */ { timeoutMs }) {
      try {
        return await ctx.callService("unattended", "verify", {}, { timeoutMs });
      } catch (error) {
        return [error.code, error.reason];
      }
    },
    async awaitInFinally(ctx) {
      ctx.state.isBusy = true;
      try {
        await ctx.call("gate/open", "echo", {});
        ctx.state.count += 5;
        refuse("sold_out");
      } finally {
        await ctx.call("gate/10", "echo", {});
        ctx.state.isBusy = false;
      }
    },
    async awaitAfterFinally(ctx) {
      let addedCount = 0;
      async function addAndRefuse() {
        ctx.state.isBusy = true;
        try {
          await ctx.call("gate/open", "echo", {});
          ctx.state.count += addedCount = 5;
          refuse("sold_out");
        } finally {
          ctx.state.isBusy = false;
        }
      }
      const [outcome] = await Promise.allSettled([addAndRefuse(), ctx.call("gate/11", "echo", {})]);
      return [outcome.status, addedCount];
    },
    async failWithOpenCall(ctx) {
      void ctx.call("gate/12", "echo", {});
      ctx.state.isBusy = true;
      try {
        await ctx.call("gate/open", "echo", {});
        ctx.state.count += 5;
        refuse("sold_out");
      } finally {
        ctx.state.isBusy = false;
      }
    },
  },
});
