// Checks a record against each promise. It does no I/O. Each check yields one message per violation.
import { compareLists, compareValues } from "./compare.js";
import {
  CLOCKS,
  getFinalTickDelay,
  getInitialHolder,
  getOutcomeName,
  getScheduleOrigin,
  IMPORT_TOKEN,
  INITIAL_GOLD,
  isFinal,
  isNotExecuted,
  ITEMS,
  LEDGERS,
  listRounds,
  MIRRORS,
  TICK_INTERVAL_MS,
  TRADERS,
} from "./record.js";
import { SCENARIOS } from "./scenarios/index.js";

/** @import { Attempt, Operation, RunRecord, Snapshot } from "./record.js" */
/** @typedef {(record: RunRecord, snapshot: Snapshot) => Iterable<string>} Check */
/** @typedef {[name: string, count: number, minCount: number]} Evidence */

/** @param {Operation} operation */
const describeOperation = ({ object, method, args }) => `${object}.${method}(${args.token})`;

/** @param {Operation} operation */
const findSuccess = (operation) => operation.attempts.find((attempt) => attempt.code === "ok");

/** @param {Attempt} attempt */
const getOutcome = ({ code, body }) => [code, body.result, body.version, body.reason, body.details];

/** Returns the effects of one complete execution, each as "object token". @param {Operation} operation */
function listExpectedEffects({ object, method, args: { token, via } }) {
  const first = `${object} ${token}`;
  if (method === "append" || method === "trade") return [first];
  if (method === "appendWithTimer") return [first, `${first}:timer`];
  if (method === "runChain") return [first, `${via} ${token}:relay`, `${first}:callback`, `${first}:end`];
  return [];
}

/** @param {Snapshot} snapshot */
function listEffects({ ledgers, objects }) {
  return [
    ...LEDGERS.flatMap((id) => ledgers[id].entries.map((token) => `${id} ${token}`)),
    ...TRADERS.flatMap((id) => objects[id].state.committed.map((/** @type {string} */ token) => `${id} ${token}`)),
  ];
}

/** Returns the ledger lengths and last tokens that clients saw. @param {RunRecord} record */
function listObservations(record) {
  return record.operations.flatMap((operation) => {
    const success = findSuccess(operation);
    if (!success) return [];
    const isWrite = operation.method !== "readLast";
    // Any attempt may have executed a write, but a query is executed again by each attempt.
    const startMs = isWrite ? Math.min(...operation.attempts.map((attempt) => attempt.startMs)) : success.startMs;
    /** @type {{object: string, length: number, token: string}[]} */
    const observations = success.body.result.observations ?? [];
    return observations.map((observation) => ({ ...observation, operation, isWrite, startMs, endMs: success.endMs }));
  });
}

/** @param {RunRecord} record @param {Snapshot} snapshot */
function listCommittedTrades(record, snapshot) {
  const effects = new Set(listEffects(snapshot));
  return record.operations.filter(
    (operation) => operation.method === "trade" && effects.has(listExpectedEffects(operation)[0]),
  );
}

/** Whatever a client saw is in the ledger, at the index where it was seen. @type {Check} */
function* checkDurability(record, snapshot) {
  for (const { object, length, token } of listObservations(record)) {
    yield* compareValues(`${object}[${length - 1}]`, snapshot.ledgers[object].entries[length - 1], token);
  }
  const effects = new Set(listEffects(snapshot));
  for (const effect of record.operations.filter(findSuccess).flatMap(listExpectedEffects)) {
    if (!effects.has(effect)) yield `acknowledged effect "${effect}" is missing`;
  }
}

/** An operation sees everything that was seen by operations that ended before its start. @type {Check} */
function* checkRealTimeOrder(record) {
  const allObservations = listObservations(record);
  for (const id of LEDGERS) {
    const observations = allObservations.filter(({ object }) => object === id);
    for (const later of observations) {
      const priorLength = later.length - Number(later.isWrite);
      const earlier = observations.find(({ endMs, length }) => endMs < later.startMs && length > priorLength);
      if (earlier) {
        yield `${describeOperation(later.operation)} saw length ${priorLength} of ${id} after ${describeOperation(earlier.operation)} had returned ${earlier.length}`;
      }
    }
  }
}

