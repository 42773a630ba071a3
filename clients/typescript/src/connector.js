/** @import { ClientOptions, Problem } from "./index.js" */
/** @import { Notification, Response } from "./connection.js" */
import { computeBackoffMs, computeSpacingMs } from "./backoff.js";
import { Connection } from "./connection.js";
import { isRetryable } from "./errors.js";

/**
 * @typedef {object} Listener
 * @property {(url: string, identity: { subject: string, serverTime: number }) => void} onConnected
 * @property {(url: string) => void} onDisconnected Its requests get no response.
 * @property {(notification: Notification) => void} onNotification
 * @property {(problem: Problem) => void} onTokenRefused
 *
 * @typedef {{ connection: Connection, urlIndex: number }} Attempt
 */

const SUSPECT_AFTER_INTERVALS = 4;
const MAX_SUSPICION_DOUBLINGS = 4;
const MAX_CONCURRENT_ATTEMPTS = 3;
const STABLE_CONNECTION_MS = 5000;
const UNAVAILABILITY_MEMORY_MS = 10_000;

/**
 * Keeps one authenticated connection. A silent worker may only be slow, so its connection stays
 * open during the search for another, and whichever answers first is used. Attempts overlap for the
 * same reason: aborting a slow handshake would waste the work of a worker that is already busy.
 */
export class Connector {
  lastFailure = "no response";
  #options;
  #listener;
  /** Lets every connection of this client continue the same session. */
  #sessionKey = crypto.getRandomValues(new Uint32Array(3)).join("-");
  /** @type {Attempt | undefined} */
  #current;
  /** @type {Attempt[]} Not authenticated yet; oldest first. */
  #attempts = [];
  /** @type {Attempt | undefined} Gets the next token, also one that was requested for a connection that has timed out since. */
  #tokenRecipient;
  #isSearching = true;
  /** @type {ReturnType<typeof setTimeout> | undefined} */
  #attemptTimer;
  #nextUrlIndex = 0;
  /** The first connection may also wait for DNS and for modules to load. */
  #slowAttemptCount = 2;
  /** Connections and attempts that failed since the last stable connection. */
  #failureCount = 0;
  #tokenRefusalCount = 0;
  #connectedAtMs = 0;
  /** Each recent suspicion doubles the silence that causes the next. */
  #suspicionCount = 0;
  #suspectedAtMs = 0;
  /** Connections left during the current series of `gateway_unavailable` errors. */
  #switchCount = 0;
  #nextSwitchAtMs = 0;
  #unavailableAtMs = 0;

  /**
   * @param {Required<Pick<ClientOptions, "urls" | "token" | "pingIntervalMs">>} options
   * @param {Listener} listener
   */
  constructor(options, listener) {
    this.#options = options;
    this.#listener = listener;
    this.#startAttempt();
  }

  /** The authenticated connection, if there is one. */
  get connection() {
    return this.#current?.connection;
  }

