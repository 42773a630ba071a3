// Tries indexes and bulk sends together with the other features, and at their limits. Usage: check-index-features.mjs [PATTERN]
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import fs from "node:fs";
import { promisify } from "node:util";
import { Cluster, LAUNCHER, sleep, waitUntil } from "./cluster.mjs";

const cluster = new Cluster({ storeCount: 1, workerCount: 2, shardCount: 2 });
const files = {};
const call = (...args) => cluster.callUntilSuccess(...args);
const runCommand = (...args) => promisify(execFile)(LAUNCHER, [...args, `--url=http://127.0.0.1:${cluster.workers[0].port}`, `--token-file=${cluster.directory}/admin.token`]);
const tryFind = (type, options) => cluster.sendRequest(cluster.workers[0], "POST", `/v1/types/${type}/find`, { index: "main", limit: 1000, ...options });
const find = (type, options) => waitUntil(`${type} answers a find`, 20_000, () => tryFind(type, options).then(({ status, body }) => status === 200 && (body.result ?? body).objects));
const listKeys = async (type) => (await find(type)).map(({ key }) => key[0]);
const listDeadLetters = async (type) => Object.values(await cluster.sendAdminRequest("dead-letters")).find(Array.isArray).filter((letter) => JSON.stringify(letter).includes(`${type}/`));
const readState = async (id) => (await cluster.sendRequest(cluster.workers[0], "GET", `/v1/objects/${id}`)).body.state;

function deployType(type, { header = "", key = "state.n", members = "", methods = "", extraFiles = {} } = {}, options = {}) {
  Object.assign(files, extraFiles, {
    [`scripts/${type}.js`]: `import { defineObject } from "leasehold"; ${header}
      export default defineObject({ init: () => ({ n: 1, count: 0 }), indexes: { main: ${key.includes("=>") || key.startsWith("create") ? key : `(state) => ${key}`} }, ${members}
        methods: { set(ctx, { n }) { ctx.state.n = n; }, receive(ctx) { ctx.state.count++; }, wait: (ctx, { ms }) => ctx.sleep(ms), end: (ctx) => ctx.destroy(), ${methods} } });`,
  });
  return cluster.sendAdminRequest("releases", { files, force: true, ...options });
}

async function createObjects(type, count) {
  for (let start = 0; start < count; start += 100) await Promise.all(Array.from({ length: Math.min(100, count - start) }, (_, index) => call(`${type}/${start + index}`, "set", { n: start + index })));
}

const startJob = async (type, options) => (await call(`leasehold-type/${type}`, "sendToType", { method: "receive", ...options })).job;
const waitForJob = (job) => waitUntil(`${job} ends`, 40_000, () => call(job, "getProgress").then((progress) => progress.status !== "running" && progress));

