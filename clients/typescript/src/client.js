/** @import { CallOptions, ClientOptions, Problem, SubscribeOptions, Subscription } from "./index.js" */
/** @import { Notification, Response } from "./connection.js" */
import { Connection } from "./connection.js";
import { createError, isRetryable } from "./errors.js";
import { PendingCall } from "./pending-call.js";

/**
 * @typedef {object} ActiveSubscription
 * @property {string} object
 * @property {number | undefined} after The last event ID that was reported.
 * @property {number} retryCount
 * @property {SubscribeOptions} listener
 * @property {((error?: Error) => void) | undefined} settleStart Set until the start is confirmed.
 */

const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 2000;
const STABLE_CONNECTION_MS = 5000;
/** `setTimeout` fires at once for a longer delay, such as `Infinity`. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;

/**
 * Keeps calls and subscriptions alive across connections. It uses one worker at a time, and moves
 * to the next when that one fails, is silent or reports that it is unavailable.
 */
export class LeaseholdClient {
  #options;
  /** @type {Set<PendingCall>} In submission order, which is also the order of resending. */
  #calls = new Set();
  /** @type {Map<string, ActiveSubscription>} */
  #subscriptions = new Map();
  /** @type {Connection | undefined} */
  #connection;
  #isAuthenticated = false;
  #isClosed = false;
  #urlIndex = 0;
  #tokenRefusalCount = 0;
  /** The subject of the token that was accepted last. */
  #subject = "";
  #authenticatedAtMs = 0;
  /** Connections abandoned since the last stable one. */
  #failureCount = 0;
  #lastFailure = "no response";
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #reconnectTimer;
  /** The server's wall clock minus the local monotonic clock. */
  #serverClockOffsetMs = 0;

