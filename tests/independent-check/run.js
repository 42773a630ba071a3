// Records a run under faults and checks it. See README.md.
import { cp, mkdtemp, readFile, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath, URL } from "node:url";
import { parseArgs } from "node:util";
import { CHECKS, countEvidence, countLoadEvidence, isApplicable } from "./checker.js";
import { createUuidV7, getTimeMs, requireSuccess } from "./client.js";
import { Cluster, killNodes } from "./cluster.js";
import { CORRUPTIONS } from "./corruptions.js";
import { getBackupDirectory, injectFaults, measureInterval } from "./faults.js";
import {
  CLOCKS,
  getFinalTickDelay,
  hasSteadyTicks,
  IMPORT_TOKEN,
  isFinal,
  ITEMS,
  LEDGERS,
  listRounds,
  MIRRORS,
  TICK_INTERVAL_MS,
  TRADERS,
} from "./record.js";
import { runScenarios } from "./rounds.js";
import { createOperation, MAX_TIMER_DELAY_MS, Workload } from "./workload.js";

/** @import { Client } from "./client.js" */
/** @import { Operation, Round, RunRecord, Snapshot } from "./record.js" */

const RETRY_SAMPLE_SIZE = 100;
const READ_BATCH_SIZE = 50;

/** @param {string} path relative to this file */
const resolvePath = (path) => fileURLToPath(new URL(path, import.meta.url));

/** Returns normally at the timeout, because the checker reports the condition. @param {() => Promise<boolean>} condition */
async function waitUntil(condition, timeoutMs = 60_000) {
  const deadlineMs = getTimeMs() + timeoutMs;
  while (!(await condition()) && getTimeMs() < deadlineMs) await sleep(500);
}

/** Returns evenly spaced writes that had a final response before `timeMs`. @param {Operation[]} operations @param {number} timeMs */
function sampleCompletedWrites(operations, timeMs) {
  const writes = operations.filter(
    ({ method, attempts }) =>
      method !== "readLast" && attempts.some((attempt) => isFinal(attempt) && attempt.endMs < timeMs),
  );
  return writes.filter((_, index) => index % Math.ceil(writes.length / RETRY_SAMPLE_SIZE) === 0);
}

/** Repeats `operations` with their call IDs, and returns the copies. @param {Client} client @param {Operation[]} operations */
async function repeatOperations(client, operations) {
  const retries = operations.map((operation) => ({ ...operation, attempts: [] }));
  await Promise.all(retries.map((operation) => client.sendUntilFinal(operation)));
  return retries;
}

/** @param {string[]} ids @param {(id: string) => Promise<any>} readObject */
async function readObjects(ids, readObject) {
  /** @type {Record<string, any>} */
  const objects = {};
  for (let index = 0; index < ids.length; index += READ_BATCH_SIZE) {
    await Promise.all(
      ids.slice(index, index + READ_BATCH_SIZE).map(async (id) => (objects[id] = await readObject(id))),
    );
  }
  return objects;
}

/**
 * Waits until timers have fired and no work is open, and reads the objects of the load and of `rounds`.
 * @param {Cluster} cluster @param {Client} client @param {Round[]} rounds @returns {Promise<Snapshot>}
 */
async function readSnapshot(cluster, client, rounds) {
  const readLedger = async (/** @type {string} */ id) =>
    requireSuccess(await client.sendUntilFinal(createOperation(id, "readAll"))).result;
  const ids = [...MIRRORS, ...CLOCKS, ...TRADERS, ...ITEMS, ...rounds.flatMap(({ objectIds }) => objectIds)];
  await sleep(MAX_TIMER_DELAY_MS);
  await cluster.runCommand("wait-idle");
  const [ledgers, objects, audit, parts, deadLetters] = await Promise.all([
    readObjects(LEDGERS, readLedger),
    readObjects(ids, (id) => client.inspectObject(id)),
    cluster.runAudit(),
    cluster.listRows("objects", "objects", "--type", "part"),
    cluster.listRows("deadLetters", "dead-letters", "list"),
  ]);
  return { ledgers, objects, audit, partCount: parts.length, deadLetters };
}

/** @param {Client} client @param {RunRecord} record @param {AbortSignal} signal */
async function recordLeases(client, record, signal) {
  while (!signal.aborted) {
    const { epoch, worker } = await client.inspectObject(LEDGERS[0]);
    record.leases.push({ epoch, worker });
    await sleep(200);
  }
}

/** @param {Cluster} cluster */
const getExportFile = (cluster) => `${cluster.dataDirectory}-export.jsonl`;

