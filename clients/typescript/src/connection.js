/** @import { Problem } from "./index.js" */

/**
 * @typedef {{ result: any, version: number, error?: Problem }} Response
 * @typedef {{ object: string, eventId: number, event?: string, data?: unknown, gap?: { from: number, to: number }, error?: Problem }} Notification
 *
 * @typedef {object} Listener
 * @property {() => void} onOpen
 * @property {(notification: Notification) => void} onNotification
 * @property {(description: string) => void} onFailure Called at most once, and not after `close`.
 */

const MAX_SILENT_INTERVALS = 3;
const MAX_SILENT_INTERVALS_CONNECTING = 5;

/** One WebSocket to one worker: matches responses to requests and detects a silent peer. */
export class Connection {
  /** @type {WebSocket | undefined} */
  #socket;
  /** @type {Map<number, (response: Response) => void>} */
  #responseHandlers = new Map();
  #nextRequestId = 1;
  #silentIntervalCount = 0;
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
    this.#livenessTimer = setInterval(() => this.#checkLiveness(), pingIntervalMs);
    this.#openSocket(url).catch((error) => this.#fail(String(error)));
  }

  /**
   * @param {string} op
   * @param {object} members
   * @param {(response: Response) => void} [responseHandler] Dropped if the connection fails.
   */
  sendRequest(op, members, responseHandler) {
    const id = this.#nextRequestId++;
    if (responseHandler) this.#responseHandlers.set(id, responseHandler);
    if (this.#state === "open") this.#socket?.send(JSON.stringify({ id, op, ...members }));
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
    socket.onopen = () => {
      this.#state = "open";
      this.#silentIntervalCount = 0;
      this.#listener.onOpen();
    };
    socket.onmessage = ({ data }) => this.#dispatchMessage(data);
    socket.onerror = (event) => this.#fail("message" in event ? String(event.message) : "connection failed");
    socket.onclose = ({ code, reason }) => this.#fail(`closed with code ${code} ${reason}`);
  }

  /** @param {string} text */
  #dispatchMessage(text) {
    if (this.#state === "closed") return;
    this.#silentIntervalCount = 0;
    const message = JSON.parse(text);
    if (message.id === undefined) {
      this.#listener.onNotification(message);
    } else {
      const handler = this.#responseHandlers.get(message.id);
      this.#responseHandlers.delete(message.id);
      handler?.(message);
    }
  }

  /** Counts intervals rather than elapsed time, so throttled timers fail no connection. */
  #checkLiveness() {
    const isOpen = this.#state === "open";
    this.#silentIntervalCount += 1;
    if (this.#silentIntervalCount > (isOpen ? MAX_SILENT_INTERVALS : MAX_SILENT_INTERVALS_CONNECTING)) {
      this.#fail("no response");
    } else if (isOpen && this.#silentIntervalCount === 2) {
      this.sendRequest("ping", {});
    }
  }

  /** @param {string} description */
  #fail(description) {
    if (this.#state === "closed") return;
    this.close();
    this.#listener.onFailure(description);
  }
}
