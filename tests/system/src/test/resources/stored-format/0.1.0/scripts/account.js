import { ByteArray, defineObject, SortedMap } from "leasehold";

export default defineObject({
  init: () => ({ count: 0 }),
  methods: {
    async provision(ctx, /** @type {{items: string[]}} */ { items }) {
      ctx.state.values = [null, true, -1.5, "épée 🗡", new SortedMap(), new ByteArray(3)];
      ctx.state.values[4].set("key", { nested: [1] });
      ctx.state.values[5].write(0, new Uint8Array([1, 2, 3]));
      ctx.balances.mint("gold", 100);
      for (const item of items) await ctx.create(item, {}, { holder: ctx.id });
    },
    increment(ctx) {
      ctx.emit("incremented", {});
      return (ctx.state.count += 1);
    },
    incrementIfPositive(ctx) {
      if (ctx.state.count === 0) throw new Error("count is 0");
      ctx.state.count += 1;
    },
    sendToSelf: (ctx, /** @type {{method: string}} */ { method }) => ctx.send(ctx.id, method, {}),
    setTimer: (ctx, /** @type {{method: string, delayMs: number}} */ { method, delayMs }) =>
      ctx.setTimer("timer", delayMs, method, {}),
    repeatTimer(ctx) {
      ctx.state.count += 1;
      ctx.setTimer("timer", 500, "repeatTimer", {});
    },
    broadcast(ctx, /** @type {{gates: string[], phase: string}} */ { gates, phase }) {
      for (const number of [1, 2, 3]) ctx.send(gates, "receive", { text: `${phase}-${number}` });
    },
    destroy: (ctx) => ctx.destroy(),

    // Each method below is suspended at its last await.
    async storeObject(ctx) {
      const purse = { gold: 100 };
      ctx.state.purse = purse;
      await ctx.call("gate/0", "echo", {});
      ctx.state.purse.gold = purse.gold - 30;
      return { gold: ctx.state.purse.gold, isSame: ctx.state.purse === purse };
    },
    async readFrozenOriginal(ctx) {
      const purse = { gold: 100 };
      ctx.state.purses = [purse];
      await ctx.call("gate/open", "echo", {});
      ctx.state.purses[0].gold -= 30;
      const observed = { originalGold: purse.gold, index: ctx.state.purses.indexOf(purse), isFrozen: false };
      try {
        purse.gold = 0;
      } catch {
        observed.isFrozen = true;
      }
      await ctx.call("gate/1", "echo", observed);
      return { ...observed, gold: (ctx.state.purses[0].gold -= 30) };
    },
    async cleanUp(ctx, /** @type {{rethrows: boolean}} */ { rethrows }) {
      ctx.state.count -= 60;
      ctx.state.isBusy = true;
      try {
        await ctx.call("gate/2", "fail", {});
      } catch (error) {
        ctx.state.count += 60;
        if (rethrows) throw error;
        return error.reason;
      } finally {
        ctx.state.isBusy = false;
      }
    },
    async keepRandomAndTime(ctx) {
      const text = `${Math.random()} ${Date.now()}`;
      ctx.state.text = text;
      const replies = await Promise.all(["gate/open", "gate/3", "gate/4"].map((id) => ctx.call(id, "echo", { text })));
      return [ctx.state, ...replies].every((value) => value.text === text);
    },
    async useBuiltIns(ctx) {
      const sorted = Array.from({ length: 100 }, (_, index) => (index * 7) % 10).sort((a, b) => (a < b ? -1 : 1));
      const date = new Date(0).toLocaleDateString("en-US", { timeZone: "America/New_York" });
      const text = JSON.stringify([sorted, date, "a10".localeCompare("a9", "en", { numeric: true })]);
      return (await ctx.call("gate/5", "echo", { text })).text === text;
    },
    async pageInventory(ctx) {
      const [first] = ctx.inventory.list({ limit: 1 });
      const [second] = ctx.inventory.list({ after: first, limit: 1 });
      await ctx.call("gate/6", "echo", {});
      return [first, second];
    },
    async trade(ctx, /** @type {{item: string, from: string}} */ { item, from }) {
      const { result } = await ctx.exchange(() => ({
        moves: [{ item, from, to: "gate/7" }],
        transfers: [{ currency: "gold", amount: 40, from, to: ctx.id }],
        commit: () => (ctx.state.count += 1),
      }));
      return result;
    },
    async createItem(ctx, /** @type {{item: string}} */ { item }) {
      await ctx.create(item, {}, { holder: ctx.id });
      return ctx.inventory.has(item);
    },
    callGate: (ctx, /** @type {{gate: string}} */ { gate }) => ctx.call(gate, "echo", "response"),
  },
  queries: { readGate: (ctx) => ctx.call("gate/8", "read", {}) },
});
