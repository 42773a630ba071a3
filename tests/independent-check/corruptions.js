// Each corruption changes a valid record as a defect would. The named check must then report a violation.
import { CLOCKS, isFinal, ITEMS, LEDGERS, listRounds, MIRRORS, TICK_INTERVAL_MS, TRADERS } from "./record.js";
import { SCENARIOS } from "./scenarios/index.js";

/** @import { Operation, RunRecord } from "./record.js" */
/** @typedef {[check: string, description: string, corrupt: (record: RunRecord) => unknown, requiredCheck?: string]} Corruption */

/** @param {RunRecord} record */
const getEntries = (record) => record.final.ledgers[LEDGERS[0]].entries;

/** @param {RunRecord} record @returns {number[][]} */
const getTicks = (record) => record.final.objects[CLOCKS[0]].state.ticks;

/** @param {RunRecord} record @param {string} method */
function findLastResult(record, method) {
  const results = record.operations
    .filter((operation) => operation.method === method)
    .map(({ attempts }) => attempts.find(isFinal)?.body.result);
  return results.findLast(Boolean);
}

/** @param {RunRecord} record @param {string} suffix */
function removeEntry(record, suffix) {
  const entries = getEntries(record);
  entries.splice(
    entries.findIndex((token) => token.endsWith(suffix)),
    1,
  );
}

/** Adds the effect of a ledger write whose attempts all returned `code`. @param {RunRecord} record @param {string} code */
function applyFailedCall(record, code) {
  const operation = record.operations.find(
    ({ method, attempts }) => method.startsWith("append") && attempts.every((attempt) => attempt.code === code),
  );
  if (operation) record.final.ledgers[operation.object].entries.push(operation.args.token);
}

/** @param {RunRecord} record */
function changeRetryReply(record) {
  const retry = record.operations.map(({ attempts }) => attempts.filter(isFinal)[1]).find(Boolean);
  if (retry) retry.body.version = -1;
}

/** @param {Operation} operation */
function changeVersion({ attempts }) {
  for (const { body } of attempts.filter(isFinal)) body.version = 1_000_000;
}

/** @returns {Iterable<Corruption>} */
function* listScenarioCorruptions() {
  for (const [name, { corruptions }] of Object.entries(SCENARIOS)) {
    for (const [description, corrupt] of Object.entries(corruptions)) {
      yield [name, description, (record) => corrupt(listRounds(record, name)[0].data, record.final)];
    }
    yield [name, "a failed round", (record) => (listRounds(record, name)[0].error = "script_error")];
  }
}

/** @type {Corruption[]} */
export const CORRUPTIONS = [
  ["durability", "a lost write", (record) => getEntries(record).shift()],
  [
    "durability",
    "a read of an uncommitted write",
    (record) => (findLastResult(record, "readLast").observations[0].token = "uncommitted"),
  ],
  ["realTimeOrder", "a stale read", (record) => (findLastResult(record, "readLast").observations[0].length = 1)],
  ["atMostOnce", "a repeated call", (record) => getEntries(record).push(getEntries(record)[0])],
  [
    "atMostOnce",
    "an executed call that returned unavailable",
    (record) => applyFailedCall(record, "unavailable"),
    "leaseLoss",
  ],
  ["atMostOnce", "a refused turn that was not undone", (record) => applyFailedCall(record, "refused")],
  ["savedReplies", "a retry with another reply", changeRetryReply],
  ["completion", "an unfinished chain", (record) => removeEntry(record, ":end")],
  ["completion", "a lost timer", (record) => removeEntry(record, ":timer")],
  ["sends", "a lost send", (record) => record.final.objects[MIRRORS[0]].state.entries.pop()],
  ["tickNumbers", "a repeated tick number", (record) => getTicks(record)[5][0]--],
  ["tickSchedule", "a lost tick", (record) => (getTicks(record).slice(-1)[0][1] += TICK_INTERVAL_MS)],
  ["tickSchedule", "an extra tick", (record) => getTicks(record).slice(-1)[0][0]++],
  [
    "custody",
    "a duplicated item",
    (record) => TRADERS.forEach((id) => record.final.objects[id].inventory.push(ITEMS[0])),
  ],
  ["custody", "a wrong move count", (record) => (findLastResult(record, "trade").moveCount = 0)],
  ["tradeAtomicity", "created gold", (record) => (record.final.objects[TRADERS[0]].balances.gold += 1)],
  ["tradeAtomicity", "a lost hook call", (record) => record.final.objects[TRADERS[0]].state.given.pop()],
  ["leaseLoss", "a turn without a lease", (record) => record.leaseProbes[0].turnCounts[1]++],
  ["leaseLoss", "a read without a lease", (record) => (record.leaseProbes[0].attempts[1].code = "ok")],
  ["releases", "a call on an outdated release", (record) => (findLastResult(record, "append").release = 1)],
  ["migrations", "a repeated migration", (record) => record.final.ledgers[LEDGERS[0]].migrations.push(3)],
  ["events", "an event lost without a gap", (record) => record.events.splice(1, 1)],
  ["restore", "an inconsistent cut", (record) => record.restored.ledgers[LEDGERS[0]].entries.pop()],
  ["restore", "a call executed again", (record) => changeVersion(record.restoredRetries[0])],
  ["savedReplies", "an accepted conflicting call ID", (record) => (record.callIdProbes[0].attempt.code = "ok")],
  ["savedReplies", "an accepted expired call ID", (record) => (record.callIdProbes[1].attempt.code = "ok")],
  ["completion", "a call without a final response", (record) => (record.operations[0].attempts = [])],
  ["sends", "reordered sends", (record) => record.final.objects[MIRRORS[0]].state.entries.reverse()],
  ["custody", "a remaining reservation", (record) => record.final.objects[TRADERS[0]].reserved.push(ITEMS[0])],
  ["custody", "a part without a holder", (record) => record.final.partCount++],
  ["leaseLoss", "readiness without a lease", (record) => (record.leaseProbes[0].readyStatus = 200)],
  ["events", "a repeated event", (record) => record.events.splice(1, 0, record.events[0])],
  ["versions", "a version out of order", (record) => changeVersion(record.operations[0])],
  ["epochs", "two owners in one epoch", ({ leases }) => leases.unshift({ ...leases[0], worker: "other" })],
  ["epochs", "an epoch that fell", ({ leases }) => leases.push(leases[0])],
  ["import", "a lost write", ({ imported }) => imported.snapshot.objects[MIRRORS[0]].state.entries.pop()],
  ["import", "a call executed again", ({ imported }) => changeVersion(imported.retries[0])],
  ["import", "a revived object", ({ imported }) => (imported.destroyedCalls[0].code = "ok")],
  ["import", "a lost dead letter", ({ imported }) => imported.snapshot.deadLetters.pop()],
  ["import", "event numbers that started again", ({ imported }) => (imported.events = [])],
  ["import", "skipped event numbers without a gap", ({ imported }) => imported.events.shift()],
  [
    "coverage",
    "a run without trades",
    (record) => (record.operations = record.operations.filter(({ method }) => method !== "trade")),
  ],
  ["coverage", "only gaps in place of events", (record) => record.events.forEach((event) => (event.name = "gap"))],
  [
    "coverage",
    "moves that changed no owner",
    (record) => record.rounds.forEach((round) => (round.ownerChangeCount = 0)),
  ],
  ...listScenarioCorruptions(),
];
