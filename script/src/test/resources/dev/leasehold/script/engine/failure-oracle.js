// Runs a method as plain JavaScript, and discards only a failed first turn, failed atomic blocks and commit callbacks,
// and a turn that leaves invalid state. It mirrors TestHost. See FailureOracle for the requests and responses.
/* global require, process, Buffer, setImmediate */

class CallError extends Error {
  constructor(reason, details) {
    super(reason);
    Object.assign(this, { name: "CallError", code: "refused", reason, details });
  }
}

const refuse = (reason, details) => {
  throw new CallError(reason, details);
};

class SortedMap extends Map {
  toJSON() {
    return { $sortedMap: [...this].sort(([first], [second]) => (first < second ? -1 : 1)) };
  }
}

// Node.js 20 lacks it.
Promise.withResolvers ??= () => {
  const resolvers = {};
  const promise = new Promise((resolve, reject) => Object.assign(resolvers, { resolve, reject }));
  return { promise, ...resolvers };
};

const drainJobs = () => new Promise(setImmediate);

function encodeJson(value) {
  return JSON.stringify(value ?? null, (key, entry) => {
    if (typeof entry === "number" && !Number.isFinite(entry)) throw new TypeError(`${key} is ${entry}`);
    return entry;
  });
}

function isValid(value) {
  try {
    return Boolean(encodeJson(value));
  } catch {
    return false;
  }
}

function requireText(value) {
  if (typeof value !== "string") throw new TypeError(`Expected a string, but got ${value}`);
  return value;
}

/** Returns a function that restores each container in `value` in place, so that references to it stay valid. */
function captureContainers(value) {
  if (typeof value !== "object" || value === null) return () => {};
  const entries = value instanceof Map ? [...value] : Object.entries(value);
  const restoreChildren = entries.map(([, child]) => captureContainers(child));
  return () => {
    if (value instanceof Map) value.clear();
    else if (Array.isArray(value)) value.length = 0;
    else for (const key of Object.keys(value)) delete value[key];
    for (const [key, child] of entries) {
      if (value instanceof Map) value.set(key, child);
      else value[key] = child;
    }
    restoreChildren.forEach((restore) => restore());
  };
}

/** The rejected promises of the running handler that nothing has handled, with their reasons. */
const rejections = new Map();
process.on("unhandledRejection", (reason, promise) => rejections.set(promise, reason));
process.on("rejectionHandled", (promise) => rejections.delete(promise));

let nextTimeMillis = 0;
let turnTimeMillis;
Date.now = () => (turnTimeMillis ??= nextTimeMillis++);

function createHost() {
  const host = { balance: 0, effects: [], operations: [] };
  const begin = (operation, effect) => {
    if (effect) host.effects.push(effect);
    return new Promise((resolve, reject) => host.operations.push({ ...operation, resolve, reject }));
  };
  const addEffect = (...parts) => void host.effects.push(parts.join(" "));
  const ctx = {
    id: "test/1",
    version: 1,
    elapsedMs: 2000,
    state: {},
    balances: {
      get: () => host.balance,
      mint: (currency, amount) => void (host.balance += amount),
      burn: (currency, amount) =>
        void (amount > host.balance ? refuse("insufficient_funds") : (host.balance -= amount)),
    },
    send: (ids, method, args = {}) => addEffect("send", `[${[ids].flat().map(requireText)}]`, method, encodeJson(args)),
    emit: (name, data, options) =>
      addEffect("emit", name, encodeJson(data), ...(options ? [`PRIVATE[${options.to}]`] : [])),
    publish: (topic, data) => addEffect("publish", topic, encodeJson(data)),
    setTimer: (name, delayMs, method) => addEffect("setTimer", name, delayMs, method),
    cancelTimer: (name) => addEffect("cancelTimer", requireText(name)),
    call: (id, method, args = {}) => begin({ target: requireText(id), json: encodeJson(args) }),
    create: (id) => begin({ target: id, json: "{}" }, `create ${id} in null`),
    sleep: (delayMs) => begin({ target: "", json: "null" }, `sleep ${delayMs}`),
    atomic: (commit) => begin({ target: "", plan: () => ({ commit }), isAtomic: true }),
    exchange: (plan) => begin({ target: "", plan }),
  };

  /** Begins a turn, and returns a function that discards it. */
  function beginTurn() {
    turnTimeMillis = undefined;
    const { state } = ctx;
    const restoreState = captureContainers(state);
    const saved = { balance: host.balance, effects: [...host.effects], operations: [...host.operations] };
    const earlierRejections = new Set(rejections.keys());
    return {
      listRejections: () => [...rejections].filter(([promise]) => !earlierRejections.has(promise)),
      discard() {
        ctx.state = state;
        restoreState();
        Object.assign(host, saved);
        for (const [promise] of this.listRejections()) rejections.delete(promise);
      },
    };
  }
  return { host, ctx, beginTurn };
}