/** Sends used call IDs with the same and with other arguments, and an expired one. @param {Client} client @param {RunRecord} record */
async function probeCallIds(client, record) {
  const writes = sampleCompletedWrites(record.operations, getTimeMs());
  await Promise.all(writes.map((operation) => client.sendUntilFinal(operation)));
  const changed = { ...writes[0], args: { token: "probe" }, attempts: [] };
  const expired = { ...changed, callId: createUuidV7(Date.now() - 15 * 60_000) };
  record.callIdProbes = [
    { expectedCode: "call_id_conflict", attempt: await client.sendUntilFinal(changed) },
    { expectedCode: "call_id_expired", attempt: await client.sendUntilFinal(expired) },
  ];
}

/** @param {Cluster} cluster @param {string} worldDirectory @param {RunRecord} record */
async function recordFaults(cluster, worldDirectory, record) {
  await cp(resolvePath("world"), worldDirectory, { recursive: true });
  const [workerCount, shardCount] = record.isShort ? [2, 1] : [3, 3];
  const client = await cluster.startNodes(workerCount, 3, "--world", worldDirectory, "--shards", String(shardCount));
  const workload = new Workload(client, record.operations, record.seed);
  await workload.createObjects();
  const [loadController, eventController] = [new AbortController(), new AbortController()];
  const subscription = client.recordEvents(LEDGERS[0], record.events, eventController.signal);
  const { signal } = loadController;
  const load = Promise.all([
    workload.generateLoad(signal),
    runScenarios(client, record, signal),
    recordLeases(client, record, signal),
  ]);
  // The ticks before the first fault define each clock's schedule, so some of them must be on time.
  await sleep(4 * TICK_INTERVAL_MS);
  await Promise.all(
    CLOCKS.map((id) => waitUntil(async () => hasSteadyTicks((await client.inspectObject(id)).state.ticks))),
  );
  await injectFaults(cluster, workload, worldDirectory, record);
  await sleep(2000);
  if (record.isShort)
    await waitUntil(async () => [...countLoadEvidence(record)].every(([, count, minCount]) => count >= minCount));
  loadController.abort();
  await load;
  await probeCallIds(client, record);
  await waitUntil(async () => {
    const clocks = await Promise.all(CLOCKS.map((id) => client.inspectObject(id)));
    return clocks.every(({ state }) => getFinalTickDelay(state.ticks, record.faults[0].startMs) < TICK_INTERVAL_MS / 4);
  });
  record.final = await readSnapshot(cluster, client, record.rounds);
  await waitUntil(async () => record.events.at(-1)?.id === record.final.ledgers[LEDGERS[0]].entries.length, 10_000);
  eventController.abort();
  await subscription;
  if (record.isShort) return killNodes((await cluster.getStatus()).nodes);
  await cluster.runCommand("export", getExportFile(cluster));
  await cluster.runCommand("cluster", "down");
}

/** @param {Cluster} cluster a new one @param {string} backupDirectory @param {RunRecord} record */
async function recordRestore(cluster, backupDirectory, record) {
  await cluster.runCommand("restore", backupDirectory);
  const client = await cluster.startNodes(3, 3);
  // The snapshot precedes the retries, which would execute a lost call again and hide the loss.
  record.restored = await readSnapshot(cluster, client, []);
  record.restoredRetries = await repeatOperations(
    client,
    sampleCompletedWrites(record.operations, record.backup.startMs),
  );
  await cluster.runCommand("cluster", "down");
}

/** @param {Cluster} cluster a new one @param {string} worldDirectory @param {string} exportFile @param {RunRecord} record */
async function recordImport(cluster, worldDirectory, exportFile, record) {
  const client = await cluster.startNodes(1, 1, "--world", worldDirectory, "--shards", "2");
  await cluster.runCommand("import", exportFile);
  const snapshot = await readSnapshot(cluster, client, record.rounds);
  const retries = await repeatOperations(client, sampleCompletedWrites(record.operations, Infinity));
  const destroyedCalls = await Promise.all(
    listRounds(record, "creation")
      .filter(({ data }) => data)
      .map(({ data }) => client.sendUntilFinal(createOperation(data.destroyed, "record", { index: 0 }))),
  );
  const events = record.events.slice(-1);
  const controller = new AbortController();
  const subscription = client.recordEvents(LEDGERS[0], events, controller.signal);
  await client.sendUntilFinal(createOperation(LEDGERS[0], "append", { token: IMPORT_TOKEN }));
  // The last exported event is followed by a gap and the new event.
  await waitUntil(async () => events.length > 2, 10_000);
  controller.abort();
  await subscription;
  record.imported = { snapshot, retries, destroyedCalls, events: events.slice(1) };
}

