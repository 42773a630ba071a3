// Tries changes of the shards together with every kind of stored data, the archive and the operator's commands.
// Usage: check-resize.mjs [NAME_PATTERN]
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import fs from "node:fs";
import { promisify } from "node:util";
import { LeaseholdClient } from "../../clients/typescript/src/index.js";
import { Cluster, LAUNCHER, sleep, waitUntil } from "./cluster.mjs";

const createScript = (stateVersion = 1) => `
import { defineObject, refuse } from "leasehold";
export default defineObject({
  stateVersion: ${stateVersion},
  migrations: ${stateVersion === 1 ? "{}" : "{ 2(state) { state.migrationCount = (state.migrationCount ?? 0) + 1; } }"},
  init: () => ({ points: 0, notes: [] }),
  onConnect(ctx) { ctx.state.notes.push("connect"); },
  onDisconnect(ctx) { ctx.state.notes.push("disconnect"); },
  methods: {
    note(ctx, text) { ctx.emit("note", text); return ctx.state.notes.push(text); },
    noteUnlessClosed: (ctx, text) => (ctx.state.isClosed ? refuse("closed") : ctx.state.notes.push(text)),
    set: (ctx, fields) => void Object.assign(ctx.state, fields),
    pad(ctx, count) { (ctx.state.padding ??= []).push(...Array.from({ length: count }, (_, index) => String(index + Math.random()).padEnd(1e5, "x"))); },
    send: (ctx, { to, method, args }) => ctx.send(to, method, args),
    setTimer: (ctx, delayMs) => ctx.setTimer("timer", delayMs, "note", "timer"),
    destroy: (ctx) => ctx.destroy(),
    create: (ctx, item) => ctx.create(item, {}, { holder: ctx.id }),
    publish: (ctx, data) => ctx.publish("news", data),
    ask: (ctx) => void ctx.callService("oracle", "answer", ctx.id, { timeoutMs: 600000 }).then((text) => ctx.state.notes.push(text)),
    getText: (ctx, length) => ctx.sleep(4000).then(() => "x".repeat(length)),
    collect(ctx, { from, count }) { for (let index = 0; index < count; index++) ctx.call(from, "getText", 1e6).then(() => ctx.state.points++); },
    add: (ctx, amount) => (ctx.state.points += amount),
    pay: async (ctx, to) => void (await ctx.exchange(() => ({ calls: [{ object: to, method: "add", args: 1 }], commit: () => ctx.state.points-- }))),
    transfer: async (ctx, [from, to]) => void (await ctx.exchange(() => ({ calls: [{ object: from, method: "add", args: -1 }, { object: to, method: "add", args: 1 }] }))),
    sum: async (ctx, ids) => (await ctx.exchange(() => ({ calls: ids.map((object) => ({ object, method: "add", args: 0 })), commit: (points) => points.reduce((sum, value) => sum + value) }))).result,
  },
  views: { points: (ctx) => ctx.state.points },
  playerAccess: { note: "self" },
});`;

const cluster = new Cluster({ storeCount: 3, workerCount: 2, gatewayCount: 1, shardCount: 1, javaOptions: "-Xmx1500m" });
await cluster.startNodes();
const { directory } = cluster;
const urls = [`http://127.0.0.1:${cluster.gateways[0].port}`];
const environment = { ...process.env, LEASEHOLD_URL: urls[0], LEASEHOLD_TOKEN_FILE: `${directory}/admin.token` };
const runLauncher = (args, env) => promisify(execFile)(LAUNCHER, args, { env, maxBuffer: 1 << 28 }).then(({ stdout }) => stdout.trim());
const runCommand = (...args) => runLauncher(args, environment);
const readJson = async (...args) => JSON.parse(await runCommand(...args, "--json"));
const deployScript = (stateVersion) => cluster.sendAdminRequest("releases", { files: { "scripts/hero.js": createScript(stateVersion) }, force: true });
const client = new LeaseholdClient({ urls, token: cluster.token, timeoutMs: 60_000 });
const createIds = (prefix, count) => Array.from({ length: count }, (_, index) => `hero/${prefix}-${index}`);
const callAll = (ids, method, args = {}) => Promise.all(ids.map((id) => cluster.callUntilSuccess(id, method, typeof args === "function" ? args(id) : args)));
const inspectObject = async (id) => (await cluster.sendRequest(cluster.endpoints[0], "GET", `/v1/objects/${id}`)).body;
const listNotes = (ids) => Promise.all(ids.map(async (id) => `${(await inspectObject(id)).state.notes}`));
const waitForNotes = (ids, expected, timeoutMs = 30_000) => waitUntil(`${ids[0]} and the others have the notes ${expected}`, timeoutMs, async () => (await listNotes(ids)).every((notes) => notes === expected));
const readLines = (file) => fs.readFileSync(file, "utf8").trim().split("\n");
let fileCount = 0;

