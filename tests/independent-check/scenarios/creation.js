// Sends and calls that follow an unawaited `create` arrive after it, in order. A destroyed ID is never reused.
import { compareValues } from "../compare.js";

/** @type {import("./index.js").Scenario} */
export const creation = {
  async runRound(client) {
    const [{ holder: creator, parts }, other] = await Promise.all([client.createHolder(1), client.createHolder(0)]);
    const part = client.createId("part");
    const holder = client.round.index % 2 === 0 ? other.holder : creator;
    await Promise.all([client.getResult(creator, "createThenSend", { part, holder }), client.changeOwner(creator)]);
    const destroyed = parts[0];
    await client.getResult(destroyed, "destroy");
    const reuseOutcomes = [
      await client.getOutcomeName(destroyed, "record", { index: 0 }),
      await client.getOutcomeName(creator, "createParts", { parts }),
    ];
    return { creator, part, holder, destroyed, reuseOutcomes };
  },

  *checkRound({ creator, part, holder, destroyed, reuseOutcomes }, { objects }) {
    const messages = [0, 1, 2].map((index) => ({ index, holder }));
    yield* compareValues(`state of ${part}`, objects[part]?.state, { creator, messages });
    yield* compareValues(`inventory of ${creator}`, objects[creator].inventory, holder === creator ? [part] : []);
    yield* compareValues(`reuse of ${destroyed}`, reuseOutcomes, ["not_found", "already_exists"]);
    yield* compareValues(destroyed, objects[destroyed], null);
  },

  corruptions: {
    "a send that overtook the creation": ({ part }, { objects }) => (objects[part].state.creator = null),
    "reordered messages": ({ part }, { objects }) => objects[part].state.messages.reverse(),
    "a reused ID": ({ reuseOutcomes }) => (reuseOutcomes[0] = "ok"),
    "a destroyed item in an inventory": ({ creator, destroyed }, { objects }) =>
      objects[creator].inventory.push(destroyed),
  },
};
