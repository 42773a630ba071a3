// Points in plain state, which only transactions change or read.
import { defineObject, refuse } from "leasehold";

/** @typedef {{points: number, tokens: string[]}} State */

/** @param {import("leasehold").Context<State>} ctx @param {{token: string, amount: number}} args */
function addPoints({ state }, { token, amount }) {
  state.points += amount;
  state.tokens.push(token);
  if (state.points < 0) refuse("overdrawn");
}

export default defineObject({
  init: () => /** @type {State} */ ({ points: 0, tokens: [] }),
  methods: {
    addPoints,
    open: (ctx, { points }) => void (ctx.state.points = points),
    async pay(ctx, { token, from, to, amount }) {
      const calls = [
        { object: from, method: "addPoints", args: { token, amount: -amount } },
        { object: to, method: "addPoints", args: { token, amount } },
      ];
      await ctx.exchange(() => ({
        calls: calls.filter(({ object }) => object !== ctx.id),
        commit: () => calls.filter(({ object }) => object === ctx.id).forEach(({ args }) => addPoints(ctx, args)),
      }));
    },
    async readAccounts(ctx, { others }) {
      const { result } = await ctx.exchange(() => ({
        calls: others.map((/** @type {string} */ object) => ({ object, method: "getState" })),
        commit: (states) => [...states, structuredClone(ctx.state)],
      }));
      return result;
    },
  },
  queries: { getState: (ctx) => ctx.state },
});
