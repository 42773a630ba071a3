/** @import { CallOptions, ClientOptions, Problem, SubscribeOptions, Subscription, WatchOptions } from "./index.js" */
/** @import { FeedEntry, FeedOptions, FindOptions, ServiceHandlers, ServiceOptions } from "./index.js" */
/** @import { ClaimHandler } from "./queue-consumer.js" */
/** @import { EventMessage, Notification } from "./connection.js" */
import { computeBackoffMs } from "./backoff.js";
import { Connector } from "./connector.js";
import { createError, isFinalOutcome, isRetryable } from "./errors.js";
import { copyArguments, PendingCall } from "./pending-call.js";
import { createFeedHandler, createServiceHandler, QueueConsumer } from "./queue-consumer.js";
import { ServerClock } from "./server-clock.js";
import { SignalSender } from "./signal-sender.js";
import { UnresolvedCalls } from "./unresolved-calls.js";
import { WatchTable } from "./watch-table.js";

/**
 * @typedef {object} ActiveSubscription
 * @property {string} object
 * @property {number | undefined} after The last event ID that was reported.
 * @property {number} retryCount
 * @property {SubscribeOptions} listener
 * @property {((error?: Error) => void) | undefined} settleStart Set until the start is confirmed.
 */

/** `setTimeout` fires at once for a longer delay, such as `Infinity`. */
const MAX_TIMEOUT_MS = 2 ** 31 - 1;

/** @type {NonNullable<ClientOptions["onSignalError"]>} */
function warnOfSignalError(error, { objectId, name }) {
  console.warn(`The signal ${name} to ${objectId} was dropped: ${error.message}`);
}