async function exportWorld(run = runCommand) {
  const file = `${directory}/export-${fileCount++}.jsonl`;
  await run("wait-idle");
  await run("export", file);
  return readLines(file);
}

function assertSameLines(actual, expected) {
  const index = [...expected, undefined].findIndex((line, position) => line !== actual[position]);
  assert.equal(actual[index]?.slice(0, 300), expected[index]?.slice(0, 300));
  assert.equal(index, -1);
}

async function waitForChange(timeoutMs = 90_000) {
  let change;
  await waitUntil("the change ends", timeoutMs, () => cluster.sendAdminRequest("shards/change").then((body) => !(change = body).resizing, () => false)).catch((error) => assert.fail(`${error.message}: ${JSON.stringify(change)}`));
}

/** Adds two shards and removes all earlier ones, so that every object moves. */
async function replaceShards() {
  const { finalShards } = await cluster.sendAdminRequest("shards/change");
  // One case restarts store nodes meanwhile, and an addition needs all three.
  const addShards = () => cluster.sendAdminRequest("shards/add", { shardCount: finalShards.length + 2 }).catch((error) => assert.match(error.message, /nothing was changed: a shard needs 3 running store nodes.*down: \[store-3\]/));
  await waitUntil("an addition is accepted", 60_000, addShards);
  await waitForChange();
  await cluster.sendAdminRequest("shards/remove", { ids: finalShards });
  await waitForChange();
}

/** Restores into a cluster of two processes, and returns its export. A change of its shards must not alter that. */
async function exportRestored(...restoreArguments) {
  const dataDirectory = `${directory}/restored-${fileCount++}`;
  const run = (...args) => runLauncher([...args, "--data-dir", dataDirectory], { ...process.env, LEASEHOLD_STORE_JAVA_OPTIONS: "-Xmx1500m", LEASEHOLD_WORKER_JAVA_OPTIONS: "-Xmx1500m" });
  await run("restore", ...restoreArguments);
  try {
    await run("cluster", "up", "--stores", "1", "--workers", "1", "--port", "0");
    const lines = await exportWorld(run);
    await run("shard", "add");
    assertSameLines(await exportWorld(run), lines);
    return lines;
  } finally {
    await run("cluster", "down");
  }
}

