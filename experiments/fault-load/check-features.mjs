// Tries views together with the operator's commands, tokens and limits, on a real cluster. Usage: check-features.mjs [NAME_PATTERN]
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { promisify } from "node:util";
import { LeaseholdClient } from "../../clients/typescript/src/index.js";
import { Cluster, LAUNCHER, sleep, waitUntil } from "./cluster.mjs";

const createScript = ({ access = `sheet: "self", wall: "any", spin: "any", broken: "any", custody: "any"`, extra = "" } = {}) => `
import { defineObject, refuse } from "leasehold";
export default defineObject({
  init: () => ({ hp: 1, banned: [] }),
  ${extra}
  onConnect() {},
  onDisconnect() {},
  methods: {
    set: (ctx, fields) => void Object.assign(ctx.state, fields),
    destroy: (ctx) => ctx.destroy(),
    createItem: (ctx, item) => ctx.create(item, {}, { holder: ctx.id }),
    async give(ctx, { item, to }) { await ctx.exchange(() => ({ moves: [{ item, from: ctx.id, to }] })); },
    async hold(ctx) { ctx.state.isLocked = true; try { await ctx.sleep(3600000); } finally { ctx.state.isLocked = false; } },
  },
  views: {
    sheet: (ctx) => ctx.state,
    wall: (ctx) => (ctx.state.banned.includes(ctx.caller) ? refuse("banned") : ctx.state.hp),
    custody: (ctx) => ({ holder: ctx.holder, items: ctx.inventory.list(), sessionCount: ctx.sessions.length }),
    spin(ctx, { isEndless }) { while (isEndless || ctx.state.hp === 666); return ctx.state.hp; },
    broken: (ctx) => ctx.state.secret.path,
  },
  playerAccess: { ${access} },
});`;

const cluster = new Cluster({ storeCount: 3, workerCount: 2, gatewayCount: 1, shardCount: 2 });
await cluster.startNodes();
const urls = [`http://127.0.0.1:${cluster.gateways[0].port}`];
const environment = { ...process.env, LEASEHOLD_URL: urls[0], LEASEHOLD_TOKEN_FILE: `${cluster.directory}/admin.token` };
const runCommand = (...args) => promisify(execFile)(LAUNCHER, args, { env: environment }).then(({ stdout }) => stdout.trim());
const deployScript = (options) => cluster.sendAdminRequest("releases", { files: { "scripts/hero.js": createScript(options) }, force: true });
const service = new LeaseholdClient({ urls, token: cluster.token });
const clients = [];
const waitForCondition = (description, condition, timeoutMs = 10_000) => waitUntil(description, timeoutMs, condition);

async function connectPlayer(subject, ...options) {
  clients.push(new LeaseholdClient({ urls, token: await runCommand("token", "create", "--role", "player", "--subject", subject, ...options), onError() {} }));
  return clients.at(-1);
}

/** Creates the object, and returns a watch that has `error` once it has ended. */
async function startWatch(objectId, view, client = service, args = {}) {
  await service.call(objectId, "set", {});
  const watch = { handle: undefined, error: undefined };
  watch.handle = await client.watch(objectId, view, args, { onError: (error) => (watch.error = error) });
  return watch;
}

