import { ByteArray, defineObject, refuse, SortedMap } from "leasehold";

const STATE_VERSION = 1;

function add(ctx, { amount }) {
  ctx.state.points += amount;
  if (ctx.state.points < 0) refuse("overdrawn", { object: ctx.id });
  return ctx.state.points;
}

/** Changes, moves, adds and removes containers of every kind, depending only on `seed`. */
function mutate({ state }, { seed }) {
  const draw = (count) => (seed = (seed * 48271) % 2147483647) % count;
  state.tree ??= { list: [], map: new SortedMap(), bytes: new ByteArray(8), named: {} };
  const { tree } = state;
  const changes = [
    () => tree.list.push({ value: draw(100), children: [{ value: draw(9) }] }),
    () => tree.list.length > 0 && tree.map.set(`key${draw(5)}`, { wrapped: tree.list.shift() }),
    () => (tree.list = tree.list.filter(() => draw(5) > 0).reverse()),
    () => tree.list.at(-1)?.children.unshift(draw(100)),
    () => tree.map.delete(`key${draw(5)}`),
    () => tree.bytes.write(draw(8), [draw(256)]),
    () => (tree.named[`name${draw(6)}`] = tree.list.pop() ?? null),
    () => delete tree.named[`name${draw(6)}`],
    () => (state.tree = { ...tree }),
  ];
  for (let count = 0; count < 12 && state.tree === tree; count++) changes[draw(changes.length)]();
}

const runPlan = async (ctx, { isRefused, ...legs }) => {
  const commit = (results) => {
    ctx.state.commitCount++;
    return isRefused ? refuse("by_commit") : results;
  };
  try {
    return (await ctx.exchange(() => ({ ...legs, commit }))).result;
  } catch (error) {
    return `${error.reason ?? error.code}: ${error.message}`;
  }
};

export default defineObject({
  stateVersion: STATE_VERSION,
  migrations: STATE_VERSION === 1 ? {} : { 2: (state) => void (state.points *= 1000) },
  init: (ctx) => (ctx.balances.mint("gold", 10), { points: 100, commitCount: 0, notes: [] }),
  canReceive: (ctx) => !ctx.state.isClosed,
  methods: {
    add,
    mutate,
    runPlan,
    open() {},
    close: (ctx) => void (ctx.state.isClosed = true),
    note: (ctx, text) => ctx.state.notes.push(text),
    burn: (ctx, { amount }) => ctx.balances.burn("gold", amount),
    causeEffects(ctx) {
      ctx.state.points++;
      ctx.balances.mint("gold", 5);
      ctx.send(ctx.id, "note", "sent");
      ctx.setTimer("kept", 10, "note", "timer");
      ctx.setTimer("cancelled", 10, "note", "cancelled");
      ctx.cancelTimer("cancelled");
      ctx.emit("changed", "event");
      return ctx.caller;
    },
    async addWithoutWaiting(ctx) {
      return ++ctx.state.points;
    },
    async addAndWait(ctx) {
      ctx.state.points++;
      await ctx.sleep(1);
    },
    addAndFail: (ctx) => ctx.state.points++ + ctx.state.missing.field,
    /** Holds a container while a transaction removes it, and then attaches it again. */
    async restoreTree(ctx) {
      const { tree } = ctx.state;
      await ctx.sleep(3000);
      ctx.state.oldTree = tree;
    },
    removeTree: (ctx) => void (ctx.state.tree.list.push("last"), delete ctx.state.tree),
    pay: async (ctx, { to }) =>
      void (await ctx.exchange(() => ({
        calls: to.map((object) => ({ object, method: "add", args: { amount: 1 } })),
        commit: () => add(ctx, { amount: -to.length }),
      }))),
  },
  queries: {
    repeat: (_ctx, { length }) => "x".repeat(length),
    getState: (ctx) => ctx.state,
    describe: (ctx) => [ctx.state.points, ctx.balances.get("gold"), ctx.state.commitCount, ...ctx.state.notes],
  },
});