/** Each form gives the key `n * factor`. A deployment that changes only the factor must rebuild the index. */
const FACTOR_FORMS = {
  let: (factor) => ({ header: `let factor = ${factor};`, key: "state.n * factor" }),
  assignedLet: (factor) => ({ header: `let factor; factor = ${factor};`, key: "state.n * factor" }),
  var: (factor) => ({ header: `var factor = 0; for (let i = 0; i < ${factor}; i++) factor++;`, key: "state.n * factor" }),
  closure: (factor) => ({ header: `const createKey = (factor) => (state) => state.n * factor;`, key: `createKey(${factor})` }),
  assignedClosure: (factor) => ({ header: `function createKey(base) { let factor = 0; factor += base; return (state) => state.n * factor; }`, key: `createKey(${factor})` }),
  arguments: (factor) => ({ header: `function createKey() { return (state) => state.n * arguments[0]; }`, key: `createKey(${factor})` }),
  lexicalThis: (factor) => ({ header: `class Scale { constructor(factor) { this.factor = factor; this.apply = (n) => n * this.factor; } } const { apply } = new Scale(${factor});`, key: "apply(state.n)" }),
  bound: (factor) => ({ header: `const scale = ((factor, n) => factor * n).bind(null, ${factor});`, key: "scale(state.n)" }),
  namespace: (factor) => ({ header: `import * as rules from "./lib/rules.js";`, key: "state.n * rules.factor", extraFiles: { "scripts/lib/rules.js": `export const factor = ${factor};` } }),
  json: (factor) => ({ header: `import rules from "./lib/rules.json";`, key: "state.n * rules.factor", extraFiles: { "scripts/lib/rules.json": `{"factor": ${factor}}` } }),
  global: (factor) => ({ header: `globalThis.FACTOR = ${factor};`, key: "state.n * globalThis.FACTOR" }),
  bareGlobal: (factor) => ({ header: `globalThis.BARE = ${factor};`, key: "state.n * BARE" }),
  privateStatic: (factor) => ({ header: `const base = ${factor}; class Rules { static #factor = base; static scale(n) { return n * Rules.#factor; } }`, key: "Rules.scale(state.n)" }),
  superclass: (factor) => ({ header: `class Base { scale(n) { return n * ${factor}; } } class Rules extends Base {}`, key: "new Rules().scale(state.n)" }),
  field: (factor) => ({ header: `const base = ${factor}; class Rules { factor = base; }`, key: "state.n * new Rules().factor" }),
  fieldWithConstructor: (factor) => ({ header: `class Rules { factor = ${factor}; constructor() {} }`, key: "state.n * new Rules().factor" }),
  privateMethod: (factor) => ({ header: `class Rules { #get() { return ${factor}; } scale(n) { return n * this.#get(); } } const { scale } = Rules.prototype; const rules = new Rules();`, key: "scale.call(rules, state.n)" }),
  map: (factor) => ({ header: `const rules = new Map([["factor", ${factor}]]);`, key: `state.n * rules.get("factor")` }),
  weakMap: (factor) => ({ header: `const name = {}; const rules = new WeakMap([[name, ${factor}]]);`, key: "state.n * rules.get(name)" }),
  typedArray: (factor) => ({ header: `const rules = new Int32Array([2, 3]).subarray(${factor - 2});`, key: "state.n * rules[0]" }),
  boxed: (factor) => ({ header: `const factor = new Number(${factor});`, key: "state.n * factor" }),
  spread: (factor) => ({ header: `const factor = ${factor};`, key: "state.n * [0, ...[factor]][1]" }),
};

