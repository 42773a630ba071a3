/** @import { Problem, Watch, WatchOptions } from "./index.js" */
/** @import { Connection, WatchMessage } from "./connection.js" */
import { computeBackoffMs } from "./backoff.js";
import { EntityDecoder } from "./entity-decoder.js";
import { createError, isRetryable } from "./errors.js";
import { copyArguments } from "./pending-call.js";
import { ViewCopy } from "./view-copy.js";

/**
 * @typedef {object} ActiveWatch
 * @property {{ object: string }} request
 * @property {EntityDecoder} [decoder] Set if the latest attempt is of a spatial view.
 * @property {ViewCopy} copy
 * @property {WatchOptions} options
 * @property {number} requestId That of the latest attempt.
 * @property {number} retryCount
 * @property {Problem} [lastProblem]
 * @property {((error?: Error) => void) | undefined} settleStart Set until the first value.
 *
 * @typedef {object} Owner
 * @property {() => Connection | undefined} getConnection
 * @property {(problem: Problem) => boolean} reconnectIfNeeded Returns whether the connection was given up.
 * @property {(timeoutMs: number, lastProblem?: Problem) => Problem} describeTimeout
 */

/** Keeps a client's watches alive across connections and retryable errors. Each attempt begins with a snapshot. */
export class WatchTable {
  #owner;
  /** @type {Set<ActiveWatch>} */
  #watches = new Set();
  /** @type {Map<number, ActiveWatch>} The attempts on the latest connection that have not ended. */
  #watchesByRequestId = new Map();

  /** @param {Owner} owner */
  constructor(owner) {
    this.#owner = owner;
  }

  /**
   * @param {string} object
   * @param {string} view
   * @param {unknown} args
   * @param {WatchOptions} options
   * @param {number} timeoutMs For the first value.
   * @returns {Promise<Watch<any>>}
   */
  addWatch(object, view, args, options, timeoutMs) {
    const { caller } = options;
    const request = { object, view, caller, args: copyArguments(args, [object, view, caller]) };
    return new Promise((resolve, reject) => {
      const timer = setTimeout(
        () => this.#failWatch(watch, this.#owner.describeTimeout(timeoutMs, watch.lastProblem)),
        timeoutMs,
      );
      /** @type {ActiveWatch} */
      const watch = {
        request,
        copy: new ViewCopy(object, options),
        options,
        requestId: 0,
        retryCount: 0,
        settleStart: (error) => {
          clearTimeout(timer);
          watch.settleStart = undefined;
          if (error) reject(error);
          else resolve(watch.copy.createHandle(() => void this.#removeWatch(watch)));
        },
      };
      this.#watches.add(watch);
      this.#sendWatch(watch);
    });
  }

  /** Call it for each new connection. */
  resendWatches() {
    this.#watchesByRequestId.clear();
    this.#watches.forEach((watch) => this.#sendWatch(watch));
  }

  /** @param {WatchMessage} message */
  handleMessage(message) {
    const watch = this.#watchesByRequestId.get(message.watch);
    if (!watch) return;
    if (message.error) {
      this.#handleError(watch, message.error);
    } else if (message.patch || message.value !== undefined || message.changes) {
      watch.retryCount = 0;
      watch.settleStart?.();
      const update = message.changes ? (watch.decoder ??= new EntityDecoder()).decodeUpdate(message.changes) : message;
      // The next attempt begins in the zone to which the watch has followed its entity.
      if ("zoneId" in update && update.zoneId) watch.request.object = update.zoneId;
      watch.copy.applyUpdate(update);
    }
  }

  closeStartedWatches() {
    for (const watch of this.#watches) if (!watch.settleStart) this.#removeWatch(watch);
  }

  /** @param {Problem} problem */
  failAllWatches(problem) {
    for (const watch of [...this.#watches]) this.#failWatch(watch, problem);
  }

  /** @param {ActiveWatch} watch */
  #sendWatch(watch) {
    const connection = this.#owner.getConnection();
    if (!connection) return;
    const requestId = connection.sendRequest("watch", watch.request, ({ result, version, spatial, error }) =>
      this.handleMessage({ watch: requestId, version, value: spatial ? undefined : result, error }),
    );
    watch.requestId = requestId;
    watch.decoder = undefined;
    this.#watchesByRequestId.set(requestId, watch);
  }

  /**
   * @param {ActiveWatch} watch
   * @param {Problem} problem
   */
  #handleError(watch, problem) {
    this.#watchesByRequestId.delete(watch.requestId);
    watch.lastProblem = problem;
    if (this.#owner.reconnectIfNeeded(problem)) return;
    if (!isRetryable(problem)) {
      this.#failWatch(watch, problem);
      return;
    }
    const connection = this.#owner.getConnection();
    setTimeout(() => {
      if (this.#watches.has(watch) && connection === this.#owner.getConnection()) this.#sendWatch(watch);
    }, computeBackoffMs(watch.retryCount++));
  }

  /**
   * Returns whether the watch was still active.
   *
   * @param {ActiveWatch} watch
   */
  #removeWatch(watch) {
    if (this.#watchesByRequestId.get(watch.requestId) === watch) {
      this.#watchesByRequestId.delete(watch.requestId);
      this.#owner.getConnection()?.sendRequest("unwatch", { watch: watch.requestId });
    }
    return this.#watches.delete(watch);
  }

  /**
   * @param {ActiveWatch} watch
   * @param {Problem} problem
   */
  #failWatch(watch, problem) {
    if (!this.#removeWatch(watch)) return;
    const { options, settleStart } = watch;
    (settleStart ?? options.onError?.bind(options) ?? console.error)(createError(problem));
  }
}
