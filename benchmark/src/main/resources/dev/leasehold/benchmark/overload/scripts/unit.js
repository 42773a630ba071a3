// The object of the overload benchmark. Each command saturates another resource, and counts itself.
import { defineObject } from "leasehold";

const HASH_ROUND_COUNT = 5000;

/** Takes about a millisecond. @param {number} seed */
function computeHash(seed) {
  let hash = seed;
  for (let round = 0; round < HASH_ROUND_COUNT; round++) hash = (hash * 31 + JSON.stringify([hash]).length) % 1000003;
  return hash;
}

export default defineObject({
  init: () => ({ commandCount: 0, hash: 1, padding: "" }),

  methods: {
    open() {},

    work(ctx) {
      ctx.state.hash = computeHash(ctx.state.hash);
    },

    store(ctx, { padding }) {
      ctx.state.padding = padding;
    },

    compute(ctx) {
      ctx.state.hash = computeHash(ctx.state.hash);
      return ++ctx.state.commandCount;
    },

    async callHub(ctx) {
      await ctx.call("unit/hub", "work");
      return ++ctx.state.commandCount;
    },

    /** @param ctx @param {{firstIndex: number, stride: number, width: number, objectCount: number}} args */
    async fanOut(ctx, { firstIndex, stride, width, objectCount }) {
      const calls = Array.from({ length: width }, (_, index) =>
        ctx.call(`unit/${(firstIndex + index * stride) % objectCount}`, "store", { padding: String(Math.random()) }),
      );
      await Promise.all(calls);
      return ++ctx.state.commandCount;
    },
  },

  queries: {
    getCommandCount: (ctx) => ctx.state.commandCount,
  },

  playerAccess: { compute: "self", callHub: "self", fanOut: "self" },
});
