/** @import { PatchOperation, Problem } from "./index.js" */

/**
 * @typedef {{ result: any, version: number, spatial?: boolean, error?: Problem }} Response
 * @typedef {{ object: string, eventId: number, event?: string, data?: unknown, gap?: { from: number, to: number }, after?: number, error?: Problem }} EventMessage
 * @typedef {{ watch: number, version: number, value?: unknown, patch?: PatchOperation[], changes?: Uint8Array, error?: Problem }} WatchMessage
 * @typedef {{ signal: string, object: string, error: Problem }} SignalRefusal
 * @typedef {EventMessage | WatchMessage | SignalRefusal} Notification
 *
 * @typedef {object} Listener
 * @property {() => void} onOpen
 * @property {() => void} onInput Called before each message, and for each part of one.
 * @property {(intervalCount: number) => void} onSilence Called in each interval while a response is overdue.
 * @property {(notification: Notification) => void} onNotification
 * @property {(description: string) => void} onFailure Called at most once, and not after `close`.
 *
 * @typedef {object} PendingRequest
 * @property {((response: Response) => void) | undefined} handler
 * @property {boolean} isImmediate Whether the worker answers without waiting for an object.
 * @property {number} sentAtMs
 * @property {number} endOffset The length of this request and all earlier ones.
 */

const PING_AFTER_INTERVALS = 2;
/** While a call waits, each answered ping doubles the time to the next, up to about 2 s. */
const MAX_GRACE_INTERVALS = 12;
const IDLE_PING_AFTER_MS = 2000;
const MAX_ROUND_TRIP_MS = 2000;
/** The round trip is a decaying maximum, so that one fast response does not hide a link's jitter. */
const ROUND_TRIP_DECAY = 0.75;
/** A ping waits behind the requests that were sent before it. This is 256 kbit/s. */
const MIN_UPLOAD_CHARACTERS_PER_MS = 32;
/** Pings at these distances report an upload's progress, so later data excuses no silence. */
const PING_AFTER_CHARACTERS = 16_384;
/** Signals are dropped while the worker has not confirmed this much, because they would arrive late. */
const MAX_UNCONFIRMED_CHARACTERS = 1 << 20;
/** The first byte of a binary update. No part of a text has it. */
const UPDATE_MARKER = 0xff;
/** A part may begin with U+FEFF, which is then data. */
const PART_DECODER = new TextDecoder("utf-8", { ignoreBOM: true });

/** One WebSocket to one worker: matches responses to requests and measures the worker's silence. */
export class Connection {
  /** @type {WebSocket | undefined} */
  #socket;
  /** @type {Map<number, PendingRequest>} */
  #requests = new Map();
  #nextRequestId = 1;
  #silentIntervalCount = 0;
  /** The intervals after a message that do not count as silence. A new request ends them. */
  #graceIntervalCount = 0;
  #idleMs = 0;
  /** @type {number[]} The `#sentLength` before each unanswered ping. */
  #pingOffsets = [];
  #roundTripMs = 0;
  #sentLength = 0;
  /** The part of `#sentLength` that the worker is known to have read. */
  #confirmedLength = 0;
  #partialMessage = "";
  /** @type {"connecting" | "open" | "closed"} */
  #state = "connecting";
  #listener;
  #livenessTimer;

  /**
   * @param {string} url
   * @param {number} pingIntervalMs
   * @param {Listener} listener
   */
  constructor(url, pingIntervalMs, listener) {
    this.#listener = listener;
    this.#livenessTimer = setInterval(() => this.#checkLiveness(pingIntervalMs), pingIntervalMs);
    this.#openSocket(url).catch((error) => this.#fail(String(error)));
  }

