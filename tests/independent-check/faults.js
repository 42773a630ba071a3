// The faults and operator actions of a run. Each ends with all nodes running.
import { rm, writeFile } from "node:fs/promises";
import { setTimeout as sleep } from "node:timers/promises";
import { getTimeMs } from "./client.js";
import { killNodes, pauseNodes } from "./cluster.js";
import { LEDGERS } from "./record.js";
import { createRandom } from "./workload.js";

/** @import { Cluster, ClusterNode } from "./cluster.js" */
/** @import { RunRecord } from "./record.js" */
/** @import { Workload } from "./workload.js" */

const SHORT_RUN_FAULTS = ["short-worker-pause", "worker-and-leader-kill", "hot-swap"];

/** @param {string} name @param {() => Promise<unknown>} action */
export async function measureInterval(name, action) {
  const startMs = getTimeMs();
  await action();
  const endMs = getTimeMs();
  console.log(`${name}: ${((endMs - startMs) / 1000).toFixed(1)} s`);
  return { name, startMs, endMs };
}

/**
 * Injects each fault of the run once. In a full run, the seed selects the order.
 * @param {Cluster} cluster @param {Workload} workload @param {string} worldDirectory @param {RunRecord} record
 */
export async function injectFaults(cluster, workload, worldDirectory, record) {
  const drawInteger = createRandom(`faults/${record.seed}`);
  const restartNodes = () => cluster.runCommand("cluster", "up");
  const findTargets = () => selectTargets(cluster, workload, drawInteger);

  async function deployRelease() {
    const release = record.deployments.length + 2;
    await writeFile(`${worldDirectory}/scripts/lib/release.js`, `export const RELEASE = ${release};\n`);
    const interval = await measureInterval("deploy", () => cluster.runCommand("deploy", worldDirectory));
    record.deployments.push({ ...interval, release });
  }

  /** @type {Record<string, () => Promise<unknown>>} */
  const faults = {
    // The leader dies before, during or after the worker's failover. One restart of both saves time.
    async "worker-and-leader-kill"() {
      const { owner, leader } = await findTargets();
      await killNodes([owner]);
      await sleep(drawInteger(2000));
      await killNodes([leader]);
      await restartNodes();
    },
    // The worker resumes with outdated epochs and an outdated release.
    async "worker-pause"() {
      const { owner } = await findTargets();
      await Promise.all([pauseNodes([owner], () => sleep(10_000)), sleep(drawInteger(2000)).then(deployRelease)]);
    },
    // Longer than the lease but shorter than the connection's 8 s timeout, so an outdated write reaches the store.
    async "short-worker-pause"() {
      const { nodes, owner } = await findTargets();
      const earlierCount = await readRejectedWriteCount(nodes);
      // A queue of slow calls makes it likely that the worker is paused inside a turn.
      const slowCalls = Array.from({ length: 15 }, () =>
        workload.client.sendUntilFinal(workload.addOperation(LEDGERS[0], "append", { spinCount: 1_000_000 })),
      );
      await Promise.race(slowCalls);
      await pauseNodes([owner], () => sleep(4500));
      await Promise.all([...slowCalls, sleep(2000)]);
      record.rejectedWriteCount = (await readRejectedWriteCount(nodes)) - earlierCount;
    },
    async "store-wipe"() {
      const { leader } = await findTargets();
      await killNodes([leader]);
      await rm(leader.dataDirectory, { recursive: true });
      await restartNodes();
    },
    async "lease-loss"() {
      const { nodes } = await findTargets();
      await pauseNodes(
        nodes.filter((node) => node.role === "store"),
        async () => {
          record.leaseProbes = await Promise.all(workload.client.urls.map((url) => probeWorker(workload, url)));
        },
      );
    },
    // The change continues by itself after the kills. The removed shard is one of the original ones.
    async "range-moves"() {
      const { owner, leader } = await findTargets();
      const readMap = async () => JSON.parse(await cluster.runCommand("shard", "list", "--json"));
      const before = await readMap();
      await cluster.runCommand("shard", "add", "--no-wait");
      await sleep(drawInteger(500));
      await killNodes([leader]);
      await restartNodes();
      await cluster.runCommand("shard", "wait");
      const removedId = before.shards[drawInteger(before.shards.length)].id;
      await cluster.runCommand("shard", "remove", String(removedId), "--no-wait");
      await sleep(drawInteger(500));
      await killNodes([owner]);
      await restartNodes();
      await cluster.runCommand("shard", "wait");
      const { shards } = await readMap();
      if (shards.length !== before.shards.length || shards.some((/** @type {any} */ { id }) => id === removedId)) {
        throw new Error(`shard ${removedId} was not replaced: ${JSON.stringify(shards)}`);
      }
    },
    "hot-swap": deployRelease,
    async backup() {
      record.backup = await measureInterval("backup command", () =>
        cluster.runCommand("backup", getBackupDirectory(cluster)),
      );
    },
    async "kill-all"() {
      const { nodes } = await findTargets();
      await killNodes(nodes);
      await restartNodes();
    },
  };

  /** @type {string[]} */
  const order = [];
  for (const name of Object.keys(faults)) {
    // kill-all is among the first three, so that ticks catch up during the other faults.
    order.splice(drawInteger(name === "kill-all" ? 3 : order.length + 1), 0, name);
  }
  for (const name of record.isShort ? SHORT_RUN_FAULTS : order) {
    record.faults.push(await measureInterval(name, faults[name]));
  }
  // Throws if a node exited during the last fault.
  await findTargets();
}

