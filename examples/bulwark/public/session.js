// One player's connection and the state that the page shows. The client library retries calls and
// resumes subscriptions and watches, so nothing here handles the failure of a worker.
import { LeaseholdClient, LeaseholdError } from "/client/index.js";

/** @typedef {{player: string, name: string, token: string, urls: string[]}} Account */
/** @typedef {{room: string, health: number, gold: number, items: string[]}} Status */
/**
 * @typedef {object} Room
 * @property {string} name
 * @property {string} description
 * @property {string[]} exits
 * @property {string | null} shop
 * @property {{id: string, name: string, x: number, y: number}[]} occupants
 * @property {number} omittedOccupantCount
 * @property {string[]} items
 * @property {Record<string, {x: number, y: number}>} itemTiles
 * @property {number} omittedItemCount
 */
/**
 * @typedef {object} SessionListener
 * @property {() => void} onRefresh `status` and `room` have been read again
 * @property {(status: Status) => void} onSheet the character sheet has changed, for any reason
 * @property {(name: string, data: any) => void} onEvent an event of the room or of the player
 * @property {(status: {connected: boolean, url: string}) => void} onConnection
 * @property {(error: unknown) => void} onError
 */

const EVENTS_WITHOUT_REFRESH = new Set(["moved", "said", "whispered"]);

export class Session {
  /** @type {Status} */
  status = { room: "", health: 0, gold: 0, items: [] };
  /** @type {Room} */
  room = {
    name: "",
    description: "",
    exits: [],
    shop: null,
    occupants: [],
    omittedOccupantCount: 0,
    items: [],
    itemTiles: {},
    omittedItemCount: 0,
  };

  #player;
  #client;
  #listener;
  /** @type {import("/client/index.js").Subscription | undefined} */
  #subscription;
  #subscribedRoom = "";
  #lastRefresh = Promise.resolve();
  /** @type {Promise<void> | undefined} */
  #queuedRefresh;

  /** @param {Account} account @param {SessionListener} listener */
  constructor({ player, token, urls }, listener) {
    this.#player = player;
    this.#listener = listener;
    this.#client = new LeaseholdClient({ urls, token, onStatus: listener.onConnection });
  }

  /** Idempotent. @param {string} name */
  async joinGame(name) {
    await this.callObject(this.#player, "join", { name });
    await this.#subscribeToEvents(this.#player, this.#listener.onError);
    const { onSheet, onError } = this.#listener;
    await this.#client.watch(this.#player, "getStatus", {}, { onChange: onSheet, onError });
    await this.refreshState();
  }

  /** @type {LeaseholdClient["watch"]} */
  watchView(...args) {
    return this.#client.watch(...args);
  }

  /** @type {LeaseholdClient["signal"]} */
  sendSignal(...args) {
    this.#client.signal(...args);
  }

  close() {
    this.#client.close();
  }

  /** @param {string} id @param {string} method @param {object} [args] @returns {Promise<any>} */
  async callObject(id, method, args) {
    return (await this.#client.call(id, method, args)).result;
  }

  /** Runs a method of the player's object, then refreshes. @param {string} method @param {object} args */
  async callPlayer(method, args) {
    const result = await this.callObject(this.#player, method, args);
    // The method has succeeded even if the refresh fails, which `onError` reports.
    await this.refreshState().catch(() => {});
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
    // Subscribing before the room is read leaves no change unseen.
    if (status.room !== this.#subscribedRoom) await this.#subscribeToRoom(status.room);
    this.room = await this.callObject(status.room, "describe");
    this.status = status;
    this.#listener.onRefresh();
  }

  /**
   * A room admits only its occupants. If it refuses, the player's next "arrived" event causes a retry.
   *
   * @param {string} room
   */
  async #subscribeToRoom(room) {
    this.#subscription?.close();
    this.#subscribedRoom = room;
    try {
      this.#subscription = await this.#subscribeToEvents(room, (error) => {
        this.#subscribedRoom = "";
        if (error.code === "forbidden") void this.refreshState();
        else this.#listener.onError(error);
      });
    } catch (error) {
      this.#subscribedRoom = "";
      if (!(error instanceof LeaseholdError && error.code === "forbidden")) throw error;
    }
  }

  /** @param {string} id @param {(error: LeaseholdError) => void} onError */
  #subscribeToEvents(id, onError) {
    return this.#client.subscribe(id, {
      onEvent: ({ name, data }) => {
        this.#listener.onEvent(name, data);
        if (!EVENTS_WITHOUT_REFRESH.has(name)) void this.refreshState();
      },
      onGap: () => void this.refreshState(),
      onError,
    });
  }
}
