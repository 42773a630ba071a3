/** @import { HostProcess } from "./host-process.js" */
/** @import { LogEntry } from "./index.js" */
import { setImmediate } from "node:timers";
import { createError, LeaseholdError } from "../errors.js";

// A test runner's fake timers must not stop the world.
const scheduleImmediate = setImmediate;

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
   */
  constructor(host, onLog) {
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
    return (this.#closed ??= this.sendRequest("Close").then(() =>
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
        for (const { id, result, problem } of output.responses) {
          const request = this.#openRequests.get(id);
          this.#openRequests.delete(id);
          if (problem) request?.reject(createError(problem));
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