  /**
   * @param {string} op
   * @param {object} members
   * @param {(response: Response) => void} [handler] Dropped if the connection fails.
   * @returns {number} The request's ID.
   */
  sendRequest(op, members, handler) {
    const id = this.#nextRequestId++;
    if (this.#state !== "open") return id;
    const text = JSON.stringify({ id, op, ...members });
    const isImmediate = op === "ping" || op === "authenticate";
    if (op !== "ping") {
      this.#graceIntervalCount = 0;
      this.#silentIntervalCount = Math.max(0, this.#silentIntervalCount);
    }
    this.#requests.set(id, {
      handler,
      isImmediate,
      sentAtMs: performance.now(),
      endOffset: this.#sentLength + text.length,
    });
    this.#sendText(text);
    return id;
  }

  /** @param {object} members */
  sendSignal(members) {
    if (this.#state === "open" && this.#sentLength - this.#confirmedLength <= MAX_UNCONFIRMED_CHARACTERS) {
      this.#sendText(JSON.stringify({ op: "signal", ...members }));
    }
  }

  /** @param {string} text */
  #sendText(text) {
    this.#sentLength += text.length;
    this.#socket?.send(text);
    const coveredLength = Math.max(this.#confirmedLength, this.#pingOffsets.at(-1) ?? 0);
    if (this.#sentLength - coveredLength > PING_AFTER_CHARACTERS) this.#sendPing();
  }

  close() {
    this.#state = "closed";
    clearInterval(this.#livenessTimer);
    // In Node.js, a closing handshake with a silent peer would keep the process alive.
    const socket = /** @type {(WebSocket & { terminate?(): void }) | undefined} */ (this.#socket);
    if (socket?.terminate) socket.terminate();
    else socket?.close();
  }

  /** @param {string} url */
  async #openSocket(url) {
    // Node.js has a global WebSocket only from version 22.
    const Socket = globalThis.WebSocket ?? (await import("ws")).default;
    if (this.#state === "closed") return;
    const socket = (this.#socket = new Socket(url));
    socket.binaryType = "arraybuffer";
    socket.onopen = () => {
      this.#state = "open";
      this.#listener.onOpen();
    };
    socket.onmessage = ({ data }) => this.#receiveData(data);
    socket.onerror = (event) => this.#fail("message" in event ? String(event.message) : "connection failed");
    socket.onclose = ({ code, reason }) => this.#fail(`closed with code ${code} ${reason}`);
  }

  /** @param {string | ArrayBuffer} data A binary message is an update of a spatial view, or a leading part of the next text message. */
  #receiveData(data) {
    if (this.#state === "closed") return;
    this.#silentIntervalCount = -this.#graceIntervalCount;
    this.#idleMs = 0;
    this.#listener.onInput();
    if (typeof data !== "string") {
      const bytes = new Uint8Array(data);
      if (bytes[0] !== UPDATE_MARKER) {
        this.#partialMessage += PART_DECODER.decode(data);
        return;
      }
      const watch = Number(PART_DECODER.decode(bytes.subarray(2, 2 + bytes[1])));
      this.#listener.onNotification({ watch, version: 0, changes: bytes.subarray(2 + bytes[1]) });
      return;
    }
    const message = JSON.parse(this.#partialMessage + data);
    this.#partialMessage = "";
    if (message.id === undefined) this.#listener.onNotification(message);
    else this.#dispatchResponse(message.id, message);
  }

  /**
   * @param {number} id
   * @param {Response} response
   */
  #dispatchResponse(id, response) {
    const request = this.#requests.get(id);
    if (!request) return;
    this.#requests.delete(id);
    this.#confirmedLength = Math.max(this.#confirmedLength, request.endOffset);
    const maxRoundTripMs = request.isImmediate ? MAX_ROUND_TRIP_MS : this.#roundTripMs;
    const peakMs = Math.max(performance.now() - request.sentAtMs, ROUND_TRIP_DECAY * this.#roundTripMs);
    this.#roundTripMs = Math.min(peakMs, maxRoundTripMs);
    request.handler?.(response);
  }

  /**
   * Counts intervals rather than elapsed time, so throttled timers fail no connection.
   *
   * @param {number} intervalMs
   */
  #checkLiveness(intervalMs) {
    if (this.#state !== "open") return;
    if (this.#requests.size === 0) {
      this.#silentIntervalCount = this.#graceIntervalCount = 0;
      this.#idleMs += intervalMs;
      if (this.#idleMs >= IDLE_PING_AFTER_MS) this.#sendPing();
      return;
    }
    if (++this.#silentIntervalCount >= PING_AFTER_INTERVALS && this.#pingOffsets.length === 0) {
      this.#graceIntervalCount = Math.min(2 * this.#graceIntervalCount + PING_AFTER_INTERVALS, MAX_GRACE_INTERVALS);
      this.#sendPing();
    }
    const uploadLength = Math.max(0, (this.#pingOffsets[0] ?? this.#sentLength) - this.#confirmedLength);
    const transferMs = 2 * this.#roundTripMs + uploadLength / MIN_UPLOAD_CHARACTERS_PER_MS;
    this.#listener.onSilence(this.#silentIntervalCount - Math.floor(transferMs / intervalMs));
  }

  #sendPing() {
    this.#pingOffsets.push(this.#sentLength);
    this.sendRequest("ping", {}, () => this.#pingOffsets.shift());
  }

  /** @param {string} description */
  #fail(description) {
    if (this.#state === "closed") return;
    this.close();
    this.#listener.onFailure(description);
  }
}
