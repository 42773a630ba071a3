// Each corruption changes a valid record as a defect would. The named check must then report a violation.
import { CLOCKS, isFinal, ITEMS, LEDGERS, MIRRORS, TICK_INTERVAL_MS, TRADERS } from "./record.js";

/** @import { CHECKS } from "./checker.js" */
/** @import { RunRecord } from "./record.js" */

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

/** @type {[check: keyof typeof CHECKS, description: string, corrupt: (record: RunRecord) => unknown][]} */
export const CORRUPTIONS = [
  ["durability", "a lost write", (record) => getEntries(record).shift()],
  [
    "durability",
    "a read of an uncommitted write",
    (record) => (findLastResult(record, "readLast").observations[0].token = "uncommitted"),
  ],
  ["realTimeOrder", "a stale read", (record) => (findLastResult(record, "readLast").observations[0].length = 1)],
  ["atMostOnce", "a repeated call", (record) => getEntries(record).push(getEntries(record)[0])],
  ["atMostOnce", "an executed call that returned unavailable", (record) => applyFailedCall(record, "unavailable")],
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
];
