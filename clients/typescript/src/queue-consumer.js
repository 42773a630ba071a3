/** @import { FeedEntry, FeedOptions, ServiceHandlers, ServiceRequest } from "./index.js" */
import { computeBackoffMs } from "./backoff.js";
import { LeaseholdError, RefusedError } from "./errors.js";

/**
 * @typedef {(method: string, args: object) => Promise<any>} QueueCall Calls the queue's object for one group.
 * @typedef {{ from: number, to: number, timeMs: number, restoreId: number, sentMs: number }} Claim
 *   `to` is exclusive, and `timeMs` is the server's time. An empty range reports a restore.
 *   `sentMs` is `performance.now()` from before the claim was first sent.
 * @typedef {(error: unknown) => void} ErrorHandler
 * @typedef {(callQueue: QueueCall, claim: Claim, entries: any[] | undefined, onError: ErrorHandler) => Promise<void>}
 *   ClaimHandler Acknowledges the claim unless it throws. `entries` is undefined if they are no longer retained.
 */

const RENEWAL_INTERVAL_MS = 2000;
const CLOSE_TIMEOUT_MS = 2000;

/** Bounds the JSON length of the unanswered responses, with their requests, that do not count toward `concurrency`. */
const RESPONSE_BUDGET = 16 * 2 ** 20;
const MIN_RESPONSE_COST = RESPONSE_BUDGET / 1024;

/** Claims ranges of a feed's or service's queue, and renews each claim while its handler runs. */
export class QueueConsumer {
  #callQueue;
  #handleClaim;
  #concurrency;
  #onError;
  /** @type {Map<Claim, Promise<void>>} */
  #runningHandlers = new Map();
  /** @type {Set<Claim>} The claims that count toward `concurrency`. */
  #slotHolders = new Set();
  #freeResponseBudget = RESPONSE_BUDGET;
  /** @type {ReturnType<typeof setInterval> | undefined} */
  #renewalTimer;
  #onSlotReleased = () => {};
  #latestClaim = Promise.resolve();
  #restoreId = 0;
  #loadRestores;
  #isClosed = false;
  #isAborted = false;

