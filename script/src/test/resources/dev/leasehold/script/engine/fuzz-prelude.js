// The functions that generated programs use, in Node.js and in the engine.
/* eslint-disable no-unused-vars */
const TEMPLATE = { a: 1, b: { c: [1, 2] }, list: [{ a: "x" }] };
const PATTERN = /\w/g;

/** @param {any} value */
const isContainer = (value) => typeof value === "object" && value !== null;
/** @param {any} value */
const asObject = (value) => (isContainer(value) && !Array.isArray(value) ? value : {});
/** @param {any} value */
const asArray = (value) => (Array.isArray(value) ? value : []);
/** @param {any} value */
const getRank = (value) => (typeof value === "number" ? value & 3 : (typeof value).length);

/** Shows key order, holes, negative zero and shared references. @param {any} value @returns {string} */
function show(value, numbers = new Map()) {
  if (!isContainer(value))
    return Object.is(value, -0) ? "-0" : typeof value === "string" ? `<${value}>` : String(value);
  if (numbers.has(value)) return `#${numbers.get(value)}`;
  numbers.set(value, numbers.size);
  const entries = Object.keys(value).map((key) => `${key}:${show(value[key], numbers)}`);
  return `${Array.isArray(value) ? value.length : Object.getPrototypeOf(value) ? "" : "bare"}{${entries}}`;
}

/** Visits the entries that a turn must not leave in the state. @param {any} container @param {Function} visit */
function forEachInvalidEntry(container, visit, visited = new Set([container])) {
  for (const key of Array.isArray(container) ? container.keys() : Object.keys(container)) {
    const value = container[key];
    if (
      visited.has(value) ||
      typeof value === "function" ||
      (typeof value === "number" && !Number.isFinite(value)) ||
      (value === undefined && Array.isArray(container))
    ) {
      visit(container, key);
    } else if (isContainer(value)) {
      forEachInvalidEntry(value, visit, visited.add(value));
    }
  }
}

/** @param {any} ctx */
const repairState = (ctx) => forEachInvalidEntry(ctx.state, (container, key) => (container[key] = "repaired"));

/** Makes the engine's rerun of a failed turn unwind from here, which the reference assumes. @param {any} ctx */
const addEffect = (ctx) => ctx.cancelTimer?.("timer");

/** Returns `value` in a later turn. @param {any} ctx @param {any} [value] */
async function echo(ctx, value) {
  repairState(ctx);
  await ctx.call("echo/1", "echo");
  addEffect(ctx);
  return value;
}

/** @param {any} ctx */
async function fail(ctx) {
  await echo(ctx);
  throw new URIError();
}
