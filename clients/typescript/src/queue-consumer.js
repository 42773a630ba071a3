/** @import { FeedEntry, FeedOptions, ServiceHandlers } from "./index.js" */
import { computeBackoffMs } from "./backoff.js";
import { LeaseholdError, RefusedError } from "./errors.js";

/**
 * @typedef {(method: string, args: object) => Promise<any>} QueueCall Calls the queue's object for one group.
 * @typedef {{ from: number, to: number, timeMs: number }} Claim `to` is exclusive; `timeMs` is the server's time.
 * @typedef {(callQueue: QueueCall, claim: Claim, entries: any[] | undefined) => Promise<void>} ClaimHandler
 *   Acknowledges the claim unless it throws. `entries` is undefined if they are no longer retained.
 */

const RENEWAL_INTERVAL_MS = 2000;

/** Claims ranges of a feed's or service's queue, and renews each claim while its handler runs. */
export class QueueConsumer {
  #callQueue;
  #handleClaim;
  #concurrency;
  #onError;
  /** @type {Map<number, Promise<void>>} By the claim's `from`. */
  #runningHandlers = new Map();
  /** @type {ReturnType<typeof setInterval> | undefined} */
  #renewalTimer;
  #onHandlerEnded = () => {};
  #isClosed = false;

  /**
   * @param {QueueCall} callQueue
   * @param {ClaimHandler} handleClaim
   * @param {{ concurrency: number, onError?: (error: unknown) => void }} options
   */
  constructor(callQueue, handleClaim, { concurrency, onError = console.error }) {
    this.#callQueue = callQueue;
    this.#handleClaim = handleClaim;
    this.#concurrency = concurrency;
    this.#onError = (/** @type {unknown} */ error) => void (this.#isClosed || onError(error));
  }

  /** Rejects if the token may not use the queue. */
  async start() {
    await this.#renewClaims().catch((error) => {
      // A queue exists only from its first entry on.
      if (error.code !== "not_found") throw error;
    });
    if (this.#isClosed) return;
    this.#renewalTimer = setInterval(() => {
      if (this.#runningHandlers.size > 0) this.#renewClaims().catch(this.#onError);
    }, RENEWAL_INTERVAL_MS);
    void this.#claimUntilClosed();
  }

  async close() {
    this.#isClosed = true;
    await Promise.all(this.#runningHandlers.values());
    clearInterval(this.#renewalTimer);
  }

  /** Stops without waiting for the handlers, whose claims then expire. */
  abort() {
    this.#isClosed = true;
    clearInterval(this.#renewalTimer);
  }

  #renewClaims() {
    return this.#callQueue("renew", { offsets: [...this.#runningHandlers.keys()] });
  }

  async #claimUntilClosed() {
    let failureCount = 0;
    while (!this.#isClosed) {
      const limit = this.#concurrency - this.#runningHandlers.size;
      if (limit === 0) {
        await new Promise((resolve) => (this.#onHandlerEnded = () => resolve(undefined)));
        continue;
      }
      try {
        const claimed = await this.#callQueue("claim", { limit });
        for (const range of claimed?.ranges ?? []) this.#startHandler({ ...range, timeMs: claimed.timeMs });
        failureCount = 0;
      } catch (error) {
        this.#onError(error);
        await new Promise((resolve) => setTimeout(resolve, computeBackoffMs(failureCount++)));
      }
    }
  }

  /** @param {Claim} claim */
  #startHandler(claim) {
    const { from, to } = claim;
    if (this.#isClosed || this.#runningHandlers.has(from)) return;
    const outcome = this.#callQueue("read", { from, to })
      .then((/** @type {string[] | null} */ texts) =>
        this.#handleClaim(
          this.#callQueue,
          claim,
          texts?.map((text) => JSON.parse(text)),
        ),
      )
      .catch(this.#onError)
      .finally(() => {
        this.#runningHandlers.delete(from);
        this.#onHandlerEnded();
      });
    this.#runningHandlers.set(from, outcome);
  }
}

/**
 * @param {string} topic
 * @param {FeedOptions} options
 * @param {(entries: FeedEntry<any>[]) => unknown} onBatch
 * @returns {ClaimHandler}
 */
export function createFeedHandler(topic, { onGap, onError = console.error }, onBatch) {
  return async (callQueue, { from, to }, entries) => {
    if (entries) await onBatch(entries.map((entry, index) => ({ ...entry, offset: from + index })));
    else if (onGap) await onGap({ from, to: to - 1 });
    else onError(new Error(`Missed the entries ${from} to ${to - 1} of ${topic}; the consumer has no onGap`));
    await callQueue("acknowledge", { from });
  };
}

/**
 * @param {ServiceHandlers} handlers
 * @returns {ClaimHandler}
 */
export function createServiceHandler(handlers) {
  return async (callQueue, { from, timeMs }, entries) => {
    if (!entries || entries[0].deadlineMs <= timeMs) return callQueue("acknowledge", { from });
    const { id, object, method, args, deadlineMs } = entries[0];
    const sendResponse = (/** @type {object} */ outcome) => callQueue("respond", { from, id, object, ...outcome });
    let outcome;
    try {
      if (!Object.hasOwn(handlers, method)) throw new Error(`the service has no method ${method}`);
      outcome = { result: await handlers[method](args, { id, object, deadlineMs }) };
    } catch (error) {
      outcome = {
        error:
          error instanceof RefusedError ? { reason: error.reason, details: error.details } : { message: String(error) },
      };
    }
    await sendResponse(outcome).catch((error) => {
      if (error instanceof LeaseholdError && error.code !== "invalid_request" && error.code !== "too_large")
        throw error;
      return sendResponse({ error: { message: `the response cannot be sent: ${error}` } });
    });
  };
}
