// Prepares the global object before any script runs, and exports helpers for the Java side.
import { ByteArray, CallError, SortedMap } from "leasehold";

const { natives } = globalThis;

function defineBuiltIn(owner, name, value) {
  Object.defineProperty(owner, name, { value, writable: true, configurable: true });
}

// Garbage collection is not repeatable, so replay could not reproduce what these observe.
delete globalThis.WeakRef;
delete globalThis.FinalizationRegistry;
// Without this accessor, "__proto__" is an ordinary key, also when a player chooses it as a name.
delete Object.prototype.__proto__;
// This legacy method replaces the pattern even of a frozen expression.
delete RegExp.prototype.compile;

// Time and random numbers come from the host and are recorded for replay.
const NativeDate = globalThis.Date;
function Date(...parts) {
  if (!new.target) return new NativeDate(natives.now()).toString();
  return Reflect.construct(NativeDate, parts.length > 0 ? parts : [natives.now()], new.target);
}
Date.prototype = NativeDate.prototype;
defineBuiltIn(Date.prototype, "constructor", Date);
defineBuiltIn(Date, "now", natives.now);
defineBuiltIn(Date, "parse", NativeDate.parse);
defineBuiltIn(Date, "UTC", NativeDate.UTC);
defineBuiltIn(globalThis, "Date", Date);
defineBuiltIn(Math, "random", natives.random);

// The rounding of GraalJS's Math.pow depends on the arguments of earlier calls, so replay would diverge.
const pow = (base, exponent) => (+base) ** +exponent;
defineBuiltIn(Math, "pow", pow);

// GraalJS's unshift moves the elements one by one, which would put all of them into the delta.
const { splice } = Array.prototype;
defineBuiltIn(Array.prototype, "unshift", function unshift(...elements) {
  splice.call(this, 0, 0, ...elements);
  return this.length;
});

// GraalJS's reduceRight can visit a hole at the end of an array.
defineBuiltIn(Array.prototype, "reduceRight", function reduceRight(callback, ...accumulator) {
  if (typeof callback !== "function") throw new TypeError("The callback of reduceRight must be a function");
  const list = Object(this);
  for (let index = Math.trunc(this.length) - 1; index >= 0; index--) {
    if (!(index in list)) continue;
    accumulator[0] = accumulator.length > 0 ? callback(accumulator[0], list[index], index, list) : list[index];
  }
  if (accumulator.length === 0) throw new TypeError("Reduce of empty array with no initial value");
  return accumulator[0];
});

// A registered symbol stays in memory for as long as the release.
const registerSymbol = Symbol.for;
defineBuiltIn(Symbol, "for", (value) => {
  const key = `${value}`;
  if (natives.isConstantSymbolKey(key)) return registerSymbol(key);
  throw new TypeError(`In a handler, the key of Symbol.for must occur in the scripts, but is "${key}"`);
});

function cloneValue(value, copies) {
  if (typeof value === "function" || typeof value === "symbol") {
    throw new TypeError(`structuredClone cannot copy a ${typeof value}`);
  }
  if (typeof value !== "object" || value === null) return value;
  if (copies.has(value)) return copies.get(value);
  const copy = createClone(value);
  copies.set(value, copy);
  if (value instanceof SortedMap) {
    for (const [key, entry] of value.range()) copy.set(key, cloneValue(entry, copies));
  } else if (value instanceof Map) {
    for (const [key, entry] of value) copy.set(cloneValue(key, copies), cloneValue(entry, copies));
  } else if (value instanceof Set) {
    for (const entry of value) copy.add(cloneValue(entry, copies));
  } else if (value instanceof Error && !(value instanceof CallError) && !natives.isLegacy) {
    if (Object.hasOwn(value, "cause")) defineBuiltIn(copy, "cause", cloneValue(value.cause, copies));
  } else if (!ArrayBuffer.isView(value) && !(copy instanceof String)) {
    for (const key of Object.keys(value)) copy[key] = cloneValue(value[key], copies);
  }
  return copy;
}

