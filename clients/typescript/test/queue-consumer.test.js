// The consumer's side of the queue protocol, against a scripted queue.
/** @import { TestContext } from "node:test" */
/** @import { FeedRestore } from "../src/index.js" */
/** @import { ClaimHandler } from "../src/queue-consumer.js" */
import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { RefusedError } from "../src/errors.js";
import { createFeedHandler, createServiceHandler, QueueConsumer } from "../src/queue-consumer.js";

const REQUEST = { id: "request-1", object: "player/1", method: "verify", args: {}, deadlineMs: 5000 };

/**
 * Returns a consumer whose claims wait for `answerClaim`, and whose responses no script awaits.
 *
 * @param {TestContext} context
 * @param {ClaimHandler} handleClaim
 * @param {() => FeedRestore[]} [loadRestores]
 */
async function startConsumer(context, handleClaim, concurrency = 1, loadRestores) {
  context.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
  const queue = new EventEmitter();
  /** @type {Record<string, any[]>} The arguments of each method's calls. */
  const calls = {};
  /** @type {string[]} */
  const errors = [];
  const consumer = new QueueConsumer(
    async (method, args) => {
      (calls[method] ??= []).push(args);
      if (method === "claim") return (await once(queue, "claimed"))[0];
      return method === "read" && [JSON.stringify(REQUEST)];
    },
    handleClaim,
    { concurrency, loadRestores, onError: (error) => errors.push(String(error)) },
  );
  context.after(() => consumer.abort());
  await consumer.start();
  const answerClaim = async (/** @type {number} */ restoreId, /** @type {object} */ range) => {
    queue.emit("claimed", { timeMs: 0, restoreId, ranges: [range] });
    await setImmediate();
  };
  return { consumer, calls, errors, answerClaim };
}

test("releases a claim in flight before close() resolves", async (context) => {
  const { consumer, calls, answerClaim } = await startConsumer(context, createServiceHandler({}));
  const releasesAtClose = consumer.close().then(() => calls.release);
  await setImmediate();
  await answerClaim(7, { from: 3, to: 4 });
  assert.deepEqual(await releasesAtClose, [{ restoreId: 7, offsets: [3] }]);
  assert.equal(calls.read, undefined);
});

test("frees the slot of a handler at its deadline, and reports its late response", async (context) => {
  const upstream = new EventEmitter();
  const handleClaim = createServiceHandler({ verify: () => once(upstream, "result") });
  const { calls, errors, answerClaim } = await startConsumer(context, handleClaim);
  await answerClaim(0, { from: 0, to: 1 });
  assert.equal(calls.claim.length, 1);
  context.mock.timers.tick(REQUEST.deadlineMs);
  await setImmediate();
  assert.equal(calls.claim.length, 2);
  assert.match(errors[0], /request-1.*deadlineMs/);

  upstream.emit("result", "late");
  await setImmediate();
  assert.deepEqual(calls.respond[0].result, ["late"]);
  assert.match(errors[1], /request-1.*dead letter/);
});

test("runs a request whose offset is that of a running one only after a restore", async (context) => {
  class Payments {
    requestCount = 0;
    verify() {
      return new Promise(() => this.requestCount++);
    }
  }
  const payments = new Payments();
  const { calls, answerClaim } = await startConsumer(context, createServiceHandler(payments), 3);
  for (const restoreId of [0, 0, 7]) await answerClaim(restoreId, { from: 0, to: 1 });
  assert.equal(payments.requestCount, 2);
  context.mock.timers.tick(2000);
  assert.deepEqual(calls.renew.at(-1), { restoreId: 7, offsets: [0] });
});

test("acknowledges a restore only when onRestore has succeeded", async (context) => {
  /** @type {FeedRestore[]} An earlier process has stored the first. */
  const restores = [{ id: 5, from: 9 }];
  const onRestore = (/** @type {FeedRestore} */ restore) => assert.equal(restores.push(restore), 3);
  const loadRestores = () => [...restores];
  assert.throws(() => createFeedHandler("news", { group: "all", onRestore }, () => {}), /requires loadRestores/);
  const handleClaim = createFeedHandler("news", { group: "all", onRestore, loadRestores }, () =>
    assert.fail("onBatch ran"),
  );
  const { calls, answerClaim } = await startConsumer(context, handleClaim, 1, loadRestores);
  assert.deepEqual(calls.claim[0].handledRestores, [{ id: 5, from: 9 }]);
  await answerClaim(7, { from: 3, to: 3 });
  assert.equal("acknowledge" in calls, false);
  await answerClaim(7, { from: 3, to: 3 });
  assert.deepEqual(restores.slice(1), Array(2).fill({ id: 7, from: 3 }));
  assert.deepEqual(calls.acknowledge, [{ from: 3, to: 3, restoreId: 7 }]);
  assert.deepEqual(calls.claim.at(-1).handledRestores, restores);
});

test("reports a restore to onError, and does not acknowledge it, if there is no onRestore", async (context) => {
  const handleClaim = createFeedHandler("news", { group: "all" }, () => {});
  const { calls, errors, answerClaim } = await startConsumer(context, handleClaim);
  await answerClaim(7, { from: 3, to: 3 });
  assert.match(errors[0], /restore.*news from offset 3/);
  assert.equal(calls.acknowledge, undefined);
});

test("acknowledges a restore with ignoreRestores", async (context) => {
  const handleClaim = createFeedHandler("news", { group: "all", ignoreRestores: true }, () => {});
  const { calls, errors, answerClaim } = await startConsumer(context, handleClaim);
  await answerClaim(7, { from: 3, to: 3 });
  assert.deepEqual([errors, calls.acknowledge], [[], [{ from: 3, to: 3, restoreId: 7 }]]);
});

