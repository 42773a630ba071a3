// A client of the public HTTP API that records every attempt.
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { isFinal } from "./record.js";

/** @import { Attempt, Operation, StreamEvent } from "./record.js" */

/** Longer than the 10 s pause, so that a paused worker's late responses are recorded. */
const REQUEST_TIMEOUT_MS = 20_000;
const RETRY_TIMEOUT_MS = 90_000;

export const getTimeMs = () => performance.timeOrigin + performance.now();

/** @param {number} timeMs */
export function createUuidV7(timeMs) {
  const hex = timeMs.toString(16).padStart(12, "0");
  return `${hex.slice(0, 8)}-${hex.slice(8)}-7${randomUUID().slice(15)}`;
}

export class Client {
  #requestCount = 0;

  /** @param {{name: string, url: string}[]} workers @param {string} token */
  constructor(workers, token) {
    this.urls = workers.map(({ url }) => url);
    this.workerNames = workers.map(({ name }) => name);
    this.headers = { authorization: `Bearer ${token}` };
  }

  selectUrl() {
    return this.urls[this.#requestCount++ % this.urls.length];
  }

  /** @param {string} url @param {RequestInit} [options] @returns {Promise<Attempt>} */
  async sendRequest(url, options) {
    const startMs = getTimeMs();
    let response, text;
    try {
      response = await fetch(url, {
        headers: this.headers,
        signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
        ...options,
      });
      text = await response.text();
    } catch (error) {
      return { url, startMs, endMs: getTimeMs(), code: "no_response", body: String(error) };
    }
    const body = JSON.parse(text);
    return { url, startMs, endMs: getTimeMs(), code: response.ok ? "ok" : body.code, body };
  }

  /** Sends `operation` once and appends the attempt to it. @param {Operation} operation */
  async sendAttempt(operation, url = this.selectUrl()) {
    /** @type {Record<string, string>} */
    const headers = { ...this.headers, "idempotency-key": operation.callId };
    if (operation.firstTimeoutMs && operation.attempts.length === 0) {
      headers["leasehold-timeout-ms"] = String(operation.firstTimeoutMs);
    }
    const attempt = await this.sendRequest(`${url}/v1/objects/${operation.object}/calls/${operation.method}`, {
      method: "POST",
      headers,
      body: JSON.stringify(operation.args),
    });
    operation.attempts.push(attempt);
    return attempt;
  }

  /** Retries until a final response or RETRY_TIMEOUT_MS, and returns the last attempt. @param {Operation} operation */
  sendUntilFinal(operation) {
    return retryUntilFinal(() => this.sendAttempt(operation));
  }

  /** Returns null if the object does not exist. @param {string} id */
  async inspectObject(id) {
    const attempt = await retryUntilFinal(() => this.sendRequest(`${this.selectUrl()}/v1/objects/${id}`));
    return attempt.code === "not_found" ? null : requireSuccess(attempt);
  }

  /** Sends the request of `leasehold object move` once, without starting a JVM. @param {string} id @param {string} worker */
  moveObject(id, worker) {
    const body = JSON.stringify({ id, worker });
    return this.sendRequest(`${this.selectUrl()}/v1/admin/objects/move`, { method: "POST", body });
  }

  /**
   * Appends the events of `id` to `events` until `signal` aborts, and resumes after each disconnection.
   * @param {string} id @param {StreamEvent[]} events @param {AbortSignal} signal
   */
  async recordEvents(id, events, signal) {
    while (!signal.aborted) {
      const headers = { ...this.headers, "last-event-id": String(events.at(-1)?.id ?? 0) };
      for await (const block of readEventBlocks(`${this.selectUrl()}/v1/objects/${id}/events`, { headers, signal })) {
        const fields = Object.fromEntries([...block.matchAll(/^(\w+): ?(.*)$/gm)].map((match) => match.slice(1)));
        if (fields.data) events.push({ id: Number(fields.id), name: fields.event, data: JSON.parse(fields.data) });
      }
      await sleep(300);
    }
  }
}

/** Returns the body of `attempt`, or throws if it failed. @param {Attempt} attempt */
export function requireSuccess(attempt) {
  if (attempt.code !== "ok") throw new Error(`request failed: ${JSON.stringify(attempt)}`);
  return attempt.body;
}

/** @param {() => Promise<Attempt>} sendAttempt */
async function retryUntilFinal(sendAttempt) {
  const deadlineMs = getTimeMs() + RETRY_TIMEOUT_MS;
  for (let backoffMs = 100; ; backoffMs = Math.min(2 * backoffMs, 2000)) {
    const attempt = await sendAttempt();
    if (isFinal(attempt) || getTimeMs() > deadlineMs) return attempt;
    await sleep(backoffMs);
  }
}

/** Yields complete server-sent event blocks until the connection ends. @param {string} url @param {RequestInit} options */
async function* readEventBlocks(url, options) {
  try {
    const response = await fetch(url, options);
    const reader = response.body?.pipeThrough(new TextDecoderStream()).getReader();
    let remainder = "";
    for (let chunk; (chunk = await reader?.read()) && !chunk.done;) {
      const blocks = (remainder + chunk.value).split("\n\n");
      remainder = blocks.pop() ?? "";
      yield* blocks;
    }
  } catch {
    // A killed worker or the abort signal ends the stream.
  }
}
