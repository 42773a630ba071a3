// The choice of a worker, in virtual time against in-memory sockets.
/** @import { TestContext } from "node:test" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as flushTasks } from "node:timers/promises";
import { LeaseholdClient } from "../src/index.js";

const STEP_MS = 10;

/** A connection to a worker whose behavior a test changes. */
class FakeSocket {
  handshakeMs = STEP_MS;
  charactersPerMs = Infinity;
  roundTripMs = 0;
  isSilent = false;
  ignoresCalls = false;
  isClosed = false;
  pingCount = 0;
  /** @type {object} */
  callResponse = { result: 7, version: 1 };
  /** The time at which all earlier data has been transferred. */
  idleAtMs = 0;
  onopen = () => {};
  /** @type {(event: { code: number }) => void} */
  onclose = () => {};
  /** @type {(event: { data: string | ArrayBufferLike }) => void} */
  onmessage = () => {};

  /** @param {string} text */
  send(text) {
    const { id, op } = JSON.parse(text);
    if (op === "ping") this.pingCount += 1;
    if (op === "call" && this.ignoresCalls) return;
    const response = op === "call" ? this.callResponse : { result: { subject: "player/1", serverTime: 0 } };
    this.idleAtMs = Math.max(this.idleAtMs, Date.now()) + text.length / this.charactersPerMs;
    const parts = JSON.stringify({ id, ...response }).match(/.{1,8192}/gs) ?? [];
    for (const [index, part] of parts.entries()) {
      this.idleAtMs += part.length / this.charactersPerMs;
      const data = index === parts.length - 1 ? part : new TextEncoder().encode(part).buffer;
      setTimeout(
        () => this.isSilent || this.onmessage({ data }),
        Math.ceil(this.idleAtMs - Date.now()) + this.roundTripMs,
      );
    }
  }

  close() {
    this.isClosed = true;
  }
}

/**
 * Returns a client with one URL, as of a load balancer.
 *
 * @param {TestContext} context
 * @param {(socketIndex: number) => Partial<FakeSocket>} configureSocket
 * @param {() => Promise<string>} token
 */
function createFixture(context, configureSocket = () => ({}), token = async () => "token") {
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval", "Date"] });
  context.mock.method(performance, "now", () => Date.now());
  /** @type {FakeSocket[]} */
  const sockets = [];
  /** @type {any} */ (globalThis).WebSocket = function () {
    const socket = Object.assign(new FakeSocket(), configureSocket(sockets.length));
    sockets.push(socket);
    setTimeout(() => socket.isClosed || socket.onopen(), socket.handshakeMs);
    return socket;
  };
  const client = new LeaseholdClient({ urls: ["http://in-memory"], token });

  /** @param {number} durationMs */
  async function advanceTime(durationMs) {
    for (let elapsedMs = 0; elapsedMs < durationMs; elapsedMs += STEP_MS) {
      context.mock.timers.tick(STEP_MS);
      await flushTasks();
    }
  }

  async function measureCall(args = {}) {
    const startMs = Date.now();
    /** @type {any} */
    let outcome;
    client.call("orc/1", "hit", args).then(
      ({ result }) => (outcome = result),
      ({ code }) => (outcome = code),
    );
    while (outcome === undefined) await advanceTime(STEP_MS);
    return { outcome, durationMs: Date.now() - startMs };
  }
  return { client, sockets, advanceTime, measureCall };
}

const UNAVAILABLE = { callResponse: { error: { code: "unavailable", reason: "gateway_unavailable" } } };

test("answers through another worker about 0.6 s after each silence", async (context) => {
  const { sockets, advanceTime, measureCall } = createFixture(context);
  for (let index = 0; index < 3; index++) {
    await advanceTime(8000);
    sockets[index].isSilent = true;
    const { outcome, durationMs } = await measureCall();
    assert.ok(outcome === 7 && durationMs <= 750, `${outcome} after ${durationMs} ms`);
  }
  assert.deepEqual(
    sockets.map((socket) => socket.isClosed),
    [true, true, true, false],
  );
});

for (const burstCount of [0, 5000]) {
  test(`leaves a silent worker while it sends 300 calls a second after a burst of ${burstCount}`, async (context) => {
    const { client, sockets, advanceTime } = createFixture(context, () => ({ ignoresCalls: true }));
    await advanceTime(100);
    sockets[0].isSilent = true;
    for (let elapsedMs = 0; elapsedMs < 1500; elapsedMs += STEP_MS) {
      const callCount = elapsedMs === 0 ? burstCount : 3;
      for (let index = 0; index < callCount; index++) client.call("orc/1", "hit").catch(() => {});
      await advanceTime(STEP_MS);
    }
    assert.ok(sockets[0].isClosed);
  });
}

