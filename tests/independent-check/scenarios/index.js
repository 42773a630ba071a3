// Each scenario has the requests for one promise, their check, and the corruptions that the check must reject.
import { capacity } from "./capacity.js";
import { containment } from "./containment.js";
import { creation } from "./creation.js";
import { paging } from "./paging.js";
import { replay } from "./replay.js";
import { timers } from "./timers.js";
import { transactions } from "./transactions.js";

/** @import { Snapshot } from "../record.js" */
/** @import { RoundClient } from "../rounds.js" */

/**
 * @typedef {object} Scenario
 * @property {(client: RoundClient) => Promise<unknown>} runRound returns the round's data
 * @property {(data: any, snapshot: Snapshot) => Iterable<string>} checkRound
 * @property {Record<string, (data: any, snapshot: Snapshot) => unknown>} corruptions of the first round, by description
 */

/** @type {Record<string, Scenario>} */
export const SCENARIOS = { timers, capacity, paging, creation, containment, replay, transactions };
