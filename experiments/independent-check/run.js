/* global AbortController */
// Records a run under faults and checks it. See README.md.
import { cp, mkdtemp, readFile, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath, URL } from "node:url";
import { parseArgs } from "node:util";
import { CHECKS } from "./checker.js";
import { createUuidV7, getTimeMs, requireSuccess } from "./client.js";
import { Cluster } from "./cluster.js";
import { CORRUPTIONS } from "./corruptions.js";
import { getBackupDirectory, injectFaults, measureInterval } from "./faults.js";
import { CLOCKS, getFinalTickDelay, isFinal, ITEMS, LEDGERS, MIRRORS, TICK_INTERVAL_MS, TRADERS } from "./record.js";
import { createOperation, MAX_TIMER_DELAY_MS, Workload } from "./workload.js";

/** @import { Client } from "./client.js" */
/** @import { Operation, RunRecord, Snapshot } from "./record.js" */

const RETRY_SAMPLE_SIZE = 100;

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

/** Waits until timers have fired and no work is open, and reads every object. @param {Cluster} cluster @param {Client} client */
async function readSnapshot(cluster, client) {
  const readLedger = async (/** @type {string} */ id) =>
    requireSuccess(await client.sendUntilFinal(createOperation(id, "readAll"))).result;
  /** @param {string[]} ids @param {(id: string) => Promise<any>} readObject */
  const readObjects = async (ids, readObject) =>
    Object.fromEntries(await Promise.all(ids.map(async (id) => [id, await readObject(id)])));
  await sleep(MAX_TIMER_DELAY_MS);
  await cluster.runCommand("wait-idle");
  const [ledgers, objects, audit] = await Promise.all([
    readObjects(LEDGERS, readLedger),
    readObjects([...MIRRORS, ...CLOCKS, ...TRADERS, ...ITEMS], (id) => client.inspectObject(id)),
    cluster.runAudit(),
  ]);
  return /** @type {Snapshot} */ ({ ledgers, objects, audit });
}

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
  const client = await cluster.startNodes("--world", worldDirectory, "--shards", "3");
  const workload = new Workload(client, record.operations, record.seed);
  await workload.createObjects();
  const [loadController, eventController] = [new AbortController(), new AbortController()];
  const subscription = client.recordEvents(LEDGERS[0], record.events, eventController.signal);
  const load = workload.generateLoad(loadController.signal);
  // The ticks before the first fault define each clock's schedule.
  await sleep(4 * TICK_INTERVAL_MS);
  await injectFaults(cluster, workload, worldDirectory, record);
  await sleep(2000);
  loadController.abort();
  await load;
  await probeCallIds(client, record);
  await waitUntil(async () => {
    const clocks = await Promise.all(CLOCKS.map((id) => client.inspectObject(id)));
    return clocks.every(({ state }) => getFinalTickDelay(state.ticks, record.faults[0].startMs) < TICK_INTERVAL_MS / 4);
  });
  record.final = await readSnapshot(cluster, client);
  await waitUntil(async () => record.events.at(-1)?.id === record.final.ledgers[LEDGERS[0]].entries.length, 10_000);
  eventController.abort();
  await subscription;
  await cluster.runCommand("cluster", "down");
}

/** @param {Cluster} cluster a new one @param {string} backupDirectory @param {RunRecord} record */
async function recordRestore(cluster, backupDirectory, record) {
  await cluster.runCommand("restore", backupDirectory);
  const client = await cluster.startNodes();
  // The snapshot precedes the retries, which would execute a lost call again and hide the loss.
  record.restored = await readSnapshot(cluster, client);
  const retries = sampleCompletedWrites(record.operations, record.backup.startMs).map((operation) => ({
    ...operation,
    attempts: [],
  }));
  await Promise.all(retries.map((operation) => client.sendUntilFinal(operation)));
  record.restoredRetries = retries;
}

/** Returns the path of an empty record in a new temporary directory. @param {number} seed */
async function createRecordFile(seed) {
  const recordFile = join(await mkdtemp(join(tmpdir(), "leasehold-check-")), "record.json");
  await writeFile(recordFile, JSON.stringify({ seed, operations: [], faults: [], deployments: [], events: [] }));
  return recordFile;
}

/**
 * Runs the phases that the record lacks: the faults, and the restore. On an error or signal, it saves the record, stops
 * the nodes and exits.
 * @param {string} recordFile @param {string[]} launcher
 */
async function completeRecord(recordFile, launcher) {
  /** @type {RunRecord} */
  const record = JSON.parse(await readFile(recordFile, "utf8"));
  console.log(`Seed ${record.seed}, record ${recordFile}`);
  if (record.restoredRetries) return;
  if (!record.final && record.operations.length > 0) throw new Error(`${recordFile} ends before the final reads`);
  const outputDirectory = dirname(recordFile);
  const original = new Cluster(launcher, join(outputDirectory, "cluster"));
  const restored = new Cluster(launcher, await mkdtemp(join(outputDirectory, "restored-")));
  async function finishRun() {
    await writeFile(recordFile, JSON.stringify(record));
    // The command fails for a cluster that was not created.
    await Promise.allSettled([original, restored].map((cluster) => cluster.runCommand("cluster", "down")));
  }
  for (const event of ["SIGINT", "SIGTERM", "uncaughtException"]) {
    process.on(event, (cause) => {
      console.error("The run did not finish:", cause);
      finishRun().finally(() => process.exit(1));
    });
  }
  if (!record.final) {
    await measureInterval("original cluster", () => recordFaults(original, join(outputDirectory, "world"), record));
    await writeFile(recordFile, JSON.stringify(record));
  }
  await measureInterval("restored cluster", () => recordRestore(restored, getBackupDirectory(original), record));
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
  let violationCount = 0;
  for (const [name, check] of Object.entries(CHECKS)) {
    const violations = [...check(record, record.final)];
    violationCount += violations.length;
    console.log([`${name}: ${violations.length} violations`, ...violations.slice(0, 5)].join("\n  "));
  }
  if (violationCount > 0) return false;
  const undetected = CORRUPTIONS.filter(([name, , corrupt]) => {
    const copy = structuredClone(record);
    corrupt(copy);
    return [...CHECKS[name](copy, copy.final)].length === 0;
  });
  for (const [name, description] of undetected) console.log(`${name} did not detect ${description}`);
  console.log(`${CORRUPTIONS.length - undetected.length} of ${CORRUPTIONS.length} corrupted records were rejected`);
  return undetected.length === 0;
}

const { values, positionals } = parseArgs({
  options: { seed: { type: "string" }, record: { type: "string" } },
  allowPositionals: true,
});
if (!values.record && !/^\d+$/.test(values.seed ?? "")) {
  console.error("usage: node run.js --seed INTEGER [-- LAUNCHER [ARGUMENT...]]\n       node run.js --record FILE");
  process.exit(2);
}
const launcher = positionals.length > 0 ? positionals : [resolvePath("../../bin/leasehold")];
const recordFile = values.record ?? (await createRecordFile(Number(values.seed)));
await completeRecord(recordFile, launcher);
process.exitCode = checkRecord(JSON.parse(await readFile(recordFile, "utf8"))) ? 0 : 1;
