// Open-loop clients that resend each unanswered call every second. See journal/decisions/gateway/gateway-admission.md.
// Usage: node resend.mjs WORKER_URL TOKEN_FILE LOOP_COUNT LOAD_FACTOR:SECONDS...
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";

/** @typedef {{ id: number, text: string, startMs: number, onReply?: () => void }} Call */

const OBJECT_COUNT = 500;
const [workerUrl, tokenFile, loopCount, ...phases] = process.argv.slice(2);
const headers = { authorization: `Bearer ${readFileSync(tokenFile, "utf8").trim()}` };
/** @type {Map<number, Call>} */
const calls = new Map();
let lastId = 0;
/** @type {number[]} */
let latencies = [];
/** @type {Record<string, number>} */
let errorCounts = {};

const sockets = Array.from({ length: 8 }, () => new WebSocket(`${workerUrl}/v1/ws`, { headers }));
await Promise.all(sockets.map((socket) => once(socket, "open")));
for (const socket of sockets) {
  socket.on("message", (data) => {
    const { id, error } = JSON.parse(String(data));
    const call = calls.get(id);
    if (!call) return;
    calls.delete(id);
    if (error) errorCounts[error.code] = (errorCounts[error.code] ?? 0) + 1;
    else latencies.push(performance.now() - call.startMs);
    call.onReply?.();
  });
}

/** @param {() => void} [onReply] */
function createCall(onReply) {
  const id = ++lastId;
  const time = Date.now().toString(16).padStart(12, "0");
  const callId = `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
  const object = `forge/${Math.floor(OBJECT_COUNT * Math.random() ** 2)}`;
  const text = JSON.stringify({ id, op: "call", object, method: "work", args: { count: Number(loopCount) }, callId });
  const call = { id, text, startMs: performance.now(), onReply };
  calls.set(id, call);
  return call;
}

/** @param {Call[]} batch */
function sendUntilAnswered(batch) {
  const unanswered = batch.filter(({ id }) => calls.has(id));
  for (const { id, text } of unanswered) sockets[id % sockets.length].send(text);
  if (unanswered.length > 0) setTimeout(sendUntilAnswered, 1000, unanswered);
}

/** @param {number} seconds */
async function measureCapacity(seconds) {
  latencies = [];
  const endMs = performance.now() + 1000 * seconds;
  const runClient = async () => {
    while (performance.now() < endMs) await new Promise((resolve) => sendUntilAnswered([createCall(resolve)]));
  };
  await Promise.all(Array.from({ length: 128 }, runClient));
  return Math.round(latencies.length / (seconds + (performance.now() - endMs) / 1000));
}

async function measureAdminRequest() {
  const startMs = performance.now();
  const response = await fetch(`${workerUrl}/v1/objects/forge/400`, { headers });
  await response.text();
  return `${response.status} in ${Math.round(performance.now() - startMs)} ms`;
}

await measureCapacity(8);
const capacity = await measureCapacity(4);
console.log(`capacity ${capacity}/s, errors ${JSON.stringify(errorCounts)}`);
for (const [factor, seconds] of phases.map((phase) => phase.split(":").map(Number))) {
  const successCounts = [];
  const p99Latencies = [];
  const inspection = sleep(500 * seconds).then(measureAdminRequest);
  errorCounts = {};
  for (let second = 0; second < seconds; second++) {
    latencies = [];
    const startMs = performance.now();
    for (let sentCount = 0; performance.now() < startMs + 1000; await sleep(2)) {
      const dueCount = Math.floor((factor * capacity * (performance.now() - startMs)) / 1000);
      sendUntilAnswered(Array.from({ length: dueCount - sentCount }, () => createCall()));
      sentCount = dueCount;
    }
    successCounts.push(Math.round((1000 * latencies.length) / (performance.now() - startMs)));
    p99Latencies.push(Math.round(latencies.sort((a, b) => a - b)[Math.floor(0.99 * latencies.length)]));
  }
  console.log(`${factor}x: ${JSON.stringify(errorCounts)}\n  successes/s ${successCounts}\n  p99 ms ${p99Latencies}`);
  inspection.then((outcome) => console.log(`  inspection at ${factor}x: ${outcome}`));
}
await sleep(0);
process.exit(0);
