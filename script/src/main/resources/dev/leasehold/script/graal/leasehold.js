// The module that scripts import as "leasehold". `natives` holds the functions written in Java.
const { natives } = globalThis;

const CLIENT_HOOKS = ["onConnect", "onDisconnect", "canSubscribe"];
const EXCHANGE_HOOKS = ["canGive", "canReceive", "onGiven", "onReceived"];
const FUNCTION_KEYS = ["init", "tick", "initVolatile", "frame", ...EXCHANGE_HOOKS, ...CLIENT_HOOKS];
const VOLATILE_KEYS = ["initVolatile", "frame", "frameIntervalMs", "signals", "spatialViews"];
const MIGRATION_KEYS = ["migrations", "reverseMigrations"];
const ASYNC_TABLE_KEYS = ["methods", "queries"];
const TABLE_KEYS = [...ASYNC_TABLE_KEYS, "views", "signals", "indexes", ...MIGRATION_KEYS];
const OTHER_KEYS = ["stateVersion", "tickIntervalMs", "frameIntervalMs", "autoCreate", "playerAccess", "spatialViews"];
const MIN_TICK_INTERVAL_MS = 10;
const DEFAULT_FRAME_INTERVAL_MS = 100;
const MAX_FRAME_INTERVAL_MS = 1000;
const MAX_RADIUS = 1e9;
const MAX_INDEX_COUNT = 16;
const MAX_INT = 2 ** 31 - 1;

function check(condition, message) {
  if (!condition) throw new TypeError(message);
}

function checkInteger(name, value, min, max = MAX_INT) {
  check(
    Number.isInteger(value) && value >= min && value <= max,
    `${name} must be an integer from ${min} to ${max}, but is ${String(value)}`,
  );
}

function checkObject(name, value) {
  check(typeof value === "object" && value !== null && !Array.isArray(value), `${name} must be an object`);
}

function checkFunction(name, value, mayBeAsync) {
  check(typeof value === "function", `${name} must be a function`);
  check(mayBeAsync || value[Symbol.toStringTag] !== "AsyncFunction", `${name} must not be async`);
}

/** Returns the query from which gateways get the entities of a spatial view. */
function createSpatialQuery(name, view) {
  checkObject(name, view);
  const { entities, neighbors = () => [], radius, ...others } = view;
  for (const key in others) check(false, `Unknown key "${name}.${key}"; expected entities, radius or neighbors`);
  checkFunction(`${name}.entities`, entities, false);
  checkFunction(`${name}.neighbors`, neighbors, false);
  check(
    typeof radius === "number" && radius > 0 && radius <= MAX_RADIUS,
    `${name}.radius must be a number above 0 and at most ${MAX_RADIUS}, but is ${String(radius)}`,
  );
  return (ctx) => [entities(ctx) ?? null, neighbors(ctx) ?? null];
}

/** Checks the volatile members of `definition`, and returns what the runtime derives from them. */
function readVolatileMembers(definition) {
  const { methods = {}, queries = {}, views = {}, signals = {}, spatialViews = {} } = definition;
  checkObject("spatialViews", spatialViews);
  const tables = [methods, queries, views, signals, spatialViews];
  for (const name of [...Object.keys(signals), ...Object.keys(spatialViews)]) {
    check(
      name !== "events" &&
        !CLIENT_HOOKS.includes(name) &&
        tables.filter((table) => Object.hasOwn(table, name)).length === 1,
      `The signal or spatial view ${name} needs a name that no method, query, view or hook has, other than events`,
    );
  }
  const spatialQueries = {};
  for (const name in spatialViews)
    spatialQueries[name] = createSpatialQuery(`spatialViews.${name}`, spatialViews[name]);
  const needsFrames = "frame" in definition || Object.keys(spatialViews).length > 0;
  const { frameIntervalMs = needsFrames ? DEFAULT_FRAME_INTERVAL_MS : 0 } = definition;
  if (definition.frameIntervalMs !== undefined) {
    checkInteger("frameIntervalMs", frameIntervalMs, MIN_TICK_INTERVAL_MS, MAX_FRAME_INTERVAL_MS);
  }
  return { frameIntervalMs, spatialQueries, hasVolatileState: VOLATILE_KEYS.some((key) => key in definition) };
}

