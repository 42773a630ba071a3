/** @import * as Testing from "./index.js" */
import { resolve } from "node:path";
import { fileURLToPath } from "node:url";
import { rejectLossyValue } from "../pending-call.js";
import { HostProcess } from "./host-process.js";
import { WorldSession } from "./world-session.js";

export { LeaseholdError, RefusedError } from "../errors.js";

const MAX_TIMEOUT_MS = 2 ** 31 - 1;
const MAX_DURATION_MS = 3650 * 86_400_000;

/** @type {HostProcess | undefined} Shared by all worlds, because it takes seconds to start. */
let host;

/** @type {typeof Testing.createTestWorld} */
export async function createTestWorld(
  directory,
  { seed = 1, failoverAtEveryAwait = false, onLog = printEntry, onError } = {},
) {
  const options = {
    directory: toPath(directory),
    seed: requireInteger("seed", seed, Number.MIN_SAFE_INTEGER, Number.MAX_SAFE_INTEGER),
    failoverAtEveryAwait: Boolean(failoverAtEveryAwait),
  };
  if (!host || host.hasExited) host = new HostProcess();
  const session = new WorldSession(host, onLog, onError);
  await session.sendRequest("Create", options);

  /** @type {Testing.TestWorld} */
  const world = {
    get timeMs() {
      return session.timeMs;
    },
    async watch(objectId, view, args = {}, options = {}) {
      return session.startWatch(
        { ...describeRequest(objectId, args, options), view: requireString("view", view) },
        options,
      );
    },
    async call(objectId, method, args = {}, { callId, timeoutMs = 30_000, ...identity } = {}) {
      return session.sendRequest("Invoke", {
        ...describeRequest(objectId, args, identity),
        method: requireString("method", method),
        callId: callId === undefined ? null : requireString("callId", callId),
        timeoutMs: requireInteger("timeoutMs", timeoutMs, 1, MAX_TIMEOUT_MS),
      });
    },
    async find(type, index, options = {}) {
      return (await world.call(`leasehold-type/${type}`, "find", { ...options, index })).result;
    },
    async signal(objectId, name, args = {}, identity = {}) {
      await session.sendRequest("SendSignal", {
        ...describeRequest(objectId, args, identity),
        name: requireString("name", name),
      });
    },
    async inspect(objectId) {
      return session.sendRequest("Inspect", { objectId: requireString("objectId", objectId) });
    },
    async importObjects(objects) {
      await session.sendRequest("ImportObjects", {
        lines: [...objects].map((object) => JSON.stringify(object, rejectLossyValue) ?? "null"),
      });
    },
    async listEvents(objectId, { after = 0 } = {}) {
      return session.sendRequest("ListEvents", {
        objectId: requireString("objectId", objectId),
        after: requireInteger("after", after, 0, Number.MAX_SAFE_INTEGER),
      });
    },
    async advanceTime(durationMs, { skipTicks = false } = {}) {
      await session.sendRequest("AdvanceTime", {
        durationMs: requireInteger("durationMs", durationMs, 0, MAX_DURATION_MS),
        skipTicks: Boolean(skipTicks),
      });
    },
    async waitUntilIdle({ timeoutMs = 60_000 } = {}) {
      await session.sendRequest("WaitUntilIdle", {
        timeoutMs: requireInteger("timeoutMs", timeoutMs, 1, MAX_TIMEOUT_MS),
      });
    },
    async deploy(nextDirectory = options.directory) {
      await session.sendRequest("Deploy", { directory: toPath(nextDirectory) });
    },
    close: () => session.close(),
  };
  return world;
}

/**
 * Returns the fields that calls, signals and watches share.
 *
 * @param {string} objectId
 * @param {unknown} args
 * @param {{ player?: string, caller?: string }} identity
 */
function describeRequest(objectId, args, { player, caller = player ?? "service" }) {
  if (player !== undefined && caller !== player)
    throw new TypeError(`player (${player}) cannot act for caller (${caller})`);
  return {
    objectId: requireString("objectId", objectId),
    argumentsJson: requireString("the JSON of args", JSON.stringify(args, rejectLossyValue)),
    caller: requireString("caller", caller),
    isPlayer: player !== undefined,
  };
}

/** @param {Testing.LogEntry} entry */
function printEntry({ level, objectId, method, message }) {
  console.error(`${level} ${objectId} ${method}: ${message}`);
}

/** @param {string | URL} directory */
function toPath(directory) {
  return resolve(typeof directory === "string" ? directory : fileURLToPath(directory));
}

/**
 * @param {string} name
 * @param {unknown} value
 */
function requireString(name, value) {
  if (typeof value !== "string" || value === "") throw new TypeError(`${name} (${value}) must be a non-empty string`);
  return value;
}

/**
 * @param {string} name
 * @param {number} value
 * @param {number} minimum
 * @param {number} maximum
 */
function requireInteger(name, value, minimum, maximum) {
  if (!Number.isInteger(value) || value < minimum || value > maximum) {
    throw new RangeError(`${name} (${value}) must be an integer from ${minimum} to ${maximum}`);
  }
  return value;
}
