// Retry rules that are hard to provoke on a real cluster, against a scripted server.
/** @import { TestContext } from "node:test" */
/** @import { AddressInfo } from "node:net" */
import assert from "node:assert/strict";
import { once } from "node:events";
import { test } from "node:test";
import { WebSocketServer } from "ws";
import { LeaseholdClient, LeaseholdError } from "../src/index.js";

const SERVER_TIME_MS = 0x0123_0000_0000;

/**
 * Returns a client with two URLs, both of which reach a server that answers with `createResponse`.
 *
 * @param {TestContext} context
 * @param {(attemptNumber: number) => object | undefined} createResponse Returns nothing to drop the connection.
 * @param {boolean} changesSubject Whether each connection authenticates as another player.
 */
async function connectClient(context, createResponse, changesSubject = false) {
  const server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  const observed = { serverTimeMs: SERVER_TIME_MS, connectionCount: 0, requests: /** @type {any[]} */ ([]) };
  server.on("connection", (socket) => {
    observed.connectionCount += 1;
    socket.on("message", (text) => {
      const request = JSON.parse(String(text));
      const isSessionRequest = request.op === "authenticate" || request.op === "ping";
      const response = isSessionRequest
        ? {
            result: {
              serverTime: observed.serverTimeMs,
              subject: `player/${changesSubject ? observed.connectionCount : 1}`,
            },
          }
        : createResponse(observed.requests.push(request));
      if (response) socket.send(JSON.stringify({ id: request.id, ...response }));
      else socket.terminate();
    });
  });
  await once(server, "listening");
  const url = `http://127.0.0.1:${/** @type {AddressInfo} */ (server.address()).port}`;
  const client = new LeaseholdClient({ urls: [url, url], token: "token" });
  context.after(() => {
    client.close();
    server.close();
  });
  return { client, observed };
}

test("repeats one call ID, dated by the server, with the original arguments", async (context) => {
  const codes = ["overloaded", "outcome_unknown", "unavailable"];
  const { client, observed } = await connectClient(context, (attempt) =>
    attempt > 3 ? { result: 7, version: 1 } : { error: { code: codes[attempt - 1] } },
  );
  const args = { damage: 3 };
  const outcome = client.call("orc/1", "hit", args);
  args.damage = 4;
  assert.deepEqual(await outcome, { result: 7, version: 1 });
  const { callId } = observed.requests[0];
  assert.match(callId, /^012300..-....-7...-[89ab]...-.{12}$/);
  assert.deepEqual(
    observed.requests.map((request) => [request.callId, request.args.damage]),
    Array(4).fill([callId, 3]),
  );
});

test("watches again after a retryable error or a closed connection, but not after a refusal", async (context) => {
  const responses = [{ error: { code: "overloaded" } }, undefined, { result: [1], version: 4 }];
  const refusal = { error: { code: "refused", reason: "not_member" } };
  const { client, observed } = await connectClient(context, (attempt) =>
    attempt > 3 ? refusal : responses[attempt - 1],
  );
  const args = { page: 1 };
  const started = client.watch("guild/1", "roster", args);
  args.page = 2;

  const { value, version } = await started;
  await assert.rejects(client.watch("guild/1", "roster", args), { reason: "not_member" });

  assert.deepEqual([value, version], [[1], 4]);
  assert.deepEqual(
    observed.requests.map((request) => request.args.page),
    [1, 1, 1, 2],
  );
});

test("reports an unknown outcome only if an attempt may have run", async (context) => {
  for (const [firstCode, expected] of [
    ["outcome_unknown", "outcome_unknown"],
    ["overloaded", "call_id_expired"],
  ]) {
    const { client } = await connectClient(context, (attempt) => ({
      error: { code: attempt === 1 ? firstCode : "call_id_expired" },
    }));
    await assert.rejects(client.call("orc/1", "hit"), { code: expected });
  }
});

test("reports a failure before the handler as safe to retry, unless an attempt may have run", async (context) => {
  for (const [firstCode, code] of [
    ["outcome_unknown", "outcome_unknown"],
    ["overloaded", "script_error"],
  ]) {
    const { client } = await connectClient(context, (attempt) => ({
      error: attempt === 1 ? { code: firstCode } : { code: "script_error", retrySafe: true },
    }));
    await assert.rejects(client.call("orc/1", "hit"), { code, retrySafe: code === "script_error" });
  }
});

