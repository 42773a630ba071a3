// A timer fires once and not early, unless it was cancelled or replaced. A failed timer or send is one dead letter.
import { setTimeout as sleep } from "node:timers/promises";
import { compareValues } from "../compare.js";

/** @import { Snapshot } from "../record.js" */

/** Each worker has its own estimate of the time. */
const CLOCK_TOLERANCE_MS = 50;

/** @param {{id: string}} data @param {Snapshot} snapshot @returns {{name: string, latenessMs: number}[]} */
const getFirings = ({ id }, { objects }) => objects[id].state.firings;

/** @type {import("./index.js").Scenario} */
export const timers = {
  async runRound(client) {
    const id = client.createId("alarm");
    // Large state, or a suspended handler, makes the object's snapshots span several records.
    const isLarge = client.round.index % 2 === 0;
    /** @type {Record<string, number>} */
    const delaysMs = { cancelled: 1500, replaced: 1500 };
    for (let index = 0; index < 8; index++) delaysMs[`timer-${index}`] = 100 + client.drawInteger(600);
    await client.getResult(id, "setTimers", { delaysMs, blockCount: isLarge ? 256 : 1 });
    const calls = Promise.all([
      client.getResult(id, "changeTimers"),
      isLarge || client.getResult(id, "staySuspended", { durationMs: 700 }),
    ]);
    async function changeOwners() {
      for (let index = 0; index < 4; index++) {
        await sleep(client.drawInteger(200));
        await client.changeOwner(id);
      }
    }
    const [[firedBeforeChange]] = await Promise.all([calls, changeOwners()]);
    await client.getResult(id, "removeBlocks");
    const expectedNames = Object.keys(delaysMs).filter(
      (name) => name.startsWith("timer-") || firedBeforeChange.includes(name),
    );
    return { id, expectedNames: [...expectedNames, "replacement"] };
  },

  *checkRound(data, snapshot) {
    const firings = getFirings(data, snapshot);
    const names = firings.map(({ name }) => name);
    yield* compareValues(`timers of ${data.id}`, names.sort(), data.expectedNames.toSorted());
    for (const { name, latenessMs } of firings) {
      if (!(latenessMs >= -CLOCK_TOLERANCE_MS)) yield `${name} of ${data.id} fired ${-latenessMs} ms early`;
    }
    const sources = snapshot.deadLetters.filter(({ object }) => object === data.id).map(({ args }) => args.source);
    yield* compareValues(`dead letters of ${data.id}`, sources.sort(), ["send", "timer"]);
  },

  corruptions: {
    "a timer that fired twice": (data, snapshot) => getFirings(data, snapshot).push(getFirings(data, snapshot)[0]),
    "a lost timer": (data, snapshot) => getFirings(data, snapshot).pop(),
    "a cancelled timer that fired": (data, snapshot) =>
      getFirings(data, snapshot).push({ name: "cancelled", latenessMs: 0 }),
    "an early timer": (data, snapshot) => (getFirings(data, snapshot)[0].latenessMs = -100),
    "a lost dead letter": (_data, snapshot) =>
      (snapshot.deadLetters = snapshot.deadLetters.filter(({ args }) => args.source !== "send")),
  },
};
