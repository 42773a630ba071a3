import { ByteArray, defineObject, refuse, SortedMap } from "leasehold";

export default defineObject({
  init: () => ({ count: 0, tickCount: 0 }),
  initVolatile: () => ({ x: 0 }),
  tickIntervalMs: 1000,
  tick(ctx) {
    ctx.state.tickCount += 1;
  },
  methods: {
    async provision(ctx, /** @type {string[]} */ items) {
      ctx.state.values = [null, true, -1.5, "épée 🗡", new SortedMap(), new ByteArray(3)];
      ctx.state.values[4].set("key", { nested: [1] });
      ctx.state.values[5].write(0, new Uint8Array([1, 2, 3]));
      ctx.balances.mint("gold", 100);
      for (const item of items) await ctx.create(item, {}, { holder: ctx.id });
    },
    increment: (ctx) => (ctx.state.count += 1),
    incrementAndMint(ctx) {
      ctx.balances.mint("gems", 3);
      return (ctx.state.count += 1);
    },
    incrementIfPositive(ctx) {
      if (ctx.state.count === 0) throw new Error("count is 0");
      ctx.state.count += 1;
    },
    sendToSelf: (ctx, /** @type {string} */ method) => ctx.send(ctx.id, method, {}),
    setTimer: (ctx, /** @type {number} */ delayMs) => ctx.setTimer("timer", delayMs, "increment", {}),
    broadcast(ctx, /** @type {{gates: string[], phase: string}} */ { gates, phase }) {
      for (const number of [1, 2, 3]) ctx.send(gates, "receive", `${phase}-${number}`);
    },
    sendMail: (ctx, /** @type {string} */ text) => ctx.sendToType("orc", "receiveMail", text, { ratePerSecond: 5 }),
    async transact(ctx, /** @type {string[]} */ objects) {
      const { result } = await ctx.exchange(() => ({
        calls: objects.map((object) => ({
          object,
          method: object.startsWith("gate/") ? "receive" : "incrementAndMint",
          args: ctx.id,
        })),
        commit: (/** @type {unknown[]} */ results) => (ctx.state.count += results.length),
      }));
      return result;
    },

    // Each method below is suspended at its last await.
    async findAndCall(ctx, /** @type {string} */ gate) {
      const { objects } = await ctx.find("orc", "byHp", { prefix: [true], limit: 2 });
      const text = `${Math.random()} ${Date.now()}`;
      ctx.state.text = text;
      await ctx.call(gate, "receive", ctx.id);
      return [objects.map(({ id }) => id), ctx.state.text === text];
    },
    async undoAndSleep(ctx, /** @type {number} */ delayMs) {
      await ctx
        .atomic(() => {
          ctx.state.count += 10;
          refuse("sold_out");
        })
        .catch(() => (ctx.state.count += 1));
      await ctx.sleep(delayMs);
      return (ctx.state.count += 1);
    },
  },
});
