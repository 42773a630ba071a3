// Of racing exchanges that together would make containers contain themselves, exactly one is refused.
import { compareValues } from "../compare.js";

/** @type {import("./index.js").Scenario} */
export const containment = {
  async runRound(client) {
    const givers = await Promise.all(Array.from({ length: 2 + client.drawInteger(2) }, () => client.createHolder(1)));
    const moves = givers.map(async ({ holder, parts }, index) => {
      const move = { item: parts[0], from: holder, to: givers[(index + 1) % givers.length].parts[0] };
      return { ...move, outcome: await client.getOutcomeName(holder, "moveParts", { moves: [move] }) };
    });
    return (await Promise.all([Promise.all(moves), client.changeOwner(givers[0].parts[0])]))[0];
  },

  /** @param {{item: string, from: string, to: string, outcome: string}[]} moves */
  *checkRound(moves, { objects }) {
    const refusals = moves.map(({ outcome }) => outcome).filter((outcome) => outcome !== "ok");
    yield* compareValues(`refusals in the cycle of ${moves[0].item}`, refusals, ["containment_cycle"]);
    for (const { item, from, to, outcome } of moves) {
      yield* compareValues(`holder of ${item}`, objects[item].holder, outcome === "ok" ? to : from);
    }
  },

  corruptions: {
    "a containment cycle"(moves, { objects }) {
      for (const move of moves) [move.outcome, objects[move.item].holder] = ["ok", move.to];
    },
    "a wrong holder": ([{ item }], { objects }) => (objects[item].holder = item),
  },
};
