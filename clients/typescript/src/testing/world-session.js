/** @import { HostProcess } from "./host-process.js" */
/** @import { LogEntry, UncaughtError } from "./index.js" */
/** @import { WatchOptions } from "../index.js" */
import { setImmediate } from "node:timers";
import { createError, LeaseholdError } from "../errors.js";
import { ViewCopy } from "../view-copy.js";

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
  #watchCount = 0;
  /** @type {Map<number, { copy: ViewCopy, onError(error: LeaseholdError): void }>} */
  #watches = new Map();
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

  /**
   * @param {{ objectId: string, view: string }} fields
   * @param {WatchOptions<any>} options
   */
  async startWatch(fields, options) {
    const watchId = ++this.#watchCount;
    const { objectId, view: method } = fields;
    const copy = new ViewCopy(objectId, options);
    const onError = options.onError?.bind(options) ?? (({ message }) => this.#onError({ objectId, method, message }));
    this.#watches.set(watchId, { copy, onError });
    await this.sendRequest("StartWatch", { watchId, ...fields });
    return copy.createHandle(() => {
      // It is sent with the next request, because no time may pass before that.
      if (!this.#watches.delete(watchId)) return;
      this.#unsentRequests.push({ id: ++this.#requestCount, request: { type: "CloseWatch", watchId } });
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
        for (const { watchId, problem, ...update } of output.watchMessages) {
          const watch = this.#watches.get(watchId);
          if (problem) watch?.onError(createError(problem));
          else watch?.copy.applyUpdate(update);
        }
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
  return new Error(
    [`${errors.length} handler(s) failed with no caller to receive the error, or kept a change:`, ...lines].join("\n"),
  );
}
