// The executor tests deploy this script as four releases. They replace the number below.
import { defineObject, refuse, SortedMap } from "leasehold";

/** 1: stateVersion 1. 2: stateVersion 2. 3: a migration to 3 that throws. 4: its correction. */
const RELEASE = Number("1");

const migrations = {
  2(state) {
    state.entries.push("migrated-2");
  },
  3(state) {
    state.entries.push("migrated-3");
    if (RELEASE === 3) throw new Error("defective migration");
  },
};
const stateVersion = Math.min(RELEASE, 3);

export default defineObject({
  stateVersion,
  migrations: Object.fromEntries(Object.entries(migrations).slice(0, stateVersion - 1)),

  init(ctx, { multiplies }) {
    ctx.stopTicks();
    if (multiplies) ctx.send(ctx.id, "createTwo");
    return { entries: [], ticks: [], table: new SortedMap(), tickThrows: false, tickTarget: null };
  },

  async tick(ctx) {
    ctx.state.ticks.push({ number: ctx.tickNumber, elapsedMs: ctx.elapsedMs, time: Date.now() });
    if (ctx.state.tickThrows && RELEASE === 1) throw new Error("defective tick");
    if (ctx.state.tickTarget) await ctx.call(ctx.state.tickTarget, "append", { entry: "tick" });
  },

  methods: {
    append(ctx, { entry }) {
      ctx.state.entries.push(entry);
      return RELEASE;
    },
    fail: () => refuse("requested"),
    async refuseWithFinally(ctx, { delayMs }) {
      try {
        await ctx.sleep(delayMs);
        await ctx.atomic(() => {
          ctx.balances.mint("gold", 5);
          refuse("requested");
        });
      } catch (error) {
        ctx.state.entries.push("catch");
        throw error;
      } finally {
        ctx.state.entries.push("finally");
      }
    },
    async callAndSleep(ctx) {
      try {
        await ctx.call("actor/b", "refuseWithFinally", { delayMs: 5000 });
      } catch (error) {
        ctx.state.entries.push(`${error.reason} ${error.isAfterSuspension}`);
      }
      try {
        await ctx.sleep(600_000);
      } finally {
        await ctx.sleep(10);
        ctx.state.entries.push("finally");
      }
    },
    async countInAtomicBlocks(ctx, { count }) {
      ctx.state.count = 0;
      for (let index = 0; index < count; index++) {
        const block = () => (ctx.state.count++, index % 2 === 0 || refuse("odd"));
        await ctx.atomic(block).catch(() => {});
      }
      return ctx.state.count;
    },
    async failBesideAtomicBlock(ctx) {
      await ctx.call("actor/b", "fail").catch((error) => ctx.state.entries.push(`${error.isAfterSuspension}`));
      ctx.atomic(() => ctx.state.entries.push("atomic"));
      ctx.exchange(() => ({ moves: [{ item: "actor/c", from: "actor/b", to: ctx.id }] })).catch(() => {});
      refuse("requested");
    },
    rejectAfterReply(ctx) {
      const sleep = ctx.sleep(10);
      sleep.then(() => ctx.state.entries.push("sibling"));
      sleep.then(() => {
        ctx.state.entries.push("rejected");
        refuse("requested");
      });
    },
    startTicks(ctx, options) {
      Object.assign(ctx.state, options);
      ctx.startTicks();
    },
    setTimer: (ctx, { name, delayMs, method, args }) => ctx.setTimer(name, delayMs, method, args),
    cancelTimer: (ctx, { name }) => ctx.cancelTimer(name),
    send: (ctx, { target, method, args }) => ctx.send(target, method, args),
    call: (ctx, { target, method, args }) => ctx.call(target, method, args),
    recurse: (ctx, { depth }) => (depth ? ctx.call(ctx.id, "recurse", { depth: depth - 1 }) : 0),

    /** Calls itself through `peer`, `count` times, and returns the releases that answered. */
    async callThroughPeer(ctx, { peer, count }) {
      const releases = new Set();
      for (let index = 0; index < count; index++) {
        releases.add(await ctx.call(peer, "call", { target: ctx.id, method: "getRelease" }));
      }
      return [...releases];
    },
    /** Polls until a timer has appended `entry`, or, without `delayMs`, until a call has. */
    async awaitEntry(ctx, { entry, delayMs }) {
      if (delayMs) ctx.setTimer(entry, delayMs, "append", { entry });
      while (!ctx.state.entries.includes(entry)) await ctx.call("actor/b", "cancelTimer", { name: "none" });
      return RELEASE;
    },
    async runFor(ctx, { durationMs }) {
      const endMs = Date.now() + durationMs;
      while (Date.now() < endMs) await ctx.call("actor/b", "cancelTimer", { name: "none" });
      return RELEASE;
    },
    async createAndSend(ctx, { id }) {
      const created = ctx.create(id, {});
      ctx.send(id, "append", { entry: "first" });
      await created;
    },
    destroy: (ctx) => ctx.destroy(),
    destroyAndMint: (ctx) => ctx.destroy().then(() => ctx.balances.mint("gold", 5)),
    createItem: (ctx, { id }) => ctx.create(id, {}, { holder: ctx.id }),
    mintInDestruction: (ctx, { holder }) =>
      ctx.exchange(() => ({ destroys: [{ item: ctx.id, holder }], commit: () => ctx.balances.mint("gold", 5) })),
    fillTable(ctx, { from, count, value }) {
      for (let key = from; key < from + count; key++) ctx.state.table.set(`${key}`, { value });
    },
    sendTwice: (ctx) => ctx.send(["actor/left", "actor/right"], "sendTwice"),
    createTwo: (ctx) => Promise.all([0, 1].map((digit) => ctx.create(ctx.id + digit, { multiplies: true }))),
    log: (ctx, { text }) => console.log(text),
  },

  queries: {
    getRelease: () => RELEASE,
    getEntries: (ctx) => ctx.state.entries,
    getTicks: (ctx) => ctx.state.ticks,
    query: (ctx, { target, method }) => ctx.call(target, method, { entry: "from a query" }),
  },
});
