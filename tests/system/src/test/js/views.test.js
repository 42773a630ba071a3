import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { WebSocket } from "ws";
import { LeaseholdClient } from "../../../../../clients/typescript/src/index.js";
import { applyPatch } from "../../../../../clients/typescript/src/json-patch.js";
import { launchBrowser } from "./browser.js";
import { createOutputDirectory, token, urls, waitUntil } from "./environment.js";

function createClient(context, options) {
  const client = new LeaseholdClient({ urls, token, ...options });
  context.after(() => client.close());
  return client;
}

async function createPlayerToken(subject) {
  const response = await fetch(`${urls[0]}/v1/admin/tokens`, {
    method: "POST",
    headers: { authorization: `Bearer ${token}`, "content-type": "application/json" },
    body: JSON.stringify({ role: "player", subject, lifetimeSeconds: 3600 }),
  });
  assert.ok(response.ok, await response.clone().text());
  return (await response.json()).token;
}

/** Returns a WebSocket without the client library, and the messages that it receives. */
async function openSocket(context, bearerToken = token) {
  const socket = new WebSocket(`${urls[0].replace("http", "ws")}/v1/ws`, {
    headers: { authorization: `Bearer ${bearerToken}` },
  });
  context.after(() => socket.terminate());
  const messages = [];
  socket.on("message", (text) => messages.push(JSON.parse(text)));
  await once(socket, "open");
  const sendRequest = async (request) => {
    const startIndex = messages.length;
    const findResponse = () => messages.slice(startIndex).find(({ id }) => id === request.id);
    socket.send(JSON.stringify(request));
    await waitUntil(findResponse);
    return findResponse();
  };
  return { socket, messages, sendRequest };
}

test("keeps a player's copy current until the view refuses", async (context) => {
  const admin = createClient(context);
  const player = createClient(context, { token: await createPlayerToken("visitor/ann") });
  await admin.call("guild/js", "join", "visitor/ann");
  const changes = [];
  const errors = [];
  const roster = await player.watch(
    "guild/js",
    "roster",
    {},
    { onChange: (...change) => changes.push(change), onError: (error) => errors.push(error) },
  );

  await admin.call("guild/js", "join", "__proto__");
  await waitUntil(() => changes.length === 2);
  const { version } = await admin.call("guild/js", "score", "__proto__");
  await waitUntil(() => changes.length === 3);
  await admin.call("guild/js", "leave", "visitor/ann");
  await waitUntil(() => errors.length === 1);

  assert.deepEqual(changes[0], [{ members: { "visitor/ann": { score: 0 } } }, undefined, 1]);
  assert.deepEqual(changes[2].slice(1), [[{ op: "replace", path: "/members/__proto__/score", value: 1 }], version]);
  assert.equal(JSON.stringify(roster.value), '{"members":{"visitor/ann":{"score":0},"__proto__":{"score":1}}}');
  assert.equal(roster.value.members["visitor/ann"], changes[0][0].members["visitor/ann"]);
  assert.equal(Object.prototype.score, undefined);
  assert.equal(errors[0].reason, "not_member");
  await assert.rejects(player.watch("guild/js", "lastNote"), { code: "forbidden" });
  await assert.rejects(player.watch("guild/js", "notes", {}, { caller: "visitor/bob" }), { code: "forbidden" });
  await assert.rejects(player.watch("guild/js", "notes", "x".repeat(5000)), { code: "too_large" });
  await assert.rejects(player.watch("guild/none", "notes"), { code: "not_found" });
  assert.equal((await admin.watch("guild/js", "lastNote")).value, null);
});

test("counts watches among a player's subscriptions", async (context) => {
  await createClient(context).call("guild/quota", "join", "a");
  const player = createClient(context, { token: await createPlayerToken("visitor/bob") });
  const watches = await Promise.all(Array.from({ length: 256 }, () => player.watch("guild/quota", "notes")));

  await assert.rejects(player.subscribe("visitor/bob", { onEvent() {} }), { reason: "too_many_subscriptions" });
  await assert.rejects(player.watch("guild/quota", "notes"), { reason: "too_many_subscriptions" });
  watches[0].close();
  assert.deepEqual((await player.watch("guild/quota", "notes")).value, []);
});

