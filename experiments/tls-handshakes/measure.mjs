// The latency of pings on one connection while many others connect. See journal/decisions/gateway/gateway-tls.md.
// Usage: NODE_EXTRA_CA_CERTS=ca.pem node measure.mjs WORKER_URL TOKEN_FILE CONNECTION_COUNT
import { fork } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createSecureContext } from "node:tls";
import WebSocket from "ws";

const [workerUrl, tokenFile, connectionCount] = process.argv.slice(2);
const headers = { authorization: `Bearer ${readFileSync(tokenFile, "utf8").trim()}` };
const secureContext = createSecureContext();

/** @returns {Promise<WebSocket>} */
async function openSocket() {
  const socket = new WebSocket(`${workerUrl}/v1/ws`, { headers, secureContext });
  await once(socket, "open");
  return socket;
}

if (process.send) {
  const startMs = performance.now();
  const outcomes = await Promise.allSettled(Array.from({ length: Number(connectionCount) }, openSocket));
  const openCount = outcomes.filter(({ status }) => status === "fulfilled").length;
  process.send(`${openCount} connected in ${Math.round(performance.now() - startMs)} ms`);
} else {
  const probe = await openSocket();
  /** @type {number[]} */
  const latencies = [];
  const sendPing = () => probe.send(JSON.stringify({ id: String(performance.now()), op: "ping" }));
  sendPing();
  await once(probe, "message");
  probe.on("message", (data) => latencies.push(performance.now() - Number(JSON.parse(String(data)).id)));
  setInterval(sendPing, 10);
  const clients = fork(process.argv[1], process.argv.slice(2));
  const [summary] = await once(clients, "message");
  latencies.sort((a, b) => a - b);
  const [p50, p99] = [0.5, 0.99].map((rank) => latencies[Math.floor(rank * latencies.length)].toFixed(1));
  console.log(`${summary}; ping p50 ${p50} ms, p99 ${p99} ms`);
  clients.kill();
  process.exit(0);
}