  /** @param {string} description */
  replaceConnection(description) {
    if (this.#current) this.#handleFailure(this.#current, description);
  }

  /**
   * Leaves a worker that has reported itself unavailable, and returns whether it did. Even one URL
   * may lead to another worker. If that fails too, the fault is probably in a shard, so each further
   * switch waits longer, and the other shards' calls keep running.
   *
   * @param {string} description
   */
  leaveUnavailableWorker(description) {
    const nowMs = performance.now();
    if (nowMs - this.#unavailableAtMs > UNAVAILABILITY_MEMORY_MS) this.#switchCount = 0;
    this.#unavailableAtMs = nowMs;
    if (this.#switchCount > 0 && nowMs < this.#nextSwitchAtMs) return false;
    this.#nextSwitchAtMs = nowMs + computeSpacingMs(this.#switchCount++);
    this.replaceConnection(description);
    return true;
  }

  close() {
    this.#stopSearch();
    this.#current?.connection.close();
    this.#current = undefined;
  }

  #startAttempt() {
    const { urls, pingIntervalMs } = this.#options;
    const urlIndex = this.#nextUrlIndex++ % urls.length;
    const url = urls[urlIndex].replace(/^http/, "ws").replace(/\/*$/, "/v1/ws");
    /** @type {Attempt} */
    const attempt = {
      urlIndex,
      connection: new Connection(url, pingIntervalMs, {
        onOpen: () => this.#authenticate(attempt),
        onInput: () => this.#handleInput(attempt),
        onSilence: (intervalCount) => this.#handleSilence(attempt, intervalCount),
        onNotification: this.#listener.onNotification,
        onFailure: (description) => this.#handleFailure(attempt, description),
      }),
    };
    if (this.#attempts.push(attempt) > MAX_CONCURRENT_ATTEMPTS) this.#attempts.shift()?.connection.close();
    this.#attemptTimer = setTimeout(() => {
      this.#slowAttemptCount += 1;
      this.#startAttempt();
    }, computeSpacingMs(this.#slowAttemptCount));
  }

  /** @param {Attempt} current */
  #startSearch(current) {
    if (this.#isSearching) return;
    this.#isSearching = true;
    this.#nextUrlIndex = current.urlIndex + 1;
    this.#slowAttemptCount = 0;
    if (performance.now() - this.#connectedAtMs > STABLE_CONNECTION_MS) this.#failureCount = 0;
    this.#retryAfterFailure();
  }

  #retryAfterFailure() {
    // Every worker is tried once before the first delay.
    const retryCount = ++this.#failureCount - this.#options.urls.length;
    clearTimeout(this.#attemptTimer);
    this.#attemptTimer = setTimeout(() => this.#startAttempt(), retryCount < 0 ? 0 : computeBackoffMs(retryCount));
  }

  #stopSearch() {
    this.#isSearching = false;
    this.#cancelAttemptsExcept(this.#current);
    this.#attempts = [];
  }

  /** @param {Attempt | undefined} kept */
  #cancelAttemptsExcept(kept) {
    clearTimeout(this.#attemptTimer);
    for (const attempt of this.#attempts) {
      if (attempt !== kept) attempt.connection.close();
    }
    this.#attempts = this.#attempts.filter((attempt) => attempt === kept);
  }

  /** @param {Attempt} attempt */
  async #authenticate(attempt) {
    this.#cancelAttemptsExcept(attempt);
    this.#tokenRecipient = attempt;
    const source = this.#options.token;
    try {
      const token = typeof source === "function" ? await source() : source;
      const recipient = this.#tokenRecipient;
      this.#tokenRecipient = undefined;
      recipient?.connection.sendRequest(
        "authenticate",
        { token, session: this.#sessionKey, acceptsParts: true },
        (response) => this.#handleAuthentication(recipient, response),
      );
    } catch (error) {
      if (attempt === this.#tokenRecipient) this.#handleFailure(attempt, `the token function threw ${error}`);
    }
  }

  /**
   * @param {Attempt} attempt
   * @param {Response} response
   */
  #handleAuthentication(attempt, { result, error }) {
    if (error) {
      this.#handleFailure(attempt, error.detail);
      // One refusal is not final: that worker may not have received a new key yet.
      if (!isRetryable(error) && !this.#current && ++this.#tokenRefusalCount > 1) this.#listener.onTokenRefused(error);
      return;
    }
    this.replaceConnection("no response");
    this.#current = attempt;
    this.#stopSearch();
    this.#connectedAtMs = performance.now();
    this.#tokenRefusalCount = 0;
    this.#listener.onConnected(this.#options.urls[attempt.urlIndex], result);
  }

  /** @param {Attempt} attempt */
  #handleInput(attempt) {
    if (attempt !== this.#current) return;
    if (this.#isSearching) this.#stopSearch();
    if (performance.now() - this.#suspectedAtMs > STABLE_CONNECTION_MS) this.#suspicionCount = 0;
  }

  /**
   * @param {Attempt} attempt
   * @param {number} intervalCount
   */
  #handleSilence(attempt, intervalCount) {
    // Closing a connection wastes its work, so it takes a longer silence than starting a search.
    const factor = attempt !== this.#current ? 2 : this.#isSearching ? 4 : 1;
    if (intervalCount < factor * (SUSPECT_AFTER_INTERVALS << this.#suspicionCount)) return;
    this.#suspicionCount = Math.min(this.#suspicionCount + 1, MAX_SUSPICION_DOUBLINGS);
    this.#suspectedAtMs = performance.now();
    if (this.#isSearching) this.#handleFailure(attempt, "no response");
    else this.#startSearch(attempt);
  }

  /**
   * @param {Attempt} attempt
   * @param {string} description
   */
  #handleFailure(attempt, description) {
    const url = this.#options.urls[attempt.urlIndex];
    this.lastFailure = `${url}: ${description}`;
    attempt.connection.close();
    if (attempt === this.#current) {
      this.#current = undefined;
      this.#startSearch(attempt);
      this.#listener.onDisconnected(url);
    } else if (this.#attempts.includes(attempt)) {
      this.#attempts = this.#attempts.filter((other) => other !== attempt);
      this.#retryAfterFailure();
    }
  }
}