/** Replies with one version show one state, and a higher version never shows an earlier state. @type {Check} */
function* checkVersions(record) {
  const replies = listObservations(record)
    .filter(({ operation }) => operation.method !== "runChain")
    .map(({ object, length, operation }) => ({ object, length, version: findSuccess(operation)?.body.version }));
  for (const id of LEDGERS) {
    const sorted = replies
      .filter(({ object }) => object === id)
      .sort((a, b) => a.length - b.length || a.version - b.version);
    for (const [index, later] of sorted.slice(1).entries()) {
      const earlier = sorted[index];
      if (later.length > earlier.length && !(later.version > earlier.version)) {
        yield `${id} had length ${earlier.length} at version ${earlier.version}, and ${later.length} at ${later.version}`;
      }
    }
  }
}

/** The epoch never falls, and rises with each change of owner. @type {Check} */
function* checkEpochs({ leases }) {
  for (const [index, lease] of leases.slice(1).entries()) {
    if (!(lease.epoch > leases[index].epoch)) yield* compareValues(`lease of ${LEDGERS[0]}`, lease, leases[index]);
  }
}

/** No effect occurs twice, or without an attempt that may have been executed. @type {Check} */
function* checkAtMostOnce(record, snapshot) {
  const possiblyExecuted = record.operations.filter(
    ({ attempts }) => !attempts.every(isNotExecuted) && !attempts.some(({ code }) => code === "refused"),
  );
  const allowed = new Set(possiblyExecuted.flatMap(listExpectedEffects));
  for (const effect of listEffects(snapshot)) {
    if (!allowed.delete(effect)) yield `effect "${effect}" is repeated, or its call was refused or not executed`;
  }
}

/** @type {Check} */
function* checkSavedReplies(record) {
  for (const operation of record.operations) {
    const [first, ...others] = operation.attempts.filter(isFinal).map(getOutcome);
    for (const other of others) yield* compareValues(`retry of ${describeOperation(operation)}`, other, first);
  }
  for (const { attempt, expectedCode } of record.callIdProbes)
    yield* compareValues(attempt.url, attempt.code, expectedCode);
}

/** Every retried call ends as its script specifies, and a chain or timer that began is complete. @type {Check} */
function* checkCompletion(record, snapshot) {
  /** @type {Record<string, string[]>} */
  const allowedOutcomes = { trade: ["ok", "not_holder", "insufficient_funds"], appendThenRefuse: ["undone"] };
  const effects = new Set(listEffects(snapshot));
  for (const operation of record.operations) {
    const name = describeOperation(operation);
    const finalAttempts = operation.attempts.filter(isFinal);
    if (finalAttempts.length === 0 && !operation.singleAttempt) yield `${name} has no final response`;
    for (const attempt of finalAttempts) {
      if (!(allowedOutcomes[operation.method] ?? ["ok"]).includes(getOutcomeName(attempt))) {
        yield `${name} returned ${JSON.stringify(attempt.body)}`;
      }
    }
    const expected = listExpectedEffects(operation);
    const actual = expected.filter((effect) => effects.has(effect));
    if (actual.length > 0) yield* compareValues(`effects of ${name}`, actual, expected);
  }
}

/** @type {Check} */
function* checkSends(_record, { ledgers, objects }) {
  for (const [index, id] of MIRRORS.entries()) {
    yield* compareLists(id, objects[id].state.entries, ledgers[LEDGERS[index]].entries);
  }
}

/** @type {Check} */
function* checkTickNumbers(_record, { objects }) {
  for (const id of CLOCKS) {
    const numbers = objects[id].state.ticks.map((/** @type {number[]} */ [number]) => number);
    yield* compareLists(
      `${id} ticks`,
      numbers,
      Array.from({ length: objects[id].tickNumber }, (_, index) => index + 1),
    );
  }
}

