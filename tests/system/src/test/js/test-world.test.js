import assert from "node:assert/strict";
import { mkdirSync, mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { test } from "node:test";
import { createTestWorld, RefusedError } from "@leasehold/client/testing";

const DAY_MS = 86_400_000;
const BOX_SCRIPT = `import { defineObject, refuse } from "leasehold";
import { countUse } from "./lib/cache.js";
export default defineObject({
  init: () => ({ count: 0 }),
  methods: {
    add(ctx) { ctx.emit("added", ++ctx.state.count); return ctx.state.count; },
    echo: (ctx, { text }) => text,
    roll: (ctx) => [Math.random(), Date.now(), ctx.callId, crypto.randomUUID()],
    decline: () => refuse("too_far", { distance: 9 }),
    fail() { throw new Error("broken"); },
    loop() { for (;;); },
    post: (ctx, { method }) => ctx.send("box/receiver", method),
    schedule: (ctx, { delayMs }) => ctx.setTimer("alarm", delayMs, "recordTime"),
    recordTime(ctx) { ctx.state.firedAtMs = Date.now(); },
    async addLater(ctx, { delayMs }) { await ctx.sleep(delayMs); ctx.state.count++; return "release 1"; },
    async storeCached(ctx) { const count = countUse(); ctx.state.count = count; await ctx.sleep(1); return count; },
  },
  queries: {
    getCaller: (ctx) => ctx.caller,
    relay: (ctx) => ctx.call("box/1", "getCaller"),
  },
  playerAccess: { add: "self" },
});`;
const FILES = {
  "scripts/box.js": BOX_SCRIPT,
  "scripts/lib/cache.js": "let useCount = 0; export const countUse = () => ++useCount;",
  "scripts/clock.js": `import { defineObject } from "leasehold"; export default defineObject({ tickIntervalMs: 1000, tick() {} });`,
};

function writeWorld(context, files) {
  const directory = mkdtempSync(join(tmpdir(), "test world "));
  context.after(() => rmSync(directory, { recursive: true }));
  for (const [path, text] of Object.entries({ ...FILES, ...files })) {
    mkdirSync(dirname(join(directory, path)), { recursive: true });
    writeFileSync(join(directory, path), text);
  }
  return directory;
}

async function startWorld(context, options = {}, files = {}) {
  const world = await createTestWorld(writeWorld(context, files), { onLog() {}, ...options });
  context.after(() => world.close());
  return world;
}

test("gives the results and errors of the client", async (context) => {
  const world = await startWorld(context);
  const text = "zoë \u2028\n😀".repeat(20_000);
  assert.equal((await world.call("box/1", "echo", { text })).result, text);
  assert.equal((await world.call("box/1", "getCaller", {}, { caller: "box/2" })).result, "box/2");
  await assert.rejects(world.call("box/1", "decline"), RefusedError);
  await assert.rejects(world.call("box/1", "decline"), { reason: "too_far", details: { distance: 9 } });
  await assert.rejects(world.call("box/1", "fail"), { code: "script_error", message: /scripts\/box.js:10/ });
  await assert.rejects(world.call("box/1", "add", {}, { player: "box/2" }), { code: "forbidden" });
  await assert.rejects(world.call("box", "add"), { code: "invalid_request" });
  await assert.rejects(world.inspect("box/2"), { code: "not_found" });
  await assert.rejects(world.advanceTime(-1), RangeError);
  for (const callId of ["first", "first", "second"]) await world.call("box/1", "add", {}, { callId });
  assert.deepEqual(await world.listEvents("box/1", { after: 1 }), [{ eventId: 2, name: "added", data: 2 }]);
});

test("runs signals and frames, and shows a spatial view", async (context) => {
  const zone = readFileSync(new URL("world/scripts/zone.js", import.meta.url), "utf8");
  const world = await startWorld(context, {}, { "scripts/zone.js": zone });
  await assert.rejects(world.signal("zone/0", "move"), { code: "not_found" });
  await Promise.all([0, 1].map((index) => world.call(`zone/${index}`, "save")));
  await assert.rejects(world.signal("zone/0", "put", {}, { player: "box/ann" }), { code: "forbidden" });

  await world.signal("zone/0", "move", { x: 5 }, { player: "box/ann" });
  assert.deepEqual((await world.inspect("zone/0")).volatile, { entities: { "box/ann": { position: { x: 5 } } } });
  const nearby = await world.watch("zone/0", "nearby", {}, { player: "box/ann" });
  await world.signal("zone/0", "move", { x: 205 }, { player: "box/ann" });
  await world.advanceTime(200);

  assert.deepEqual([nearby.objectId, nearby.value["box/ann"].position.x], ["zone/1", 205]);
  await assert.rejects(world.signal("zone/0", "fail"), /zone\/0 fail: Error: broken signal/);
});

test("keeps watches current across calls, timers, reloads and deployments", async (context) => {
  const addView = (view) => ({
    "scripts/box.js": BOX_SCRIPT.replace(
      "playerAccess: {",
      `views: { sheet: (ctx) => ${view} }, playerAccess: { sheet: "self",`,
    ),
  });
  const world = await startWorld(context, { failoverAtEveryAwait: true }, addView("ctx.state"));
  await assert.rejects(world.watch("box/1", "sheet"), { code: "not_found" });
  await world.call("box/1", "add");
  await assert.rejects(world.watch("box/1", "sheet", {}, { player: "box/2" }), { code: "forbidden" });
  const counts = [];
  const sheet = await world.watch(
    "box/1",
    "sheet",
    {},
    { player: "box/1", onChange: ({ count }) => counts.push(count) },
  );
  const closed = await world.watch("box/1", "sheet");
  closed.close();

  await world.call("box/1", "add");
  assert.deepEqual([sheet.value, sheet.version, closed.value], [{ count: 2 }, 2, { count: 1 }]);
  await world.call("box/1", "addLater", { delayMs: 10 });
  assert.deepEqual(counts, [1, 2, 3]);
  await world.call("box/1", "schedule", { delayMs: 29 * DAY_MS });
  await world.advanceTime(30 * DAY_MS);
  assert.ok(sheet.value.firedAtMs > 0);
  await assert.rejects(
    world.deploy(writeWorld(context, addView('refuse("closed")'))).then(() => world.advanceTime(1000)),
    /box\/1 sheet: refused: closed/,
  );
});

test("repeats an execution only for the same seed", async (context) => {
  const rollDice = async (seed) => {
    const world = await startWorld(context, { seed });
    return Promise.all([1, 2, 3].map((key) => world.call(`box/${key}`, "roll")));
  };
  const [first, repeated, other] = await Promise.all([7, 7, 8].map(rollDice));
  assert.deepEqual(repeated, first);
  assert.notDeepEqual(other, first);
});

test("finishes a sleeping handler on its release after a hot swap and failover", async (context) => {
  const world = await startWorld(context, { failoverAtEveryAwait: true });
  const sleeping = world.call("box/1", "addLater", { delayMs: 600_000 }, { timeoutMs: 700_000 });
  await world.advanceTime(1000);
  const suspended = await world.inspect("box/1");
  assert.deepEqual([suspended.state.count, suspended.suspendedHandlerCount], [0, 1]);
  assert.equal((await world.call("box/1", "relay")).result, "box/1");
  await assert.rejects(world.deploy(writeWorld(context, { "scripts/box.js": "\n{{" })), /scripts\/box.js:2/);
  await world.deploy(writeWorld(context, { "scripts/box.js": BOX_SCRIPT.replace("release 1", "release 2") }));
  assert.equal((await world.call("box/1", "addLater", { delayMs: 1 })).result, "release 2");
  assert.equal((await sleeping).result, "release 1");
  assert.equal((await world.inspect("box/1")).state.count, 2);
});

test("runs the latest release of an object's stateVersion while its migration waits", async (context) => {
  const createFiles = (reward, migration = "") => ({
    "scripts/bank.js": `import { defineObject } from "leasehold";
      export default defineObject({
        methods: { start: (ctx) => void ctx.sleep(600_000) },
        queries: { getReward: () => ${reward} },
        ${migration}
      });`,
  });
  const world = await startWorld(context, {}, createFiles(1000));
  await world.call("bank/1", "start");
  await world.deploy(writeWorld(context, createFiles(1)));
  await world.deploy(writeWorld(context, createFiles(2, "stateVersion: 2, migrations: { 2() {} }")));
  assert.equal((await world.call("bank/1", "getReward")).result, 1);
});

test("exposes a result that depends on a mutable module only with failoverAtEveryAwait", async (context) => {
  const errors = [];
  const onError = ({ message }) => errors.push(message);
  const storeTwice = async (failoverAtEveryAwait) => {
    const settings = { "leasehold.json": '{"mutableModules": ["scripts/lib/cache.js"]}' };
    const world = await startWorld(context, { failoverAtEveryAwait, onError }, settings);
    assert.equal((await world.call("box/1", "storeCached")).result, 1);
    return world.call("box/2", "storeCached");
  };
  assert.equal((await storeTwice(false)).result, 2);
  await assert.rejects(storeTwice(true), { code: "script_error", message: /replay/i });
  assert.match(errors.join(), /^The handler was terminated/);
});

test("runs ticks and distant timers at their time", async (context) => {
  const world = await startWorld(context);
  await world.call("box/1", "schedule", { delayMs: 7 * DAY_MS });
  const [{ dueTimeMs }] = (await world.inspect("box/1")).timers;
  await world.advanceTime(30 * DAY_MS);
  const latenessMs = (await world.inspect("box/1")).state.firedAtMs - dueTimeMs;
  assert.ok(latenessMs >= 0 && latenessMs < 10, `latenessMs is ${latenessMs}`);

  await world.importObjects([{ id: "clock/1", state: {} }]);
  await world.advanceTime(60_000);
  await world.advanceTime(DAY_MS, { skipTicks: true });
  await world.advanceTime(5000);
  assert.equal((await world.inspect("clock/1")).tickNumber, 65);
  assert.ok(Math.abs((await world.call("box/1", "roll")).result[1] - world.timeMs) < 20);
});

test("runs an imported timer while it skips ticks", async (context) => {
  const world = await startWorld(context);
  const dueTimeMs = world.timeMs + 60_000;
  const timers = [{ name: "alarm", dueTimeMs, method: "recordTime", args: {} }];
  await world.importObjects([{ id: "box/1", state: {}, timers }]);
  await world.advanceTime(600_000, { skipTicks: true });
  const latenessMs = (await world.inspect("box/1")).state.firedAtMs - dueTimeMs;
  assert.ok(latenessMs >= 0 && latenessMs < 1000, `latenessMs is ${latenessMs}`);
});

test("imports all objects or none", async (context) => {
  const world = await startWorld(context);
  await world.call("box/holder", "add");
  const item = { id: "box/item", state: {}, holder: "box/holder" };
  await assert.rejects(world.importObjects([item, { ...item, id: "box/2", holder: "box/3" }]), /line 2: holder box\/3/);
  await world.importObjects([item]);
  assert.deepEqual((await world.inspect("box/holder")).inventory, ["box/item"]);
  await assert.rejects(world.importObjects([item]), /box\/item already exists/);
});

test("reports the error of a send, and ends an infinite loop", async (context) => {
  const entries = [];
  const world = await startWorld(context, { onLog: (entry) => entries.push(entry), onError() {} });
  await world.call("box/1", "post", { method: "fail" });
  await world.waitUntilIdle();
  assert.deepEqual(
    entries.map(({ level, objectId }) => [level, objectId]),
    [["script_error", "box/receiver"]],
  );
  await assert.rejects(world.call("box/1", "loop"), /CPU limit/);
});

test("rejects the next request after a failure that has kept a change", async (context) => {
  const world = await startWorld(context, undefined, {
    "scripts/hero.js": `import { defineObject, refuse } from "leasehold";
      const rules = { fail: () => refuse("no"), crash: () => null.level };
      export default defineObject({
        init: () => ({ level: 1 }),
        methods: {
          async upgrade(ctx, { rule }) { await ctx.sleep(1); ctx.state.level += 1; rules[rule](); },
          async upgradeAtomically(ctx) { await ctx.atomic(() => { ctx.state.level += 1; refuse("no"); }); },
          async refund(ctx) { try { await ctx.sleep(1); refuse("no"); } finally { ctx.state.level -= 1; } },
          async upgradeOnPurpose(ctx) {
            await ctx.sleep(1);
            ctx.state.level += 10; //! keep-changes
            refuse("no");
          },
        },
      });`,
  });
  for (const rule of ["fail", "crash"]) {
    await assert.rejects(world.call("hero/1", "upgrade", { rule }));
    await assert.rejects(world.waitUntilIdle(), /hero\/1 upgrade: The handler failed after a change/);
  }
  for (const method of ["upgradeAtomically", "refund", "upgradeOnPurpose"]) {
    await assert.rejects(world.call("hero/1", method), { reason: "no" });
  }
  assert.equal((await world.inspect("hero/1")).state.level, 12);
});

test("rejects the next request after an error that no caller has received", async (context) => {
  const world = await startWorld(context, undefined, {
    "scripts/bomb.js": `import { defineObject } from "leasehold";
      export default defineObject({
        init: () => ({ isArmed: false }),
        tickIntervalMs: 1000,
        tick(ctx) { if (ctx.state.isArmed) throw new Error("exploded"); },
        methods: {
          setArmed(ctx, isArmed) { ctx.state.isArmed = isArmed; },
          scheduleFailure: (ctx) => ctx.setTimer("fuse", 5000, "fail"),
          fail() { throw new Error("burnt"); },
          catchFailure: (ctx) => ctx.call("box/1", "fail").catch(() => "caught"),
        },
      });`,
  });
  const post = (method) => world.call("box/1", "post", { method }).then(() => world.waitUntilIdle());
  await assert.rejects(post("fail"), /box\/receiver fail: .*broken/);
  await assert.rejects(post("decline"), /box\/receiver decline: .*too_far/);
  await world.call("bomb/1", "scheduleFailure");
  await assert.rejects(world.advanceTime(6000), /bomb\/1 fail: .*burnt/);
  await world.call("bomb/1", "setArmed", true);
  await assert.rejects(world.advanceTime(1000), /bomb\/1 tick: .*exploded/);
  await world.call("bomb/1", "setArmed", false);
  assert.equal((await world.call("bomb/1", "catchFailure")).result, "caught");
  await world.advanceTime(5000);
});

test("times out in virtual time, and rejects pending requests on close", async (context) => {
  const world = await startWorld(context);
  await assert.rejects(world.call("box/1", "addLater", { delayMs: 60_000 }), { code: "outcome_unknown" });
  await assert.rejects(world.waitUntilIdle({ timeoutMs: 100 }), /timed out after 100 ms/);
  await Promise.all([assert.rejects(world.advanceTime(1000), /was closed/), world.close()]);
  await assert.rejects(world.inspect("box/1"), /is closed/);
});

test("refuses the call IDs and callers that a gateway refuses", async (context) => {
  const world = await createTestWorld(writeWorld(context));
  context.after(() => world.close());
  for (const options of [
    { callId: "order-1", player: "box/1" },
    { callId: "x".repeat(257) },
    { caller: "x".repeat(1000) },
  ]) {
    await assert.rejects(world.call("box/1", "add", {}, options), { code: "invalid_request" });
  }
  await assert.rejects(world.call("box/1", "add", {}, { player: "ann" }), { code: "unauthenticated" });
});