test("ends the watches of a view that passes the CPU limit, and keeps the others", async (context) => {
  const client = createClient(context);
  await client.call("guild/endless", "post", { text: "a" });
  const errors = [];
  const onError = (error) => errors.push(error);
  await Promise.all(Array.from({ length: 50 }, () => client.watch("guild/endless", "endless", {}, { onError })));
  const lastNote = await client.watch("guild/endless", "lastNote");

  await client.call("guild/endless", "post", { text: "b" });

  await waitUntil(() => errors.length === 50 && lastNote.value === "b");
  for (const error of errors) assert.match(error.message, /^script_error.*CPU/);
});

test("follows the documented protocol", async (context) => {
  const { socket, messages, sendRequest } = await openSocket(context);
  const post = (id, text) => sendRequest({ id, op: "call", object: "guild/raw", method: "post", args: { text } });
  const watch = { id: "w", op: "watch", object: "guild/raw", view: "notes" };
  await post(1, "a");

  assert.deepEqual(await sendRequest(watch), { id: "w", result: ["a"], version: 1 });
  assert.equal((await sendRequest(watch)).error.detail, "id is that of an open watch");
  assert.equal((await sendRequest({ ...watch, id: 2, view: undefined })).error.detail, "view is required");
  assert.equal((await sendRequest({ id: 3, op: "unwatch" })).error.detail, "watch is required");
  await post(4, "b");
  await waitUntil(() => messages.some((message) => message.watch));
  assert.deepEqual(await sendRequest({ id: 5, op: "unwatch", watch: "w" }), { id: 5, result: {} });
  await post(6, "c");
  socket.send(JSON.stringify({ ...watch, id: 7 }));
  await sendRequest({ id: 8, op: "unwatch", watch: 7 });
  await sendRequest({ ...watch, id: 9 });

  assert.equal(messages.filter(({ id }) => id === 7).length, 1);
  assert.deepEqual(
    messages.filter((message) => message.watch),
    [{ watch: "w", version: 2, patch: [{ op: "add", path: "/1", value: "b" }] }],
  );
});

test("sends a snapshot instead of the patches that a slow client has missed", async (context) => {
  const admin = createClient(context);
  await admin.call("guild/slow", "post", { text: "first" });
  const fast = await admin.watch("guild/slow", "notes");
  const { socket, messages, sendRequest } = await openSocket(context);
  const { result } = await sendRequest({ id: 1, op: "watch", object: "guild/slow", view: "notes" });

  socket.pause();
  for (let index = 0; index < 80; index++) {
    const { version } = await admin.call("guild/slow", "post", { text: `${index % 10}`, repeatCount: 300_000 });
    await waitUntil(() => fast.version === version);
  }
  socket.resume();
  await waitUntil(() => messages.at(-1).version === fast.version);

  const updates = messages.slice(1);
  assert.ok(updates.length < 60, `the client got ${updates.length} of 80 updates`);
  assert.ok(updates.some((update) => update.value));
  assert.deepEqual(
    updates.reduce((value, update) => update.value ?? applyPatch(value, update.patch), result),
    fast.value,
  );
});

test("shows a view in the console, as text", async (context) => {
  const admin = createClient(context);
  await admin.call("guild/console", "post", { text: "first" });
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
  await page.goto(`${urls[0]}/console#token=${token}`);
  await page.getByLabel("Object ID").fill("guild/console");
  await page.keyboard.press("Enter");
  const watchView = async (view, expectedText) => {
    await page.locator("#watch select").selectOption(view);
    await page.getByRole("button", { name: "Watch" }).click();
    await page.locator("#view-value", { hasText: expectedText }).waitFor();
  };

  await watchView("roster", "not_member");
  await watchView("notes", "first");
  await admin.call("guild/console", "post", { text: "<img src=x>" });
  await page.locator("#view-value", { hasText: "<img src=x>" }).waitFor();

  assert.equal(await page.locator("img").count(), 0);
  await page.screenshot({ path: `${createOutputDirectory("screenshots")}/console-view.png`, fullPage: true });
});

