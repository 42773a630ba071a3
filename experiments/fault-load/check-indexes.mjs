// Checks finds and bulk sends against recorded writes, under faults, moves, deployments and changes of the shards.
// Usage: check-indexes.mjs SEED SECONDS [FAULT,...]
import { Cluster, createUuidV7, sleep, waitUntil } from "./cluster.mjs";
import { injectFaults } from "./faults.mjs";
import { createRandom, isSavedOutcome } from "./workload.mjs";

const [seed, seconds] = process.argv.slice(2, 4).map(Number);
const GROUP_COUNT = 4;
const PATHS = ["set", "setLater", "setByCall", "setInTransaction", "setAndFind", "failFirstTurn", "failAtomicBlock", "failTransaction"];

/** A score of -1 is always undone. `variant` changes the index, and `stateVersion` migrates its field. */
const createFiles = (variant, stateVersion) => ({
  "scripts/unit.js": `import { defineObject, refuse } from "leasehold";
    const VARIANT = ${variant}, FIELD = "score${stateVersion}";
    const migrations = {};
    for (let version = 2; version <= ${stateVersion}; version++) migrations[version] = (state) => { state["score" + version] = state["score" + (version - 1)]; delete state["score" + (version - 1)]; };
    const set = (ctx, { score }) => void (ctx.state[FIELD] = score);
    export default defineObject({
      stateVersion: ${stateVersion}, migrations, autoCreate: false,
      init: (ctx, { group }) => ({ group, [FIELD]: 0, received: {} }),
      indexes: { byScore: (state) => [state.group, state[FIELD], VARIANT], byGroup: (state) => state.group },
      methods: {
        set,
        async setLater(ctx, args) { await ctx.sleep(20); set(ctx, args); },
        setByCall: (ctx, args) => ctx.call("broker/" + ctx.state.group, "forward", args),
        async setAndFind(ctx, args) {
          set(ctx, args);
          const page = await ctx.find("unit", "byScore", { prefix: [ctx.state.group, args.score], limit: 1000 }).catch((error) => error.reason);
          return page === "index_building" || page.objects.some(({ id }) => id === ctx.id) ? null : "the handler's own change is missing";
        },
        failFirstTurn(ctx) { set(ctx, { score: -1 }); refuse("planned"); },
        failAtomicBlock: (ctx) => ctx.atomic(() => { set(ctx, { score: -1 }); refuse("planned"); }),
        receive(ctx, { token }) { ctx.state.received[token] = (ctx.state.received[token] ?? 0) + 1; },
        end: (ctx) => ctx.destroy({ whenIdle: true }),
      },
    });`,
  "scripts/broker.js": `import { defineObject, refuse } from "leasehold";
    export default defineObject({ methods: {
      create: (ctx, { id, group }) => ctx.create(id, { group }),
      forward: (ctx, args) => ctx.call(ctx.caller, "set", args),
      async setInTransaction(ctx, { id, score }) { await ctx.exchange(() => ({ calls: [{ object: id, method: "set", args: { score } }] })); },
      failTransaction: (ctx, { id }) => ctx.exchange(() => ({ calls: [{ object: id, method: "set", args: { score: -1 } }], commit: () => refuse("planned") })),
      startJob: (ctx, { token, ratePerSecond }) => ({ job: ctx.sendToType("unit", "receive", { token }, { ratePerSecond }) }),
    }, queries: { find: (ctx, { index, ...options }) => ctx.find("unit", index, options) } });`,
});

const cluster = new Cluster({ storeCount: 3, workerCount: 3, shardCount: 2, hasProxies: true });
const { drawInteger, drawBoolean, drawElement } = createRandom(seed);
const units = [];
const jobs = [];
const violations = [];
const counts = {};
const variants = { sent: 1, acknowledged: 1 };
const countEvent = (name) => (counts[name] = (counts[name] ?? 0) + 1);
const reportViolation = (text) => violations.push(`${new Date().toISOString()} ${text}`);
let endMs;

async function repeatAction(meanIntervalMs, action) {
  while (Date.now() < endMs) await Promise.all([sleep(drawInteger(2 * meanIntervalMs)), action()]);
}

async function callUntilSaved(objectId, method, args) {
  const callId = createUuidV7();
  return waitUntil(`${objectId}.${method} has an outcome`, 150_000, async () => {
    const response = await cluster.callMethod(objectId, method, args, { callId, worker: drawElement(cluster.endpoints), timeoutMs: 3000 });
    return isSavedOutcome(response) && response.body;
  });
}

