// Applies seeded random operations to state. StatePropertyTest drives it.
import { ByteArray, defineObject, SortedMap } from "leasehold";

const KEYS = ["a", "b", "list", "0", "7", "k/1", "__proto__", "constructor", "é\ud800", "$bytes"];
const PRIMITIVES = [null, true, false, 0, -1, 239, 240, 2 ** 31, -(2 ** 31), 0.5, "", "text", "😀"];

function createRandom(seed) {
  return (bound) => {
    seed = (Math.imul(seed, 1103515245) + 12345) >>> 0;
    return (seed >>> 8) % bound;
  };
}

/** A reference implementation of the part of SortedMap that the operations use. */
class PlainSortedMap extends Map {
  range() {
    return [...this].sort(([left], [right]) => (left < right ? -1 : 1));
  }
  toJSON() {
    return { $sortedMap: this.range() };
  }
}

const isContainer = (value) => typeof value === "object" && value !== null;
const isMap = (value) => value instanceof SortedMap || value instanceof PlainSortedMap;
const pick = (random, values) => values[random(values.length)];
const pickKey = (random) => (random(4) === 0 ? `key/${random(90)}` : pick(random, KEYS));

function createValue(random, MapType, depth = 2) {
  const kind = random(depth > 0 ? 6 : 1);
  if (kind < 3) return pick(random, PRIMITIVES);
  const entries = Array.from({ length: random(4) }, () => [pickKey(random), createValue(random, MapType, depth - 1)]);
  if (kind === 3) return entries.map(([, value]) => value);
  return random(3) > 0 ? Object.fromEntries(entries) : new MapType(entries);
}

function pickContainer(random, root) {
  let container = root;
  for (let depth = random(5); depth > 0; depth--) {
    const values = isMap(container) ? container.range().map(([, value]) => value) : Object.values(container);
    const children = values.filter(isContainer);
    if (children.length > 0) container = pick(random, children);
  }
  return container;
}

/** Returns a value that takes over the children of `value`, which the caller drops. */
function rebuildValue(random, value) {
  if (random(4) === 0) return { a: value };
  if (Array.isArray(value)) return value.filter(() => random(4) > 0);
  return isContainer(value) && !isMap(value) ? { ...value, b: 1 } : value;
}

function changeArray(random, array, create) {
  const index = random(array.length + 1);
  return pick(random, [
    () => array.push(create(), create()),
    () => array.pop(),
    () => array.shift(),
    () => array.unshift(create(), create()),
    () => array.splice(index, random(3), create(), create()),
    () => array.splice(index, random(3)),
    () => array.reverse(),
    () => array.sort((left, right) => JSON.stringify(left).length - JSON.stringify(right).length),
    () => (array[index] = create()),
    () => (array.length = index),
    () => array.fill(random(9), index),
    () => array.length > 0 && array.push(array.shift()),
    () => Object.assign(array, { length: array.length + 2 }).fill(1, -2),
    () => [delete array[index], Object.keys(array), array.includes(undefined), (array[index] = 3)],
    () => [array.indexOf(array.at(-1)), array.slice(index), array.concat(array), array.flat()],
    () => [array.toReversed(), [...array.entries()], array.findLastIndex(isContainer)],
  ])();
}

function changeMap(random, map, create) {
  const key = pickKey(random);
  return pick(random, [
    () => map.set(key, create()).size,
    () => map.delete(key),
    () => {
      for (let count = random(4) === 0 ? 40 : 0; count > 0; count--) map.set(`key/${count}`, count);
    },
    () => [map.has(key), map.get(key)],
    () => map.has(key) && map.set(key, rebuildValue(random, map.get(key))),
  ])();
}

