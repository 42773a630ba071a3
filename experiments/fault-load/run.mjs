// Runs the load with faults and checks the record. Exits with 1 after a violation, and with 2 if the run itself failed.
import fs from "node:fs";
import { parseArgs } from "node:util";
import { Cluster, sleep, waitUntil } from "./cluster.mjs";
import { installCertificates } from "./certificates.mjs";
import { checkRecord } from "./checker.mjs";
import { countForcedCollections, forceCollections, getCollectionLogOption } from "./collections.mjs";
import { createDisk, unmountDisk } from "./disks.mjs";
import { deployRelease, injectFaults, runOperatorActions } from "./faults.mjs";
import { checkWalkers, startWalkers, stopMessagesOfWalkers } from "./walkers.mjs";
import { Workload } from "./workload.mjs";

const defaults = { seed: 1, seconds: 120, rate: 30, stores: 3, workers: 2, gateways: 0, shards: 2, executors: 1, walkers: 0 };
const { values } = parseArgs({ options: { ...Object.fromEntries([...Object.keys(defaults), "faults", "upgrade-from"].map((name) => [name, { type: "string" }])), ...Object.fromEntries(["control", "bursts", "collections", "keys", "large", "overload", "power-loss", "resize", "tls", "volatile", "keep"].map((name) => [name, { type: "boolean" }])) } });
const { seed, seconds, rate, stores, workers, gateways, shards, executors, walkers } = Object.fromEntries(Object.entries(defaults).map(([name, value]) => [name, Number(values[name] ?? value)]));
const cluster = new Cluster({ storeCount: stores, workerCount: workers, gatewayCount: gateways, shardCount: shards, executorCount: executors, hasProxies: true, hasTls: values.tls });
if (values.collections) cluster.javaOptions = getCollectionLogOption(cluster);
cluster.launcher = values["upgrade-from"] ?? cluster.launcher;
const workload = new Workload(cluster, seed, values);
const record = Object.assign(workload.record, { runViolations: [] });
const countValues = (names) => JSON.stringify(Object.fromEntries([...Map.groupBy(names, (name) => name)].map(([name, group]) => [name, group.length])));

async function inspectObject(id) {
  const response = await waitUntil(`${id} answers`, 90_000, async () => {
    const attempt = await cluster.sendRequest(cluster.endpoints[0], "GET", `/v1/objects/${id}`);
    return [200, 404].includes(attempt.status) && attempt;
  });
  return response.status === 200 ? response.body : null;
}

/** Reports a clock whose backlog of ticks has stopped shrinking. */
async function checkTickBacklog(id) {
  const readBacklog = async () => inspectObject(id).then(({ state }) => (state.lastTickMs - state.createdMs) / 500 - state.tickCount);
  const firstBacklog = await readBacklog();
  const hasCaughtUp = () => readBacklog().then((backlog) => backlog < 1 || backlog < firstBacklog - 20);
  await waitUntil(`${id} catches up`, 60_000, hasCaughtUp).catch(() => record.runViolations.push(`C18: ${id} stays ${firstBacklog.toFixed(1)} ticks behind`));
}