async function createUnit(isPermanent) {
  const unit = { id: `unit/${units.length}`, group: drawInteger(GROUP_COUNT), isPermanent, sentScore: 0, minScore: 0, isBusy: true };
  units.push(unit);
  const { code } = await callUntilSaved(`broker/${unit.group}`, "create", { id: unit.id, group: unit.group });
  if (code) reportViolation(`the creation of ${unit.id} failed with ${code}`);
  Object.assign(unit, { exists: true, isBusy: false });
}

async function writeUnit() {
  const unit = drawBoolean(0.7) ? units[drawInteger(40)] : drawElement(units);
  if (unit.isBusy || unit.isEnding) return;
  unit.isBusy = true;
  if (!unit.isPermanent && drawBoolean(0.5)) {
    unit.isEnding = true;
    await callUntilSaved(unit.id, "end", {});
    await waitUntil(`${unit.id} is destroyed`, 150_000, async () => (await cluster.sendRequest(drawElement(cluster.endpoints), "GET", `/v1/objects/${unit.id}`)).status === 404);
    unit.isDestroyed = true;
    return;
  }
  const method = drawElement(PATHS);
  const isUndone = method.startsWith("fail");
  const score = isUndone ? -1 : ++unit.sentScore;
  const body = await callUntilSaved(method.endsWith("Transaction") ? `broker/${drawInteger(50)}` : unit.id, method, { id: unit.id, score });
  if (isUndone ? body.reason !== "planned" : body.code || body.result) reportViolation(`${unit.id}.${method}: ${JSON.stringify(body)}`);
  Object.assign(unit, { minScore: Math.max(unit.minScore, score), isBusy: false });
  countEvent("write");
}

/** Reads one group, in one page by score or in several by its constant key. */
async function checkFind() {
  const group = drawInteger(GROUP_COUNT);
  const [isPaged, reverse, isInScript] = [0.3, 0.5, 0.4].map(drawBoolean);
  const before = new Map(units.filter((unit) => unit.group === group).map((unit) => [unit.id, { ...unit }]));
  const minVariant = variants.acknowledged;
  const found = [];
  let cursor = null;
  do {
    const options = { index: isPaged ? "byGroup" : "byScore", prefix: group, reverse, limit: isPaged ? 60 : 1000, cursor };
    const worker = drawElement(cluster.endpoints);
    const { status, body } = await (isInScript ? cluster.callMethod(`broker/${group}`, "find", options, { worker }) : cluster.sendRequest(worker, "POST", "/v1/types/unit/find", options));
    if (status !== 200) return countEvent(`find: ${body.reason ?? body.code}`);
    found.push(...(body.result ?? body).objects);
    cursor = (body.result ?? body).cursor;
  } while (cursor);
  countEvent("find");
  const label = `find of group ${group} (${JSON.stringify({ isPaged, reverse, isInScript })})`;
  const ids = new Set(found.map(({ id }) => id));
  if (ids.size !== found.length) reportViolation(`${label} has duplicates`);
  for (const { id, exists, isDestroyed } of before.values()) {
    if (isDestroyed ? ids.has(id) : exists && !ids.has(id) && !units[id.slice(5)].isEnding) reportViolation(`${label} ${isDestroyed ? "has the destroyed" : "lacks"} ${id}`);
  }
  (reverse ? found.toReversed() : found).forEach(({ id, key: [keyGroup, score, variant] }, index, sorted) => {
    const unit = units[id.slice(5)];
    const previous = sorted[index - 1];
    if (keyGroup !== group || unit.group !== group) reportViolation(`${label} has ${id} of group ${unit.group}`);
    if (previous && (previous.key[1] > score || (previous.key[1] === score && previous.id >= id))) reportViolation(`${label} has ${id} out of order`);
    if (isPaged) return;
    const minScore = before.get(id)?.minScore ?? 0;
    if (score < minScore || score > unit.sentScore) reportViolation(`${label} has ${id} at ${score}; expected ${minScore} to ${unit.sentScore}`);
    // A broker may still run the earlier release only if the deployment had not returned.
    if (variant !== found[0].key[2] || variant < minVariant || variant > variants.sent) reportViolation(`${label} has ${id} with variant ${variant}; expected ${minVariant} to ${variants.sent}`);
    unit.minScore = Math.max(unit.minScore, score);
  });
}

async function startJob() {
  const job = { token: `job-${jobs.length}`, receivers: units.filter((unit) => unit.exists), isCancelled: drawBoolean(0.15) };
  jobs.push(job);
  const ratePerSecond = drawElement([undefined, undefined, 200, 1000]);
  const body = drawBoolean(0.5)
    ? await callUntilSaved("broker/0", "startJob", { token: job.token, ratePerSecond })
    : await callUntilSaved("leasehold-type/unit", "sendToType", { method: "receive", args: { token: job.token }, ratePerSecond });
  job.id = body.result.job;
  if (job.isCancelled) await sleep(drawInteger(500)).then(() => callUntilSaved(job.id, "cancel", {}));
}

