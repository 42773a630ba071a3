// Faults and operator actions. Each fault ends with all nodes running and connected.
import fs from "node:fs";
import { replaceCertificates } from "./certificates.mjs";
import { LAUNCHER, readWorldFiles, sleep, waitUntil } from "./cluster.mjs";
import { cutPower } from "./disks.mjs";
import { createRandom } from "./workload.mjs";

const WORLD_FILES = readWorldFiles(`${import.meta.dirname}/world`);

export async function deployRelease(cluster, record, stateVersion, worker) {
  const deployment = { release: record.deployments.length + 1, stateVersion, startMs: performance.now() };
  record.deployments.push(deployment);
  const files = { ...WORLD_FILES, "scripts/lib/release.js": `export const RELEASE = ${deployment.release};\nexport const STATE_VERSION = ${stateVersion};\nexport const HAS_VOLATILE = ${record.hasVolatile};\n` };
  const interpreter = "scripts/lib/interpreter.js";
  if (cluster.launcher !== LAUNCHER) files[interpreter] = files[interpreter].replace(/  views: \{.*?\n  \},\n/s, "");
  const response = await cluster.sendAdminRequest("releases", { files, force: true }, worker);
  Object.assign(deployment, { endMs: performance.now(), waitingCount: response.waitingMigrations?.count });
}

export async function runOperatorActions(cluster, workload, seed, endMs, resizesShards) {
  const { drawInteger, drawBoolean, drawElement } = createRandom(seed + 1_000_000);
  const repeatAction = async (meanIntervalMs, action) => {
    while (await sleep(Math.min(drawInteger(2 * meanIntervalMs), Math.max(0, endMs - Date.now()))).then(() => Date.now() < endMs)) await action(drawElement(cluster.endpoints)).catch(() => {});
  };
  let stateVersion = 1;
  let isDisabled = false;
  /** Starts the next change of the shards, or sometimes cancels an addition. */
  const resizeShards = async (worker) => {
    const { resizing, finalShards } = await cluster.sendAdminRequest("shards/change", undefined, worker);
    if (resizing && drawBoolean(0.95)) return;
    const isRemoval = resizing || finalShards.length > 3 || (finalShards.length > 1 && drawBoolean(0.5));
    const body = isRemoval ? { ids: [resizing ? finalShards.at(-1) : drawElement(finalShards)] } : { shardCount: finalShards.length + 1 + drawInteger(2) };
    await cluster.sendAdminRequest(isRemoval ? "shards/remove" : "shards/add", body, worker);
    workload.record.resizes.push({ ...body, time: new Date().toISOString() });
  };
  await Promise.all([
    ...[0, 1].map(() => repeatAction(700, (worker) => cluster.sendAdminRequest("objects/move", { id: drawElement(workload.targets), worker: drawElement(cluster.workers).name }, worker).then(() => "ok", (error) => error.message.slice(14, 17)).then((outcome) => workload.record.moves.push(outcome)))),
    repeatAction(20_000, (worker) => deployRelease(cluster, workload.record, (stateVersion += drawBoolean(0.6) ? 1 : 0), worker)),
    resizesShards && repeatAction(700, resizeShards),
    // No request calls item.createItem, so this only changes the settings version.
    repeatAction(3000, (worker) => cluster.sendAdminRequest("methods", { method: "item.createItem", disabled: (isDisabled = !isDisabled) }, worker)),
  ]);
}