  /** @param {ClientOptions} options */
  constructor({ urls, token, timeoutMs = 30_000, pingIntervalMs = 1000, onStatus }) {
    if (!Array.isArray(urls) || urls.length === 0 || !urls.every((url) => /^(http|ws)s?:\/\/[^?#]+$/.test(url))) {
      throw new TypeError(`urls (${urls}) must be a non-empty array of HTTP or HTTPS base URLs`);
    }
    this.#options = { urls: [...urls], token, timeoutMs, pingIntervalMs, onStatus };
    this.#connect();
  }

  /**
   * @param {string} objectId
   * @param {string} method
   * @param {unknown} args
   * @param {CallOptions} options
   */
  async call(objectId, method, args = {}, options = {}) {
    this.#requireOpen();
    const call = new PendingCall(objectId, method, args, options);
    const timeoutMs = Math.min(options.timeoutMs ?? this.#options.timeoutMs, MAX_TIMEOUT_MS);
    const timer = setTimeout(() => call.abandon(this.#describeTimeout(timeoutMs, call.lastProblem)), timeoutMs);
    this.#calls.add(call);
    this.#sendCall(call);
    try {
      return await call.outcome;
    } finally {
      clearTimeout(timer);
      this.#calls.delete(call);
    }
  }

  /**
   * @param {string} object
   * @param {SubscribeOptions} listener
   * @returns {Promise<Subscription>}
   */
  subscribe(object, listener) {
    return new Promise((resolve, reject) => {
      this.#requireOpen();
      if (this.#subscriptions.has(object)) throw new Error(`already subscribed to ${object}`);
      const timeoutMs = Math.min(this.#options.timeoutMs, MAX_TIMEOUT_MS);
      const timer = setTimeout(() => this.#failSubscription(subscription, this.#describeTimeout(timeoutMs)), timeoutMs);
      /** @type {ActiveSubscription} */
      const subscription = {
        object,
        after: listener.after,
        retryCount: 0,
        listener,
        settleStart: (error) => {
          clearTimeout(timer);
          subscription.settleStart = undefined;
          if (error) reject(error);
          else resolve({ close: () => void this.#removeSubscription(subscription) });
        },
      };
      this.#subscriptions.set(object, subscription);
      this.#sendSubscription(subscription);
    });
  }

  close() {
    this.#isClosed = true;
    this.#isAuthenticated = false;
    clearTimeout(this.#reconnectTimer);
    this.#connection?.close();
    this.#connection = undefined;
    for (const subscription of this.#subscriptions.values()) {
      if (!subscription.settleStart) this.#removeSubscription(subscription);
    }
    this.#failAllRequests({ code: "unavailable", detail: "the client was closed" });
  }

  #requireOpen() {
    if (this.#isClosed) throw new Error("the client is closed");
  }

  #connect() {
    const url = this.#options.urls[this.#urlIndex].replace(/^http/, "ws").replace(/\/*$/, "/v1/ws");
    /** @type {Connection} */
    const connection = new Connection(url, this.#options.pingIntervalMs, {
      onOpen: () => this.#authenticate(connection),
      onNotification: (notification) => this.#handleNotification(notification),
      onFailure: (description) => this.#replaceConnection(description),
    });
    this.#connection = connection;
  }

  /** @param {string} description */
  #replaceConnection(description) {
    const { urls, onStatus } = this.#options;
    const url = urls[this.#urlIndex];
    this.#failureCount = this.#countRecentFailures() + 1;
    if (this.#isAuthenticated) queueMicrotask(() => onStatus?.({ connected: false, url }));
    this.#connection?.close();
    this.#connection = undefined;
    this.#isAuthenticated = false;
    this.#lastFailure = `${url}: ${description}`;
    for (const call of this.#calls) {
      call.possiblyExecuted ||= call.inFlight;
      call.inFlight = false;
    }
    this.#urlIndex = (this.#urlIndex + 1) % urls.length;
    // Every worker is tried once before the first delay.
    const retryCount = this.#failureCount - urls.length;
    this.#reconnectTimer = setTimeout(() => this.#connect(), retryCount < 0 ? 0 : computeBackoffMs(retryCount));
  }

  /** @param {Connection} connection */
  async #authenticate(connection) {
    const source = this.#options.token;
    try {
      const token = typeof source === "function" ? await source() : source;
      connection.sendRequest("authenticate", { token }, (response) => this.#handleAuthentication(response));
    } catch (error) {
      if (connection === this.#connection) this.#replaceConnection(`the token function threw ${error}`);
    }
  }

  /** @param {Response} response */
  #handleAuthentication({ result, error }) {
    if (error) {
      this.#replaceConnection(error.detail);
      // One refusal is not final: that worker may not have received a new key yet.
      if (!isRetryable(error) && ++this.#tokenRefusalCount > 1) this.#failAllRequests(error);
      return;
    }
    this.#updateSubject(result.subject);
    this.#isAuthenticated = true;
    this.#authenticatedAtMs = performance.now();
    this.#tokenRefusalCount = 0;
    this.#serverClockOffsetMs = result.serverTime - performance.now();
    this.#subscriptions.forEach((subscription) => this.#sendSubscription(subscription));
    this.#calls.forEach((call) => this.#sendCall(call));
    this.#options.onStatus?.({ connected: true, url: this.#options.urls[this.#urlIndex] });
  }

  /**
   * A call ID is scoped to its caller, so a retry under another subject would run a second time.
   *
   * @param {string} subject
   */
  #updateSubject(subject) {
    if (subject === this.#subject) return;
    const detail = `the token's subject changed from ${this.#subject} to ${subject}`;
    for (const call of this.#calls) {
      if (!call.possiblyExecuted) continue;
      call.abandon({ code: "outcome_unknown", detail });
      this.#calls.delete(call);
    }
    this.#subject = subject;
  }

  /** @param {PendingCall} call */
  #sendCall(call) {
    if (!this.#isAuthenticated || call.inFlight || !this.#calls.has(call)) return;
    const request = call.startAttempt(this.#serverClockOffsetMs + performance.now());
    this.#connection?.sendRequest("call", request, ({ result, version, error }) => {
      call.inFlight = false;
      if (error) {
        this.#handleCallError(call, error);
      } else {
        call.resolve({ result, version });
      }
    });
  }

  /**
   * @param {PendingCall} call
   * @param {Problem} problem
   */
  #handleCallError(call, problem) {
    call.lastProblem = problem;
    call.possiblyExecuted ||= problem.code === "outcome_unknown";
    if (this.#requiresNewConnection(problem)) {
      this.#replaceConnection(problem.detail);
    } else if (problem.code === "call_id_expired") {
      call.abandon(problem);
    } else if (!isRetryable(problem)) {
      call.fail(problem);
    } else {
      setTimeout(() => this.#sendCall(call), computeBackoffMs(call.retryCount++));
    }
  }

  /** @param {ActiveSubscription} subscription */
  #sendSubscription(subscription) {
    if (!this.#isAuthenticated) return;
    const { object, after } = subscription;
    this.#connection?.sendRequest("subscribe", { object, after }, ({ result, error }) => {
      if (error) {
        this.#handleSubscriptionError(subscription, error);
      } else {
        subscription.retryCount = 0;
        subscription.after = result.after;
        subscription.settleStart?.();
      }
    });
  }

  /** @param {Notification} notification */
  #handleNotification({ object, eventId, event, data, gap, error }) {
    const subscription = this.#subscriptions.get(object);
    // Until the start is confirmed, notifications belong to an earlier subscription to the object.
    if (!subscription || subscription.settleStart) return;
    if (event !== undefined) {
      subscription.after = eventId;
      subscription.listener.onEvent({ eventId, name: event, data });
    } else if (gap) {
      subscription.after = gap.to;
      subscription.listener.onGap?.(gap);
    } else if (error) {
      this.#handleSubscriptionError(subscription, error);
    }
  }

  /**
   * @param {ActiveSubscription} subscription
   * @param {Problem} problem
   */
  #handleSubscriptionError(subscription, problem) {
    if (this.#requiresNewConnection(problem)) {
      this.#replaceConnection(problem.detail);
    } else if (isRetryable(problem)) {
      const connection = this.#connection;
      setTimeout(() => {
        const isActive = this.#subscriptions.get(subscription.object) === subscription;
        if (isActive && connection === this.#connection) this.#sendSubscription(subscription);
      }, computeBackoffMs(subscription.retryCount++));
    } else {
      this.#failSubscription(subscription, problem);
    }
  }

  /**
   * A new connection brings a new token and another worker. If every worker has just reported
   * itself unavailable, the fault is in a shard, and staying keeps the other shards' calls running.
   *
   * @param {Problem} problem
   */
  #requiresNewConnection(problem) {
    const isWorkerUnavailable = isRetryable(problem) && problem.reason === "gateway_unavailable";
    const hasUntriedWorker = this.#countRecentFailures() < this.#options.urls.length - 1;
    return problem.code === "unauthenticated" || (isWorkerUnavailable && hasUntriedWorker);
  }

  #countRecentFailures() {
    const isStable = this.#isAuthenticated && performance.now() - this.#authenticatedAtMs > STABLE_CONNECTION_MS;
    return isStable ? 0 : this.#failureCount;
  }

  /**
   * Returns whether the subscription was still active.
   *
   * @param {ActiveSubscription} subscription
   */
  #removeSubscription(subscription) {
    const { object } = subscription;
    if (this.#subscriptions.get(object) !== subscription) return false;
    if (this.#isAuthenticated) this.#connection?.sendRequest("unsubscribe", { object });
    return this.#subscriptions.delete(object);
  }

  /**
   * @param {ActiveSubscription} subscription
   * @param {Problem} problem
   */
  #failSubscription(subscription, problem) {
    if (!this.#removeSubscription(subscription)) return;
    const { listener, settleStart } = subscription;
    (settleStart ?? listener.onError?.bind(listener) ?? console.error)(createError(problem));
  }

  /** @param {Problem} problem */
  #failAllRequests(problem) {
    this.#calls.forEach((call) => call.abandon(problem));
    for (const subscription of [...this.#subscriptions.values()]) this.#failSubscription(subscription, problem);
  }

  /**
   * @param {number} timeoutMs
   * @param {Problem} lastProblem
   */
  #describeTimeout(timeoutMs, { code, detail } = { code: "unavailable", detail: this.#lastFailure }) {
    return { code, detail: `timed out after ${timeoutMs} ms; last error: ${detail}` };
  }
}

/** @param {number} retryCount */
function computeBackoffMs(retryCount) {
  return (Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** retryCount) * (1 + Math.random())) / 2;
}