const cases = {
  async exportAndBackupWithOpenWatches() {
    const watch = await startWatch("hero/a", "sheet");
    await runCommand("wait-idle", "--timeout", "10");
    await runCommand("export", `${cluster.directory}/world.jsonl`);
    await runCommand("backup", `${cluster.directory}/backup`);
    await runCommand("import", `${cluster.directory}/world.jsonl`, "--skip-existing");
    await service.call("hero/a", "set", { hp: 2 });
    await waitForCondition("hp is 2", () => watch.handle.value.hp === 2);
  },
  async edit() {
    const watch = await startWatch("hero/b", "sheet");
    const { version } = JSON.parse(await runCommand("inspect", "hero/b", "--json"));
    await runCommand("object", "edit", "hero/b", "--expected-version", String(version), '{"hp":7,"banned":[]}');
    await waitForCondition("hp is 7", () => watch.handle.value.hp === 7);
  },
  async destruction() {
    const watch = await startWatch("hero/c", "sheet");
    await service.call("hero/c", "destroy");
    await waitForCondition("the watch ends", () => watch.error);
    assert.equal(watch.error.code, "not_found");
  },
  async absentObjectIsNotCreated() {
    await assert.rejects(service.watch("hero/absent", "sheet"), { code: "not_found" });
    await assert.rejects(runCommand("inspect", "hero/absent"));
  },
  async quarantine() {
    const watch = await startWatch("hero/d", "sheet");
    await runCommand("quarantine", "add", "hero/d");
    await sleep(1500);
    await runCommand("quarantine", "release", "hero/d");
    await service.call("hero/d", "set", { hp: 3 });
    await waitForCondition("the watch has ended or is current", () => watch.error || watch.handle.value.hp === 3);
  },
  async disabledView() {
    const watch = await startWatch("hero/e", "wall");
    await runCommand("method", "disable", "hero.wall");
    try {
      await waitForCondition("the watch ends", () => watch.error);
      await assert.rejects(service.watch("hero/e", "wall"));
    } finally {
      await runCommand("method", "enable", "hero.wall");
    }
  },
  async accessRules() {
    const [ann, bob] = [await connectPlayer("hero/ann"), await connectPlayer("hero/bob")];
    const own = await startWatch("hero/ann", "sheet", ann);
    await assert.rejects(bob.watch("hero/ann", "sheet"), { code: "forbidden" });
    await assert.rejects(bob.watch("hero/ann", "sheet", {}, { caller: "hero/ann" }));
    await assert.rejects(bob.watch("hero/ann", "broken"), (error) => !/secret|path|scripts/.test(error.message));
    const walls = [await startWatch("hero/ann", "wall", ann), await startWatch("hero/ann", "wall", bob)];
    await service.call("hero/ann", "set", { banned: ["hero/bob"], hp: 9 });
    await waitForCondition("only bob is refused", () => walls[1].error && walls[0].handle.value === 9);
    assert.equal(walls[1].handle.value, 1);
    await deployScript({ access: `wall: "any"` });
    await service.call("hero/ann", "set", { hp: 10 });
    await waitForCondition("the watch ends", () => own.error);
    assert.equal(own.handle.value.hp, 9);
    await deployScript();
  },
  async expiredToken() {
    const watch = await startWatch("hero/f", "wall", await connectPlayer("hero/cy", "--lifetime", "6s"));
    await sleep(9000);
    await service.call("hero/f", "set", { hp: 4 });
    await sleep(1500);
    assert.equal(watch.handle.value, 1);
  },
  async custodyAndSessions() {
    await service.call("hero/g", "createItem", "hero/ring");
    const [ring, giver, receiver] = [await startWatch("hero/ring", "custody"), await startWatch("hero/g", "custody"), await startWatch("hero/h", "custody")];
    await service.call("hero/g", "give", { item: "hero/ring", to: "hero/h" });
    await waitForCondition("the move shows", () => ring.handle.value.holder === "hero/h" && giver.handle.value.items.length === 0 && receiver.handle.value.items.length === 1);
    const player = await connectPlayer("hero/h");
    await waitForCondition("the session shows", () => receiver.handle.value.sessionCount === 1);
    player.close();
    await waitForCondition("its end shows", () => receiver.handle.value.sessionCount === 0, 30_000);
  },
  async cancellationAfterHandoff() {
    const watch = await startWatch("hero/i", "sheet");
    const holding = service.call("hero/i", "hold", {}, { timeoutMs: 60_000 }).catch((error) => error);
    await waitForCondition("it is locked", () => watch.handle.value.isLocked);
    for (const { name } of cluster.workers) await runCommand("object", "move", "hero/i", name);
    await runCommand("handlers", "cancel", "hero/i", String((await cluster.sendAdminRequest("handlers")).handlers.find(({ object }) => object === "hero/i").handlerId));
    assert.equal((await holding).reason, "cancelled");
    await waitForCondition("it is unlocked", () => watch.handle.value.isLocked === false);
  },
  async sizeLimit() {
    const watch = await startWatch("hero/j", "sheet");
    await service.call("hero/j", "set", { text: "田".repeat(300_000) });
    await waitForCondition("the text shows", () => watch.handle.value.text);
    await service.call("hero/j", "set", { more: "x".repeat(1_000_000) });
    await waitForCondition("the watch ends", () => watch.error);
    assert.equal(watch.error.code, "too_large");
  },
  async endlessViewOfOnePlayer() {
    const honest = await startWatch("hero/k", "spin", await connectPlayer("hero/honest"));
    const other = await connectPlayer("hero/other");
    const attempts = Promise.allSettled(Array.from({ length: 20 }, (_, index) => other.watch("hero/k", "spin", { isEndless: true, index })));
    await sleep(200);
    const startMs = Date.now();
    await attempts;
    await service.call("hero/k", "set", { hp: 5 });
    console.log(`  after ${Date.now() - startMs} ms`);
    await waitForCondition("the other player's watch continues or ends", () => honest.error || honest.handle.value === 5);
    assert.equal(honest.error, undefined);
  },
  async manyDistinctWatches() {
    await service.call("hero/l", "set", {});
    const watches = await Promise.all(Array.from({ length: 5000 }, (_, index) => service.watch("hero/l", "wall", { index })));
    const startMs = Date.now();
    for (let hp = 2; hp <= 50; hp++) await service.call("hero/l", "set", { hp });
    await waitForCondition("all show 50", () => watches.every((watch) => watch.value === 50), 60_000);
    console.log(`  after ${Date.now() - startMs} ms`);
    watches.forEach((watch) => watch.close());
  },
  async migration() {
    const watch = await startWatch("hero/m", "sheet");
    await deployScript({ extra: "stateVersion: 2, migrations: { 2(state) { state.mana = 3; } }," });
    await waitForCondition("mana shows", () => watch.handle.value.mana === 3);
  },
  async secondWorkerWithOneName() {
    const watch = await startWatch("hero/n", "sheet");
    const [first] = cluster.workers;
    await runCommand("object", "move", "hero/n", first.name);
    const second = { ...first, port: first.port + 50, httpPort: first.port + 50 };
    cluster.nodes.push(second);
    cluster.startNode(second);
    await cluster.waitUntilReady([second]);
    await waitForCondition("the first is not ready", async () => (await cluster.sendRequest(first, "GET", "/readyz")).status === 503);
    await runCommand("node", "drain", first.name);
    const { nodes } = await cluster.sendAdminRequest("status");
    assert.equal(nodes.find(({ name }) => name === first.name).activeObjectCount, 0);
    await service.call("hero/n", "set", { hp: 6 });
    await waitForCondition("hp is 6", () => watch.handle.value.hp === 6);
  },
  async secondGatewayWithOneName() {
    const [first] = cluster.gateways;
    const second = { ...first, port: first.port + 60, httpPort: first.port + 60 };
    cluster.nodes.push(second);
    cluster.startNode(second);
    await cluster.waitUntilReady([second]);
    await waitForCondition("the first is not ready", async () => (await cluster.sendRequest(first, "GET", "/readyz")).status === 503);
  },
};

await deployScript();
let failureCount = 0;
for (const [name, runCase] of Object.entries(cases)) {
  if (!name.match(process.argv[2] ?? "")) continue;
  await runCase().then(
    () => console.log(`passed ${name}`),
    (error) => console.log(`FAILED ${name}: ${(failureCount++, error.message.slice(0, 600))}`),
  );
  clients.splice(0).forEach((client) => client.close());
}
cluster.listLogErrors().slice(0, 8).forEach((line) => console.log(line.slice(0, 300)));
await cluster.stopNodes();
process.exit(failureCount > 0 ? 1 : 0);