/** Keeps calls, subscriptions and watches alive across the connections of a {@link Connector}. */
export class LeaseholdClient {
  #options;
  #connector;
  /** @type {Set<PendingCall>} In submission order, which is also the order of resending. */
  #calls = new Set();
  /** @type {Map<string, ActiveSubscription>} */
  #subscriptions = new Map();
  /** @type {Set<QueueConsumer>} */
  #consumers = new Set();
  #isClosed = false;
  /** The subject of the token that was accepted last. */
  #subject = "";
  #serverClock = new ServerClock();
  #unresolvedCalls = new UnresolvedCalls();
  #signals = new SignalSender();
  #watches = new WatchTable({
    getConnection: () => this.#connector.connection,
    reconnectIfNeeded: (problem) => this.#reconnectIfNeeded(problem),
    describeTimeout: (timeoutMs, lastProblem) => this.#describeTimeout(timeoutMs, lastProblem),
  });

  /** @param {ClientOptions} options */
  constructor({ urls, token, timeoutMs = 30_000, pingIntervalMs = 150, onStatus, onSignalError = warnOfSignalError }) {
    if (!Array.isArray(urls) || urls.length === 0 || !urls.every((url) => /^(http|ws)s?:\/\/[^?#]+$/.test(url))) {
      throw new TypeError(`urls (${urls}) must be a non-empty array of HTTP or HTTPS base URLs`);
    }
    this.#options = { timeoutMs, onStatus, onSignalError };
    this.#connector = new Connector(
      { urls: [...urls], token, pingIntervalMs },
      {
        onConnected: (url, identity) => this.#resumeRequests(url, identity),
        onDisconnected: (url) => this.#suspendRequests(url),
        onNotification: (notification) => this.#handleNotification(notification),
        onTokenRefused: (problem) => this.#failAllRequests(problem),
      },
    );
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
    call.possiblyExecuted = this.#unresolvedCalls.has(call.key);
    this.#calls.add(call);
    this.#sendCall(call);
    try {
      return await call.outcome;
    } finally {
      clearTimeout(timer);
      this.#calls.delete(call);
      this.#unresolvedCalls.recordOutcome(call.key, call.failureCode === "outcome_unknown");
    }
  }

  /**
   * @param {string} type
   * @param {string} index
   * @param {FindOptions & { timeoutMs?: number }} [options]
   * @returns {Promise<any>}
   */
  async find(type, index, { timeoutMs, ...bounds } = {}) {
    return (await this.call(`leasehold-type/${type}`, "find", { ...bounds, index }, { timeoutMs })).result;
  }

  /**
   * @param {string} type
   * @param {string} method
   * @param {unknown} [args]
   * @param {CallOptions & { ratePerSecond?: number }} [options]
   * @returns {Promise<any>}
   */
  async sendToType(type, method, args = {}, { ratePerSecond, ...options } = {}) {
    return (await this.call(`leasehold-type/${type}`, "sendToType", { method, args, ratePerSecond }, options)).result;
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

  /**
   * @param {string} objectId
   * @param {string} view
   * @param {unknown} args
   * @param {WatchOptions<any>} options
   */
  async watch(objectId, view, args = {}, options = {}) {
    this.#requireOpen();
    return this.#watches.addWatch(objectId, view, args, options, Math.min(this.#options.timeoutMs, MAX_TIMEOUT_MS));
  }

  /**
   * @param {string} object
   * @param {string} signal
   * @param {unknown} args
   * @param {{ caller?: string }} options
   */
  signal(object, signal, args = {}, { caller } = {}) {
    this.#requireOpen();
    const members = { object, signal, caller, args: copyArguments(args, [object, signal, caller]) };
    this.#signals.sendSignal(this.#connector.connection, members);
  }

  /**
   * @param {string} service
   * @param {ServiceHandlers} handlers
   * @param {ServiceOptions} options
   */
  async serveRequests(service, handlers, { concurrency = 32, onError } = {}) {
    if (!Number.isInteger(concurrency) || concurrency < 1)
      throw new TypeError(`concurrency (${concurrency}) must be a positive integer`);
    return this.#startConsumer("service", service, createServiceHandler(handlers), {
      group: "default",
      concurrency,
      onError,
    });
  }

  /**
   * @param {string} topic
   * @param {FeedOptions} options
   * @param {(entries: FeedEntry<any>[]) => unknown} onBatch
   */
  async consumeFeed(topic, options, onBatch) {
    const { group, onError, loadRestores } = options;
    if (typeof group !== "string" || group.length < 1 || group.length > 256)
      throw new TypeError(`group (${group}) must be a string of 1 to 256 characters`);
    return this.#startConsumer("feed", topic, createFeedHandler(topic, options, onBatch), {
      group,
      concurrency: 1,
      loadRestores,
      onError,
    });
  }

  close() {
    this.#isClosed = true;
    this.#consumers.forEach((consumer) => consumer.abort());
    this.#connector.close();
    for (const subscription of this.#subscriptions.values()) {
      if (!subscription.settleStart) this.#removeSubscription(subscription);
    }
    this.#watches.closeStartedWatches();
    this.#failAllRequests({ code: "unavailable", detail: "the client was closed" });
  }

  /**
   * @param {"feed" | "service"} kind
   * @param {string} name
   * @param {ClaimHandler} handleClaim
   * @param {ServiceOptions & Pick<FeedOptions, "group" | "loadRestores"> & { concurrency: number }} options
   */
  async #startConsumer(kind, name, handleClaim, options) {
    if (typeof name !== "string" || !/^\w[\w.-]{0,63}$/.test(name)) {
      throw new TypeError(`the ${kind}'s name (${name}) must have 1 to 64 letters, digits, '_', '.' or '-'`);
    }
    const consumer = new QueueConsumer(
      async (method, args) =>
        (await this.call(`leasehold-${kind}/${name}`, method, { ...args, group: options.group })).result,
      handleClaim,
      options,
    );
    const close = () => consumer.close().finally(() => this.#consumers.delete(consumer));
    this.#consumers.add(consumer);
    await consumer.start().catch((error) => close().then(() => Promise.reject(error)));
    return { close };
  }

  #requireOpen() {
    if (this.#isClosed) throw new Error("the client is closed");
  }

  /** @param {string} url */
  #suspendRequests(url) {
    for (const call of this.#calls) {
      call.possiblyExecuted ||= call.inFlight;
      call.inFlight = false;
    }
    queueMicrotask(() => this.#options.onStatus?.({ connected: false, url }));
  }

  /**
   * @param {string} url
   * @param {{ subject: string, serverTime: number }} identity
   */
  #resumeRequests(url, { subject, serverTime }) {
    this.#updateSubject(subject);
    this.#serverClock.synchronize(serverTime);
    this.#subscriptions.forEach((subscription) => this.#sendSubscription(subscription));
    this.#signals.sendWaitingSignals(this.#connector.connection);
    this.#watches.resendWatches();
    this.#calls.forEach((call) => this.#sendCall(call));
    queueMicrotask(() => this.#options.onStatus?.({ connected: true, url }));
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
    const { connection } = this.#connector;
    if (!connection || call.inFlight || !this.#calls.has(call)) return;
    if (!this.#serverClock.isSynchronized()) {
      this.#connector.replaceConnection("the local clock has stopped or was set");
      return;
    }
    const request = call.startAttempt(this.#serverClock.getTimeMs());
    connection.sendRequest("call", request, ({ result, version, error }) => {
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
    if (this.#reconnectIfNeeded(problem)) return;
    if (isRetryable(problem)) {
      setTimeout(() => this.#sendCall(call), computeBackoffMs(call.retryCount++));
    } else if (problem.code === "call_id_expired" && call.tryDiscardCallId()) {
      // The next connection reads the server's time again.
      this.#connector.replaceConnection(problem.detail);
    } else if (isFinalOutcome(problem)) {
      call.fail(problem);
    } else {
      call.abandon(problem);
    }
  }

  /** @param {ActiveSubscription} subscription */
  #sendSubscription(subscription) {
    const { object, after } = subscription;
    this.#connector.connection?.sendRequest("subscribe", { object, after }, ({ result, error }) => {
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
  #handleNotification(notification) {
    if ("watch" in notification) {
      this.#watches.handleMessage(notification);
    } else if (!("signal" in notification)) {
      this.#handleEventMessage(notification);
    } else if (!this.#reconnectIfNeeded(notification.error)) {
      const { error, object: objectId, signal: name } = notification;
      this.#options.onSignalError(createError(error), { objectId, name });
    }
  }

  /** @param {EventMessage} message */
  #handleEventMessage({ object, eventId, event, data, gap, after, error }) {
    const subscription = this.#subscriptions.get(object);
    // Until the start is confirmed, notifications belong to an earlier subscription to the object.
    if (!subscription || subscription.settleStart) return;
    if (event !== undefined) {
      subscription.after = eventId;
      subscription.listener.onEvent({ eventId, name: event, data });
    } else if (after !== undefined) {
      subscription.after = after;
    } else if (gap) {
      subscription.after = gap.to;
      if (subscription.listener.onGap) subscription.listener.onGap(gap);
      else console.warn(`Missed the events ${gap.from} to ${gap.to} of ${object}; the subscription has no onGap`);
    } else if (error) {
      this.#handleSubscriptionError(subscription, error);
    }
  }

  /**
   * @param {ActiveSubscription} subscription
   * @param {Problem} problem
   */
  #handleSubscriptionError(subscription, problem) {
    if (this.#reconnectIfNeeded(problem)) return;
    if (isRetryable(problem)) {
      const { connection } = this.#connector;
      setTimeout(() => {
        const isActive = this.#subscriptions.get(subscription.object) === subscription;
        if (isActive && connection === this.#connector.connection) this.#sendSubscription(subscription);
      }, computeBackoffMs(subscription.retryCount++));
    } else {
      this.#failSubscription(subscription, problem);
    }
  }

  /**
   * Returns whether the connection was given up, to get a new token or another worker.
   *
   * @param {Problem} problem
   */
  #reconnectIfNeeded(problem) {
    if (problem.code === "unauthenticated") {
      this.#connector.replaceConnection(problem.detail);
      return true;
    }
    const isWorkerUnavailable = isRetryable(problem) && problem.reason === "gateway_unavailable";
    return isWorkerUnavailable && this.#connector.leaveUnavailableWorker(problem.detail);
  }

  /**
   * Returns whether the subscription was still active.
   *
   * @param {ActiveSubscription} subscription
   */
  #removeSubscription(subscription) {
    const { object } = subscription;
    if (this.#subscriptions.get(object) !== subscription) return false;
    this.#connector.connection?.sendRequest("unsubscribe", { object });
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
    this.#watches.failAllWatches(problem);
    for (const subscription of [...this.#subscriptions.values()]) this.#failSubscription(subscription, problem);
  }

  /**
   * @param {number} timeoutMs
   * @param {Problem} lastProblem
   */
  #describeTimeout(timeoutMs, { code, detail } = { code: "unavailable", detail: this.#connector.lastFailure }) {
    return { code, detail: `timed out after ${timeoutMs} ms; last error: ${detail}` };
  }
}
