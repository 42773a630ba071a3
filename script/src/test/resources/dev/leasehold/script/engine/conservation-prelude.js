// The functions that the programs of ConservationFuzzer use, in Node.js and in the engine.
/* eslint-disable no-unused-vars */
const INITIAL_BALANCE = 1_000_000;

const createState = () => ({ gold: 0, purse: { coins: 0 }, stacks: [0], flags: {} });

/** Excludes what was sent to the bank. @param {any} ctx */
const listAccounts = ({ balances, state }) => [
  balances.get("gold") - INITIAL_BALANCE,
  state.gold,
  state.stacks[0],
  state.purse.coins,
  state.credit ?? 0,
];

/** @param {any} ctx */
const sumGold = (ctx) => listAccounts(ctx).reduce((sum, amount) => sum + amount);

/** @param {any} ctx */
function createHelpers(ctx) {
  const accounts = {
    balance: (amount) => ctx.balances[amount < 0 ? "burn" : "mint"]("gold", Math.abs(amount)),
    property: (amount) => (ctx.state.gold += amount),
    element: (amount) => (ctx.state.stacks[0] += amount),
    addedKey: (amount) => (ctx.state.credit = (ctx.state.credit ?? 0) + amount),
    assignment: (amount) => (ctx.state.purse = { coins: ctx.state.purse.coins + amount }),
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
  };
}
