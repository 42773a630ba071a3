// An entity has no lasting neighbors: each of its ticks draws a new target from all entities.
import { defineObject } from "leasehold";
import { applyWrite, forwardWrite, read } from "./lib/counter.js";

/** One minus the Zipf exponent. */
const POWER = 0.1;

/** Brings the calls of ticks and commands together to 200,000 a second at scale 1. */
const CALL_PROBABILITY = 0.89;

/** Inverts the continuous approximation of the Zipf distribution. @param {number} count */
function drawRank(count) {
  const min = 0.5 ** POWER;
  const position = (min + Math.random() * ((count + 0.5) ** POWER - min)) ** (1 / POWER);
  return Math.max(0, Math.min(count - 1, Math.floor(position - 0.5)));
}

/** Above scale 1, `rankWidth` entities share each rank. @param {{entityCount: number, rankWidth?: number}} state */
function drawEntity({ entityCount, rankWidth }) {
  if (rankWidth === undefined) return drawRank(entityCount);
  return Math.floor((drawRank(Math.floor(entityCount / rankWidth)) + Math.random()) * rankWidth);
}

export default defineObject({
  autoCreate: false,

  async tick(ctx) {
    const { state } = ctx;
    state.age += 1;
    if (Math.random() >= CALL_PROBABILITY) return;
    const amount = 1 + Math.floor(Math.random() * 1000);
    state.sentSum += amount;
    const args = { amount, x: Math.random(), y: Math.random() };
    const confirmedAmount = await ctx.call(`entity/${drawEntity(state)}`, "receive", args);
    state.confirmedSum += confirmedAmount;
  },

  methods: {
    applyWrite,
    forwardWrite,

    /** @param ctx @param {{amount: number, x: number, y: number}} args */
    receive({ state }, { amount, x, y }) {
      state.receivedSum += amount;
      state.x = x;
      state.y = y;
      return amount;
    },
  },

  queries: { read },

  playerAccess: { read: "any" },
});
