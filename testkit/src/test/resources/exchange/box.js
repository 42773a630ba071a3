import { defineObject, refuse } from "leasehold";

export default defineObject({
  init: (ctx, args) =>
    args.isInvalid ? refuse("bad_arguments") : { initialHolder: ctx.holder, hooks: [], saleCount: 0 },
  canGive: (ctx, leg) => leg.data !== "bound",
  canReceive: (ctx, leg) => (leg.data === "heavy" ? refuse("too_heavy") : true),
  onGiven(ctx, leg) {
    ctx.state.hooks.push(`gave ${leg.item ?? leg.amount}`);
  },
  onReceived(ctx, leg) {
    ctx.state.hooks.push(`received ${leg.item ?? leg.amount}`);
    if (leg.data === "throw") throw new Error("onReceived failed");
  },
  methods: {
    mint: (ctx, { amount }) => ctx.balances.mint("gold", amount),
    create: (ctx, { id, args = {}, holder }) => ctx.create(id, args, { holder }),
    destroy: (ctx) => ctx.destroy(),
    exchange: (ctx, legs) => ctx.exchange(() => legs),
    async sellOldest(ctx, { buyer, failsInCommit }) {
      const { result } = await ctx.exchange(() => {
        const item = ctx.inventory.list({ limit: 1 })[0] ?? refuse("sold_out");
        return {
          moves: [{ item, from: ctx.id, to: buyer }],
          transfers: [{ currency: "gold", amount: 3, from: buyer, to: ctx.id }],
          commit() {
            ctx.balances.burn("gold", 1);
            ctx.state.saleCount += 1;
            return failsInCommit ? refuse("closed") : item;
          },
        };
      });
      return result;
    },
    async payConcurrently(ctx, { to, count }) {
      const plan = () => ({ transfers: [{ currency: "gold", amount: 1, from: ctx.id, to }] });
      const outcomes = [];
      while (outcomes.length < count) {
        outcomes.push(...(await Promise.allSettled(Array.from({ length: 50 }, () => ctx.exchange(plan)))));
      }
      ctx.state.paidCount = outcomes.filter((outcome) => outcome.status === "fulfilled").length;
    },
  },
  queries: {
    describe: (ctx) => ({ ...ctx.state, items: ctx.inventory.list(), gold: ctx.balances.get("gold") }),
  },
});
