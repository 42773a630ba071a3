import { ByteArray, defineObject, refuse, SortedMap } from "leasehold";

async function waitForGate(ctx, gate) {
  while (!(await ctx.call(gate, "get", { key: "open" })));
}

export default defineObject({
  init: () => ({ count: 0, rows: [{ name: "first" }, { name: "second" }] }),
  canReceive: (ctx) => !ctx.state.refusesItems,
  methods: {
    increment: (ctx) => ++ctx.state.count,
    set(ctx, { key, value }) {
      ctx.state[key] = value;
    },
    refuseRandomly: () => refuse("unlucky", { nonce: Math.random() }),
    destroySelf: (ctx) => ctx.destroy(),
    setTimer: (ctx, { delayMs }) => ctx.setTimer("once", delayMs, "increment", {}),

    async holdReferences(ctx, { gate }) {
      const [removed, shifted] = ctx.state.rows;
      const local = { time: Date.now(), random: Math.random(), count: ctx.state.count };
      ctx.state.beforeAwait = { ...local };
      await waitForGate(ctx, gate);
      shifted.visited = true;
      ctx.state.rows.push(removed);
      return local;
    },
    removeFirstRow(ctx) {
      ctx.state.rows.shift().name = "removed";
      ctx.state.count++;
    },
    async throwInSecondTurn(ctx, { target }) {
      ctx.state.count += 1;
      await ctx.call(target, "increment", {});
      ctx.state.count += 10;
      ctx.send(target, "increment", {});
      //! keep-changes
      throw new Error("second turn");
    },

    async provision(ctx, { item }) {
      ctx.balances.mint("gold", 10);
      await ctx.create(item, {}, { holder: ctx.id });
    },
    give: (ctx, { item, to, amount, requires, failsCommit }) =>
      ctx.exchange(() => ({
        moves: [{ item, from: ctx.id, to }],
        transfers: [{ currency: "gold", amount, from: ctx.id, to }],
        requires,
        commit() {
          ctx.state.count++;
          if (failsCommit) refuse("commit_failed");
        },
      })),

    writeRows(ctx, { indexes, step }) {
      ctx.state.map ??= new SortedMap();
      ctx.state.bytes ??= new ByteArray(1 << 20);
      for (const index of indexes) {
        if ((index + step) % 5 === 0) ctx.state.map.delete(`${index}`);
        else ctx.state.map.set(`${index}`, { text: `${step},`.repeat(200) });
        ctx.state.bytes.write(index * 500, [step % 128]);
      }
    },
  },
  queries: { get: (ctx, { key }) => ctx.state[key] ?? null },
});
