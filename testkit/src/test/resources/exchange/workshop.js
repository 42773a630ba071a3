// One type for holders, items and initiators. The second release replaces the number below.
import { defineObject, refuse } from "leasehold";

const STATE_VERSION = Number("1");

export default defineObject({
  stateVersion: STATE_VERSION,
  migrations: STATE_VERSION === 1 ? {} : { 2: (state) => void state.notes.push("migrated") },

  init(ctx, { count = 0, isRefused, hasEffects }) {
    if (isRefused) refuse("bad_recipe");
    if (hasEffects) {
      ctx.balances.mint("gold", 7);
      ctx.send(ctx.holder, "note", `init of ${ctx.id}`);
      ctx.setTimer("cool", 0, "note", "cooled");
    } else {
      ctx.stopTicks();
    }
    return { count, notes: [] };
  },

  tickIntervalMs: 100,
  tick() {},

  canGive: (ctx) => !ctx.state.keepsItems,
  onGiven: (ctx, leg) => void ctx.state.notes.push(`${leg.item ?? leg.amount} to ${leg.to}`),
  onReceived(ctx, leg) {
    ctx.state.notes.push(`${leg.item ?? leg.amount} from ${leg.from}`);
    if (ctx.state.hookThrows) throw new Error("defective hook");
  },

  methods: {
    note: (ctx, text) => void ctx.state.notes.push(text),
    assign: (ctx, fields) => void Object.assign(ctx.state, fields),
    startTicks: (ctx) => ctx.startTicks(),
    exchange: (ctx, legs) =>
      ctx
        .exchange(() => legs)
        .then(
          () => "ok",
          (error) => error.reason,
        ),
    async createAndGreet(ctx, item) {
      await ctx.exchange(() => ({
        creates: [{ item, args: { count: 3 } }],
        commit: () => ctx.send(item, "note", "hello"),
      }));
    },
    async sleep(ctx, delayMs) {
      const startMs = Date.now();
      await ctx.sleep(delayMs);
      ctx.state.notes.push(`slept ${delayMs}`);
      return Date.now() - startMs;
    },
    call: (ctx, { target, method, args }) => ctx.call(target, method, args),
    destroy: (ctx, options) => ctx.destroy(options),
  },

  queries: {
    getVersion: (ctx) => ctx.version,
    getNotes: (ctx) => ctx.state.notes,
    describe: (ctx) => [ctx.state.count, ctx.holder, ctx.balances.get("gold"), ...ctx.inventory.list()],
    listPage: (ctx, options) => ctx.inventory.listPage(options),
    list: (ctx, options) => ctx.inventory.list(options),
  },
});