const describeError = (error) => (error instanceof CallError ? `refused ${error.reason}` : "script_error");

/** Returns one line for each turn, and one that tells whether a rejection was left unhandled. */
async function runMethod(definition, method, args, order) {
  rejections.clear();
  nextTimeMillis = 1_000_000;
  const { host, ctx, beginTurn } = createHost();
  ctx.state = definition.init(ctx);
  const lines = [];
  let reply;
  let hasUnhandledRejection = false;

  function addLine(newReply) {
    const operations = host.operations.map(({ target, json }) => `${target} ${json ?? "exchange"}`);
    lines.push([newReply ?? "-", encodeJson(ctx.state), host.balance, host.effects.splice(0), operations].join(" ; "));
  }

  /** Runs the commit callback as a turn of its own, and returns the function that settles the exchange's promise. */
  async function decideExchange({ plan, isAtomic, resolve, reject }) {
    const turn = beginTurn();
    try {
      let result;
      try {
        result = plan().commit?.();
      } finally {
        await drainJobs();
      }
      if (result instanceof Promise) throw new TypeError("The callback must be synchronous");
      for (const [, reason] of turn.listRejections()) throw reason;
      if (!isValid(ctx.state)) throw Object.assign(Object.create(Error.prototype), { name: "CallError" });
      return () => resolve(isAtomic ? result : { exchangeId: "x", result });
    } catch (error) {
      turn.discard();
      return () => reject(error);
    }
  }

  let outcome;
  let deliverInput = () =>
    (async () => definition.methods[method](ctx, args))().then(
      (value) => (outcome = () => (isValid(value) ? encodeJson(value) : "script_error")),
      (error) => (outcome = () => describeError(error)),
    );
  for (let turnIndex = 0; ; turnIndex++) {
    const turn = beginTurn();
    deliverInput();
    await drainJobs();
    // Nothing is left that could settle the promise which the method awaits.
    if (host.operations.length === 0) outcome ??= () => "script_error";
    let newReply = reply === undefined ? outcome?.() : undefined;
    const hasFailed = () => /^(refused|script_error)/.test(newReply ?? "");
    if (turnIndex === 0 && newReply !== undefined && !hasFailed() && rejections.size > 0) {
      newReply = describeError(turn.listRejections()[0][1]);
    }
    if (turnIndex === 0 && hasFailed()) {
      turn.discard();
    } else if (!isValid(ctx.state)) {
      turn.discard();
      addLine(reply === undefined ? "script_error" : undefined);
      break;
    }
    addLine(newReply);
    reply ??= newReply;
    hasUnhandledRejection ||= reply !== undefined && turn.listRejections().length > 0;
    if (host.operations.length === 0) break;
    const [operation] = host.operations.splice(order[turnIndex % order.length] % host.operations.length, 1);
    if (operation.plan) deliverInput = await decideExchange(operation);
    else if (operation.target === "refuser/1") deliverInput = () => operation.reject(new CallError("callee"));
    else deliverInput = () => operation.resolve(JSON.parse(operation.json));
  }
  return [...lines, `unhandled: ${hasUnhandledRejection || rejections.size > 0}`];
}

async function serveRequests() {
  let definition;
  for await (const line of require("node:readline").createInterface({ input: process.stdin })) {
    const request = String(Buffer.from(line, "base64"));
    if (request.startsWith("load ")) {
      const body = `"use strict"; ${request
        .slice(5)
        .replace(/^import .*/m, "")
        .replace("export default", "return")}`;
      definition = new Function("defineObject", "refuse", "SortedMap", body)((value) => value, refuse, SortedMap);
      console.log("loaded");
    } else {
      console.log((await runMethod(definition, ...JSON.parse(request))).join("\t"));
    }
  }
}

serveRequests().catch((error) => {
  console.error(error);
  process.exit(1);
});