/** Each clock is back on its original schedule after the faults, and was never ahead of it. @type {Check} */
function* checkTickSchedule({ faults }, { objects }) {
  for (const id of CLOCKS) {
    /** @type {number[][]} */
    const ticks = objects[id].state.ticks;
    const delayMs = getFinalTickDelay(ticks, faults[0].startMs);
    const leadMs =
      getScheduleOrigin(ticks.filter(([, timeMs]) => timeMs < faults[0].startMs)) - getScheduleOrigin(ticks);
    if (delayMs >= TICK_INTERVAL_MS / 2) yield `${id} ended ${delayMs} ms behind its schedule`;
    if (leadMs >= TICK_INTERVAL_MS / 2) yield `${id} ran ${leadMs} ms ahead of its schedule`;
    if (!ticks.some(([, timeMs]) => timeMs > faults[faults.length - 1].endMs))
      yield `${id} has no tick after the faults`;
  }
}

/** An item has one holder, and its committed trades form one path from the initial holder to it. @type {Check} */
function* checkCustody(record, snapshot) {
  const { objects, audit } = snapshot;
  const allTrades = listCommittedTrades(record, snapshot);
  for (const item of ITEMS) {
    const { holder } = objects[item];
    yield* compareValues(
      `holders of ${item}`,
      TRADERS.filter((id) => objects[id].inventory.includes(item)),
      [holder],
    );
    const trades = allTrades.filter(({ args }) => args.item === item);
    const receivers = [getInitialHolder(item), ...trades.map(({ args }) => args.buyer)];
    const givers = [...trades.map(({ args }) => args.seller), holder];
    yield* compareLists(`sorted sellers and holder of ${item}`, givers.sort(), receivers.sort());

    // A trade without a reply has no known moveCount, and leaves its index empty.
    /** @type {{seller?: string, buyer?: string}[]} */
    const moves = [{ buyer: getInitialHolder(item) }];
    moves[trades.length + 1] = { seller: holder };
    for (const trade of trades.filter(findSuccess)) {
      const moveCount = findSuccess(trade)?.body.result.moveCount;
      if (moves[moveCount] || !(moveCount <= trades.length))
        yield `${item} has a repeated or excess moveCount ${moveCount}`;
      moves[moveCount] = trade.args;
    }
    for (const [index, move] of moves.entries()) {
      if (move && moves[index - 1])
        yield* compareValues(`seller in move ${index} of ${item}`, move.seller, moves[index - 1].buyer);
    }
  }
  for (const id of TRADERS) yield* compareValues(`reserved items of ${id}`, objects[id].reserved, []);
  yield* compareValues(
    "audit violations and item count",
    [audit.violations, audit.itemCount],
    [[], ITEMS.length + snapshot.partCount],
  );
}

/** Each balance and each hook call follows from the committed trades, so the total is conserved. @type {Check} */
function* checkTradeAtomicity(record, snapshot) {
  const trades = listCommittedTrades(record, snapshot).map(({ args }) => args);
  const sumPrices = (/** @type {any[]} */ list) => list.reduce((sum, { price }) => sum + price, 0);
  const sortTokens = (/** @type {any[]} */ list) => list.map(({ token }) => token).sort();
  for (const id of TRADERS) {
    const { balances, reservedBalances, state } = snapshot.objects[id];
    const sales = trades.filter(({ seller }) => seller === id);
    const purchases = trades.filter(({ buyer }) => buyer === id);
    yield* compareValues(`gold of ${id}`, balances.gold ?? 0, INITIAL_GOLD + sumPrices(sales) - sumPrices(purchases));
    yield* compareValues(`reserved gold of ${id}`, reservedBalances.gold ?? 0, 0);
    yield* compareLists(`${id} onGiven`, state.given.toSorted(), sortTokens(sales));
    yield* compareLists(`${id} onReceived`, state.received.toSorted(), sortTokens(purchases));
  }
  yield* compareValues("audit gold", snapshot.audit.balances.gold, INITIAL_GOLD * TRADERS.length);
}

/** @type {Check} */
function* checkLeaseLoss({ leaseProbes }) {
  yield* compareValues("probed worker count", leaseProbes.length, 3);
  for (const { attempts, readyStatus, turnCounts } of leaseProbes) {
    for (const { url, code } of attempts) yield* compareValues(url, code, "unavailable");
    yield* compareValues("/readyz without a lease", readyStatus, 503);
    yield* compareValues("turn count without a lease", turnCounts[1], turnCounts[0]);
  }
}

