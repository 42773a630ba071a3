// Racing payments of plain state apply wholly, and each reader sees the same sum and every acknowledged payment.
import { compareValues } from "../compare.js";

const ACCOUNT_COUNT = 4;
const INITIAL_POINTS = 20;

/**
 * @typedef {{token: string, from: string, to: string, amount: number, outcome: string}} Payment
 * @typedef {{earlierTokens: string[], states: {points: number, tokens: string[]}[]}} Reading
 */

/** @type {import("./index.js").Scenario} */
export const transactions = {
  async runRound(client) {
    const accounts = Array.from({ length: ACCOUNT_COUNT }, () => client.createId("account"));
    await Promise.all(accounts.map((id) => client.getResult(id, "open", { points: INITIAL_POINTS })));
    /** @type {Payment[]} */
    const payments = [];
    /** @type {Reading[]} */
    const readings = [];

    /** @param {string} initiator */
    async function payAndRead(initiator) {
      for (let index = 0; index < 2; index++) {
        const fromIndex = client.drawInteger(ACCOUNT_COUNT);
        const to = accounts[(fromIndex + 1 + client.drawInteger(ACCOUNT_COUNT - 1)) % ACCOUNT_COUNT];
        const args = {
          token: `${initiator}:${index}`,
          from: accounts[fromIndex],
          to,
          amount: 1 + client.drawInteger(INITIAL_POINTS),
        };
        payments.push({ ...args, outcome: await client.getOutcomeName(initiator, "pay", args) });
        const earlierTokens = payments.filter(({ outcome }) => outcome === "ok").map(({ token }) => token);
        const others = accounts.filter((id) => id !== initiator);
        readings.push({ earlierTokens, states: await client.getResult(initiator, "readAccounts", { others }) });
      }
    }
    await Promise.all([...accounts.map(payAndRead), client.changeOwner(accounts[0])]);
    return { accounts, payments, readings };
  },

  /** @param {{accounts: string[], payments: Payment[], readings: Reading[]}} data */
  *checkRound({ accounts, payments, readings }, { objects }) {
    for (const { earlierTokens, states } of readings) {
      const sum = states.reduce((total, { points }) => total + points, 0);
      yield* compareValues(`sum of ${accounts}`, sum, ACCOUNT_COUNT * INITIAL_POINTS);
      const tokens = states.flatMap((state) => state.tokens);
      for (const token of new Set([...tokens, ...earlierTokens])) {
        yield* compareValues(
          `accounts with ${token} in one reading`,
          tokens.filter((other) => other === token).length,
          2,
        );
      }
    }
    for (const { token, outcome } of payments.filter(({ outcome }) => outcome !== "ok")) {
      yield* compareValues(`refusal of ${token}`, outcome, "overdrawn");
    }
    for (const id of accounts) {
      const applied = payments.filter(({ from, to, outcome }) => outcome === "ok" && [from, to].includes(id));
      const { points, tokens } = objects[id].state;
      const expectedPoints = applied.reduce(
        (total, { to, amount }) => total + (to === id ? amount : -amount),
        INITIAL_POINTS,
      );
      yield* compareValues(`points of ${id}`, points, expectedPoints);
      yield* compareValues(`payments of ${id}`, tokens.toSorted(), applied.map(({ token }) => token).sort());
    }
  },

  corruptions: {
    "a reading with another sum": ({ readings }) => readings[0].states[0].points++,
    "a reading with half of a payment": ({ readings }) => readings[0].states[0].tokens.push("half"),
    "a reading without an acknowledged payment": ({ readings }) => readings[0].earlierTokens.push("missed"),
    "a conflict that failed a payment": ({ payments }) => payments.push({ token: "conflict", outcome: "busy" }),
    "a partly applied payment": ({ accounts }, { objects }) => objects[accounts[0]].state.points--,
  },
};
