// Records transactions on few objects under faults, moves and deployments. Replays each object's log in Node.js, and
// checks atomicity, results, sends and strict serializability.
import { Cluster, createUuidV7, readWorldFiles, sleep, waitUntil } from "./cluster.mjs";
import { injectFaults } from "./faults.mjs";
import { changeDocument, createDocument, hashDocument, selectNode } from "./transaction-world/scripts/lib/document.js";
import { createRandom } from "./workload.mjs";

const [seed = 1, seconds = 90, shardCount = 2] = process.argv.slice(2).map(Number);
const { drawInteger, drawBoolean, drawElement } = createRandom(seed);
const accounts = Array.from({ length: 10 }, (_, index) => `account/${index}`);
const cluster = new Cluster({ storeCount: 3, workerCount: 3, shardCount, hasProxies: true });
const workload = { targets: accounts, record: { faults: [], runViolations: [], moves: [] } };
const operations = [];
const violations = workload.record.runViolations;
let stateVersion = 0;

function deployRelease() {
  const files = { ...readWorldFiles(`${import.meta.dirname}/transaction-world`), "scripts/lib/release.js": `export const STATE_VERSION = ${++stateVersion};` };
  return cluster.sendAdminRequest("releases", { files, force: true }, drawElement(cluster.workers));
}

async function runOperation() {
  const method = drawElement(["transact", "transact", "transact", "apply", "hold"]);
  const objects = [...new Set(Array.from({ length: method === "transact" ? 2 + drawInteger(3) : 1 }, () => drawElement(accounts)))];
  const refuser = drawBoolean(0.15) && method !== "hold" ? drawElement(objects) : null;
  const operation = { id: operations.length + 1, method, objects, refuser, startMs: performance.now() };
  operations.push(operation);
  const callId = createUuidV7();
  operation.response = await waitUntil(`operation ${operation.id} ends`, 150_000, async () => {
    const response = await cluster.callMethod(objects[0], method, { id: operation.id, peers: objects.slice(1), refuser }, { callId, worker: drawElement(cluster.workers) });
    return ![0, 429, 503, 504].includes(response.status) && response;
  });
  operation.endMs = performance.now();
}

function replayLog(object, { log, hash }) {
  const bytes = new Uint8Array(40);
  const document = createDocument(new Map(), { read: () => bytes, write: (offset, data) => bytes.set(data, offset) });
  const selectedNodes = new Map();
  const order = [];
  for (const entry of log) {
    const [kind, id] = entry.split(":");
    const operation = operations[id - 1];
    let expected;
    if (kind === "select") {
      selectedNodes.set(id, selectNode(document, operation.id));
      continue;
    } else if (kind === "write") {
      const node = selectedNodes.get(id);
      expected = node === undefined ? 0 : (node.count += 1000);
    } else {
      changeDocument(document, operation.id);
      expected = hashDocument(document);
      order.push(operation);
    }
    operation.effectCount = (operation.effectCount ?? 0) + 1;
    const actual = [operation.response.body.result].flat()[operation.objects.indexOf(object)];
    if (actual !== expected) violations.push(`${object} ${entry}: expected ${expected}, got ${JSON.stringify(operation.response.body)}`);
  }
  if (hashDocument(document) !== hash) violations.push(`${object}: the final state differs from its log`);
  return order;
}

/** Removes operations that are first at all their objects, and that no remaining one precedes in real time. */
function checkOrder(orders) {
  const remaining = new Set([...orders.values()].flat().sort((first, second) => first.endMs - second.endMs));
  while (remaining.size > 0) {
    const earliestEndMs = remaining.values().next().value.endMs;
    const next = [...orders.values()].map((order) => order[0]).find((head) => head && head.startMs <= earliestEndMs && head.objects.every((object) => orders.get(object)[0] === head));
    if (!next) return void violations.push(`no serial order: ${JSON.stringify([...orders].map(([object, order]) => [object, order[0]?.id]))}`);
    next.objects.forEach((object) => orders.get(object).shift());
    remaining.delete(next);
  }
}

await cluster.startNodes();
await deployRelease();
for (const object of [...accounts, "account/sink"]) await cluster.callUntilSuccess(object, "hold", { id: 0 });
const initialLength = 2;
const endMs = Date.now() + seconds * 1000;
const repeatAction = async (intervalMs, action) => {
  while (await sleep(drawInteger(2 * intervalMs + 1)).then(() => Date.now() < endMs)) await action();
};
await Promise.all([
  ...Array.from({ length: 12 }, () => repeatAction(20, runOperation)),
  repeatAction(200, () => cluster.sendAdminRequest("objects/move", { id: drawElement(accounts), worker: drawElement(cluster.workers).name }).catch(() => {})),
  repeatAction(6000, () => deployRelease().catch(() => {})),
  injectFaults(cluster, workload, seed, endMs),
]);
await waitUntil("the cluster is idle", 90_000, () => cluster.sendAdminRequest("idle").then((body) => body.idle, () => false));
const readLog = (object) => cluster.callUntilSuccess(object, "readLog").then(({ log, hash }) => ({ log: log.slice(initialLength), hash }));
const orders = new Map();
for (const object of accounts) orders.set(object, replayLog(object, await readLog(object)));
const received = Map.groupBy((await readLog("account/sink")).log, (id) => id);
for (const operation of operations) {
  const expectedCount = operation.refuser ? 0 : operation.objects.length;
  const hasExpectedReply = operation.refuser ? operation.response.body.reason === "requested" : operation.response.status === 200;
  const hasExpectedSends = (received.get(operation.id)?.length ?? 0) === (operation.method === "hold" ? 0 : expectedCount);
  if (!hasExpectedReply || !hasExpectedSends || (operation.effectCount ?? 0) !== expectedCount) violations.push(JSON.stringify(operation));
}
checkOrder(orders);
violations.push(...cluster.unexpectedExits);
console.log(`seed ${seed}: ${operations.length} operations, ${stateVersion} deployments, ${workload.record.faults.length} faults, directory ${cluster.directory}`);
cluster.listLogErrors().slice(0, 5).forEach((line) => console.log(line.slice(0, 600)));
console.log(`expected: 0 violations\ngot: ${violations.length}`);
violations.slice(0, 10).forEach((violation) => console.log("  " + violation.slice(0, 500)));
await cluster.stopNodes({ keepsDirectory: violations.length > 0 });
process.exit(violations.length > 0 ? 1 : 0);
