// Repeats each scenario during the faults. A round is one execution of a scenario.
import { setTimeout as sleep } from "node:timers/promises";
import { getTimeMs, requireSuccess } from "./client.js";
import { getOutcomeName } from "./record.js";
import { SCENARIOS } from "./scenarios/index.js";
import { createOperation, createRandom } from "./workload.js";

/** @import { Client } from "./client.js" */
/** @import { Round, RunRecord } from "./record.js" */

const ROUND_INTERVAL_MS = 1000;

/** Sends the requests of one round and records them in it. */
export class RoundClient {
  /** @param {Client} client @param {Round} round @param {number} seed */
  constructor(client, round, seed) {
    this.client = client;
    this.round = round;
    this.key = `${round.scenario}-${round.index}`;
    this.drawInteger = createRandom(`${this.key}/${seed}`);
  }

  /** Returns an ID that no other round uses. The final snapshot inspects it. @param {string} type */
  createId(type) {
    const id = `${type}/${this.key}-${this.round.objectIds.length}`;
    this.round.objectIds.push(id);
    return id;
  }

  /** Retries the call, and returns its final attempt. @param {string} object @param {string} method */
  sendCall(object, method, args = {}) {
    const operation = createOperation(object, method, args);
    this.round.operations.push(operation);
    return this.client.sendUntilFinal(operation);
  }

  /** Returns the call's result, or throws if it failed. @param {string} object @param {string} method */
  async getResult(object, method, args = {}) {
    return requireSuccess(await this.sendCall(object, method, args)).result;
  }

  /** @param {string} object @param {string} method */
  async getOutcomeName(object, method, args = {}) {
    return getOutcomeName(await this.sendCall(object, method, args));
  }

  /** Returns a new holder and its parts, oldest first. @param {number} partCount */
  async createHolder(partCount) {
    const holder = this.createId("holder");
    const parts = Array.from({ length: partCount }, () => this.createId("part"));
    await this.getResult(holder, "createParts", { parts });
    return { holder, parts };
  }

  /** Ends the activation of `id` by moving it to another worker. A fault may prevent the move. @param {string} id */
  async changeOwner(id) {
    const before = await this.client.inspectObject(id);
    const others = this.client.workerNames.filter((name) => name !== before.worker);
    await this.client.moveObject(id, others[this.drawInteger(others.length)]);
    if ((await this.client.inspectObject(id)).epoch > before.epoch) this.round.ownerChangeCount++;
  }
}

/** Runs the rounds of each scenario in sequence until `signal` aborts. @param {Client} client @param {RunRecord} record @param {AbortSignal} signal */
export async function runScenarios(client, record, signal) {
  await Promise.all(
    Object.entries(SCENARIOS).map(async ([scenario, { runRound }]) => {
      for (let index = 0; !signal.aborted; index++) {
        /** @type {Round} */
        const round = { scenario, index, startMs: getTimeMs(), objectIds: [], operations: [], ownerChangeCount: 0 };
        record.rounds.push(round);
        try {
          round.data = await runRound(new RoundClient(client, round, record.seed));
        } catch (error) {
          round.error = String(error);
        }
        round.endMs = getTimeMs();
        await sleep(ROUND_INTERVAL_MS);
      }
    }),
  );
}
