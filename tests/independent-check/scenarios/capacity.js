// A capacity that `canReceive` counts in state holds for several legs and racing exchanges, and refuses nothing that fits.
import { compareValues } from "../compare.js";

/** @type {import("./index.js").Scenario} */
export const capacity = {
  async runRound(client) {
    const chest = client.createId("chest");
    const maxCount = 2 + client.drawInteger(2);
    await client.getResult(chest, "setCapacity", { maxCount });
    const givers = await Promise.all([2, 1 + client.drawInteger(4), 1].map((count) => client.createHolder(count)));
    const newParts = Array.from({ length: client.round.index % 2 === 0 ? 0 : 4 }, () => client.createId("part"));
    const transfers = givers.map(async ({ holder, parts }, index) => {
      const moves = parts.map((item) => ({ item, from: holder, to: chest }));
      return { parts, outcome: await client.getOutcomeName(index === 0 ? chest : holder, "moveParts", { moves }) };
    });
    const [exchanges, creations] = await Promise.all([
      Promise.all(transfers),
      client.getResult(chest, "createParts", { parts: newParts }),
      client.changeOwner(chest),
    ]);
    return { chest, maxCount, exchanges: [...exchanges, ...creations] };
  },

  /** @param {{chest: string, maxCount: number, exchanges: {parts: string[], outcome: string}[]}} data */
  *checkRound({ chest, maxCount, exchanges }, { objects }) {
    const { inventory, state } = objects[chest];
    if (inventory.length > maxCount) yield `${chest} holds ${inventory.length} items, and its capacity is ${maxCount}`;
    const accepted = exchanges.filter(({ outcome }) => outcome === "ok").flatMap(({ parts }) => parts);
    yield* compareValues(`inventory of ${chest}`, inventory.toSorted(), accepted.sort());
    yield* compareValues(`onReceived count of ${chest}`, state.count, inventory.length);
    for (const { parts, outcome } of exchanges.filter(({ outcome }) => outcome !== "ok")) {
      yield* compareValues(`refusal of ${parts}`, outcome, "rejected");
      // No item leaves the chest, so what fits at the end fitted at any time.
      if (inventory.length + parts.length <= maxCount) yield `${chest} refused ${parts}, which fit its capacity`;
    }
  },

  corruptions: {
    "an exceeded capacity": (data, { objects }) => (data.maxCount = objects[data.chest].inventory.length - 1),
    "a refusal of items that fit": (data) => (data.maxCount += 4),
    "a provisional hook that was not undone": ({ chest }, { objects }) => objects[chest].state.count++,
    "a partly applied exchange": ({ exchanges }) =>
      exchanges.find((/** @type {any} */ { outcome }) => outcome === "ok").parts.push("part/missing"),
  },
};