let status = 2;
try {
  console.log(`seed ${seed}, directory ${cluster.directory}`);
  if (values.tls) await installCertificates(cluster);
  for (const store of values["power-loss"] ? cluster.stores : []) await createDisk(cluster, store);
  await cluster.startNodes();
  await deployRelease(cluster, record, 1);
  await workload.startGeneration(0);
  await startWalkers(cluster, walkers);
  const endMs = Date.now() + seconds * 1000;
  await Promise.all([workload.runLoad(seconds, rate), values.collections && forceCollections(cluster, endMs), ...(values.control ? [] : [injectFaults(cluster, workload, seed, endMs, values.faults?.split(",")), runOperatorActions(cluster, workload, seed, endMs, values.resize)])]);
  cluster.proxies.forEach((proxy) => (proxy.delayMs = 0));
  await Promise.all(workload.pending);
  if (values.resize) {
    let change;
    await waitUntil("the change of the shards ends", 90_000, () => cluster.sendAdminRequest("shards/change").then((body) => !(change = body).resizing, () => false)).catch((error) => record.runViolations.push(`M: ${error.message}: ${JSON.stringify(change)}`));
    console.log(`${record.resizes.length} changes of the shards, map version ${(await cluster.sendAdminRequest("shards")).mapVersion}`);
  }
  for (const id of workload.clocks) await cluster.callUntilSuccess(id, "setPeer", { peer: null });
  await stopMessagesOfWalkers(cluster, walkers);
  const waitUntilIdle = () => waitUntil("the cluster is idle", 90_000, () => cluster.sendAdminRequest("idle").then((body) => body.idle, () => false)).catch((error) => record.runViolations.push(`C30: ${error.message}`));
  // A timer can start further work, so the final read is repeated until no object has changed or has a timer.
  for (let round = 0, isSettled = false; round < 12 && !isSettled && (round === 0 || record.runViolations.length === 0); round++) {
    await waitUntilIdle();
    isSettled = true;
    for (let index = 0; index < record.objectIds.length; index += 16) {
      for (const object of await Promise.all(record.objectIds.slice(index, index + 16).map(inspectObject))) {
        if (!object) continue;
        isSettled &&= object.timers.length === 0 && record.finalObjects[object.id]?.state.hash === object.state.hash;
        record.finalObjects[object.id] = object;
      }
    }
    await sleep(Math.max(0, ...Object.values(record.finalObjects).flatMap((object) => object.timers.map((timer) => Math.max(1000, timer.dueTimeMs - Date.now())))));
  }
  await Promise.all(workload.clocks.map(checkTickBacklog));
  // Late ticks run at twice their rate, so the catch-up may take as long as the faults.
  if (walkers > 0) record.runViolations.push(...(await checkWalkers(cluster, walkers, seconds * 1000 + 60_000)));
  await sleep(3000);
  const letters = Object.values(await cluster.sendAdminRequest("dead-letters")).find(Array.isArray);
  record.runViolations.push(...letters.map((letter) => `C14: dead letter ${JSON.stringify(letter)}`), ...cluster.unexpectedExits);
  if (values.collections) {
    const collectionCount = countForcedCollections(cluster);
    console.log(`${collectionCount} forced collections`);
    if (collectionCount === 0) record.runViolations.push("COVERAGE: --collections forced no collection");
  }
  const violations = checkRecord(record);
  console.log(`${record.writes.length} writes, attempts ${countValues(record.writes.flatMap((write) => write.attempts.map((attempt) => attempt.body.code ?? "ok")))}`);
  console.log(`reads ${countValues(record.reads.map((read) => read.body.code ?? "ok"))}, events ${countValues(record.subscriptions.flatMap(({ blocks }) => blocks.map((block) => block.name ?? "position")))}`);
  console.log(`${Object.values(record.finalObjects).reduce((sum, object) => sum + object.state.log.length, 0)} effects, ${record.deployments.length} deployments, ${record.faults.length} faults ${countValues(record.faults.map((fault) => fault.name))}`);
  console.log(`moves ${countValues(record.moves)}, view updates ${countValues(record.watches.flatMap(({ updates }) => updates.map(({ isSnapshot }) => (isSnapshot ? "snapshot" : "patch"))))}`);
  for (const { objectId, sender, sentCount, incarnations, incarnationsBySignal } of record.volatileWatches.slice(0, 3)) {
    console.log(`${objectId}: ${Object.keys(incarnationsBySignal).filter((signal) => signal.startsWith(`${sender}/`)).length} of ${sentCount} signals shown, ${incarnations.length} incarnations`);
  }
  const logErrors = cluster.listLogErrors();
  console.log(`${logErrors.length} error lines in the node logs`);
  logErrors.slice(0, 5).forEach((line) => console.log("  " + line.slice(0, 500)));
  console.log(`expected: 0 violations\ngot: ${violations.length}`);
  violations.slice(0, 25).forEach((violation) => console.log("  " + violation.slice(0, 600)));
  status = violations.length > 0 ? 1 : 0;
} catch (error) {
  console.error(error, cluster.unexpectedExits);
}
fs.writeFileSync(`${cluster.directory}/record.json`, JSON.stringify(record));
for (const store of cluster.stores.filter(({ mountPoint }) => mountPoint)) await cluster.stopNode(store).then(() => unmountDisk(store));
await cluster.stopNodes({ keepsDirectory: status !== 0 || values.keep });
process.exit(status);
