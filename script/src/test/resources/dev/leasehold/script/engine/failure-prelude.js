// The functions that the programs of FailureFuzzer use.
/* eslint-disable no-unused-vars */
/* global SortedMap */

/** @param {any} ctx */
function init(ctx) {
  ctx.balances.mint("gold", 400);
  return { gold: 0, purse: { coins: 0 }, stacks: [0], flags: {}, entries: [], orders: new SortedMap() };
}

/** @param {any} ctx */
function createHelpers(ctx) {
  const { purse } = ctx.state;
  const accounts = {
    balance: (amount) => ctx.balances[amount < 0 ? "burn" : "mint"]("gold", Math.abs(amount)),
    property: (amount) => (ctx.state.gold += amount),
    heldReference: (amount) => (purse.coins += amount),
    element: (amount) => (ctx.state.stacks[0] += amount),
    addedKey: (amount) => (ctx.state.credit = (ctx.state.credit ?? 0) + amount),
    assignment: (amount) => (ctx.state.loan = { coins: (ctx.state.loan?.coins ?? 0) + amount }),
    appendedEntry: (amount) => ctx.state.entries.push({ amount }),
    mapEntry: (amount) => ctx.state.orders.set("total", (ctx.state.orders.get("total") ?? 0) + amount),
    message: (amount) => ctx.send("bank/1", "add", { amount }),
  };
  return {
    pay: (index, account, amount = 100 + index) => ({
      take: () => accounts[account](-amount),
      give: (receiver = account) => accounts[receiver](amount),
      deliver: () => ctx.call("bank/1", "add", { amount }),
    }),
    createLocalFlag(index, isSet = false) {
      return { set: () => (isSet = true), get: () => isSet };
    },
    createStateFlag: (index) => ({
      set: () => (ctx.state.flags[`flag${index}`] = true),
      get: () => ctx.state.flags[`flag${index}`],
    }),
    async *listPages() {
      try {
        yield await ctx.call("echo/1", "echo", { page: 1 });
        yield { page: 2 };
      } finally {
        await ctx.sleep(1);
        ctx.state.entries.push("closed");
      }
    },
  };
}