function changeObject(random, object, create) {
  const keys = Object.keys(object);
  const key = keys.length > 0 && random(2) === 0 ? pick(random, keys) : pickKey(random);
  const exists = Object.hasOwn(object, key);
  const value = object[key];
  return pick(random, [
    () => (object[key] = create()),
    () => (object[pickKey(random)] = create()),
    () => delete object[key],
    () => exists && delete object[key] && (object[pickKey(random)] = value),
    () => exists && (object[key] = rebuildValue(random, value)),
    () => Array.isArray((object.list ??= [])) && object.list.push(create()),
    () => Object.assign(object, { a: create(), b: undefined }),
    () => [key in object, Object.entries(object), { ...object }],
    () => {
      const visited = [];
      for (const name in object) visited.push(name);
      return visited;
    },
    () => {
      for (let count = random(4) === 0 ? 70 : 0; count > 0; count--) object[`key/${count}`] = count;
    },
    () => keys.filter((name) => name.startsWith("key/") && random(3) > 0 && delete object[name]),
  ])();
}

function changeContainer(random, container, MapType) {
  const create = () => createValue(random, MapType);
  if (container instanceof ByteArray) return container.write(random(6), [random(256), 1, 2]);
  if (Array.isArray(container)) return changeArray(random, container, create);
  return (isMap(container) ? changeMap : changeObject)(random, container, create);
}

/** Changes a container below the root or below a held, possibly removed, container. */
function applyOperation(seed, side) {
  const random = createRandom(seed);
  const container = pickContainer(random, random(3) === 0 ? pick(random, side.held) : side.root);
  side.held[random(side.held.length)] = container;
  return JSON.stringify([changeContainer(random, container, side.MapType), container]);
}

function createSide(root, MapType) {
  return { root, MapType, held: [root, root, root] };
}

function checkEqual(actual, expected) {
  if (actual !== expected) throw new Error(`Expected ${expected}\nbut found ${actual}`);
}

export default defineObject({
  methods: {
    /** Applies the same operations to the state and to a plain value, and returns the plain value. */
    async compareWithPlainValue(ctx, { seed, turnCount }) {
      const random = createRandom(seed);
      const saved = createSide(ctx.state, SortedMap);
      const plain = createSide({}, PlainSortedMap);
      for (let turn = 0; turn < turnCount; turn++) {
        for (let count = random(8); count > 0; count--) {
          const operationSeed = random(1 << 24);
          checkEqual(applyOperation(operationSeed, saved), applyOperation(operationSeed, plain));
        }
        await ctx.call("echo/1", "echo");
        saved.held.forEach((container, index) => {
          // A plain value is frozen once it has been copied into the state.
          if (
            JSON.stringify(container, (_, value) =>
              isContainer(value) && Object.isFrozen(value) ? "frozen" : value,
            ).includes("frozen")
          ) {
            saved.held[index] = saved.root;
            plain.held[index] = plain.root;
          }
        });
        const commit = () => {
          const side = createSide(ctx.state, SortedMap);
          for (let count = random(8); count > 0; count--) applyOperation(random(1 << 24), side);
          if (random(2) === 0) throw new Error("undo");
          ctx.state.first = ctx.state.second = {};
        };
        if (random(3) === 0) await ctx.exchange(() => ({ commit })).catch(() => {});
        checkEqual(JSON.stringify([saved.root, saved.held]), JSON.stringify([plain.root, plain.held]));
      }
      return JSON.stringify(plain.root);
    },

    changeAtOnce(ctx, { seed }) {
      const random = createRandom(seed);
      const side = createSide(ctx.state, SortedMap);
      for (let count = random(8); count > 0; count--) applyOperation(random(1 << 24), side);
    },

    /** Holds containers across turns of other handlers, and stores them again, validly or not. */
    async changeConcurrently(ctx, { seed }) {
      const random = createRandom(seed);
      const side = createSide(ctx.state, SortedMap);
      ctx.state.bytes ??= new ByteArray(8);
      for (let turn = random(12); turn > 0; turn--) {
        const observed = [];
        try {
          for (let count = random(5); count > 0; count--) {
            observed.push(applyOperation(random(1 << 24), side));
          }
          if (random(5) === 0) pickContainer(random, pick(random, side.held))[0] = pick(random, side.held);
          observed.push(JSON.stringify(side.held));
        } catch (error) {
          observed.push(error.name);
        }
        if (random(30) === 0) throw new Error("undo");
        await ctx.call("echo/1", "echo", observed);
      }
    },
  },
  queries: {
    stringifyState: (ctx) => JSON.stringify(ctx.state),
  },
});