let stateVersion = 1;
async function deployRelease() {
  if (drawBoolean(0.3)) stateVersion++;
  else if (drawBoolean(0.7)) variants.sent++;
  const files = createFiles(variants.sent, stateVersion);
  await waitUntil("the deployment succeeds", 150_000, () => cluster.sendAdminRequest("releases", { files, force: true }, drawElement(cluster.endpoints)).catch(() => false));
  variants.acknowledged = variants.sent;
  countEvent("deployment");
}

async function resizeShards() {
  const worker = drawElement(cluster.endpoints);
  const { resizing, finalShards } = await cluster.sendAdminRequest("shards/change", undefined, worker);
  if (resizing) return;
  const isRemoval = finalShards.length > 3 || (finalShards.length > 1 && drawBoolean(0.5));
  await cluster.sendAdminRequest(isRemoval ? "shards/remove" : "shards/add", isRemoval ? { ids: [drawElement(finalShards)] } : { shardCount: finalShards.length + 1 }, worker);
  countEvent("change of the shards");
}

let status = 2;
try {
  console.log(`seed ${seed}, directory ${cluster.directory}`);
  await cluster.startNodes();
  await cluster.sendAdminRequest("releases", { files: createFiles(1, 1) });
  for (let count = 0; count < 12; count++) await Promise.all(Array.from({ length: 100 }, () => createUnit(true)));
  endMs = Date.now() + seconds * 1000;
  const workload = { record: { faults: [] }, targets: units.slice(0, 20).map(({ id }) => id) };
  await Promise.all([
    ...Array.from({ length: 8 }, () => repeatAction(40, writeUnit)),
    ...Array.from({ length: 3 }, () => repeatAction(60, checkFind)),
    repeatAction(200, () => createUnit(false)),
    repeatAction(7000, startJob),
    repeatAction(12_000, deployRelease),
    repeatAction(3000, () => resizeShards().catch(() => {})),
    injectFaults(cluster, workload, seed, endMs, process.argv[4]?.split(",")),
  ]);
  cluster.proxies.forEach((proxy) => (proxy.delayMs = 0));
  for (const job of jobs) job.progress = await waitUntil(`${job.id} ends`, 90_000, () => callUntilSaved(job.id, "getProgress", {}).then(({ result }) => result.status !== "running" && result));
  await waitUntil("the cluster is idle", 90_000, () => cluster.sendAdminRequest("idle").then((body) => body.idle, () => false));
  const findCount = counts.find;
  await waitUntil("finds succeed", 60_000, () => checkFind().then(() => counts.find > findCount + 12));
  for (let index = 0; index < units.length; index += 50) {
    await Promise.all(units.slice(index, index + 50).filter((unit) => !unit.isEnding).map(async (unit) => {
      unit.received = await waitUntil(`${unit.id} answers`, 60_000, async () => (await cluster.sendRequest(cluster.endpoints[0], "GET", `/v1/objects/${unit.id}`)).body.state?.received);
    }));
  }
  for (const { id, token, receivers, isCancelled, progress } of jobs) {
    if (progress.status !== "done" && !(isCancelled && progress.status === "cancelled")) reportViolation(`${id}: ${JSON.stringify(progress)}`);
    const repeated = units.filter((unit) => unit.received?.[token] > 1);
    const missed = progress.status === "done" ? receivers.filter((unit) => unit.received && !unit.received[token]) : [];
    if (repeated.length + missed.length > 0) reportViolation(`${id} repeated ${repeated.length} and missed ${missed.length}: ${[...repeated, ...missed].slice(0, 5).map((unit) => unit.id)}`);
    countEvent(`job: ${progress.status}`);
  }
  Object.values(await cluster.sendAdminRequest("dead-letters")).find(Array.isArray).forEach((letter) => reportViolation(`dead letter ${JSON.stringify(letter)}`));
  violations.push(...cluster.unexpectedExits, ...cluster.listLogErrors().filter((line) => !line.includes("is being built")));
  console.log(`${units.length} units, ${units.filter((unit) => unit.isDestroyed).length} destroyed, ${workload.record.faults.length} faults`, counts);
  status = violations.length > 0 ? 1 : 0;
} catch (error) {
  console.error(error, counts, cluster.unexpectedExits, cluster.listLogErrors().slice(0, 3));
}
console.log(`expected: 0 violations\ngot: ${violations.length}`);
violations.slice(0, 20).forEach((violation) => console.log("  " + violation.slice(0, 500)));
await cluster.stopNodes({ keepsDirectory: status !== 0 });
process.exit(status);