/** Returns a complete copy of a value without children, and an empty one of any other. */
function createClone(value) {
  if (Array.isArray(value)) return new Array(value.length);
  if (Object.getPrototypeOf(value) === Object.prototype) return {};
  if (value instanceof SortedMap) return new SortedMap();
  if (value instanceof Map) return new Map();
  if (value instanceof Set) return new Set();
  if (value instanceof ArrayBuffer) return value.slice();
  if (value instanceof Error) return cloneError(value);
  if (!natives.isLegacy && [Boolean, Number, String, BigInt].some((type) => value instanceof type))
    return Object(value.valueOf());
  if (value instanceof DataView) return new DataView(value.buffer.slice(), value.byteOffset, value.byteLength);
  if (value instanceof Date || value instanceof RegExp || ArrayBuffer.isView(value)) {
    return new value.constructor(value);
  }
  if (value instanceof ByteArray) {
    const copy = new ByteArray(value.length);
    copy.write(0, value.read());
    return copy;
  }
  const tag = value[Symbol.toStringTag];
  if (tag !== undefined) throw new TypeError(`structuredClone cannot copy a ${tag}`);
  return {};
}

function cloneError(error) {
  if (natives.isLegacy) return Object.assign(new Error(error.message), { name: error.name });
  if (error instanceof CallError) return new CallError();
  const types = [EvalError, RangeError, ReferenceError, SyntaxError, TypeError, URIError];
  const ErrorType = types.find((type) => type.name === error.name) ?? Error;
  const copy = new ErrorType(Object.hasOwn(error, "message") ? error.message : undefined);
  copy.stack = error.stack;
  return copy;
}

defineBuiltIn(globalThis, "structuredClone", (value, options = undefined) => {
  if (options?.transfer?.length > 0 && !natives.isLegacy)
    throw new TypeError("structuredClone does not support options.transfer");
  return cloneValue(value, new Map());
});

export function formatValue(value) {
  try {
    if (typeof value !== "object" || value instanceof Error) return String(value);
    return JSON.stringify(value instanceof Map || value instanceof Set ? [...value] : value) ?? "";
  } catch {
    return "[a value that cannot be shown as JSON]";
  }
}

defineBuiltIn(globalThis, "console", {
  debug: natives.debug,
  log: natives.info,
  info: natives.info,
  warn: natives.warn,
  error: natives.error,
});

// SharedData hides the mutators of a module-level collection or Date behind own methods that throw.
// These wrappers send a call such as `Map.prototype.set.call(value)` to those methods too.
for (const prototype of [Map.prototype, Set.prototype, WeakMap.prototype, WeakSet.prototype, Date.prototype]) {
  for (const name of Object.getOwnPropertyNames(prototype)) {
    if (!/^(set.*|add|delete|clear|getOrInsert.*)$/.test(name)) continue;
    const mutator = Reflect.get(prototype, name);
    /** @this {any} @param {unknown[]} args */
    const guardedMutator = function (...args) {
      const isReadOnly =
        Object.hasOwn(this, name) && !Object.isExtensible(this) && !natives.isHandlerEntry(this, args[0]);
      return (isReadOnly ? this[name] : mutator).apply(this, args);
    };
    defineBuiltIn(prototype, name, guardedMutator);
  }
}

/** Built-ins that no global refers to. They are frozen because this module does. */
export const HIDDEN_PROTOTYPES = [
  [].values(),
  [].values().drop(0),
  ""[Symbol.iterator](),
  new Map().values(),
  new Set().values(),
  Iterator.from({ next() {} }),
  function* () {},
  async function () {},
  async function* () {},
].map(Object.getPrototypeOf);

export function createCallError(code, message, reason, details, isAfterSuspension) {
  const error = new CallError(code, message, reason ?? undefined, details);
  // It is not enumerable, because a handler that an earlier version suspended may have saved a copy of the error.
  if (isAfterSuspension) Object.defineProperty(error, "isAfterSuspension", { value: true });
  return error;
}

export function getCallErrorCode(value) {
  return value instanceof CallError ? String(value.code) : null;
}

/** Copies an error of a stored rerun. @param {string} text @param {Function[]} functions */
export function decodeThrownValue(text, functions) {
  const { value, className, classIndex, properties } = JSON.parse(text);
  if (properties === undefined) return value;
  const type = functions.filter(({ name }) => name === className)[classIndex] ?? Object;
  return Object.create(type.prototype, Object.fromEntries(properties));
}
