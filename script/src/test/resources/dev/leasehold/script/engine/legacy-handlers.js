// legacy-handlers.txt has the log that version 0.1.0 wrote for each method up to its second wait, and the result with
// which that version finished it. Do not change a method, and do not write those logs again.
import { defineObject } from "leasehold";

const KIT = { items: ["torch"] };
const wait = (ctx) => ctx.call("echo/1", "echo");
const countCalls = (depth) => (depth === 0 ? 0 : countCalls(depth - 1) + 1);
function getErrorName(action) {
  try {
    action();
    return "none";
  } catch (error) {
    return error.name;
  }
}

/** Returns a method that keeps the result of `compute` in the state and in a variable. */
const saveResult = (compute) => async (ctx, args) => {
  const text = (ctx.state.text = String(compute(ctx, args)));
  await wait(ctx);
  await wait(ctx);
  return text;
};

export default defineObject({
  methods: {
    async frozenOriginal(ctx) {
      const entry = { gold: 10 };
      ctx.state.list = [entry];
      await wait(ctx);
      const { list } = ctx.state;
      list[0].gold -= 10;
      ctx.state.seen = [entry.gold, entry === list[0], list.indexOf(entry), getErrorName(() => entry.gold++)];
      await wait(ctx);
      return list.filter((other) => other !== entry);
    },
    undoneCleanup(ctx) {
      wait(ctx).finally(() => {
        ctx.state.isCleanedUp = true;
        throw new Error();
      });
      wait(ctx).then(() => (ctx.state.isFinished = true));
    },
    constant: saveResult(({ state }) => getErrorName(() => (state.kit = { ...KIT }).items.push("bow"))),
    inherited: saveResult(() => [
      getErrorName(() => (Object.create(KIT).items = 1)),
      getErrorName(() => ({}.toString = 1)),
    ]),
    sortTies: saveResult(() => {
      let seed = 1;
      return Array.from({ length: 100 }, () => (seed = (seed * 16807) % 2147483647) % 5)
        .sort((a, b) => (a < b ? 1 : -1))
        .join("");
    }),
    locale: saveResult(() => [
      new Date(0).toLocaleDateString("en-CA", { timeZone: "America/Los_Angeles" }),
      (1234.5).toLocaleString(),
    ]),
    builtIns: saveResult((ctx) => {
      const object = {};
      object.__proto__ = KIT;
      const { groups } = /(?<letter>a)/.exec("a");
      return [
        RegExp.$1,
        Object.keys(object),
        structuredClone(new TypeError()) instanceof TypeError,
        typeof TextEncoder,
        getErrorName(() => ctx.emit("matched", groups)),
      ];
    }),
    largeInteger: saveResult((ctx, { id }) => id),
    recursion: saveResult(() => countCalls(15_000)),
  },
});
