// One player's connection and the state that the page shows. The client library retries calls and
// resumes subscriptions, so nothing here handles the failure of a worker.
import { LeaseholdClient } from "/client/index.js";

/** @typedef {{player: string, name: string, token: string, urls: string[]}} Account */
/** @typedef {{room: string, health: number, gold: number, items: string[]}} Status */
/**
 * @typedef {object} Room
 * @property {string} name
 * @property {string} description
 * @property {string[]} exits
 * @property {string | null} shop
 * @property {{id: string, name: string, x: number, y: number}[]} occupants
 * @property {string[]} items
 */
/**
 * @typedef {object} SessionListener
 * @property {() => void} onRefresh `status` and `room` have been read again
 * @property {(name: string, data: any) => void} onRoomEvent
 * @property {(status: {connected: boolean, url: string}) => void} onConnection
 * @property {(error: unknown) => void} onError
 */

export class Session {
  /** @type {Status} */
  status = { room: "", health: 0, gold: 0, items: [] };
  /** @type {Room} */
  room = { name: "", description: "", exits: [], shop: null, occupants: [], items: [] };

  #player;
  #client;
  #listener;
  /** @type {import("/client/index.js").Subscription | undefined} */
  #subscription;
  #lastRefresh = Promise.resolve();
  /** @type {Promise<void> | undefined} */
  #queuedRefresh;

  /** @param {Account} account @param {SessionListener} listener */
  constructor({ player, token, urls }, listener) {
    this.#player = player;
    this.#listener = listener;
    this.#client = new LeaseholdClient({ urls, token, onStatus: listener.onConnection });
  }

  /** @param {string} id @param {string} method @param {object} [args] @returns {Promise<any>} */
  async callObject(id, method, args) {
    return (await this.#client.call(id, method, args)).result;
  }

  /** Runs a method of the player's object, then refreshes. @param {string} method @param {object} args */
  async callPlayer(method, args) {
    const result = await this.callObject(this.#player, method, args);
    await this.refreshState();
    return result;
  }

  /** Resolves after a read that began later than this call. Reads run one at a time. */
  refreshState() {
    if (!this.#queuedRefresh) {
      this.#queuedRefresh = this.#lastRefresh.then(() => this.#readState());
      this.#lastRefresh = this.#queuedRefresh.catch(this.#listener.onError);
    }
    return this.#queuedRefresh;
  }

  async #readState() {
    this.#queuedRefresh = undefined;
    const status = await this.callObject(this.#player, "getStatus");
    if (status.room !== this.status.room) {
      // Subscribing before the room is read leaves no change unseen.
      this.#subscription?.close();
      this.#subscription = await this.#client.subscribe(status.room, {
        onEvent: ({ name, data }) => {
          this.#listener.onRoomEvent(name, data);
          if (name !== "moved" && name !== "said") void this.refreshState();
        },
        onGap: () => void this.refreshState(),
        onError: this.#listener.onError,
      });
    }
    this.status = status;
    this.room = await this.callObject(status.room, "describe");
    this.#listener.onRefresh();
  }
}