test("sends signals, and follows a player's entity across a zone's border", async (context) => {
  const admin = createClient(context);
  await Promise.all([0, 1, 2].map((index) => admin.call(`zone/js-${index}`, "save")));
  const refusals = [];
  const onSignalError = (error, { name }) => refusals.push(`${name} ${error.code}`);
  const player = createClient(context, { token: await createPlayerToken("visitor/ann"), onSignalError });
  // More than fits in one part of a message, and IDs that a patch must escape.
  const orcIds = ["__proto__", "\ufeff~/é", ...Array.from({ length: 300 }, (_, index) => `orc/${index}`)];
  const orc = { name: "x".repeat(30), position: { x: 250, y: -0.25, z: 0, heading: -3.14 } };

  player.signal("zone/js-0", "move", { x: 100 });
  player.signal("zone/js-0", "put", {});
  player.signal("zone/js-0", "jump");
  admin.signal("zone/js-1", "put", Object.fromEntries(orcIds.map((id) => [id, orc])));
  const nearby = await player.watch("zone/js-0", "nearby");
  await waitUntil(() => nearby.value["visitor/ann"]);
  assert.deepEqual(nearby.value, { "visitor/ann": { position: { x: 100, y: 0, z: 0, heading: 0 } } });
  player.signal(nearby.objectId, "move", { x: 210 });
  await waitUntil(() => nearby.objectId === "zone/js-1");

  assert.deepEqual(Object.keys(nearby.value).sort(), [...orcIds, "visitor/ann"].sort());
  assert.deepEqual(nearby.value["\ufeff~/é"], orc);
  assert.deepEqual(refusals, ["put forbidden", "jump not_found"]);
});

test("limits a player's signals, but not its calls because of them", async (context) => {
  await createClient(context).call("zone/flood-0", "save");
  const { socket, messages, sendRequest } = await openSocket(context, await createPlayerToken("visitor/flooder"));

  for (let count = 0; count < 1000; count++) {
    socket.send(JSON.stringify({ op: "signal", object: "zone/flood-0", signal: "move", args: { x: count / 10 } }));
  }
  const response = await sendRequest({ id: 1, op: "call", object: "visitor/flooder", method: "getConnectCount" });

  assert.equal(response.result, 1, JSON.stringify(response));
  const reasons = messages.filter((message) => message.signal).map(({ error }) => error.reason);
  assert.deepEqual(new Set(reasons), new Set(["rate_limited"]));
  assert.ok(reasons.length < 50, `${reasons.length} refusals were reported`);
});

test("reads at most 50,000 signals a second from a service's connection", async (context) => {
  await createClient(context).call("zone/flood-1", "save");
  const { socket, sendRequest } = await openSocket(context);
  const signal = JSON.stringify({ op: "signal", object: "zone/flood-1", signal: "move", args: { x: 1 } });
  const startMs = performance.now();

  for (let count = 0; count < 102_000; count++) socket.send(signal);
  await sendRequest({ id: 1, op: "ping" });

  assert.ok(performance.now() - startMs > 2000, `all were read in ${performance.now() - startMs} ms`);
});

test("sends a signal and shows the volatile state in the console", async (context) => {
  await createClient(context).call("zone/console-0", "save");
  const browser = await launchBrowser();
  context.after(() => browser.close());
  const page = await browser.newPage({ viewport: { width: 1280, height: 800 } });
  await page.goto(`${urls[0]}/console#token=${token}`);
  await page.getByLabel("Object ID").fill("zone/console-0");
  await page.keyboard.press("Enter");

  await page.locator("#signals").getByRole("button", { name: "move" }).click();
  await page.locator("#call [name=args]").fill('{"x":12.5}');
  await page.locator("#call [name=caller]").fill("<img src=x>");
  await page.locator("#call button").click();
  await page.locator("#watch select").selectOption("nearby");
  await page.locator("#watch [name=caller]").fill("<img src=x>");
  await page.getByRole("button", { name: "Watch" }).click();

  await page.locator("#volatile", { hasText: "<img src=x>" }).waitFor();
  await page.locator("#view-value", { hasText: "12.5" }).waitFor();
  assert.equal(await page.locator("img").count(), 0);
  await page.screenshot({ path: `${createOutputDirectory("screenshots")}/console-volatile.png`, fullPage: true });
});

test("hides the kill of its worker from watches", async (context) => {
  const client = createClient(context);
  let replyCount = 0;
  const countToEnd = async (guild) => {
    await client.call(guild, "join", "a");
    const scores = [];
    const onChange = (value, _patch, version) => scores.push([value.members.a.score, version - 1]);
    const roster = await client.watch(guild, "roster", {}, { caller: "a", onChange });
    for (let count = 0; count < 20; count++) {
      await client.call(guild, "score", "a");
      if (++replyCount === 150) process.kill(Number(process.env.FIRST_WORKER_PID), "SIGKILL");
    }
    await waitUntil(() => roster.value.members.a.score === 20);
    assert.ok(
      scores.every(([score, changeCount], index) => score === changeCount && score > (scores[index - 1]?.[0] ?? -1)),
      String(scores),
    );
  };
  await Promise.all(Array.from({ length: 16 }, (_, index) => countToEnd(`guild/kill-${index}`)));
});
