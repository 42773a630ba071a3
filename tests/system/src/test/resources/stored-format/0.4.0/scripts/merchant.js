import { defineObject, refuse } from "leasehold";

// Each method is suspended at its call of a numbered gate. The prefix of its name says what 0.4.0 has done before that:
// "plain" nothing, "undo" an undone or repeated turn, "withhold" also a withheld change.
export default defineObject({
  init: () => ({ gold: 100, isBusy: false, items: ["sword"] }),
  methods: {
    async plainTry(ctx) {
      ctx.state.gold -= 30;
      try {
        await ctx.call("gate/19", "fail", {});
      } catch (error) {
        ctx.state.gold += 30;
        throw error;
      }
    },
    async plainCatch(ctx) {
      ctx.state.gold -= 30;
      try {
        await ctx.call("gate/open", "fail", {});
      } catch (error) {
        await ctx.call("gate/20", "echo", {});
        ctx.state.gold += 30;
        throw error;
      }
    },
    async plainFinally(ctx) {
      ctx.state.isBusy = true;
      try {
        await ctx.call("gate/open", "echo", {});
        return (ctx.state.gold += 5);
      } finally {
        await ctx.call("gate/21", "echo", {});
        ctx.state.isBusy = false;
      }
    },
    plainCallbacks(ctx) {
      ctx.state.gold -= 30;
      ctx.state.isBusy = true;
      return ctx
        .call("gate/open", "fail", {})
        .catch(async (error) => {
          await ctx.call("gate/22", "echo", {});
          ctx.state.gold += 30;
          throw error;
        })
        .finally(() => (ctx.state.isBusy = false));
    },
    async plainThenRefuse(ctx) {
      await ctx.call("gate/23", "echo", {});
      ctx.state.gold += 5;
      refuse("too_late");
    },
    async undoBeforeFinallyCallback(ctx) {
      ctx.state.isBusy = true;
      await ctx
        .call("gate/open", "echo", {})
        .then(() => {
          ctx.state.gold += 5;
          refuse("sold_out");
        })
        .finally(async () => {
          await ctx.call("gate/19", "echo", {});
          ctx.state.isBusy = false;
        });
    },
    async undoBeforeIteratorReturn(ctx) {
      async function* listOffers() {
        ctx.state.isBusy = true;
        try {
          for (;;) yield await ctx.call("gate/open", "echo", 5);
        } finally {
          await ctx.call("gate/20", "echo", {});
          ctx.state.isBusy = false;
        }
      }
      for await (const amount of listOffers()) {
        ctx.state.gold += amount;
        refuse("sold_out");
      }
    },
    async undoUnhandledError(ctx) {
      try {
        try {
          await ctx.call("gate/open", "echo", {});
          ctx.state.gold += 5;
          throw new Error("no quest");
        } finally {
          await ctx.call("gate/21", "echo", {});
        }
      } catch (error) {
        if (error.message === "no quest") throw error;
      }
    },
    async undoAfterReply(ctx) {
      void ctx.call("gate/22", "echo", {}).then(() => ctx.state.items.push("shield"));
      await ctx.call("gate/open", "echo", {});
      void ctx.call("gate/open", "echo", {}).then(() => {
        ctx.state.gold += 5;
        refuse("sold_out");
      });
      return "replied";
    },
    async withholdRefund(ctx) {
      try {
        await ctx.call("gate/open", "echo", {});
        ctx.state.gold -= 30;
        refuse("sold_out");
      } catch (error) {
        ctx.state.gold += 30;
        await ctx.call("gate/23", "echo", {});
        throw error;
      }
    },
    async withholdLaterRefund(ctx) {
      try {
        ctx.state.gold -= 30;
        refuse("sold_out");
      } catch (error) {
        await ctx.call("gate/19", "echo", {});
        ctx.state.gold += 30;
        throw error;
      }
    },
    async withholdMint(ctx) {
      ctx.balances.mint("silver", 50);
      await ctx.call("gate/open", "echo", {});
      try {
        ctx.balances.burn("silver", 30);
        refuse("sold_out");
      } catch (error) {
        ctx.balances.mint("silver", 30);
        await ctx.call("gate/20", "echo", {});
        throw error;
      }
    },
    async withholdPush(ctx) {
      try {
        ctx.state.items.pop();
        refuse("sold_out");
      } catch (error) {
        ctx.state.items.push("sword");
        await ctx.call("gate/21", "echo", {});
        throw error;
      }
    },
    async withholdMessage(ctx) {
      try {
        ctx.state.gold -= 30;
        refuse("sold_out");
      } finally {
        ctx.send(ctx.id, "credit", { amount: 30 });
        await ctx.call("gate/22", "echo", {});
      }
    },
    async withholdCall(ctx) {
      let isDelivered = false;
      ctx.state.gold -= 30;
      try {
        await ctx.call("gate/open", "echo", {});
        isDelivered = true;
        ctx.state.gold += 5;
        refuse("sold_out");
      } finally {
        await Promise.all([ctx.call("gate/23", "echo", {}), isDelivered || ctx.call(ctx.id, "credit", { amount: 30 })]);
      }
    },
    credit: (ctx, /** @type {{amount: number}} */ { amount }) => (ctx.state.gold += amount),
  },
});