const CASES = {
  // This is first, because some of the next case's indexes change with every release.
  async "answers during a canary, which cannot change the index"() {
    await deployType("canary");
    await createObjects("canary", 40);
    const canary = { canaryPercent: 50, force: false };
    await assert.rejects(deployType("canary", { key: "-state.n" }, canary), /canary.*main|main.*canary/);
    await assert.rejects(deployType("canary", { members: "stateVersion: 2, migrations: { 2() {} }," }, canary), /canary.*main|main.*canary/);
    await deployType("canary", { methods: "added() {}" }, canary);
    await createObjects("canary", 60);
    assert.equal((await tryFind("canary")).body.result.objects.length, 60);
    await runCommand("rollback");
    assert.equal((await tryFind("canary")).body.result.objects.length, 60);
    await deployType("canary");
  },
  async "rebuilds after a change of any value that the function reads"() {
    const stale = [];
    for (const [name, createSource] of Object.entries(FACTOR_FORMS)) {
      if (!(await deployType(`form-${name}`, createSource(2)).then(() => true, (error) => console.log(`  ${name}: ${error.message.slice(0, 200)}`)))) {
        delete files[`scripts/form-${name}.js`];
        continue;
      }
      await call(`form-${name}/a`, "set", { n: 5 });
      assert.deepEqual(await listKeys(`form-${name}`), [10], name);
      await deployType(`form-${name}`, createSource(3));
      if ((await listKeys(`form-${name}`))[0] !== 15) stale.push(name);
    }
    assert.deepEqual(stale, []);
  },
  async "follows edits of quarantined objects and of failed migrations"() {
    await deployType("blocked");
    await createObjects("blocked", 5);
    const editObject = async (id, n, ...options) => {
      const { version } = (await cluster.sendRequest(cluster.workers[0], "GET", `/v1/objects/${id}`)).body;
      await runCommand("object", "edit", id, `--expected-version=${version}`, ...options, JSON.stringify({ n, count: 0 }));
    };
    await runCommand("quarantine", "add", "blocked/1");
    await editObject("blocked/1", 50);
    assert.ok(!(await listKeys("blocked")).includes(1));
    await runCommand("quarantine", "release", "blocked/1");
    assert.deepEqual(await listKeys("blocked"), [0, 2, 3, 4, 50]);
    await deployType("blocked", { members: "stateVersion: 2, migrations: { 2(state) { if (state.n === 3) throw new Error('planned'); state.n += 100; } }," });
    assert.deepEqual(await listKeys("blocked"), [100, 102, 104, 150]);
    await editObject("blocked/3", 7, "--state-version=1");
    assert.deepEqual(await listKeys("blocked"), [100, 102, 104, 107, 150]);
  },
  async "follows an import"() {
    await deployType("imported");
    await createObjects("imported", 10);
    const lines = Array.from({ length: 20_000 }, (_, index) => JSON.stringify({ id: `imported/new-${index}`, state: { n: -1 - index, count: 0 } }));
    fs.writeFileSync(`${cluster.directory}/import.jsonl`, lines.join("\n"));
    let isImporting = true;
    const imported = runCommand("import", `${cluster.directory}/import.jsonl`).finally(() => (isImporting = false));
    const counts = new Set();
    for (; isImporting; await sleep(20)) counts.add((await tryFind("imported")).body.result?.objects.length);
    await imported;
    const startMs = Date.now();
    assert.deepEqual((await listKeys("imported")).slice(0, 2), [-20_000, -19_999]);
    console.log(`  pages of ${[...counts]} objects during the import; complete ${Date.now() - startMs} ms after it`);
    assert.equal((await waitForJob(await startJob("imported"))).sentCount, 20_010);
  },
  async "a rollback gives the keys of changes that were made meanwhile"() {
    await deployType("returning");
    await createObjects("returning", 3);
    await deployType("returning", { key: "-state.n" });
    await call("returning/1", "set", { n: 9 });
    await runCommand("rollback");
    assert.deepEqual(await listKeys("returning"), [0, 2, 9]);
    await deployType("returning");
  },
  async "answers while one object's migration waits"() {
    await deployType("waiting");
    await createObjects("waiting", 40);
    const sleeping = call("waiting/3", "wait", { ms: 9000 });
    await sleep(300);
    await deployType("waiting", { members: "stateVersion: 2, migrations: { 2(state) { state.other = 1; } }," });
    const { body } = await tryFind("waiting");
    await sleeping;
    assert.equal((await find("waiting")).length, 40);
    assert.equal((body.result ?? body).objects?.length, 40, JSON.stringify(body));
  },
  async "a job passes quarantined objects and failed migrations"() {
    await deployType("broken");
    await createObjects("broken", 60);
    await deployType("broken", { members: "stateVersion: 2, migrations: { 2(state) { if (state.n === 9) throw new Error('planned'); } }," });
    await runCommand("quarantine", "add", "broken/59");
    const progress = await waitForJob(await startJob("broken"));
    assert.deepEqual([progress.status, progress.error], ["done", null]);
    await sleep(500);
    assert.equal((await listDeadLetters("broken")).length, 2);
    await runCommand("quarantine", "release", "broken/59");
    const letter = (await listDeadLetters("broken")).find((entry) => JSON.stringify(entry).includes("broken/59"));
    await runCommand("dead-letters", "retry", letter.id);
    assert.equal((await readState("broken/59")).count, 1);
  },
  async "a job revives no object that is destroyed meanwhile"() {
    await deployType("doomed");
    await createObjects("doomed", 300);
    const job = await startJob("doomed", { ratePerSecond: 100 });
    await sleep(300);
    await Promise.all(Array.from({ length: 300 }, (_, index) => call(`doomed/${index}`, "end")));
    assert.equal((await waitForJob(job)).status, "done");
    assert.deepEqual([await find("doomed"), await listDeadLetters("doomed")], [[], []]);
  },
  async "a job leaves a letter for an object whose migration brings its method"() {
    await deployType("late");
    await createObjects("late", 30);
    const sleeping = Promise.all(["late/9", "late/3"].map((id) => call(id, "wait", { ms: 5000 })));
    await sleep(300);
    await deployType("late", { members: "stateVersion: 2, migrations: { 2() {} },", methods: "gift(ctx) { ctx.state.count++; }" });
    const progress = await waitForJob(await startJob("late", { method: "gift" }));
    await sleeping;
    await sleep(1000);
    const letters = await listDeadLetters("late");
    assert.deepEqual(letters.map(({ id }) => id.match(/^late\/\d+/)[0]).sort(), ["late/3", "late/9"]);
    for (const { id } of letters) await runCommand("dead-letters", "retry", id);
    const states = await Promise.all(Array.from({ length: 30 }, (_, index) => readState(`late/${index}`)));
    assert.deepEqual([progress.status, states.filter(({ count }) => count !== 1), await listDeadLetters("late")], ["done", [], []]);
  },
  async "an index function that loops or changes the state harms no other object"() {
    await deployType("faulty", { key: "(state) => { if (state.n === 13) for (;;); if (state.n === 14) state.count++; if (state.n === 15) return [state.n, 'x'.repeat(600)]; return state.n; }" });
    await createObjects("faulty", 5);
    for (const n of [14, 15, 13]) console.log(`  n = ${n}:`, JSON.stringify((await cluster.callMethod(`faulty/${n}`, "set", { n }, { timeoutMs: 20_000 })).body).slice(0, 250));
    assert.equal((await readState("faulty/14")).count, 0);
    assert.deepEqual(await listKeys("faulty"), [0, 1, 2, 3, 4]);
  },
  async "a deployed index that loops on one stored object is still built"() {
    await deployType("stuck");
    await createObjects("stuck", 20);
    await deployType("stuck", { key: "(state) => { while (state.n === 7); return state.n + 100; }" });
    assert.equal((await listKeys("stuck")).length, 19);
  },
  async "orders unusual keys, and pages through them"() {
    await deployType("odd", { key: "[state.n]" });
    const keys = [null, false, true, -1e308, -0.5, 0, 5e-324, 2 ** 53 + 2, "", "\0", "\0a", "a", "a\0", "é", "😀", "\uffff"];
    await Promise.all(keys.map((n, index) => call(`odd/${index}`, "set", { n })));
    assert.deepEqual(await listKeys("odd"), keys);
    for (const key of keys) assert.deepEqual((await find("odd", { prefix: [key] })).map((entry) => entry.key[0]), [key]);
    await call("odd/surrogate", "set", { n: "\ud800" });
    assert.deepEqual(await find("odd", { prefix: "?" }), []);
  },
  async "follows object restore, and an export with a running job"() {
    await deployType("saved");
    await createObjects("saved", 200);
    const archive = `${cluster.directory}/archive`;
    const follower = runCommand("backup", archive, "--follow", "--interval", "2s");
    await waitUntil("the archive has a cut", 30_000, () => runCommand("inspect", "saved/1", "--at", "latest", "--archive", archive).catch(() => false));
    await sleep(3000);
    follower.child.kill("SIGKILL");
    await follower.catch(() => {});
    await call("saved/1", "set", { n: 1000 });
    await call("saved/2", "end");
    await runCommand("object", "restore", "saved/1", "saved/2", "--at", "latest", "--archive", archive);
    assert.deepEqual(await listKeys("saved"), Array.from({ length: 200 }, (_, index) => index));
    const job = await startJob("saved", { ratePerSecond: 20 });
    await runCommand("export", `${cluster.directory}/world.jsonl`);
    await runCommand("audit");
    assert.equal((await waitForJob(job)).sentCount, 200);
  },
  async "a running job and the indexes continue in the importing cluster"() {
    await deployType("moving");
    await createObjects("moving", 600);
    const job = await startJob("moving", { ratePerSecond: 30 });
    const file = `${cluster.directory}/moving.jsonl`;
    await runCommand("export", file);
    assert.equal((await call(job, "getProgress")).status, "running");
    await cluster.stopNodes({ keepsDirectory: true });
    for (const name of ["store-1", "admin.token"]) fs.rmSync(`${cluster.directory}/${name}`, { recursive: true });
    cluster.shardCount = 3;
    await cluster.startNodes();
    await deployType("moving");
    await runCommand("import", file);
    assert.deepEqual(await listKeys("moving"), Array.from({ length: 600 }, (_, index) => index));
    assert.equal((await waitForJob(job)).status, "done");
    await runCommand("wait-idle");
    const states = await Promise.all(Array.from({ length: 600 }, (_, index) => readState(`moving/${index}`)));
    assert.deepEqual(states.filter(({ count }) => count !== 1), []);
  },
};

await cluster.startNodes();
let failureCount = 0;
for (const [name, runCase] of Object.entries(CASES).filter(([name]) => new RegExp(process.argv[2] ?? "").test(name))) {
  console.log(await runCase().then(() => `PASS ${name}`, (error) => (failureCount++, `FAIL ${name}: ${error.message.slice(0, 700)}`)));
}
console.log(cluster.unexpectedExits);
await cluster.stopNodes({ keepsDirectory: failureCount > 0 });
process.exit(failureCount > 0 ? 1 : 0);