/** Returns the path of an empty record in a new temporary directory. @param {number} seed @param {boolean} isShort */
async function createRecordFile(seed, isShort) {
  const recordFile = join(await mkdtemp(join(tmpdir(), "leasehold-check-")), "record.json");
  await writeFile(
    recordFile,
    JSON.stringify({ seed, isShort, operations: [], rounds: [], leases: [], faults: [], deployments: [], events: [] }),
  );
  return recordFile;
}

/**
 * Runs the phases that the record lacks: the faults, the restore and the import. On an error or signal, it saves the
 * record, stops the nodes and exits.
 * @param {string} recordFile @param {string[]} launcher
 */
async function completeRecord(recordFile, launcher) {
  /** @type {RunRecord} */
  const record = JSON.parse(await readFile(recordFile, "utf8"));
  console.log(`Seed ${record.seed}, record ${recordFile}`);
  if (record.isShort ? record.final : record.imported) return;
  if (!record.final && record.operations.length > 0) throw new Error(`${recordFile} ends before the final reads`);
  const outputDirectory = dirname(recordFile);
  const original = new Cluster(launcher, join(outputDirectory, "cluster"));
  const restored = new Cluster(launcher, await mkdtemp(join(outputDirectory, "restored-")));
  const imported = new Cluster(launcher, await mkdtemp(join(outputDirectory, "imported-")));
  const worldDirectory = join(outputDirectory, "world");
  async function finishRun() {
    await writeFile(recordFile, JSON.stringify(record));
    // The command fails for a cluster that was not created.
    await Promise.allSettled([original, restored, imported].map((cluster) => cluster.runCommand("cluster", "down")));
  }
  for (const event of ["SIGINT", "SIGTERM", "uncaughtException"]) {
    process.on(event, (cause) => {
      console.error("The run did not finish:", cause);
      finishRun().finally(() => process.exit(1));
    });
  }
  if (!record.final) {
    await measureInterval("original cluster", () => recordFaults(original, worldDirectory, record));
    await writeFile(recordFile, JSON.stringify(record));
  }
  if (record.isShort) return;
  if (!record.restoredRetries) {
    await measureInterval("restored cluster", () => recordRestore(restored, getBackupDirectory(original), record));
  }
  await measureInterval("imported cluster", () =>
    recordImport(imported, worldDirectory, getExportFile(original), record),
  );
  await finishRun();
}

/** Prints the results, and returns whether all checks pass and detect their corruptions. @param {RunRecord} record */
function checkRecord(record) {
  /** @type {Record<string, number>} */
  const attemptCounts = {};
  for (const { code } of record.operations.flatMap(({ attempts }) => attempts)) {
    attemptCounts[code] = (attemptCounts[code] ?? 0) + 1;
  }
  console.log(`${record.operations.length} operations; attempts: ${JSON.stringify(attemptCounts)}`);
  console.log([...countEvidence(record)].map(([name, count]) => `${count} ${name}`).join("; "));
  // Not required: a worker that is paused between two turns has no outdated write to send.
  console.log(`${record.rejectedWriteCount} outdated writes were rejected after the worker's short pause`);
  let violationCount = 0;
  for (const [name, check] of Object.entries(CHECKS).filter(([name]) => isApplicable(record, name))) {
    const violations = [...check(record, record.final)];
    violationCount += violations.length;
    console.log([`${name}: ${violations.length} violations`, ...violations.slice(0, 5)].join("\n  "));
  }
  if (violationCount > 0) return false;
  const corruptions = CORRUPTIONS.filter(([name, , , requiredCheck]) => isApplicable(record, requiredCheck ?? name));
  const undetected = corruptions.filter(([name, , corrupt]) => {
    const copy = structuredClone(record);
    corrupt(copy);
    return [...CHECKS[name](copy, copy.final)].length === 0;
  });
  for (const [name, description] of undetected) console.log(`${name} did not detect ${description}`);
  console.log(`${corruptions.length - undetected.length} of ${corruptions.length} corrupted records were rejected`);
  return undetected.length === 0;
}

const { values, positionals } = parseArgs({
  options: { seed: { type: "string" }, record: { type: "string" }, short: { type: "boolean", default: false } },
  allowPositionals: true,
});
if (!values.record && !/^\d+$/.test(values.seed ?? "")) {
  console.error(
    "usage: node run.js --seed INTEGER [--short] [-- LAUNCHER [ARGUMENT...]]\n       node run.js --record FILE",
  );
  process.exit(2);
}
const launcher = positionals.length > 0 ? positionals : [resolvePath("../../bin/leasehold")];
const recordFile = values.record ?? (await createRecordFile(Number(values.seed), values.short));
await completeRecord(recordFile, launcher);
process.exitCode = checkRecord(JSON.parse(await readFile(recordFile, "utf8"))) ? 0 : 1;