/** @type {Check} */
function* checkReleases(record) {
  for (const { operation, startMs, endMs } of listObservations(record)) {
    const release = findSuccess(operation)?.body.result.release;
    const minimum = record.deployments.findLast((deployment) => deployment.endMs < startMs)?.release ?? 1;
    const maximum = record.deployments.findLast((deployment) => deployment.startMs < endMs)?.release ?? 1;
    if (!(release >= minimum && release <= maximum)) {
      yield `${describeOperation(operation)} ran release ${release}, expected ${minimum} to ${maximum}`;
    }
  }
}

/** @type {Check} */
function* checkMigrations({ deployments }, { ledgers }) {
  for (const id of LEDGERS) {
    yield* compareValues(
      `migrations of ${id}`,
      ledgers[id].migrations,
      deployments.map(({ release }) => release),
    );
  }
}

/** Every event number is covered once, in order, by the matching ledger entry or a gap. @type {Check} */
function* checkEvents({ events }, { ledgers }) {
  const { entries } = ledgers[LEDGERS[0]];
  let lastNumber = 0;
  for (const { id, name, data } of events) {
    yield* compareValues("next event number", name === "gap" ? data.from : id, lastNumber + 1);
    if (name !== "gap") yield* compareValues(`event ${id}`, data.token, entries[id - 1]);
    lastNumber = name === "gap" ? data.to : id;
  }
  yield* compareValues("last event number", lastNumber, entries.length);
}

/** The restored world is a consistent cut between the start and the end of the backup command. @type {Check} */
function* checkRestore(record) {
  const { backup, restored } = record;
  /** @param {(attempt: Attempt) => boolean} predicate @returns {RunRecord} */
  const filterRecord = (predicate) => ({
    ...record,
    operations: record.operations.filter(({ attempts }) => attempts.some(predicate)),
    deployments: record.deployments.filter(({ endMs }) => endMs < backup.startMs),
  });
  yield* checkDurability(
    filterRecord(({ code, endMs }) => code === "ok" && endMs < backup.startMs),
    restored,
  );
  const started = filterRecord(({ startMs }) => startMs < backup.endMs);
  for (const check of [
    checkAtMostOnce,
    checkCompletion,
    checkSends,
    checkTickNumbers,
    checkCustody,
    checkTradeAtomicity,
    checkMigrations,
  ]) {
    yield* check(started, restored);
  }
  yield* compareRetries(record, record.restoredRetries);
}

/** Compares replies from another cluster with the original ones. @param {RunRecord} record @param {Operation[]} retries */
function* compareRetries(record, retries) {
  for (const retry of retries) {
    const original = record.operations.find(({ callId }) => callId === retry.callId)?.attempts.find(isFinal);
    yield* compareValues(`saved reply of ${describeOperation(retry)}`, retry.attempts.filter(isFinal).map(getOutcome), [
      original && getOutcome(original),
    ]);
  }
}

/** Export and import keep objects, call IDs, destroyed IDs and dead letters, and reuse no event number. @type {Check} */
function* checkImport(record, { ledgers, objects, deadLetters }) {
  const { snapshot, retries, destroyedCalls, events } = record.imported;
  const getContent = (/** @type {any} */ object) =>
    object && [object.state, object.holder, object.inventory, object.balances];
  for (const id of LEDGERS) yield* compareLists(id, snapshot.ledgers[id].entries, ledgers[id].entries);
  for (const id of Object.keys(objects).filter((id) => !CLOCKS.includes(id))) {
    yield* compareValues(id, getContent(snapshot.objects[id]), getContent(objects[id]));
  }
  for (const check of [checkTickNumbers, checkCustody, checkMigrations]) yield* check(record, snapshot);
  yield* compareValues("dead letters", snapshot.deadLetters, deadLetters);
  yield* compareRetries(record, retries);
  for (const { url, code } of destroyedCalls) yield* compareValues(url, code, "not_found");
  // The exported world may have run on, so the import skips numbers. It keeps the count, and adds whole milliseconds.
  const exportedCount = ledgers[LEDGERS[0]].entries.length;
  const skippedCount = Math.max(1e15, Math.floor(((events[0]?.id ?? 0) - exportedCount) / 1000) * 1000);
  const to = skippedCount + exportedCount;
  yield* compareValues("events after the import", events, [
    { id: to, name: "gap", data: { from: exportedCount + 1, to } },
    { id: to + 1, name: "appended", data: { token: IMPORT_TOKEN } },
  ]);
}

