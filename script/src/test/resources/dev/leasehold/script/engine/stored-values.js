import { defineObject, refuse, SortedMap } from "leasehold";

const KIT = { gold: 5, items: ["torch"] };
const FROZEN = Object.freeze({ health: 1 });
const OFFSETS = new Int8Array([0, -1]);
const LEVELS = new WeakMap();
const ENCODER = new TextEncoder();
const LOAD_VALUES = [Date.now(), Math.random()];
class Weapon {
  constructor() {
    this.getDamage = this.getDamage.bind({ damage: 2 });
  }
  getDamage() {
    return this.damage;
  }
}

const wait = (ctx) => ctx.call("echo/1", "echo");
const failLater = (ctx) => wait(ctx).then(() => refuse("no"));
const getTemplate = () => ((strings) => strings)`text`;
const countCalls = (depth) => (depth === 0 ? 0 : countCalls(depth - 1) + 1);
function getErrorName(action) {
  try {
    action();
  } catch (error) {
    return error.name;
  }
}
function refund(ctx) {
  ctx.state.gold++;
  ctx.emit("refunded");
}

export default defineObject({
  init: () => ({ gold: 0 }),
  methods: {
    async catchBlock(ctx) {
      try {
        await failLater(ctx);
      } catch (error) {
        refund(ctx);
        throw error;
      }
    },
    async finallyBlock(ctx) {
      try {
        await failLater(ctx);
      } finally {
        refund(ctx);
      }
    },
    async invalidResult(ctx) {
      try {
        await failLater(ctx);
      } catch {
        refund(ctx);
        return NaN;
      }
    },
    catchCallback: (ctx) => failLater(ctx).catch(() => refuse("no", refund(ctx))),
    finallyCallback: (ctx) => failLater(ctx).finally(refund.bind(null, ctx)),
    async catchOfSameTurn(ctx) {
      await wait(ctx);
      try {
        await Promise.reject(new Error()).finally(() => {});
      } catch (error) {
        refund(ctx);
        throw error;
      }
    },
    async loopAndCombinator(ctx) {
      for (const [delay = await wait(ctx)] of new Set([[]])) {
        await Promise.all([delay, wait(ctx).then(() => refuse("no", refund(ctx)))]);
      }
    },
    async invalidState(ctx) {
      try {
        await failLater(ctx);
      } finally {
        refund(ctx);
        ctx.state.other = NaN;
      }
    },
    async copyConstants(ctx) {
      const { state } = ctx;
      const kit = { ...KIT };
      state.kit = kit;
      kit.items.push(1);
      const list = (state.list ??= []);
      list.push(KIT);
      list[0].items.push(2);
      Object.assign(state, KIT);
      state.items.push(3);
      state.map = new SortedMap([["a", KIT]]);
      state.map.get("a").gold++;
      await wait(ctx);
      return [kit.items, list[0].items, state.items, state.map.get("a").gold, KIT];
    },
    async storePrototype(ctx) {
      const base = { health: 1 };
      const child = Object.create(base);
      const read = () => [child.health, child.armor];
      read();
      ctx.state.base = base;
      await wait(ctx);
      Object.assign(ctx.state.base, { health: 2, armor: 3 });
      return read();
    },
    overrideInherited() {
      const [named, computed, assigned, list] = [Object.create(KIT), Object.create(KIT), Object.create(KIT), []];
      named.gold = 1;
      computed[["gold"]] += 1;
      Object.assign(assigned, { gold: 2, toString: 3 });
      list.map = 4;
      return [
        named,
        computed,
        assigned,
        list.map,
        new Weapon().getDamage(),
        getErrorName(() => (Object.create(FROZEN).health = 2)),
      ];
    },
    usePrototypeKey() {
      const [child, scores, name] = [{}, {}, "__proto__"];
      child.__proto__ = KIT;
      scores[name] = 1;
      return [child.gold, child.__proto__ === KIT, Object.keys(child), scores];
    },
    matchGroups(ctx) {
      ctx.state.groups = /(?<verb>\w+)/.exec("take").groups;
      return [/(?<noun>\w+)/.exec("sword").groups, getErrorName(() => RegExp.$1)];
    },
    cloneError() {
      const copy = structuredClone(new RangeError("far", { cause: { code: 1 } }));
      return [copy instanceof RangeError, copy.message, copy.cause, Object.keys(copy)];
    },
    useLocales: () => [
      new Date(Date.UTC(2027, 0, 8, 3)).toLocaleDateString("en-CA", { timeZone: "America/Los_Angeles" }),
      "a10".localeCompare("a9", "en", { numeric: true }),
      "a".localeCompare("Á", "en", { sensitivity: "base" }),
      (1234.5).toLocaleString("de"),
      new Intl.DateTimeFormat("en-CA").format(),
    ],
    sortTypedArray: () =>
      Int8Array.from({ length: 200 }, (_, index) => (index * index) % 7)
        .toSorted((a, b) => (a < b ? 1 : -1))
        .every((value, index, all) => index === 0 || all[index - 1] >= value),
    measureDepth() {
      let depth = 0;
      const descend = () => [++depth].flatMap(descend);
      return [getErrorName(descend), depth, countCalls(10_000)];
    },
    async useHostGlobals(ctx) {
      const id = (ctx.state.id = crypto.randomUUID());
      await wait(ctx);
      const { atob, btoa, self } = globalThis;
      return [
        id === ctx.state.id && /^[\da-f]{8}-[\da-f]{4}-4/.test(id),
        ENCODER.encode("é").length,
        ["", "a", "ab", "abc\xff"].map(btoa),
        atob("YW Jj/w=="),
        self === globalThis,
        LOAD_VALUES[0],
      ];
    },
    async useSharedWeakMap(ctx) {
      const keys = [Object.freeze({}), ctx.state];
      keys.forEach((key) => LEVELS.set(key, (LEVELS.get(key) ?? 0) + 1));
      await wait(ctx);
      return [
        ...keys.map((key) => LEVELS.get(key)),
        ...[KIT, ctx, ctx.balances, getTemplate()].map((key) => getErrorName(() => LEVELS.set(key, 1))),
      ];
    },
    writeTypedArray: () => OFFSETS.fill(7),
    readTypedArray: () => OFFSETS,
    destroyWithReason: (ctx) => ctx.destroy("reason").then(() => true),
    identity: (ctx, args) => args,
  },
  queries: {
    async readLater(ctx) {
      await wait(ctx);
      return ctx.state.gold;
    },
  },
});
