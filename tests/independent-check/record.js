// The objects of the world, and the types of the record that a run writes and the checker reads.

/**
 * @typedef {object} Attempt One HTTP request. Times are monotonic milliseconds since the Unix epoch.
 * @property {string} url
 * @property {number} startMs
 * @property {number} endMs
 * @property {string} code "ok", "no_response" or the problem document's code
 * @property {any} body
 *
 * @typedef {object} Operation All requests with one call ID.
 * @property {string} object
 * @property {string} method
 * @property {any} args
 * @property {string} callId
 * @property {Attempt[]} attempts
 * @property {number} [firstTimeoutMs] the server-side timeout of the first attempt
 * @property {boolean} [singleAttempt] true if the client does not retry, so the outcome may stay unknown
 *
 * @typedef {object} Snapshot The objects of an idle world, by ID.
 * @property {Record<string, {release: number, entries: string[], migrations: number[]}>} ledgers
 * @property {Record<string, any>} objects inspection documents of the other types, or null for an absent object
 * @property {number} partCount the number of objects of the type `part`
 * @property {any[]} deadLetters
 * @property {any} audit the output of `leasehold audit --json`
 *
 * @typedef {object} Round One execution of a scenario.
 * @property {string} scenario
 * @property {number} index
 * @property {number} startMs
 * @property {number} [endMs]
 * @property {string[]} objectIds
 * @property {Operation[]} operations
 * @property {number} ownerChangeCount requested moves after which the epoch had risen
 * @property {any} [data] the input of the scenario's check
 * @property {string} [error] why the round ended without data
 *
 * @typedef {object} ImportRecord Observations of a cluster that imported the export of the final world.
 * @property {Snapshot} snapshot
 * @property {Operation[]} retries
 * @property {Attempt[]} destroyedCalls calls of objects that were destroyed before the export
 * @property {StreamEvent[]} events what the resumed subscriber received after one more append
 *
 * @typedef {{name: string, startMs: number, endMs: number}} Interval
 * @typedef {{id: number, name?: string, data?: any}} StreamEvent
 *
 * @typedef {object} RunRecord
 * @property {number} seed
 * @property {boolean} [isShort] true for a run with only some faults, and without the restore and the import
 * @property {Operation[]} operations
 * @property {Round[]} rounds
 * @property {{epoch: number, worker: string}[]} leases consecutive inspections of the first ledger
 * @property {number} rejectedWriteCount writes that the store rejected during the worker's short pause and just after it
 * @property {Interval[]} faults
 * @property {(Interval & {release: number})[]} deployments
 * @property {Interval} backup
 * @property {StreamEvent[]} events of the first ledger
 * @property {{attempts: Attempt[], readyStatus: number, turnCounts: number[]}[]} leaseProbes one per worker
 * @property {{expectedCode: string, attempt: Attempt}[]} callIdProbes
 * @property {Snapshot} final
 * @property {Snapshot} restored
 * @property {Operation[]} restoredRetries calls from before the backup, repeated on the restored cluster
 * @property {ImportRecord} imported
 */

/** @param {string} type @param {number} count */
const createIds = (type, count) => Array.from({ length: count }, (_, index) => `${type}/${index}`);

export const LEDGERS = createIds("ledger", 8);
export const MIRRORS = createIds("mirror", LEDGERS.length);
export const CLOCKS = createIds("clock", 9);
export const TRADERS = createIds("trader", 5);
export const ITEMS = createIds("item", 15);
export const INITIAL_GOLD = 100;
export const TICK_INTERVAL_MS = 1000;
export const IMPORT_TOKEN = "after-import";

/** @param {string} item */
export const getInitialHolder = (item) => TRADERS[ITEMS.indexOf(item) % TRADERS.length];

/** @param {Attempt} attempt */
export const isNotExecuted = (attempt) => ["unavailable", "overloaded"].includes(attempt.code);

/** @param {Attempt} attempt */
export const isFinal = (attempt) =>
  !isNotExecuted(attempt) && !["outcome_unknown", "no_response"].includes(attempt.code);

/** Returns the reason of a refusal, or else the code. @param {Attempt} attempt @returns {string} */
export const getOutcomeName = ({ code, body }) => (code === "refused" ? body.reason : code);

/** @param {RunRecord} record @param {string} scenario */
export const listRounds = (record, scenario) => record.rounds.filter((round) => round.scenario === scenario);

/**
 * Returns the time of tick 0 that the least delayed of `ticks` implies. A lost tick raises it by one interval, and an
 * extra tick lowers it.
 * @param {number[][]} ticks pairs of tick number and time
 */
export const getScheduleOrigin = (ticks) =>
  Math.min(...ticks.map(([number, timeMs]) => timeMs - number * TICK_INTERVAL_MS));

/**
 * Returns whether the latest ticks were on time. A late clock catches up at twice its rate, so it has no three ticks in a
 * row at the normal interval.
 * @param {number[][]} ticks
 */
export const hasSteadyTicks = (ticks) =>
  ticks.length >= 3 &&
  ticks.slice(-3).every((tick) => getScheduleOrigin([tick]) - getScheduleOrigin(ticks) < TICK_INTERVAL_MS / 10);

/**
 * Returns the delay of the last tick against the schedule of the ticks before `firstFaultMs`.
 * @param {number[][]} ticks @param {number} firstFaultMs
 */
export const getFinalTickDelay = (ticks, firstFaultMs) =>
  getScheduleOrigin(ticks.slice(-1)) - getScheduleOrigin(ticks.filter(([, timeMs]) => timeMs < firstFaultMs));
