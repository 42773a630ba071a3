/** @import { HostProcess } from "./host-process.js" */
/** @import { LogEntry, UncaughtError } from "./index.js" */
import { setImmediate } from "node:timers";
import { createError, LeaseholdError } from "../errors.js";

// A test runner's fake timers must not stop the world.
const scheduleImmediate = setImmediate;

const MAX_LISTED_ERROR_COUNT = 10;

let worldCount = 0;

/**
 * Runs one world in lockstep with the host. Each step ends when a request has ended, and the next begins only after the
 * test has reacted to that, so the same test always gives the same execution.
 */
export class WorldSession {
  timeMs = 0;
  #worldId = ++worldCount;
  #host;
  #onLog;
  #onError;
  /** @type {UncaughtError[]} */
  #unreportedErrors = [];
  #requestCount = 0;
  /** @type {{ id: number, request: object }[]} */
  #unsentRequests = [];
  /** @type {Map<number, { resolve(result: any): void, reject(error: unknown): void }>} */
  #openRequests = new Map();
  #isStepping = false;
  /** @type {Promise<void> | undefined} */
  #closed;

  /**
   * @param {HostProcess} host
   * @param {(entry: LogEntry) => void} onLog
   * @param {(error: UncaughtError) => void} [onError] By default, the next request that succeeds rejects instead.
   */
  constructor(host, onLog, onError = (error) => this.#unreportedErrors.push(error)) {
    this.#onError = onError;
    this.#host = host;
    this.#onLog = onLog;
  }

  /**
   * @param {string} type
   * @param {object} [fields]
   * @returns {Promise<any>}
   */
  sendRequest(type, fields) {
    return new Promise((resolve, reject) => {
      if (this.#closed) throw new Error("the test world is closed");
      const id = ++this.#requestCount;
      this.#unsentRequests.push({ id, request: { type, ...fields } });
      this.#openRequests.set(id, { resolve, reject });
      if (!this.#isStepping) void this.#runSteps();
    }).catch((error) => {
      // Only here does the asynchronous stack trace lead to the test's line.
      if (error instanceof LeaseholdError) Error.captureStackTrace(error);
      throw error;
    });
  }

  close() {
    return (this.#closed ??= this.sendRequest("Close").finally(() =>
      this.#rejectRequests(new Error("the test world was closed while this request was pending")),
    ));
  }

  async #runSteps() {
    this.#isStepping = true;
    try {
      await new Promise((resolve) => scheduleImmediate(resolve));
      while (this.#openRequests.size > 0) {
        const output = await this.#host.runStep({ worldId: this.#worldId, requests: this.#unsentRequests.splice(0) });
        this.timeMs = output.timeMillis;
        for (const entry of output.logs) this.#onLog(entry);
        for (const error of output.errors) this.#onError(error);
        for (const { id, result, problem } of output.responses) {
          const request = this.#openRequests.get(id);
          this.#openRequests.delete(id);
          if (problem) request?.reject(createError(problem));
          else if (this.#unreportedErrors.length > 0) request?.reject(describeErrors(this.#unreportedErrors.splice(0)));
          else request?.resolve(result);
        }
        await new Promise((resolve) => scheduleImmediate(resolve));
      }
    } catch (error) {
      this.#rejectRequests(error);
    }
    this.#isStepping = false;
  }

  /** @param {unknown} error */
  #rejectRequests(error) {
    this.#openRequests.forEach((request) => request.reject(error));
    this.#openRequests.clear();
    this.#unsentRequests = [];
  }
}

/** @param {UncaughtError[]} errors */
function describeErrors(errors) {
  const lines = errors
    .slice(0, MAX_LISTED_ERROR_COUNT)
    .map(({ objectId, method, message }) => `${objectId} ${method}: ${message}`);
  return new Error([`${errors.length} handler(s) failed with no caller to receive the error:`, ...lines].join("\n"));
}
