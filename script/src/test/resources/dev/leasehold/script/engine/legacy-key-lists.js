// Leasehold 0.1.0 ran each method once to write the logs of legacy-key-lists.txt.
import { ByteArray, defineObject, SortedMap } from "leasehold";

/** @param {string} currency @param {number} amount */
const createReward = (currency, amount) => ({ currency, amount });

/** Returns a method that removes `state.quest`, awaits, calls `change`, stores it again and awaits. */
const defineMethod = (/** @type {(quest: any, state: any) => void} */ change) => async (/** @type {any} */ ctx) => {
  const quest = ctx.state.quest;
  delete ctx.state.quest;
  await ctx.call("peer/1", "echo", {});
  ctx.state.quest = quest;
  change(quest, ctx.state);
  if (ctx.state.suspendsAgain) await ctx.call("peer/1", "echo", {});
  return "done";
};

/** The numbering of 0.1.0 and today's both fit the result. @param {any} quest */
function addPositionAndRewards(quest) {
  quest.position = { x: 1, y: 2 };
  quest.rewards = [createReward("gold", 5), createReward("gems", 7)];
}

export default defineObject({
  init: () => ({ list: [1, 2], map: new SortedMap(), bytes: new ByteArray(2), quest: { name: "hunt" } }),
  methods: {
    suspendAgain: (ctx) => (ctx.state.suspendsAgain = true),
    echo: (ctx) => ctx.call("peer/1", "echo", {}),
    sameKeyCount: defineMethod((quest) => (quest.rewards = [createReward("gold", 5), createReward("gems", 7)])),
    otherKeyCount: defineMethod((quest) => (quest.steps = [{ x: 1 }, { x: 2 }, { y: 3 }, { y: 4 }])),
    restoredKeys: defineMethod((quest, state) => {
      quest.temporary = true;
      delete quest.temporary;
      state.list.push({ x: 1 }, { x: 2 });
    }),
    everyContainer: defineMethod((quest, state) => {
      quest.values = [new SortedMap([["a", 1.5]]), new ByteArray(1), null, -1];
      state.list.splice(0, 1, createReward("gold", 5), createReward("gems", 7));
      state.list.pop();
      state.map.set("reward", createReward("wood", 9));
      state.bytes.write(0, new Uint8Array([1, 2]));
    }),
    ambiguous: defineMethod(addPositionAndRewards),
  },
});