  /**
   * @param {QueueCall} callQueue
   * @param {ClaimHandler} handleClaim
   * @param {{ concurrency: number } & Pick<FeedOptions, "onError" | "loadRestores">} options
   */
  constructor(callQueue, handleClaim, { concurrency, onError = console.error, loadRestores }) {
    this.#loadRestores = loadRestores;
    this.#callQueue = callQueue;
    this.#handleClaim = handleClaim;
    this.#concurrency = concurrency;
    this.#onError = (/** @type {unknown} */ error) => void (this.#isAborted || callErrorHandler(onError, error));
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
    // The server delays only an empty answer, so a longer wait means that it is unreachable.
    await waitWithTimeout(this.#latestClaim, CLOSE_TIMEOUT_MS);
    await Promise.all(this.#runningHandlers.values());
    clearInterval(this.#renewalTimer);
  }

  /** Stops without waiting for the handlers, whose claims then expire. */
  abort() {
    this.#isClosed = true;
    this.#isAborted = true;
    clearInterval(this.#renewalTimer);
  }

  #renewClaims() {
    return this.#callQueue("renew", { restoreId: this.#restoreId, offsets: this.#listRunningOffsets() });
  }

  /** Omits claims from before a restore, whose offsets may now be those of other entries. */
  #listRunningOffsets() {
    return [...this.#runningHandlers.keys()]
      .filter((claim) => claim.restoreId === this.#restoreId)
      .map(({ from }) => from);
  }

  async #claimUntilClosed() {
    let failureCount = 0;
    while (!this.#isClosed) {
      const limit = this.#concurrency - this.#slotHolders.size;
      if (limit === 0) {
        await new Promise((resolve) => (this.#onSlotReleased = () => resolve(undefined)));
        continue;
      }
      try {
        const claiming = this.#claimRanges(limit);
        this.#latestClaim = claiming.catch(() => {});
        await claiming;
        failureCount = 0;
      } catch (error) {
        if (this.#isClosed) return;
        this.#onError(error);
        await new Promise((resolve) => setTimeout(resolve, computeBackoffMs(failureCount++)));
      }
    }
  }

  /** @param {number} limit */
  async #claimRanges(limit) {
    // Another process of the group may have handled a restore since the previous claim.
    const handledRestores = this.#loadRestores && (await this.#loadRestores());
    const sentMs = performance.now();
    /** @type {{ timeMs: number, restoreId: number, ranges: { from: number, to: number }[] } | null} */
    const claimed = await this.#callQueue("claim", {
      limit,
      ...(handledRestores && { handledRestores }),
    });
    if (!claimed) return;
    const { timeMs, restoreId, ranges } = claimed;
    if (this.#isClosed) {
      await this.#callQueue("release", { restoreId, offsets: ranges.map(({ from }) => from) });
      return;
    }
    this.#restoreId = restoreId;
    const runningOffsets = new Set(this.#listRunningOffsets());
    for (const range of ranges) {
      if (!runningOffsets.has(range.from)) this.#startHandler({ ...range, timeMs, restoreId, sentMs });
    }
  }

  /** @param {Claim} claim */
  #startHandler(claim) {
    this.#slotHolders.add(claim);
    const outcome = this.#processClaim(claim)
      .catch(this.#onError)
      .finally(() => {
        this.#runningHandlers.delete(claim);
        this.#releaseSlot(claim);
      });
    this.#runningHandlers.set(claim, outcome);
  }

  /** @param {Claim} claim */
  async #processClaim(claim) {
    const { from, to, restoreId } = claim;
    /** @type {QueueCall} */
    const callQueue = (method, args) => this.#callQueue(method, { ...args, restoreId });
    /** @type {string[] | null} */
    const texts = from === to ? [] : await callQueue("read", { from, to });
    const entries = texts?.map((text) => JSON.parse(text));
    const requestLength = texts?.[0]?.length ?? 0;
    await this.#handleClaim(
      (method, args) =>
        method === "respond"
          ? this.#callRespond(claim, { ...args, restoreId }, requestLength)
          : callQueue(method, args),
      claim,
      entries,
      this.#onError,
    );
  }

  /**
   * The reply awaits the calling object, which may be unreachable. So the claim gives up its slot if the budget allows.
   *
   * @param {Claim} claim
   * @param {object} response
   * @param {number} requestLength
   */
  async #callRespond(claim, response, requestLength) {
    const cost = Math.max(MIN_RESPONSE_COST, requestLength + JSON.stringify(response).length);
    if (cost > this.#freeResponseBudget) return this.#callQueue("respond", response);
    this.#freeResponseBudget -= cost;
    try {
      const reply = this.#callQueue("respond", response);
      this.#releaseSlot(claim);
      return await reply;
    } finally {
      this.#freeResponseBudget += cost;
    }
  }

  /** @param {Claim} claim */
  #releaseSlot(claim) {
    if (this.#slotHolders.delete(claim)) this.#onSlotReleased();
  }
}

/**
 * Logs a failure of `onError`, which must not end the consumer.
 *
 * @param {(error: unknown) => unknown} onError
 * @param {unknown} error
 */
async function callErrorHandler(onError, error) {
  try {
    await onError(error);
  } catch (callbackError) {
    console.error("onError failed:", callbackError);
  }
}

/**
 * @param {string} topic
 * @param {FeedOptions} options
 * @param {(entries: FeedEntry<any>[]) => unknown} onBatch
 * @returns {ClaimHandler}
 */
export function createFeedHandler(topic, { onGap, onRestore, loadRestores, ignoreRestores }, onBatch) {
  if (onRestore && !loadRestores)
    throw new TypeError("onRestore requires loadRestores, which returns the restores that it has stored");
  return async (callQueue, { from, to, restoreId }, entries) => {
    if (from === to) {
      if (onRestore) await onRestore({ id: restoreId, from });
      else if (!ignoreRestores) {
        throw new Error(
          `A restore has undone the entries of ${topic} from offset ${from} on; the group waits for a consumer with onRestore or ignoreRestores`,
        );
      }
    } else if (entries) await onBatch(entries.map((entry, index) => ({ ...entry, offset: from + index })));
    else if (onGap) await onGap({ from, to: to - 1 });
    else {
      throw new Error(
        `The entries ${from} to ${to - 1} of ${topic} are no longer retained; the group waits for a consumer with onGap`,
      );
    }
    await callQueue("acknowledge", { from, to });
  };
}

/**
 * @param {ServiceHandlers | object} handlers
 * @returns {ClaimHandler}
 */
export function createServiceHandler(handlers) {
  return async (callQueue, { from, timeMs, sentMs }, entries, onError) => {
    if (!entries || entries[0].deadlineMs <= timeMs) return callQueue("acknowledge", { from });
    const { id, object, method, deadlineMs } = entries[0];
    // The response to the claim may have been delayed, so only a new claim can tell whether the deadline has passed.
    if (timeMs + (performance.now() - sentMs) >= deadlineMs) return callQueue("release", { offsets: [from] });
    const description = `request ${id} (${method}) of ${object}`;
    const outcome = runHandler(/** @type {ServiceHandlers} */ (handlers), entries[0]);
    const deliverOutcome = async () => {
      if ((await sendResponse(callQueue, { from, id, object }, await outcome)) === false) {
        onError(new Error(`No script awaited the response to ${description}, so it is a dead letter`));
      }
    };
    if (await waitWithTimeout(outcome, deadlineMs - timeMs)) return deliverOutcome();
    deliverOutcome().catch(onError);
    onError(new Error(`The handler of ${description} has passed deadlineMs, and no longer counts toward concurrency`));
    await callQueue("acknowledge", { from });
  };
}

/**
 * Returns the `result` or `error` member of the response.
 *
 * @param {ServiceHandlers} handlers
 * @param {ServiceRequest & { method: string, args: unknown }} request
 */
async function runHandler(handlers, { id, object, method, args, deadlineMs }) {
  try {
    if (typeof handlers[method] !== "function" || (method in Object.prototype && !Object.hasOwn(handlers, method))) {
      throw new Error(`the service has no method ${method}`);
    }
    return { result: await handlers[method](args, { id, object, deadlineMs }) };
  } catch (error) {
    return {
      error:
        error instanceof RefusedError && error.isFinal && !error.retrySafe && error.reason !== "method_disabled"
          ? { reason: error.reason, details: error.details }
          : { message: String(error) },
    };
  }
}

/**
 * Returns whether a script was waiting for the response.
 *
 * @param {QueueCall} callQueue
 * @param {{ from: number, id: string, object: string }} request
 * @param {object} outcome
 * @returns {Promise<boolean>}
 */
function sendResponse(callQueue, request, outcome) {
  return callQueue("respond", { ...request, ...outcome }).catch((error) => {
    if (error instanceof LeaseholdError && error.code !== "invalid_request" && error.code !== "too_large") throw error;
    return callQueue("respond", { ...request, error: { message: `the response cannot be sent: ${error}` } });
  });
}

/**
 * Returns whether `promise` has resolved within `timeoutMs`.
 *
 * @param {Promise<unknown>} promise
 * @param {number} timeoutMs
 * @returns {Promise<boolean>}
 */
function waitWithTimeout(promise, timeoutMs) {
  return new Promise((resolve, reject) => {
    const timer = setTimeout(() => resolve(false), timeoutMs);
    // In Node.js, a hung handler's timer must not keep the process alive after the client is closed.
    Object(timer).unref?.();
    promise.finally(() => clearTimeout(timer)).then(() => resolve(true), reject);
  });
}
