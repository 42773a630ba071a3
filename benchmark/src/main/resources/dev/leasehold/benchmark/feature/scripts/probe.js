// The object of the width benchmark. Each method exercises one feature of the runtime.
import { ByteArray, defineObject, SortedMap } from "leasehold";

function listPeers(ctx, count) {
  return Array.from({ length: count }, (_, index) => `${ctx.id}-${index}`);
}

function formatRankKey(index) {
  return String(index).padStart(7, "0");
}

export default defineObject({
  init: () => ({ count: 0 }),

  methods: {
    increment: (ctx) => (ctx.state.count += 1),

    echo: (ctx, args) => args,

    fillMap({ state }, { from, to, text }) {
      state.map ??= new SortedMap();
      for (let index = from; index < to; index++) state.map.set(`k${index}`, { text, count: 0 });
    },
    updateMap: ({ state }) => (state.map.get("k0").count += 1),

    fillRanking({ state }, { from, to }) {
      state.ranking ??= new SortedMap();
      for (let index = from; index < to; index++) state.ranking.set(`${formatRankKey(index)}b`, index);
    },
    updateRank({ state }, { index }) {
      state.ranking.delete(state.insertedKey ?? "");
      state.insertedKey = `${formatRankKey(index)}a`;
      state.ranking.set(state.insertedKey, index);
      return state.ranking.getRank(`${formatRankKey(index)}b`);
    },

    fillObject({ state }, { from, to }) {
      state.fields ??= {};
      for (let index = from; index < to; index++) state.fields[`k${index}`] = index;
    },
    replaceField({ state }, { size }) {
      const oldest = state.fields[`k${state.count}`];
      delete state.fields[`k${state.count}`];
      state.fields[`k${state.count + size}`] = state.count + size;
      state.count += 1;
      return oldest;
    },

    fillArray({ state }, { from, to }) {
      for (let index = from; index < to; index++) (state.queue ??= []).push(index);
    },
    rotateArray({ state: { queue } }) {
      queue.push(queue[queue.length - 1] + 1);
      return queue.shift();
    },

    allocateBytes({ state }, { size }) {
      state.bytes = new ByteArray(size);
    },
    updateBytes({ state: { bytes } }) {
      const [value] = bytes.read(bytes.length - 1, 1);
      bytes.write(bytes.length - 1, [(value + 1) % 256]);
      return value;
    },

    fillTimers(ctx, { from, to }) {
      for (let index = from; index < to; index++) ctx.setTimer(`t${index}`, 3.6e6, "increment");
    },
    setTimer(ctx) {
      ctx.setTimer("now", 0, "increment");
    },

    callChain: async (ctx, { depth, prefix }) =>
      depth === 0 ? 0 : 1 + (await ctx.call(`${prefix}-${depth}`, "callChain", { depth: depth - 1, prefix })),

    async callPeers(ctx, { size }) {
      const counts = await Promise.all(listPeers(ctx, size).map((id) => ctx.call(id, "increment")));
      return counts.reduce((sum, count) => sum + count);
    },

    sendToPeers(ctx, { size }) {
      ctx.send(listPeers(ctx, size), "acknowledge");
    },
    acknowledge(ctx) {
      ctx.send(ctx.caller, "increment");
    },

    emitEvents(ctx, { size }) {
      for (let index = 0; index < size; index++) ctx.emit("counted", { count: (ctx.state.count += 1) });
    },

    async transactWithPeers(ctx, { size }) {
      const { result } = await ctx.exchange(() => ({
        calls: listPeers(ctx, size).map((object) => ({ object, method: "increment" })),
        commit: (counts) => counts.reduce((sum, count) => sum + count),
      }));
      return result;
    },

    mintCoins(ctx, { from, to }) {
      for (let index = from; index < to; index++) ctx.balances.mint("coin", index + 1);
    },

    async moveItems(ctx, { items, from, to }) {
      try {
        const plan = () => ({ moves: items.map((item) => ({ item, from, to })) });
        return (await ctx.exchange(plan)).moves.length;
      } catch (error) {
        if (error.reason === "not_holder") return 0;
        throw error;
      }
    },

    async createAndDestroy(ctx, { size }) {
      const generation = (ctx.state.count += 1);
      const ids = listPeers(ctx, size).map((id) => `${id}-${generation}`);
      await Promise.all(ids.map((id) => ctx.create(id, {}, { holder: ctx.id })));
      const createdCount = ctx.inventory.size;
      await Promise.all(ids.map((id) => ctx.call(id, "destroy")));
      return createdCount - ctx.inventory.size;
    },
    async destroy(ctx) {
      await ctx.destroy();
    },
  },

  queries: {
    getCount: (ctx) => ctx.state.count,

    readMap: ({ state }) => state.map.range({ from: "k0", limit: 1 })[0][1].text.length,

    findCursor: (ctx, { limit }) => ctx.inventory.listPage({ limit }).cursor,
    listItems: (ctx, { cursor }) => ctx.inventory.listPage({ type: "probe", cursor, limit: 4 }).items.length,

    queryChain: async (ctx, { depth, prefix }) =>
      depth === 0 ? 0 : 1 + (await ctx.call(`${prefix}-${depth}`, "queryChain", { depth: depth - 1, prefix })),

    find: (ctx, { type, options: { index, ...options } }) => ctx.find(type, index, options),

    async countReceivers(ctx, { type, from, to, count }) {
      const ids = Array.from({ length: to - from }, (_, index) => `${type}/${from + index}`);
      const counts = await Promise.all(ids.map((id) => ctx.call(id, "getCount", { tag: ctx.id })));
      return counts.filter((received) => received === count).length;
    },
  },
});
