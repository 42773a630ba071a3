// A handler's local values and references are the same with or without a change of owner during its awaits.
import { compareValues } from "../compare.js";

const TEXT = "abcdefghijkl";

/** @type {import("./index.js").Scenario} */
export const replay = {
  async runRound(client) {
    const [id, mirror] = [client.createId("scanner"), client.createId("mirror")];
    await client.getResult(id, "start");
    const [result] = await Promise.all([
      client.getResult(id, "scanText", { text: TEXT, mirror }),
      client.changeOwner(id).then(() => client.changeOwner(id)),
    ]);
    return { id, mirror, result };
  },

  *checkRound({ id, mirror, result }, { objects }) {
    const { nonce, timeMs } = objects[id].state.entries[1];
    const responses = [...TEXT].map((_, index) => index + 1);
    yield* compareValues(`result of ${id}`, result, { nonce, timeMs, entryIndex: 1, hasPrototype: false });
    yield* compareValues(`responses of ${id}`, objects[id].state.responses, responses);
    yield* compareValues(
      `calls of ${id}`,
      objects[mirror].state.entries,
      [...TEXT].map((letter) => `${letter} ${nonce}`),
    );
  },

  corruptions: {
    "another random number after replay": ({ result }) => (result.nonce /= 2),
    "a stored value that differs from its copy": ({ result }) => (result.entryIndex = -1),
    "a lost write through a held reference": ({ id }, { objects }) => objects[id].state.responses.pop(),
    "a call repeated by replay": ({ mirror }, { objects }) =>
      objects[mirror].state.entries.unshift(objects[mirror].state.entries[0]),
  },
};
