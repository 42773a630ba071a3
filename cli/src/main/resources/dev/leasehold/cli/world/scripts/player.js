import { defineObject } from "leasehold";
import { GOLD_PER_ORE } from "./lib/rules.js";

export default defineObject({
  // To add a field to existing players, raise stateVersion and add a migration:
  //   stateVersion: 2,
  //   migrations: { 2(state) { state.level = 1; } },
  init: () => ({ digCount: 0 }),

  methods: {
    async dig(ctx) {
      // The call happens exactly once, and this handler continues even if its worker crashes meanwhile.
      await ctx.call("mine/north", "extract");
      ctx.state.digCount += 1;
      // The runtime keeps currency and items, so a script error cannot duplicate them in a trade.
      ctx.balances.mint("gold", GOLD_PER_ORE);
      return { gold: ctx.balances.get("gold") };
    },

    async pay(ctx, /** @type {{to: string, amount: number}} */ { to, amount }) {
      // An exchange applies wholly or not at all. The runtime refuses a bad amount or an unknown receiver.
      await ctx.exchange(() => ({ transfers: [{ currency: "gold", amount, from: ctx.id, to }] }));
      return { gold: ctx.balances.get("gold") };
    },
  },

  queries: {
    getStatus: (ctx) => ({ digCount: ctx.state.digCount, gold: ctx.balances.get("gold") }),
  },

  // "self" allows a call only on the object that the player's token names.
  playerAccess: { dig: "self", pay: "self", getStatus: "any" },
});