test("reports an unknown outcome after an unanswered attempt, also when the application repeats the call", async (context) => {
  for (const error of [{ code: "script_error", retrySafe: true }, { code: "forbidden" }, { code: "not_found" }]) {
    const responses = [undefined, { error }, { error }, { error: { code: "refused" } }, { error }];
    const { client } = await connectClient(context, (attempt) => responses[attempt - 1]);
    for (const code of ["outcome_unknown", "outcome_unknown", "refused", error.code]) {
      await assert.rejects(client.call("orc/1", "hit", {}, { callId: "order-1" }), { code });
    }
  }
});

test("reports only a saved outcome as final for a call ID that another client may have sent", async (context) => {
  for (const [error, code, isFinal] of /** @type {const} */ ([
    [{ code: "refused" }, "refused", true],
    [{ code: "refused", retrySafe: true }, "refused", false],
    [{ code: "not_found", retrySafe: true }, "not_found", false],
    [{ code: "forbidden" }, "forbidden", false],
  ])) {
    const { client } = await connectClient(context, () => ({ error }));
    await assert.rejects(client.call("orc/1", "hit", {}, { callId: "order-1" }), { code, isFinal });
    await assert.rejects(client.call("orc/1", "hit"), { code, isFinal: true });
  }
});

test("reports an unknown outcome for a supplied call ID that no server has looked up", async (context) => {
  const { client } = await connectClient(context, () => undefined);
  const supplied = client.call("orc/1", "hit", {}, { callId: "order-1" });
  const generated = client.call("orc/1", "hit");
  client.close();
  await Promise.all([
    assert.rejects(supplied, { code: "outcome_unknown", isFinal: false }),
    assert.rejects(generated, { code: "unavailable", isFinal: true }),
  ]);
});

test("dates a call ID by the server after the device has slept", async (context) => {
  const { client, observed } = await connectClient(context, () => ({ result: 7, version: 1 }));
  await client.call("orc/1", "hit");
  const wakeTimeMs = Date.now() + 2 ** 32;
  context.mock.method(Date, "now", () => wakeTimeMs);
  observed.serverTimeMs += 2 ** 32;
  await client.call("orc/1", "hit");
  assert.match(observed.requests[1].callId, /^0124/);
});

test("replaces a generated call ID that expired unused", async (context) => {
  const { client, observed } = await connectClient(context, (attempt) => {
    observed.serverTimeMs += 2 ** 32;
    return attempt === 2 ? { result: 7, version: 1 } : { error: { code: "call_id_expired" } };
  });
  assert.equal((await client.call("orc/1", "hit")).result, 7);
  assert.match(observed.requests[1].callId, /^0124/);
  await assert.rejects(client.call("orc/1", "hit", {}, { callId: "own" }), { code: "call_id_expired" });
  assert.equal(observed.requests.length, 3);
});

test("stops switching workers when all of them are unavailable", async (context) => {
  context.mock.method(performance, "now", () => 0);
  for (const isCall of [true, false]) {
    const { client, observed } = await connectClient(context, (attempt) =>
      attempt > 4 ? { result: { after: 0 } } : { error: { code: "unavailable", reason: "gateway_unavailable" } },
    );
    await (isCall ? client.call("orc/1", "hit") : client.subscribe("orc/1", { onEvent() {} }));
    assert.equal(observed.connectionCount, 2);
  }
});

test("does not repeat a possibly executed call under another subject", async (context) => {
  const codes = ["outcome_unknown", "unauthenticated", "unauthenticated"];
  const { client, observed } = await connectClient(
    context,
    (attempt) => (attempt > 3 ? { result: 7, version: 1 } : { error: { code: codes[attempt - 1] } }),
    true,
  );
  await assert.rejects(client.call("orc/1", "hit"), { code: "outcome_unknown" });
  assert.deepEqual(await client.call("orc/1", "heal"), { result: 7, version: 1 });
  assert.deepEqual(
    observed.requests.map((request) => request.method),
    ["hit", "hit", "heal", "heal"],
  );
});

test("rejects arguments that JSON would change, and accepts an infinite timeout", async (context) => {
  const { client, observed } = await connectClient(context, (attempt) =>
    attempt > 1 ? { result: 7, version: 1 } : { error: { code: "overloaded" } },
  );
  for (const value of [NaN, new Map([["gold", 1]]), new Set([1])]) {
    await assert.rejects(client.call("orc/1", "hit", { value }), { code: "invalid_request" });
  }
  assert.equal(observed.requests.length, 0);
  assert.equal((await client.call("orc/1", "hit", {}, { timeoutMs: Infinity })).result, 7);
});

test("keeps the reason of an error that is no refusal", () => {
  assert.equal(new LeaseholdError({ code: "forbidden", detail: "", reason: "revoked" }).reason, "revoked");
});
