// Open-loop overload of one local worker. See journal/decisions/execution/overload.md.
// Usage: node --experimental-websocket measure.mjs WORKER_URL TOKEN_FILE [BURST_SECONDS | stall]...
import { readFileSync } from "node:fs";
import { connect } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";

const OBJECT_COUNT = 200;
const STEADY_LOAD = 0.75;
const [workerUrl, tokenFile, ...scenarios] = process.argv.slice(2);
const { host, hostname, port } = new URL(workerUrl);
const token = readFileSync(tokenFile, "utf8").trim();
const callbacks = new Map();
let lastId = 0;
let successCount = 0;
let eventCount = 0;

const socket = new WebSocket(`ws://${host}/v1/ws`);
socket.onmessage = ({ data }) => {
  const message = JSON.parse(data);
  if (message.eventId) eventCount++;
  callbacks.get(message.id)?.(message);
  callbacks.delete(message.id);
};

function sendRequest(request) {
  socket.send(JSON.stringify({ id: ++lastId, ...request }));
  return new Promise((resolve) => callbacks.set(lastId, resolve));
}

const callMethod = (key, method) => sendRequest({ op: "call", object: `forge/${key}`, method });

async function callWork() {
  const { error } = await callMethod(Math.floor(OBJECT_COUNT * Math.random() ** 2), "work");
  if (!error) successCount++;
  return error?.code ?? "ok";
}

async function measureCapacity(seconds) {
  const initialCount = successCount;
  const endTime = performance.now() + 1000 * seconds;
  const runClient = async () => {
    while (performance.now() < endTime) await callWork();
  };
  await Promise.all(Array.from({ length: 16 }, runClient));
  return (successCount - initialCount) / seconds;
}

/** Sends at a fixed rate. Returns a function that waits for the replies and prints the phase. */
async function runPhase(name, rate, seconds) {
  const startTime = performance.now();
  const initialCount = successCount;
  const maxLatencies = new Array(seconds).fill(0);
  const outcomes = {};
  const replies = [];
  for (let index = 0; index < rate * seconds; index++) {
    const dueTime = startTime + (1000 * index) / rate;
    const second = Math.floor(index / rate);
    if (dueTime > performance.now()) await sleep(dueTime - performance.now());
    const recordOutcome = (outcome) => {
      outcomes[outcome] = (outcomes[outcome] ?? 0) + 1;
      maxLatencies[second] = Math.max(maxLatencies[second], Math.round(performance.now() - dueTime));
    };
    replies.push(callWork().then(recordOutcome));
  }
  const throughput = Math.round((successCount - initialCount) / seconds);
  return async () => {
    await Promise.all(replies);
    console.log(`${name}: ${throughput} ok/s, ${JSON.stringify(outcomes)}, max ms by second: ${maxLatencies.join(" ")}`);
  };
}

/** Opens a connection that sends `requests` and never reads. */
async function openStalledClient(requests) {
  const connection = connect(port, hostname).on("error", () => {});
  connection.write(
    `GET /v1/ws HTTP/1.1\r\nHost: ${host}\r\nConnection: Upgrade\r\nUpgrade: websocket\r\nSec-WebSocket-Version: 13\r\n` +
      `Sec-WebSocket-Key: ${btoa("0123456789abcdef")}\r\nAuthorization: Bearer ${token}\r\n\r\n`,
  );
  for (const [id, request] of requests.entries()) {
    await sleep(20);
    const payload = Buffer.from(JSON.stringify({ id, ...request }));
    connection.write(Buffer.concat([Buffer.from([0x81, 0x80 | payload.length, 0, 0, 0, 0]), payload]));
  }
}

async function runStalledClients(rate) {
  const subscription = { op: "subscribe", object: "forge/0" };
  await sendRequest(subscription);
  await Promise.all(Array.from({ length: 20 }, () => openStalledClient([subscription])));
  void openStalledClient(new Array(400).fill({ op: "call", object: "forge/1", method: "getLargeResult" }));
  const phase = runPhase("stalled clients", rate, 8);
  for (let index = 0; index < 200; index++) await Promise.all([callMethod(0, "emitNoise"), sleep(35)]);
  const printPhase = await phase;
  console.log(`The reading subscriber got ${eventCount} of 200 events`);
  return printPhase;
}

await new Promise((resolve) => (socket.onopen = resolve));
await sendRequest({ op: "authenticate", token });
await measureCapacity(4);
const capacity = await measureCapacity(3);
console.log(`capacity: ${Math.round(capacity)} ok/s`);
const printers = [await runPhase("steady", STEADY_LOAD * capacity, 3)];
for (const scenario of scenarios) {
  if (scenario === "stall") {
    printers.push(await runStalledClients(capacity / 2));
  } else {
    printers.push(await runPhase("burst", 3 * capacity, Number(scenario)));
    printers.push(await runPhase("after burst", STEADY_LOAD * capacity, 14));
  }
}
for (const printPhase of printers) await printPhase();
const counts = await Promise.all(Array.from({ length: OBJECT_COUNT }, (_, key) => callMethod(key, "getCallCount")));
console.log(`acknowledged ${successCount}, executed ${counts.reduce((sum, { result = 0 }) => sum + result, 0)}`);
process.exit(0);
