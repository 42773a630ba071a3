/** @import { CallOptions, CallResult, Problem } from "./index.js" */
import { createError, isRetryable } from "./errors.js";

const MAX_ARGUMENT_LENGTH = 2 ** 20;
const MAX_NAME_LENGTH = 256;
const MAX_ARGUMENT_DEPTH = 64;

/** A call from its submission to its final outcome, across attempts. */
export class PendingCall {
  /** Whether an attempt on the current connection has no response yet. */
  inFlight = false;
  /** Whether a finished attempt may have been executed. */
  possiblyExecuted = false;
  retryCount = 0;
  /** @type {Problem | undefined} */
  lastProblem;
  /** @type {(result: CallResult<any>) => void} */
  resolve = () => {};
  /** @type {(error: Error) => void} */
  #reject = () => {};
  /** @type {Promise<CallResult<any>>} */
  outcome = new Promise((resolve, reject) => {
    this.resolve = resolve;
    this.#reject = reject;
  });
  /** @type {Problem["code"] | undefined} The code with which `outcome` was rejected. */
  failureCode;
  #request;
  #isSuppliedId;
  #mayReplaceCallId;

  /**
   * @param {string} object
   * @param {string} method
   * @param {unknown} args
   * @param {CallOptions} options
   */
  constructor(object, method, args, { callId, caller }) {
    this.#request = { object, method, callId, caller, args: copyArguments(args, [object, method, callId, caller]) };
    this.#isSuppliedId = callId !== undefined;
    this.#mayReplaceCallId = !this.#isSuppliedId;
  }

  /**
   * Returns the next attempt's request. The first attempt fixes the call ID.
   *
   * @param {number} serverTimeMs
   */
  startAttempt(serverTimeMs) {
    this.inFlight = true;
    this.#request.callId ??= generateUuidV7(serverTimeMs);
    return this.#request;
  }

  /** Equal for a call and its repetitions by the application. */
  get key() {
    return `${this.#request.object} ${this.#request.callId}`;
  }

  /** Makes the next attempt generate a new ID, once, and only if no attempt can have used the generated one. */
  tryDiscardCallId() {
    if (!this.#mayReplaceCallId || this.possiblyExecuted) return false;
    this.#mayReplaceCallId = false;
    this.#request.callId = undefined;
    return true;
  }

  /** @param {Problem} problem */
  fail(problem) {
    this.failureCode ??= problem.code;
    this.#reject(createError(problem, this.#request.callId, this.#isSuppliedId));
  }

  /**
   * Fails the call with `problem`, unless that would wrongly claim it was not executed.
   *
   * @param {Problem} problem
   */
  abandon(problem) {
    const isUnknown = this.inFlight || this.possiblyExecuted || (this.#isSuppliedId && isRetryable(problem));
    this.fail(isUnknown ? { ...problem, code: "outcome_unknown", retrySafe: false } : problem);
  }
}

/**
 * Copies `args`, so that later changes to it do not affect a retry. Limits are checked here
 * because the server cannot attribute a message far beyond them to its request.
 *
 * @param {unknown} args
 * @param {(string | undefined)[]} names The request's other members.
 * @returns {unknown}
 */
export function copyArguments(args, names) {
  const json = JSON.stringify(args, rejectLossyValue);
  const copy = JSON.parse(json);
  if (json.length > MAX_ARGUMENT_LENGTH) {
    throw createError({ code: "too_large", detail: `args exceed ${MAX_ARGUMENT_LENGTH} bytes` });
  }
  if (isDeeperThan(copy, MAX_ARGUMENT_DEPTH)) {
    throw createError({
      code: "invalid_request",
      detail: `args are nested deeper than ${MAX_ARGUMENT_DEPTH} levels`,
    });
  }
  if (names.some((name) => String(name).length > MAX_NAME_LENGTH)) {
    throw createError({
      code: "invalid_request",
      detail: `objectId, method, callId or caller exceeds ${MAX_NAME_LENGTH} characters`,
    });
  }
  return copy;
}

/**
 * `JSON.stringify` would silently send a non-finite number as null, and a `Map` or `Set` as `{}`.
 *
 * @param {string} key
 * @param {unknown} value
 */
export function rejectLossyValue(key, value) {
  if (typeof value === "number" && !Number.isFinite(value)) {
    throw createError({ code: "invalid_request", detail: `argument '${key}' (${value}) is not a finite number` });
  }
  if (value instanceof Map || value instanceof Set) {
    throw createError({ code: "invalid_request", detail: `argument '${key}' is a Map or Set, not a JSON value` });
  }
  return value;
}

/**
 * @param {unknown} value
 * @param {number} depth
 * @returns {boolean}
 */
function isDeeperThan(value, depth) {
  if (typeof value !== "object" || value === null) return false;
  return depth === 0 || Object.values(value).some((member) => isDeeperThan(member, depth - 1));
}

/** @param {number} timestampMs */
function generateUuidV7(timestampMs) {
  const bytes = crypto.getRandomValues(new Uint8Array(10));
  bytes[0] = (bytes[0] & 0x0f) | 0x70;
  bytes[2] = (bytes[2] & 0x3f) | 0x80;
  const random = Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
  const digits = Math.floor(timestampMs).toString(16).padStart(12, "0") + random;
  return digits.replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}