const cases = {
  async "stored data"() {
    const ids = createIds("stored", 40);
    const [items, destroyed, quarantined] = [ids.map((id) => `${id}-item`), createIds("destroyed", 10), createIds("quarantined", 5)];
    await callAll(ids, "create", (id) => `${id}-item`);
    await callAll(ids, "set", { isClosed: true });
    await callAll(["hero/sender"], "send", { to: ids, method: "noteUnlessClosed", args: "letter" });
    await callAll(destroyed, "destroy");
    await callAll(quarantined, "set");
    for (const id of quarantined) await runCommand("quarantine", "add", id);
    const repeatCalls = () => Promise.all(items.map(async (id) => (await cluster.callMethod(id, "note", "once", { callId: "order-1" })).body));
    const replies = await repeatCalls();
    const readListings = async () => ({
      objects: (await readJson("objects", "--type", "hero")).objects.map(({ id }) => id),
      quarantines: JSON.stringify(await readJson("quarantine", "list")).match(/hero\/quarantined-\d/g),
      letters: (await readJson("dead-letters", "list")).deadLetters.map(({ object, method }) => `${object} ${method}`).sort(),
      audit: await readJson("audit"),
    });
    const [lines, listings] = [await exportWorld(), await readListings()];
    assert.equal(listings.letters.length, ids.length);
    const letterIds = (await readJson("dead-letters", "list")).deadLetters.map(({ id }) => id);

    await replaceShards();

    assertSameLines(await exportWorld(), lines);
    assert.deepEqual(await readListings(), listings);
    assert.deepEqual(await repeatCalls(), replies);
    for (const id of destroyed) assert.equal((await cluster.callMethod(id, "note", "revived")).body.code, "not_found");
    for (const id of quarantined) assert.match((await cluster.callMethod(id, "note", "run")).body.detail ?? "", /quarantined/);
    const { shards } = await cluster.sendAdminRequest("shards");
    assert.equal(shards.reduce((sum, { objectCount }) => sum + objectCount, 0), lines.length, "sum of objectCount");
    await callAll(ids, "set", { isClosed: false });
    await runCommand("dead-letters", "retry", letterIds[0]);
    assert.equal((await listNotes(ids)).filter((notes) => notes === "letter").length, 1);
  },

  async "timers of inactive objects"() {
    const ids = createIds("timer", 60);
    await callAll(ids, "setTimer", 75_000);
    await sleep(35_000);
    await replaceShards();
    // An inspection would activate them, so the export shows whether their shard has.
    await sleep(43_000);
    await runCommand("wait-idle");
    const lines = (await exportWorld()).filter((line) => line.includes('"hero/timer-'));
    assert.deepEqual(lines.map((line) => `${JSON.parse(line).state.notes}`), ids.map(() => "timer"));
  },

  async "queues, sessions and subscriptions"() {
    const ids = createIds("queue", 20);
    await callAll(ids, "ask");
    const [entries, events] = [new Map(), []];
    const consumer = await client.consumeFeed("news", { group: "readers", onGap: (gap) => entries.set("gap", gap) }, (batch) => batch.forEach(({ id, data }) => entries.set(id, data)));
    const player = new LeaseholdClient({ urls, token: await runCommand("token", "create", "--role", "player", "--subject", "hero/player") });
    await player.call("hero/player", "note", "before");
    await callAll(["hero/speaker"], "set");
    await client.subscribe("hero/speaker", { onEvent: ({ data }) => events.push(data), onGap: () => events.push("gap") });
    let [count, isMoving] = [0, true];
    const load = (async () => {
      for (; isMoving; count++) await Promise.all([client.call("hero/publisher", "publish", `${count}`.padEnd(20_000)), client.call("hero/speaker", "note", count), sleep(10)]);
    })();

    await replaceShards().finally(() => (isMoving = false));
    await load;

    const service = await client.serveRequests("oracle", { answer: () => "answer" });
    await waitForNotes(ids, "answer");
    await waitUntil("the feed is consumed", 30_000, () => entries.size >= count);
    const numbers = Array.from({ length: count }, (_, index) => index);
    assert.deepEqual([...entries.values()].map(Number), numbers);
    assert.deepEqual(events, numbers);
    await waitForNotes(["hero/player"], "connect,before");
    player.close();
    await waitForNotes(["hero/player"], "connect,before,disconnect");
    await Promise.all([service.close(), consumer.close()]);
  },

  async "archive"() {
    const ids = createIds("account", 200);
    await callAll(ids, "set");
    const archive = `${directory}/archive`;
    const startFollower = () => spawn(LAUNCHER, ["backup", archive, "--follow", "--interval", "1s"], { env: environment, stdio: ["ignore", ...[0, 1].map(() => fs.openSync(`${directory}/follower.log`, "a"))] });
    let follower = startFollower();
    let isLoading = true;
    const drawId = () => ids[Math.floor(Math.random() * ids.length)];
    const load = Promise.all(ids.slice(0, 8).map(async () => {
      while (isLoading) await ((from, to) => from !== to && cluster.callUntilSuccess(from, "pay", to))(drawId(), drawId());
    }));
    const times = [];
    try {
      await waitUntil("the first cut", 60_000, () => runCommand("inspect", ids[0], "--at", "latest", "--archive", archive).catch(() => false));
      const sampling = (async () => { for (; isLoading; await sleep(1000)) times.push(Math.floor(Date.now() / 1000)); })();
      await replaceShards();
      const replacement = replaceShards();
      await sleep(1000);
      follower.kill("SIGKILL");
      await cluster.stopNode(cluster.stores[0]);
      cluster.startNode(cluster.stores[0]);
      follower = startFollower();
      await replacement;
      isLoading = false;
      await Promise.all([load, sampling]);
      const lines = await exportWorld();
      await sleep(5000);
      assertSameLines(await exportRestored(archive, "--at", "latest"), lines);
      assert.equal(follower.exitCode, null, "exit code of the follower");
    } finally {
      isLoading = false;
      follower.kill("SIGKILL");
    }
    for (const fraction of [0.1, 0.3, 0.5, 0.8]) {
      const accounts = (await exportRestored(archive, "--at", `${times[Math.floor(times.length * fraction)]}`)).map((line) => JSON.parse(line)).filter(({ id }) => ids.includes(id));
      assert.equal(accounts.length, ids.length);
      assert.equal(accounts.reduce((sum, { state }) => sum + state.points, 0), 0, `sum at ${fraction}`);
    }
  },

  async "reused shard IDs, and cancelled additions"() {
    const ids = createIds("reused", 300);
    await callAll(ids, "set");
    const archive = `${directory}/reuse-archive`;
    const follower = spawn(LAUNCHER, ["backup", archive, "--follow", "--interval", "1s"], { env: environment, stdio: "ignore" });
    const { finalShards } = await cluster.sendAdminRequest("shards/change");
    try {
      for (let round = 0; round < 8; round++) {
        // In the odd rounds, the archive sees neither the removal nor the addition.
        const added = await cluster.sendAdminRequest("shards/add", { shardCount: finalShards.length + 1 + (round % 3) });
        await (round % 4 === 2 ? sleep(700 * round) : waitForChange());
        await callAll(ids.filter((_, index) => index % 8 !== round), "add", 1);
        follower.kill("SIGCONT");
        await sleep(3000);
        if (round === 7) break;
        if (round % 2 === 0) follower.kill("SIGSTOP");
        await cluster.sendAdminRequest("shards/remove", { ids: added.finalShards.filter((id) => !finalShards.includes(id)) });
        await waitForChange();
      }
      const lines = await exportWorld();
      assert.deepEqual([...new Set(lines.filter((line) => line.includes('"hero/reused-')).map((line) => JSON.parse(line).state.points))], [7]);
      await sleep(5000);
      assertSameLines(await exportRestored(archive, "--at", "latest"), lines);
      assert.equal(follower.exitCode, null, "exit code of the follower");
    } finally {
      follower.kill("SIGKILL");
    }
  },

  async "invalid changes"() {
    const { finalShards } = await cluster.sendAdminRequest("shards/change");
    for (const args of [["add", "--count", "0"], ["add", "--count", "-1"], ["add", "--count", "64"], ["add", "--count", "2147483647"], ["remove", ...finalShards.map(String)], ["remove", "64"], ["remove"]]) {
      await assert.rejects(runCommand("shard", ...args), ({ stderr }) => (console.log(`  ${stderr.trim().split("\n")[0]}`), !/Exception|internal/.test(stderr)), `shard ${args}`);
    }
    assert.deepEqual((await cluster.sendAdminRequest("shards/change")).finalShards, finalShards);
  },

  async "object restore amid transactions"() {
    const [ids, payers] = [createIds("reverted", 12), createIds("payer", 6)];
    const items = ids.map((id) => `${id}-item`);
    await callAll(ids, "create", (id) => `${id}-item`);
    const archive = `${directory}/revert-archive`;
    const follower = spawn(LAUNCHER, ["backup", archive, "--follow", "--interval", "1s"], { env: environment, stdio: "ignore" });
    const watchedPoints = {};
    for (const id of ids) await client.watch(id, "points", {}, { onChange: (points) => (watchedPoints[id] = points) });
    let isLoading = true;
    const [times, sums] = [[], []];
    const repeat = async (action) => { while (isLoading) await action(); };
    const drawPair = (index = Math.floor(Math.random() * 12)) => [ids[index], ids[(index + 1 + Math.floor(Math.random() * 11)) % 12]];
    const loads = [...payers.map((payer) => repeat(() => cluster.callUntilSuccess(payer, "transfer", drawPair()))), repeat(async () => sums.push(await cluster.callUntilSuccess("hero/auditor", "sum", ids)))];
    const restoreAt = (time) => runCommand("object", "restore", ...ids, "--at", `${time}`, "--archive", archive);
    try {
      await waitUntil("the first cut", 60_000, () => runCommand("inspect", ids[0], "--at", "latest", "--archive", archive).catch(() => false));
      for (; times.length < 8; await sleep(1000)) times.push(Math.ceil(Date.now() / 1000));
      loads.push(repeat(replaceShards));
      for (const [index, time] of times.entries()) {
        await callAll([items[index]], "destroy");
        const store = cluster.stores[index % 3];
        await Promise.all([restoreAt(time), index % 3 === 2 && sleep(1500).then(() => cluster.stopNode(store)).then(() => cluster.startNode(store))]);
        assert.equal((await inspectObject(items[index])).holder, ids[index]);
      }
    } finally {
      isLoading = false;
      await Promise.all(loads).finally(() => follower.kill("SIGKILL"));
    }
    console.log(`  sums read: ${sums.length}`);
    assert.deepEqual([...new Set(sums)], [0]);
    await restoreAt(times[0]);
    const points = Object.fromEntries(await Promise.all(ids.map(async (id) => [id, (await inspectObject(id)).state.points])));
    assert.equal(Object.values(points).reduce((sum, value) => sum + value), 0);
    await sleep(1000);
    assert.deepEqual(watchedPoints, points);
    await runCommand("audit");
  },

  async "backup, import and migration during a change"() {
    const ids = createIds("imported", 20_000);
    const file = `${directory}/import.jsonl`;
    fs.writeFileSync(file, ids.map((id, index) => JSON.stringify({ id, state: { points: 0, notes: [] }, ...(index % 2 === 1 && { holder: ids[index - 1] }) })).join("\n"));
    await Promise.all([replaceShards(), runCommand("import", file)]);
    const lines = await exportWorld();
    assert.equal(lines.filter((line) => line.startsWith('{"id":"hero/imported-')).length, ids.length);
    await Promise.all([replaceShards(), sleep(300).then(() => runCommand("backup", `${directory}/backup`)), exportWorld().then((other) => assertSameLines(other, lines))]);
    assertSameLines(await exportRestored(`${directory}/backup`), lines);
    await callAll(ids.slice(0, 300), "add", 0);
    await Promise.all([replaceShards(), sleep(500).then(() => deployScript(2))]);
    for (const id of ids.slice(250, 350)) assert.equal((await inspectObject(id)).state.migrationCount, 1, id);
  },

  async "an object of 60 MB that is being changed"() {
    for (let index = 0; index < 6; index++) await callAll(["hero/large"], "pad", 100);
    let [count, isMoving, maxDelayMs] = [0, true, 0];
    const load = (async () => {
      for (; isMoving; await sleep(20)) {
        const startMs = Date.now();
        assert.equal(await cluster.callUntilSuccess("hero/large", "add", 1), ++count);
        maxDelayMs = Math.max(maxDelayMs, Date.now() - startMs);
      }
    })();
    await replaceShards().finally(() => (isMoving = false));
    await load;
    console.log(`  longest call: ${maxDelayMs} ms`);
    await callAll(["hero/large"], "set", { padding: [] });
  },

  async "40 MB of responses that wait for a quarantined object"() {
    await callAll(["hero/source", "hero/collector"], "set");
    await cluster.callUntilSuccess("hero/collector", "collect", { from: "hero/source", count: 40 });
    await runCommand("quarantine", "add", "hero/collector");
    try {
      await sleep(4000);
      await replaceShards();
    } finally {
      await runCommand("quarantine", "release", "hero/collector");
    }
    await waitUntil("all responses arrive", 30_000, async () => (await inspectObject("hero/collector")).state.points === 40);
  },
};

await deployScript();
let failureCount = 0;
for (const [name, runCase] of Object.entries(cases)) {
  if (!name.match(process.argv[2] ?? "")) continue;
  const startMs = Date.now();
  await runCase().then(
    () => console.log(`passed ${name} in ${Date.now() - startMs} ms`),
    (error) => console.log(`FAILED ${name}: ${(failureCount++, error.stack.slice(0, 1500))}`),
  );
}
[...cluster.unexpectedExits, ...cluster.listLogErrors()].slice(0, 8).forEach((line) => console.log(line.slice(0, 400)));
await cluster.stopNodes({ keepsDirectory: failureCount > 0 });
console.log(failureCount > 0 ? `kept ${directory}` : "");
process.exit(failureCount > 0 ? 1 : 0);