test("uses a token that arrives after its connection has timed out", async (context) => {
  const fetchToken = () => new Promise((resolve) => setTimeout(resolve, 13_000, "token"));
  const { sockets, measureCall } = createFixture(context, undefined, fetchToken);
  setInterval(() => sockets.at(-1)?.onclose({ code: 1008 }), 11_000);
  assert.equal((await measureCall()).outcome, 7);
});

test("opens no connection for a pause of 200 ms during a long call", async (context) => {
  const { client, sockets, advanceTime } = createFixture(context, () => ({ roundTripMs: 70, ignoresCalls: true }));
  client.call("orc/1", "hit").catch(() => {});
  for (let index = 0; index < 20; index++) {
    await advanceTime(1000 + STEP_MS * index);
    sockets[0].idleAtMs = Date.now() + 200;
  }
  assert.equal(sockets.length, 1);
});

test("pings ever more rarely while a call waits, and at once for a new call", async (context) => {
  const { client, sockets, advanceTime, measureCall } = createFixture(context, (index) => ({
    ignoresCalls: index === 0,
  }));
  client.call("orc/1", "hit").catch(() => {});
  await advanceTime(9000);
  assert.ok(sockets[0].pingCount <= 7, `${sockets[0].pingCount} pings`);

  sockets[0].isSilent = true;
  const { outcome, durationMs } = await measureCall();
  assert.ok(outcome === 7 && durationMs <= 750, `${outcome} after ${durationMs} ms`);
});

test("keeps one connection on a link whose round trip varies from 50 to 900 ms", async (context) => {
  const { sockets, measureCall } = createFixture(context, () => ({ roundTripMs: 900 }));
  await measureCall();
  for (const roundTripMs of [50, 900, 100, 50, 800, 50, 700]) {
    sockets[0].roundTripMs = roundTripMs;
    assert.equal((await measureCall()).outcome, 7);
  }
  assert.equal(sockets.length, 1);
});

test("replaces a silent worker while idle", async (context) => {
  const { sockets, advanceTime } = createFixture(context);
  await advanceTime(100);
  sockets[0].isSilent = true;
  await advanceTime(3500);
  assert.deepEqual(
    sockets.map((socket) => socket.isClosed),
    [true, false],
  );
});

test("keeps a slow worker that answers before another does", async (context) => {
  const { sockets, measureCall } = createFixture(context, () => ({ handshakeMs: 2000 }));
  await measureCall();
  sockets[0].idleAtMs = Date.now() + 1500;
  assert.equal((await measureCall()).outcome, 7);
  assert.deepEqual(
    sockets.map((socket) => socket.isClosed),
    [false, true],
  );
});

test("completes a handshake that takes 12 s, with few other attempts", async (context) => {
  const { sockets, measureCall } = createFixture(context, (index) => (index > 0 ? { handshakeMs: 12_000 } : {}));
  await measureCall();
  sockets[0].isSilent = true;
  assert.equal((await measureCall()).outcome, 7);
  assert.ok(sockets.length <= 5, `${sockets.length} connections`);
  assert.equal(sockets.filter((socket) => !socket.isClosed).length, 1);
});

test("transfers 600 KB each way at 1 Mbit/s on one connection", async (context) => {
  const text = "\ufeff".repeat(10_000) + "x".repeat(600_000);
  const { sockets, measureCall } = createFixture(context, () => ({
    charactersPerMs: 125,
    callResponse: { result: text },
  }));
  assert.ok((await measureCall()).outcome === text);
  assert.ok((await measureCall({ text })).outcome === text);
  assert.equal(sockets.length, 1);
});

test("leaves unavailable workers behind one URL", async (context) => {
  const { measureCall } = createFixture(context, (index) => (index < 2 ? UNAVAILABLE : {}));
  assert.equal((await measureCall()).outcome, 7);
});

test("reconnects rarely while every worker is unavailable", async (context) => {
  const { sockets, measureCall } = createFixture(context, () => UNAVAILABLE);
  await measureCall();
  assert.ok(sockets.length >= 4 && sockets.length <= 8, `${sockets.length} connections in 30 s`);
});