test("acknowledges a gap only with onGap", async (context) => {
  const callQueue = context.mock.fn(async () => {});
  const claim = { from: 0, to: 5, timeMs: 0, restoreId: 0, sentMs: 0 };
  const deliverGap = (/** @type {object} */ options) =>
    createFeedHandler("news", { group: "all", ...options }, () => {})(callQueue, claim, undefined, () => {});
  await assert.rejects(deliverGap({}), /entries 0 to 4 of news/);
  assert.equal(callQueue.mock.callCount(), 0);
  await deliverGap({ onGap() {} });
  assert.equal(callQueue.mock.callCount(), 1);
});

test("releases a request whose deadline may have passed while its claim was in flight", async (context) => {
  let monotonicMs = 0;
  context.mock.method(performance, "now", () => monotonicMs);
  const verify = context.mock.fn();
  const { calls, answerClaim } = await startConsumer(context, createServiceHandler({ verify }));
  monotonicMs += REQUEST.deadlineMs;
  await answerClaim(0, { from: 3, to: 4 });
  assert.equal(verify.mock.callCount(), 0);
  assert.deepEqual(calls.release, [{ restoreId: 0, offsets: [3] }]);
  await answerClaim(0, { from: 3, to: 4 });
  assert.equal(verify.mock.callCount(), 1);
});

for (const [retrySafe, isSuppliedId] of [
  [false, true],
  [true, true],
  [false, false],
  [true, false],
]) {
  test(`responds with a nested call's refusal only if it is final (retrySafe: ${retrySafe}, isSuppliedId: ${isSuppliedId})`, async (context) => {
    const refusal = new RefusedError(
      { code: "refused", detail: "no", reason: "no", retrySafe },
      REQUEST.id,
      isSuppliedId,
    );
    const handleClaim = createServiceHandler({ verify: () => Promise.reject(refusal) });
    const { calls, answerClaim } = await startConsumer(context, handleClaim);
    await answerClaim(0, { from: 0, to: 1 });
    assert.equal(calls.respond[0].error.reason, retrySafe ? undefined : "no");
  });
}

test("responds with an error if a nested call has reached a disabled method", async (context) => {
  const refusal = new RefusedError(
    { code: "refused", detail: "disabled", reason: "method_disabled" },
    REQUEST.id,
    false,
  );
  const handleClaim = createServiceHandler({ verify: () => Promise.reject(refusal) });
  const { calls, answerClaim } = await startConsumer(context, handleClaim);
  await answerClaim(0, { from: 0, to: 1 });
  assert.deepEqual(Object.keys(calls.respond[0].error), ["message"]);
});

for (const [failure, onError] of Object.entries({
  throws: () => assert.fail("defect in onError"),
  rejects: () => Promise.reject(new Error("defect in onError")),
})) {
  test(`keeps claiming after onError ${failure}`, async (context) => {
    context.mock.timers.enable({ apis: ["setTimeout", "setInterval"] });
    const logError = context.mock.method(console, "error", () => {});
    let claimCount = 0;
    const callQueue = async (/** @type {string} */ method) => {
      if (method === "claim") throw new Error(`claim ${++claimCount} failed`);
    };
    const consumer = new QueueConsumer(callQueue, createServiceHandler({}), { concurrency: 1, onError });
    context.after(() => consumer.abort());
    await consumer.start();
    await setImmediate();
    context.mock.timers.tick(2000);
    await setImmediate();
    assert.equal(claimCount, 2);
    assert.match(String(logError.mock.calls.at(-1)?.arguments), /defect in onError/);
  });
}

test("claims while a response awaits an unreachable caller", async (context) => {
  const handleClaim = createServiceHandler({ verify: () => true });
  const { calls, answerClaim } = await startConsumer(context, (callQueue, ...rest) =>
    handleClaim(
      (method, args) => {
        const reply = callQueue(method, args);
        return method === "respond" ? new Promise(() => {}) : reply;
      },
      ...rest,
    ),
  );
  await answerClaim(0, { from: 0, to: 1 });
  assert.equal(calls.respond.length, 1);
  assert.equal(calls.claim.length, 2);
});

for (const [resultLength, expectedCount] of [
  [1, 1024],
  [1_000_000, 16],
]) {
  test(`exempts ${expectedCount} unanswered responses of ${resultLength} characters from concurrency`, async (context) => {
    const queue = new EventEmitter();
    const reply = once(queue, "answered");
    let claimCount = 0;
    const callQueue = async (/** @type {string} */ method) => {
      await setImmediate();
      if (method === "claim") return { timeMs: 0, restoreId: 0, ranges: [{ from: claimCount++, to: claimCount }] };
      return method === "respond" ? reply : [JSON.stringify(REQUEST)];
    };
    const handleClaim = createServiceHandler({ verify: () => "a".repeat(resultLength) });
    const consumer = new QueueConsumer(callQueue, handleClaim, { concurrency: 1 });
    context.after(() => consumer.abort());
    await consumer.start();
    for (let index = 0; index < 4 * expectedCount + 20; index++) await setImmediate();
    assert.equal(claimCount, expectedCount + 1);

    let isClosed = false;
    const closing = consumer.close().then(() => (isClosed = true));
    await setImmediate();
    assert.equal(isClosed, false);
    queue.emit("answered");
    await closing;
  });
}
