import { defineObject, refuse } from "leasehold";

// Each method is suspended at its call of a numbered gate.
export default defineObject({
  init: () => ({ gold: 100, isBusy: false }),
  methods: {
    async rerunFirstTurn(ctx) {
      ctx.state.isBusy = true;
      try {
        ctx.state.gold += 5;
        refuse("sold_out");
      } finally {
        await ctx.call("gate/13", "echo", {});
        ctx.state.isBusy = false;
      }
    },
    async rerunWithRandomValues(ctx) {
      await ctx.call("gate/open", "echo", {});
      const text = `${Math.random()} ${crypto.randomUUID()} ${Date.now()}`;
      ctx.state.text = text;
      try {
        ctx.state.gold += 5;
        refuse("sold_out");
      } catch {
        await ctx.call("gate/14", "echo", {});
      }
      const isSame = ctx.state.text === text;
      delete ctx.state.text;
      return isSame;
    },
    async rerunWithRefund(ctx) {
      try {
        ctx.state.gold -= 30;
        refuse("sold_out");
      } catch (error) {
        ctx.state.gold += 30;
        await ctx.call("gate/15", "echo", {});
        throw error;
      }
    },
    async assignState(ctx) {
      try {
        ctx.state = { gold: 95, isBusy: true };
        refuse("sold_out");
      } finally {
        await ctx.call("gate/16", "echo", {});
        ctx.state.isBusy = false;
      }
    },
    async recoverAfterFinally(ctx) {
      try {
        try {
          await ctx.call("gate/open", "echo", {});
          ctx.state.gold += 5;
          throw new Error("no quest");
        } finally {
          await ctx.call("gate/17", "echo", {});
        }
      } catch {
        return ctx.state.gold;
      }
    },
    async awaitInFilteredCleanup(ctx) {
      let isDelivered = false;
      ctx.state.gold -= 30;
      ctx.state.isBusy = true;
      try {
        await ctx.call("gate/open", "echo", {});
        isDelivered = true;
        ctx.state.gold += 5;
        refuse("sold_out");
      } finally {
        if (!isDelivered) ctx.state.gold += 10;
        await ctx.call("gate/open", "echo", {});
        if (!isDelivered) ctx.state.gold += 10;
        await ctx.call("gate/18", "echo", {});
        if (!isDelivered) ctx.state.gold += 10;
        ctx.state.isBusy = false;
      }
    },
  },
});