/** @param {Cluster} cluster */
export const getBackupDirectory = (cluster) => `${cluster.dataDirectory}-backup`;

/**
 * Returns the owner of the busiest ledger and the leader of a random shard.
 * @param {Cluster} cluster @param {Workload} workload @param {(bound: number) => number} drawInteger
 */
async function selectTargets(cluster, workload, drawInteger) {
  for (const deadlineMs = getTimeMs() + 30_000; getTimeMs() < deadlineMs;) {
    const { nodes, shards } = await cluster.getStatus();
    const { worker } = await workload.client.inspectObject(LEDGERS[0]);
    const shard = shards[drawInteger(shards.length)];
    const owner = nodes.find((node) => node.name === worker);
    const leader = nodes.find((node) => node.name === shard.leader);
    const exited = nodes.find((node) => !node.pid);
    if (exited) throw new Error(`${exited.name} exited without being killed`);
    if (owner && leader) return { nodes, owner, leader };
  }
  throw new Error(`no shard leader or no owner of ${LEDGERS[0]} after 30 s`);
}

/**
 * Observes a worker from the moment when all store nodes were stopped. Its lease lasts 1 s, and its gateway waits 3 s
 * for an election.
 * @param {Workload} workload @param {string} url
 */
async function probeWorker(workload, url) {
  await sleep(2000);
  const firstTurnCount = await readTurnCount(url);
  await sleep(3000);
  const operations = ["append", "readLast"].map((method) => workload.addOperation(LEDGERS[0], method));
  for (const operation of operations) operation.singleAttempt = true;
  const attempts = await Promise.all(operations.map((operation) => workload.client.sendAttempt(operation, url)));
  const readyStatus = (await fetch(`${url}/readyz`)).status;
  return { attempts, readyStatus, turnCounts: [firstTurnCount, await readTurnCount(url)] };
}

/** @param {string} url */
const readTurnCount = (url) => readCounter(url, "leasehold_turns_total");

/** @param {ClusterNode[]} nodes */
async function readRejectedWriteCount(nodes) {
  const stores = nodes.filter((node) => node.role === "store");
  const counts = await Promise.all(
    stores.map(({ url }) => readCounter(url, "leasehold_shard_rejected_writes_total", 0)),
  );
  return counts.reduce((sum, count) => sum + count);
}

/** Sums a metric over its labels. @param {string} url @param {string} name */
async function readCounter(url, name, minSampleCount = 1) {
  const metrics = await (await fetch(`${url}/metrics`)).text();
  const samples = [...metrics.matchAll(new RegExp(`^${name}\\b.* (\\S+)$`, "gm"))];
  if (samples.length < minSampleCount) throw new Error(`${url}/metrics has no ${name}`);
  return samples.reduce((sum, sample) => sum + Number(sample[1]), 0);
}
