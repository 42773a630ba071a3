// An open-loop load with skewed keys.
import { createHash } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { createUuidV7, requireSuccess } from "./client.js";
import { CLOCKS, getInitialHolder, INITIAL_GOLD, ITEMS, LEDGERS, TRADERS } from "./record.js";

/** @import { Client } from "./client.js" */
/** @import { Operation } from "./record.js" */

const OPERATION_INTERVAL_MS = 25;
const MAX_PENDING_COUNT = 200;
/** Some call IDs come from a client whose clock is this far ahead. */
const CLOCK_SKEW_MS = 240_000;
export const MAX_TIMER_DELAY_MS = 2000;

/** Returns a seeded generator of integers from 0 to `bound - 1`. @param {string} seed */
export function createRandom(seed) {
  let drawCount = 0;
  return (/** @type {number} */ bound) =>
    createHash("sha256").update(`${seed}/${drawCount++}`).digest().readUInt32BE() % bound;
}

/** @param {string} object @param {string} method @param {any} args @returns {Operation} */
export function createOperation(object, method, args = {}) {
  return { object, method, args, callId: createUuidV7(Date.now()), attempts: [] };
}

export class Workload {
  /** The newest known holder of each item, so that most trades can succeed. */
  #holders = Object.fromEntries(ITEMS.map((item) => [item, { holder: getInitialHolder(item), moveCount: 0 }]));

  /** @param {Client} client @param {Operation[]} operations receives every operation @param {number} seed */
  constructor(client, operations, seed) {
    this.client = client;
    this.operations = operations;
    this.drawInteger = createRandom(`workload/${seed}`);
  }

  /** Records an operation with a unique token, without sending it. @param {string} object @param {string} method */
  addOperation(object, method, args = {}) {
    const token = `t${this.operations.length}`;
    const operation = createOperation(object, method, { token, ...args });
    const octile = this.drawInteger(8);
    if (octile < 2) operation.callId = token;
    if (octile === 2) operation.callId = createUuidV7(Date.now() + CLOCK_SKEW_MS);
    this.operations.push(operation);
    return operation;
  }

  async createObjects() {
    const operations = [
      ...CLOCKS.map((id) => createOperation(id, "start")),
      ...LEDGERS.map((id) => this.addOperation(id, "append")),
      ...TRADERS.map((id) => {
        const items = ITEMS.filter((item) => getInitialHolder(item) === id);
        return createOperation(id, "createHoldings", { items, gold: INITIAL_GOLD });
      }),
    ];
    await Promise.all(operations.map((operation) => this.client.sendUntilFinal(operation).then(requireSuccess)));
  }

  /** Starts operations until `signal` aborts, and then waits for the pending ones. @param {AbortSignal} signal */
  async generateLoad(signal) {
    const pending = new Set();
    while (!signal.aborted) {
      if (pending.size < MAX_PENDING_COUNT) {
        const promise = this.drawInteger(5) === 0 ? this.#sendTrade() : this.#sendLedgerCall();
        pending.add(promise);
        promise.then(() => pending.delete(promise));
      }
      await sleep(OPERATION_INTERVAL_MS);
    }
    await Promise.all(pending);
  }

  /** Selects low indexes more often. @param {string[]} ids */
  #selectSkewed(ids) {
    return ids[this.drawInteger(1 + this.drawInteger(ids.length))];
  }

  #sendLedgerCall() {
    const id = this.#selectSkewed(LEDGERS);
    const percentile = this.drawInteger(100);
    if (percentile < 35) return this.client.sendUntilFinal(this.addOperation(id, "readLast"));
    if (percentile < 65) return this.#sendWrite(this.addOperation(id, "append"));
    if (percentile < 72) return this.#sendWrite(this.addOperation(id, "appendThenRefuse"));
    if (percentile < 80) {
      return this.#sendWrite(
        this.addOperation(id, "appendWithTimer", { delayMs: this.drawInteger(MAX_TIMER_DELAY_MS) }),
      );
    }
    const via = this.#selectSkewed(LEDGERS.filter((other) => other !== id));
    return this.#sendWrite(this.addOperation(id, "runChain", { via }));
  }

  async #sendTrade() {
    const item = this.#selectSkewed(ITEMS);
    const seller = this.#holders[item].holder;
    const buyer = this.#selectSkewed(TRADERS.filter((id) => id !== seller));
    const args = { item, seller, buyer, price: 1 + this.drawInteger(30) };
    const { code, body } = await this.#sendWrite(this.addOperation(this.#selectSkewed(TRADERS), "trade", args));
    if (code === "ok" && body.result.moveCount > this.#holders[item].moveCount) {
      this.#holders[item] = { holder: buyer, moveCount: body.result.moveCount };
    }
  }

  /**
   * Sends a tenth of the writes through two workers at once, and a fifth without retries. Independently, a tenth have a
   * timeout that can expire during the execution.
   * @param {Operation} operation
   */
  async #sendWrite(operation) {
    if (this.drawInteger(10) === 0) operation.firstTimeoutMs = 1 + this.drawInteger(20);
    const decile = this.drawInteger(10);
    if (decile < 2) {
      operation.singleAttempt = true;
      return this.client.sendAttempt(operation);
    }
    const duplicate = decile === 2 ? this.client.sendUntilFinal(operation) : undefined;
    return (await Promise.all([this.client.sendUntilFinal(operation), duplicate]))[0];
  }
}