export function defineObject(definition) {
  checkObject("The argument of defineObject", definition);
  for (const [key, value] of Object.entries(definition)) {
    if (FUNCTION_KEYS.includes(key)) {
      checkFunction(key, value, key === "tick" || CLIENT_HOOKS.includes(key));
    } else if (TABLE_KEYS.includes(key)) {
      checkObject(key, value);
      for (const name in value) checkFunction(`${key}.${name}`, value[name], ASYNC_TABLE_KEYS.includes(key));
    } else {
      const expected = [...FUNCTION_KEYS, ...TABLE_KEYS, ...OTHER_KEYS].join(", ");
      check(OTHER_KEYS.includes(key), `Unknown key "${key}"; expected one of ${expected}`);
    }
  }
  const { methods = {}, queries = {}, views = {}, migrations = {}, playerAccess = {} } = definition;
  const { stateVersion = 1, tickIntervalMs = 2000, autoCreate = true } = definition;
  checkInteger("stateVersion", stateVersion, 1);
  checkInteger("tickIntervalMs", tickIntervalMs, MIN_TICK_INTERVAL_MS);
  check(typeof autoCreate === "boolean", "autoCreate must be true or false");
  for (const name in methods) {
    check(!Object.hasOwn(queries, name), `${name} is both a method and a query`);
  }
  const isMethodOrQuery = (name) => Object.hasOwn(methods, name) || Object.hasOwn(queries, name);
  for (const name in views) {
    check(!isMethodOrQuery(name), `${name} is both a view and a method or query`);
    check(name !== "events", "A view cannot have the name events, which playerAccess uses for subscriptions");
  }
  for (const name of CLIENT_HOOKS) {
    check(
      !(name in definition && (isMethodOrQuery(name) || Object.hasOwn(views, name))),
      `${name} is both a hook and a method or query`,
    );
  }
  for (const table of MIGRATION_KEYS) {
    for (const key in definition[table]) {
      check(
        key === String(Math.trunc(key)) && key >= 2 && key <= stateVersion,
        `${table}.${key} would never run: keys must be from 2 to stateVersion (${stateVersion})`,
      );
    }
  }
  for (let version = 2; version <= stateVersion; version++) {
    check(version in migrations, `stateVersion is ${stateVersion}, but migrations.${version} is missing`);
  }
  const indexNames = Object.keys(definition.indexes ?? {});
  check(
    indexNames.length <= MAX_INDEX_COUNT,
    `indexes has ${indexNames.length} entries; the limit is ${MAX_INDEX_COUNT}`,
  );
  for (const name of indexNames) {
    check(/^\w{1,64}$/.test(name), `The name of indexes.${name} must have 1 to 64 letters, digits or '_'`);
  }
  const volatileMembers = readVolatileMembers(definition);
  const { signals = {}, spatialViews = {} } = definition;
  checkObject("playerAccess", playerAccess);
  for (const [name, access] of Object.entries(playerAccess)) {
    check(
      name === "events" ||
        isMethodOrQuery(name) ||
        [views, signals, spatialViews].some((table) => Object.hasOwn(table, name)),
      `playerAccess.${name} names no method or query`,
    );
    check(access === "any" || access === "self", `playerAccess.${name} must be "any" or "self"`);
  }
  return natives.registerDefinition({ ...definition, ...volatileMembers, stateVersion, tickIntervalMs, autoCreate });
}

// Refusals are ordinary outcomes, so these errors do not pay for a stack trace.
export function CallError(code, message, reason, details) {
  this.code = code;
  this.reason = reason;
  this.details = details;
  this.message = message;
}
CallError.prototype = Object.create(Error.prototype, {
  constructor: { value: CallError },
  name: { value: "CallError" },
  isAfterSuspension: { value: false },
});

export function refuse(reason, details) {
  check(
    typeof reason === "string" && reason.length > 0 && reason.length <= 256,
    "reason must be a string of 1 to 256 characters",
  );
  // The details are copied now, because they may refer to state that the refusal undoes.
  throw new CallError("refused", reason, reason, natives.recordRefusal(details));
}

function defineClass(constructor, prototype, members) {
  constructor.prototype = prototype;
  const descriptors = Object.getOwnPropertyDescriptors(members);
  for (const key of Reflect.ownKeys(descriptors)) {
    Object.defineProperty(prototype, key, { ...descriptors[key], enumerable: false });
  }
  Object.defineProperty(prototype, "constructor", { value: constructor });
}

export function SortedMap(entries) {
  const map = natives.createSortedMap();
  if (entries !== undefined) for (const [key, value] of entries) map.set(key, value);
  return map;
}

// Looks up each successor, so the map may change during the iteration. A generator would not be compiled.
function createMapIterator(map, select) {
  let from = "";
  let done = false;
  const iterator = Object.create(Iterator.prototype);
  iterator.next = () => {
    const entry = done ? undefined : map.range({ from, limit: 1 })[0];
    done = entry === undefined;
    if (done) return { value: undefined, done };
    from = `${entry[0]}\0`;
    return { value: select(entry), done };
  };
  return iterator;
}

defineClass(SortedMap, natives.sortedMapPrototype, {
  get: natives.get,
  set: natives.set,
  has: natives.has,
  delete: natives.delete,
  range: natives.range,
  getRank: natives.getRank,
  clear() {
    for (const [key] of this.range()) this.delete(key);
  },
  entries() {
    return createMapIterator(this, (entry) => entry);
  },
  keys() {
    return createMapIterator(this, (entry) => entry[0]);
  },
  values() {
    return createMapIterator(this, (entry) => entry[1]);
  },
  [Symbol.iterator]() {
    return this.entries();
  },
  toJSON() {
    return { $sortedMap: this.range() };
  },
});
Object.defineProperty(SortedMap.prototype, "size", { get: natives.getMapSize });

export function ByteArray(length) {
  return natives.createByteArray(length);
}

defineClass(ByteArray, natives.byteArrayPrototype, {
  read(offset = 0, count = this.length - offset) {
    return new Uint8Array(natives.readBuffer.call(this, offset, count));
  },
  write(offset, bytes) {
    const isByte = (value) => Number.isInteger(value) && value >= 0 && value <= 255;
    check(
      bytes instanceof Uint8Array || (Array.isArray(bytes) && bytes.every(isByte)),
      "bytes must be a Uint8Array or an array of integers from 0 to 255",
    );
    natives.writeBuffer.call(this, offset, new Uint8Array(bytes).buffer);
  },
  toJSON() {
    return { $bytes: natives.encodeBase64.call(this) };
  },
});
Object.defineProperty(ByteArray.prototype, "length", { get: natives.getByteLength });
