// Applies random changes to a tree of containers, and reads it in many ways.
import { ByteArray, defineObject, refuse, SortedMap } from "leasehold";

const KEYS = ["a", "b", "c", "0", "7", "x/~y", "__proto__", "$bytes", ""];
const isContainer = (value) => typeof value === "object" && value !== null;
const getChild = (node, number) => node instanceof SortedMap ? node.get(KEYS[number % KEYS.length]) : Array.isArray(node) || node instanceof ByteArray ? node[number % 4] : Object.hasOwn(node, KEYS[number % KEYS.length]) ? node[KEYS[number % KEYS.length]] : undefined;

function findNode(state, path) {
  let node = state;
  for (const number of path) {
    const child = getChild(node, number);
    if (!isContainer(child)) break;
    node = child;
  }
  return node;
}

function createValue(number) {
  return [() => number, () => `s${number}`, () => null, () => ({ a: number, b: { c: [1] } }), () => [number, { a: 1 }, [2]], () => { const map = new SortedMap(); map.set("a", { b: number }); map.set("c", number); return map; }, () => new ByteArray(4), () => ({}), () => number + 0.5, () => undefined, () => ({ c: {}, 0: [{}, {}] })][number % 11]();
}

function setChild(node, number, value) {
  if (node instanceof SortedMap) node.set(KEYS[number % KEYS.length], value ?? null);
  else if (node instanceof ByteArray) node.write(number % 4, [number % 256]);
  else if (Array.isArray(node)) node.splice(number % 4, number % 3 === 0 ? 0 : 1, value ?? null);
  else node[KEYS[number % KEYS.length]] = value;
}

function removeChild(node, number) {
  if (node instanceof ByteArray) return undefined;
  const child = getChild(node, number);
  if (node instanceof SortedMap) node.delete(KEYS[number % KEYS.length]);
  else if (Array.isArray(node)) node.splice(number % 4, 1);
  else delete node[KEYS[number % KEYS.length]];
  return child;
}

async function applySteps(ctx, steps) {
  for (const { kind, path, otherPath, key, otherKey, value } of steps) {
    const node = findNode(ctx.state, path);
    if (kind === "set") setChild(node, key, createValue(value));
    else if (kind === "remove") removeChild(node, key);
    else if (kind === "reinsert") setChild(node, key, removeChild(node, key));
    else if (kind === "reverse" && Array.isArray(node)) node.reverse();
    else if (kind === "truncate" && Array.isArray(node)) node.length = Math.min(1, node.length);
    else if (kind === "filter" && Array.isArray(getChild(node, key)) && !Array.isArray(node)) setChild(node, key, getChild(node, key).filter((_, index) => index !== 1));
    else if (kind === "spreadRoot") ctx.state = { ...ctx.state };
    else if (kind === "mint") ctx.balances.mint("gold", 1);
    else if (kind === "move" || kind === "hold") {
      const child = removeChild(node, key);
      if (kind === "hold") await ctx.sleep(30);
      if (isContainer(child)) setChild(child, value, createValue(value));
      if (kind === "hold") await ctx.sleep(30);
      setChild(findNode(ctx.state, otherPath), otherKey, child);
    }
  }
}

const describe = (read) => (ctx, { path, key }) => read(findNode(ctx.state, path), key, ctx);
const isRecord = (node) => !(node instanceof SortedMap || node instanceof ByteArray);

export default defineObject({
  init: () => ({ a: createValue(3), b: createValue(4), c: createValue(5), 0: createValue(10), 7: createValue(4) }),
  methods: {
    applySteps,
    applyAndRefuse(ctx, steps) {
      applySteps(ctx, steps.filter(({ kind }) => kind !== "hold")).catch(() => {});
      refuse("planned");
    },
  },
  views: {
    node: describe((node) => node),
    child: describe((node, key, ctx) => ({ child: getChild(node, key), again: [node], gold: ctx.balances.get("gold") })),
    text: describe((node) => JSON.stringify(node)),
    keys: describe((node) => (isRecord(node) ? Object.keys(node) : node instanceof SortedMap ? node.range().map(([key]) => key) : node.length)),
    has: describe((node, key) => (node instanceof SortedMap ? [node.has(KEYS[key % KEYS.length]), node.size] : isRecord(node) && KEYS[key % KEYS.length] in node)),
    spread: describe((node) => (Array.isArray(node) ? [...node] : isRecord(node) ? { ...node } : node instanceof SortedMap ? node.range() : [...node.read()])),
    clone: describe((node) => structuredClone(node)),
    forIn: describe((node) => { const keys = []; if (isRecord(node)) for (const key in node) keys.push(key, typeof node[key]); return keys; }),
    search: describe((node) => (Array.isArray(node) ? [node.indexOf(null), node.length, node.filter(isContainer)] : isRecord(node) ? Object.values(node) : null)),
  },
});