export async function injectFaults(cluster, workload, seed, endMs, faultNames) {
  const { record } = workload;
  const { drawInteger, drawBoolean, drawElement, drawWeighted } = createRandom(seed + 2_000_000);
  const blockProxies = async (proxies, durationMs) => {
    const [upstream, downstream] = drawElement([[true, true], [true, false], [false, true]]);
    proxies.forEach((proxy) => proxy.setBlocked(upstream, downstream));
    await sleep(durationMs);
    if (drawBoolean(0.6)) proxies.forEach((proxy) => proxy.resetConnections());
    proxies.forEach((proxy) => proxy.setBlocked(false, false));
  };
  const restartNodes = async (nodes, signal) => {
    await Promise.all(nodes.map((node) => cluster.stopNode(node, signal)));
    await sleep(drawInteger(2000));
    nodes.forEach((node) => cluster.startNode(node));
    await cluster.waitUntilReady(nodes);
  };
  const findLeader = async () => {
    const { body } = await cluster.sendRequest(drawElement(cluster.endpoints), "GET", "/v1/admin/status", undefined, {}, 2000);
    const name = drawElement(body.shards ?? [{}]).leader;
    return cluster.stores.find((store) => store.name === name) ?? drawElement(cluster.stores);
  };
  const listProxiesOf = (node) => cluster.proxies.filter((proxy) => proxy.source === node || proxy.target === node);
  const drawDurationMs = () => drawElement([100, 300, 600, 1200, 2500, 4000, 9000]);
  const replicated = cluster.stores.length > 1 ? 1 : 0;
  const hasGateways = cluster.gateways.length > 0 ? 1 : 0;
  /** Starts moves of all targets to one worker, and returns it while they are in progress. */
  const startHandoffs = async () => {
    const destination = drawElement(cluster.workers);
    for (const id of workload.targets) cluster.sendAdminRequest("objects/move", { id, worker: destination.name }, drawElement(cluster.endpoints)).catch(() => {});
    await sleep(drawElement([5, 15, 40, 100]));
    return destination;
  };
  const disruptNode = (node) => drawElement([() => restartNodes([node], "SIGKILL"), () => cluster.pauseNodes([node], drawDurationMs()), () => blockProxies(listProxiesOf(node), drawDurationMs())])();
  /** Lets the node run a fifth of the time, for long enough to lose its objects or leaderships. */
  const throttleNode = async (node) => {
    for (const endMs = Date.now() + 15_000; Date.now() < endMs; await sleep(20)) await cluster.pauseNodes([node], 80);
  };
  const restartStore = async (store, changeDirectory) => {
    await cluster.waitUntilReady(cluster.stores);
    await cluster.stopNode(store);
    changeDirectory(store.dataDirectory);
    cluster.startNode(store);
  };
  const hasDisks = cluster.stores[0].mountPoint ? 1 : 0;
  /** Sometimes cuts the power again, while the nodes start or just after. */
  const interruptPower = async (nodes) => {
    await cutPower(cluster, nodes);
    nodes.forEach((node) => cluster.startNode(node));
    if (drawBoolean(0.25)) return sleep(1000 + drawInteger(4000)).then(() => interruptPower(nodes));
    await cluster.waitUntilReady(cluster.nodes);
    // The next power loss must meet acknowledged writes, not a backlog of retries.
    const requests = [...workload.pending];
    await waitUntil("the requests from before the restart end", 60_000, () => !requests.some((request) => workload.pending.has(request))).catch((error) => record.runViolations.push(`C30: ${error.message}`));
  };
  const faults = {
    "power-loss-all": [4 * hasDisks, () => interruptPower(drawElement([cluster.nodes, cluster.stores]))],
    // The second one meets the retries of the requests that the first has interrupted.
    "power-loss-twice": [hasDisks, async () => {
      const nodes = drawElement([cluster.nodes, cluster.stores]);
      await cutPower(cluster, nodes);
      nodes.forEach((node) => cluster.startNode(node));
      await cluster.waitUntilReady(cluster.nodes);
      await sleep(500 + drawInteger(3000));
      await interruptPower(nodes);
    }],
    "power-loss-majority": [3 * hasDisks * replicated, () => interruptPower(cluster.stores.toSpliced(drawInteger(cluster.stores.length), 1))],
    "power-loss-leader": [2 * hasDisks * replicated, async () => interruptPower([await findLeader()])],
    "certificate-replacement": [cluster.hasTls ? 4 : 0, () => replaceCertificates(cluster, () => disruptNode(drawElement(cluster.nodes)))],
    "handoff-destination": [3, async () => disruptNode(await startHandoffs())],
    "handoff-source": [3, () => startHandoffs().then(() => disruptNode(drawElement(cluster.workers)))],
    "handoff-leader": [3, () => findLeader().then((leader) => startHandoffs().then(() => disruptNode(leader)))],
    drain: [2, async () => {
      const worker = drawElement(cluster.workers);
      const drained = cluster.sendAdminRequest(`nodes/${worker.name}/drain`, {}, drawElement(cluster.endpoints)).catch(() => {});
      await sleep(drawInteger(50));
      if (drawBoolean(0.6)) await disruptNode(drawBoolean(0.5) ? await findLeader() : drawElement(cluster.workers));
      await drained;
      await restartNodes([worker], "SIGKILL");
    }],
    "most-workers-kill": [1, () => restartNodes(cluster.workers.toSpliced(drawInteger(cluster.workers.length), 1), "SIGKILL")],
    "gateway-fault": [4 * hasGateways, () => disruptNode(drawElement(cluster.gateways))],
    "gateway-term": [hasGateways, () => restartNodes([drawElement(cluster.gateways)], "SIGTERM")],
    "empty-disk": [1.5 * replicated, async () => {
      const store = await findLeader();
      await restartStore(store, (directory) => fs.rmSync(directory, { recursive: true }));
      await sleep(2000 + drawInteger(3000));
      if (drawBoolean(0.6)) await cluster.pauseNodes([drawElement(cluster.stores)], drawDurationMs());
      await cluster.waitUntilReady(cluster.stores);
    }],
    "old-disk": [replicated, async () => {
      const store = await findLeader();
      await restartStore(store, (directory) => fs.cpSync(directory, `${directory}.old`, { recursive: true }));
      await cluster.waitUntilReady(cluster.stores);
      await sleep(2000);
      await restartStore(store, (directory) => (fs.rmSync(directory, { recursive: true }), fs.renameSync(`${directory}.old`, directory)));
      await cluster.waitUntilReady(cluster.stores);
    }],
    "two-stores-cut-off": [cluster.stores.length === 5 ? 2 : 0, async () => {
      await cluster.waitUntilReady(cluster.stores);
      const minority = [await findLeader(), drawElement(cluster.stores)];
      await blockProxies(cluster.proxies.filter(({ source, target }) => source.role === "store" && minority.includes(source) !== minority.includes(target)), 28_000);
    }],
    "two-stores-lost": [cluster.stores.length === 5 ? 2 : 0, async () => {
      await cluster.waitUntilReady(cluster.stores);
      const offset = drawInteger(5);
      const [first, second, third] = [0, 1, 2].map((index) => cluster.stores[(offset + index) % 5]);
      await Promise.all([first, second].map((store) => cluster.stopNode(store)));
      await sleep(30_000);
      await restartNodes([third], "SIGKILL");
      [first, second].forEach((store) => cluster.startNode(store));
      await cluster.waitUntilReady(cluster.stores);
    }],
    "worker-reset": [6, () => blockProxies(listProxiesOf(drawElement(cluster.workers)), drawInteger(400))],
    "worker-partition": [3, () => blockProxies(listProxiesOf(drawElement(cluster.workers)), drawDurationMs())],
    "link-partition": [2, () => blockProxies([drawElement(cluster.proxies)], drawDurationMs())],
    "connection-stall": [4, async () => {
      const leader = await findLeader();
      const connection = drawElement([...drawElement(cluster.proxies.filter((proxy) => proxy.target === leader)).connections]);
      if (!connection) return;
      connection.isBlocked = true;
      await sleep(drawDurationMs());
      connection.isBlocked = false;
      if (drawBoolean(0.6)) connection.close();
      else connection.flushers.forEach((flushQueue) => flushQueue());
    }],
    "leader-peer-partition": [4 * replicated, async () => blockProxies(listProxiesOf(await findLeader()).filter((proxy) => proxy.source.role === "store"), 500 + drawDurationMs())],
    "leader-partition": [2 * replicated, async () => blockProxies(listProxiesOf(await findLeader()), drawDurationMs())],
    latency: [2, async () => cluster.proxies.forEach((proxy) => (proxy.delayMs = drawElement([0, 0, 0, 5, 30])))],
    "worker-pause": [3, () => cluster.pauseNodes([drawElement(cluster.workers)], drawDurationMs())],
    "leader-pause": [3, async () => cluster.pauseNodes([await findLeader()], drawDurationMs())],
    "worker-slow": [1, () => throttleNode(drawElement(cluster.workers))],
    "leader-slow": [1, async () => throttleNode(await findLeader())],
    "worker-kill": [1, () => restartNodes([drawElement(cluster.workers)], drawElement(["SIGKILL", "SIGTERM"]))],
    "leader-kill": [1, async () => restartNodes([await findLeader()], drawElement(["SIGKILL", "SIGTERM"]))],
    "full-restart": [0.6, async () => {
      await Promise.all(cluster.nodes.map((node) => cluster.stopNode(node)));
      await sleep(drawElement([0, 3000, 12_000]));
      cluster.nodes.forEach((node) => cluster.startNode(node));
      await cluster.waitUntilReady(cluster.nodes);
      await sleep(drawInteger(2000));
      if (drawBoolean(0.5)) await disruptNode(drawBoolean(0.5) ? await findLeader() : drawElement(cluster.workers));
    }],
    "store-kill-all": [0.3, () => restartNodes(cluster.stores, "SIGKILL")],
  };
  const upgradeMs = Date.now() + (endMs - Date.now()) / 3;
  /** Kills the earlier version while its replicas' logs differ, and kills store nodes during the conversion. */
  const upgradeCluster = async () => {
    await cluster.waitUntilReady(cluster.nodes);
    record.faults.push({ name: "upgrade", startMs: performance.now() });
    for (const node of cluster.nodes) await cluster.stopNode(node).then(() => sleep(drawInteger(400)));
    cluster.launcher = LAUNCHER;
    cluster.nodes.forEach((node) => cluster.startNode(node));
    const hasBegun = () => cluster.stores.some((store) => fs.readFileSync(`${cluster.directory}/${store.name}.log`, "utf8").includes("Upgrading shard"));
    for (const deadlineMs = Date.now() + 60_000; !hasBegun() && Date.now() < deadlineMs; ) await sleep(20);
    await sleep(drawInteger(300));
    await restartNodes(drawBoolean(0.5) ? cluster.stores : [drawElement(cluster.stores)], "SIGKILL");
    await cluster.waitUntilReady(cluster.nodes);
  };
  const weights = Object.fromEntries(Object.entries(faults).filter(([name]) => !faultNames || faultNames.includes(name)).map(([name, [weight]]) => [name, weight]));
  while (Object.keys(weights).length > 0 && (await sleep(500 + drawInteger(3000)).then(() => Date.now() < endMs))) {
    if (cluster.launcher !== LAUNCHER && Date.now() > upgradeMs) await upgradeCluster();
    const fault = { name: drawWeighted(weights), startMs: performance.now(), time: new Date().toISOString() };
    record.faults.push(fault);
    await faults[fault.name][1]();
    fault.endMs = performance.now();
  }
}