/** The other checks accept an empty record, so this one requires enough of each kind of evidence. @type {Check} */
function* checkCoverage(record) {
  for (const [name, count, minCount] of countEvidence(record)) {
    if (!(count >= minCount)) yield `${name}: got ${count}, expected at least ${minCount}`;
  }
}

/** @param {RunRecord} record @returns {Iterable<Evidence>} */
export function* countEvidence(record) {
  yield* countLoadEvidence(record);
  yield [
    "ticks",
    CLOCKS.reduce((sum, id) => sum + record.final.objects[id].tickNumber, 0),
    (record.isShort ? 15 : 30) * CLOCKS.length,
  ];
  if (record.isShort) return;
  const { operations, imported } = record;
  yield [
    "calls reported as not executed",
    operations.filter(({ attempts }) => attempts.every(isNotExecuted)).length,
    6,
  ];
  yield ["retries after the restore", record.restoredRetries.length, 10];
  yield ["retries after the import", imported.retries.length, 50];
  yield ["calls of destroyed objects after the import", imported.destroyedCalls.length, 5];
}

/** Counts the evidence that accumulates while the load runs. @param {RunRecord} record @returns {Iterable<Evidence>} */
export function* countLoadEvidence(record) {
  const { operations } = record;
  const countOperations = (/** @type {(operation: Operation) => unknown} */ predicate) =>
    operations.filter(predicate).length;
  for (const method of ["readLast", "append", "appendWithTimer", "runChain", "trade"]) {
    yield [
      `successful ${method} calls`,
      countOperations((operation) => operation.method === method && findSuccess(operation)),
      20,
    ];
  }
  yield ["undone turns", countOperations(({ attempts }) => attempts.map(getOutcomeName).includes("undone")), 20];
  yield [
    "calls with several final replies",
    countOperations(({ attempts }) => attempts.filter(isFinal).length > 1),
    50,
  ];
  yield ["events", record.events.filter(({ name }) => name !== "gap").length, 100];
  yield [`epochs of ${LEDGERS[0]}`, new Set(record.leases.map(({ epoch }) => epoch)).size, 3];
  for (const name of Object.keys(SCENARIOS)) {
    const rounds = listRounds(record, name);
    yield [`${name} rounds`, rounds.length, 5];
    yield [`${name} owner changes`, rounds.reduce((sum, round) => sum + round.ownerChangeCount, 0), 3];
  }
}

/** @param {string} name of a scenario @returns {Check} */
function createScenarioCheck(name) {
  return function* (record, snapshot) {
    for (const { index, data, error } of listRounds(record, name)) {
      if (error) yield `round ${index} failed: ${error}`;
      else yield* SCENARIOS[name].checkRound(data, snapshot);
    }
  };
}

/** @type {Record<string, Check>} */
export const CHECKS = {
  durability: checkDurability,
  realTimeOrder: checkRealTimeOrder,
  versions: checkVersions,
  epochs: checkEpochs,
  atMostOnce: checkAtMostOnce,
  savedReplies: checkSavedReplies,
  completion: checkCompletion,
  sends: checkSends,
  tickNumbers: checkTickNumbers,
  tickSchedule: checkTickSchedule,
  custody: checkCustody,
  tradeAtomicity: checkTradeAtomicity,
  leaseLoss: checkLeaseLoss,
  releases: checkReleases,
  migrations: checkMigrations,
  events: checkEvents,
  restore: checkRestore,
  import: checkImport,
  ...Object.fromEntries(Object.keys(SCENARIOS).map((name) => [name, createScenarioCheck(name)])),
  coverage: checkCoverage,
};

/** Returns false for a check whose phase a short run lacks. @param {RunRecord} record @param {string} name */
export const isApplicable = (record, name) => !(record.isShort && ["leaseLoss", "restore", "import"].includes(name));
