// Starts store nodes and workers as separate processes, optionally behind TCP proxies, and sends HTTP requests to them.
import { spawn } from "node:child_process";
import { randomBytes } from "node:crypto";
import fs from "node:fs";
import http from "node:http";
import https from "node:https";
import net from "node:net";
import os from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

export { sleep };
export const LAUNCHER = path.resolve(process.env.LEASEHOLD ?? "bin/leasehold");
const FIRST_PORT = Number(process.env.PORT ?? 7400);
const JAVA_OPTIONS = process.env.LEASEHOLD_JAVA_OPTIONS ?? "-Xmx512m -XX:ActiveProcessorCount=4 -XX:TieredStopAtLevel=1";

export function createUuidV7(timeMs = Date.now()) {
  const hex = timeMs.toString(16).padStart(12, "0") + "7" + randomBytes(2).toString("hex").slice(1) + "a" + randomBytes(8).toString("hex").slice(1);
  return hex.replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

/** Returns the first truthy result of `readValue`, or throws after `timeoutMs`. */
export async function waitUntil(description, timeoutMs, readValue) {
  for (const deadlineMs = Date.now() + timeoutMs; Date.now() < deadlineMs; await sleep(200)) {
    const value = await readValue();
    if (value) return value;
  }
  throw new Error(`Timed out after ${timeoutMs} ms waiting until ${description}`);
}

/** Returns the files under `worldDirectory` by relative path. */
export function readWorldFiles(worldDirectory) {
  const names = fs.readdirSync(worldDirectory, { recursive: true }).filter((name) => name.endsWith(".js"));
  return Object.fromEntries(names.map((name) => [name, fs.readFileSync(path.join(worldDirectory, name), "utf8")]));
}

/** A TCP proxy from one node to one store node. A blocked direction buffers its bytes, as TCP does. */
class Proxy {
  connections = new Set();
  isBlocked = { upstream: false, downstream: false };
  delayMs = 0;

  constructor(source, target, port) {
    Object.assign(this, { source, target, port });
    this.server = net.createServer({ noDelay: true }, (client) => this.acceptConnection(client)).listen(port, "127.0.0.1");
  }

  acceptConnection(client) {
    const server = net.connect({ port: this.target.port, host: "127.0.0.1", noDelay: true });
    const connection = { flushers: [], close: () => (client.destroy(), server.destroy(), this.connections.delete(connection)) };
    this.connections.add(connection);
    for (const [input, output, direction] of [[client, server, "upstream"], [server, client, "downstream"]]) {
      const queue = [];
      let timer = null;
      const flushQueue = () => {
        while (queue.length > 0 && !this.isBlocked[direction] && !connection.isBlocked) {
          const waitMs = queue[0].dueMs - Date.now();
          if (waitMs > 0) return void (timer ??= setTimeout(() => ((timer = null), flushQueue()), waitMs));
          const { chunk } = queue.shift();
          if (chunk) output.write(chunk);
          else output.end(connection.close);
        }
      };
      const enqueueChunk = (chunk) => (queue.push({ chunk, dueMs: Date.now() + this.delayMs }), flushQueue());
      input.on("data", enqueueChunk).on("close", () => enqueueChunk(null)).on("error", () => {});
      connection.flushers.push(flushQueue);
    }
  }

  setBlocked(upstream, downstream) {
    this.isBlocked = { upstream, downstream };
    for (const connection of this.connections) connection.flushers.forEach((flushQueue) => flushQueue());
  }

  resetConnections() {
    for (const connection of [...this.connections]) connection.close();
  }
}

export class Cluster {
  directory = fs.mkdtempSync(path.join(os.tmpdir(), "leasehold-history-"));
  launcher = LAUNCHER;
  proxies = [];
  unexpectedExits = [];

  constructor({ storeCount = 1, workerCount = 2, gatewayCount = 0, shardCount = 1, executorCount = 1, hasProxies = false, hasTls = false, javaOptions = "" } = {}) {
    Object.assign(this, { shardCount, executorCount, hasTls, javaOptions });
    this.agent = new (hasTls ? https : http).Agent({ keepAlive: true });
    let port = FIRST_PORT;
    this.workers = Array.from({ length: workerCount }, (_, index) => ({ role: "worker", name: `worker-${index + 1}`, port, httpPort: port++ }));
    this.stores = Array.from({ length: storeCount }, (_, index) => ({ role: "store", name: `store-${index + 1}`, port: port++, httpPort: port++, dataDirectory: `${this.directory}/store-${index + 1}` }));
    this.gateways = Array.from({ length: gatewayCount }, (_, index) => ({ role: "gateway", name: `gateway-${index + 1}`, port, httpPort: port++ }));
    /** The nodes to which clients connect. */
    this.endpoints = gatewayCount > 0 ? this.gateways : this.workers;
    this.nodes = [...this.stores, ...this.workers, ...this.gateways];
    for (const source of hasProxies ? this.nodes : []) {
      for (const target of this.stores) if (source !== target) this.proxies.push(new Proxy(source, target, port++));
    }
    fs.mkdirSync(`${this.directory}/credentials`);
    fs.writeFileSync(`${this.directory}/credentials/cluster.secret`, randomBytes(32).toString("hex"), { mode: 0o600 });
    process.on("exit", () => this.nodes.forEach((node) => node.process?.kill("SIGKILL")));
    for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(2));
    process.on("uncaughtException", (error) => (console.error(error), process.exit(2)));
  }

  async startNodes() {
    this.nodes.forEach((node) => this.startNode(node, true));
    await this.waitUntilReady(this.nodes);
    await waitUntil("the admin token exists", 60_000, () => fs.existsSync(`${this.directory}/admin.token`));
    this.token = fs.readFileSync(`${this.directory}/admin.token`, "utf8").trim();
  }

  async waitUntilReady(nodes = this.workers, timeoutMs = 180_000) {
    for (const node of nodes) await waitUntil(`${node.name} is ready`, timeoutMs, async () => (await this.sendRequest(node, "GET", "/readyz")).status === 200);
  }

  startNode(node, isBootstrap = false) {
    const args = [node.role, `--name=${node.name}`, `--port=${node.port}`, `--credentials-dir=${this.directory}/credentials`];
    args.push("--stores=" + this.stores.map((store) => `${store.name}=127.0.0.1:${store.port}`).join(","));
    for (const proxy of this.proxies) if (proxy.source === node) args.push(`--connect-via=127.0.0.1:${proxy.target.port}=127.0.0.1:${proxy.port}`);
    if (node.role === "worker") args.push(`--admin-token-file=${this.directory}/admin.token`, `--executors=${this.executorCount}`);
    else if (node.role === "store") args.push("--cluster-id=history", `--shards=${this.shardCount}`, `--data-dir=${node.dataDirectory}`, `--http-port=${node.httpPort}`, ...(isBootstrap ? ["--bootstrap"] : []));
    const logFile = fs.openSync(`${this.directory}/${node.name}.log`, "a");
    const child = spawn(this.launcher, args, { stdio: ["ignore", logFile, logFile], env: { ...process.env, ...node.environment, LEASEHOLD_JAVA_OPTIONS: `${JAVA_OPTIONS} -Djava.io.tmpdir=${this.directory} ${this.javaOptions}` } });
    fs.closeSync(logFile);
    Object.assign(node, { process: child, isStopping: false });
    node.exited = new Promise((resolve) => child.on("exit", (status, signal) => {
      if (!node.isStopping) this.unexpectedExits.push(`${node.name} exited with ${status ?? signal}`);
      node.process = null;
      resolve();
    }));
  }

  async stopNode(node, signal = "SIGKILL") {
    node.isStopping = true;
    node.process?.kill(signal);
    await node.exited;
  }

  async pauseNodes(nodes, durationMs) {
    nodes.forEach((node) => node.process?.kill("SIGSTOP"));
    await sleep(durationMs);
    nodes.forEach((node) => node.process?.kill("SIGCONT"));
  }

  async stopNodes({ keepsDirectory = false } = {}) {
    await Promise.all(this.nodes.map((node) => this.stopNode(node)));
    if (!keepsDirectory) fs.rmSync(this.directory, { recursive: true, force: true });
  }

  /** Resolves to `{status, body}`. The status is 0 after a connection error or `timeoutMs`. */
  sendRequest(node, method, requestPath, body, headers = {}, timeoutMs = 30_000) {
    return new Promise((resolve) => {
      const resolveError = (error) => resolve({ status: 0, body: { code: error.code ?? "connection_error" } });
      const authorization = this.token ? { Authorization: `Bearer ${this.token}` } : {};
      const options = { protocol: this.agent.protocol, host: "127.0.0.1", port: node.httpPort, method, path: encodeURI(requestPath), agent: this.agent, signal: AbortSignal.timeout(timeoutMs), headers: { ...authorization, ...headers } };
      const request = http.request(options, (response) => {
        const chunks = [];
        response.on("data", (chunk) => chunks.push(chunk)).on("error", resolveError).on("end", () => {
          const text = Buffer.concat(chunks).toString();
          resolve({ status: response.statusCode, body: /json/.test(response.headers["content-type"] ?? "") ? JSON.parse(text) : text });
        });
      });
      request.on("error", resolveError).end(body === undefined ? undefined : Buffer.from(JSON.stringify(body)));
    });
  }

  callMethod(objectId, method, args = {}, { worker = this.findRunningWorker(), callId, timeoutMs = 10_000 } = {}) {
    const headers = { "Leasehold-Timeout-Ms": timeoutMs, ...(callId ? { "Idempotency-Key": callId } : {}) };
    return this.sendRequest(worker, "POST", `/v1/objects/${objectId}/calls/${method}`, args, headers, timeoutMs + 5000);
  }

  /** Retries with one call ID until the call succeeds, and returns its result. */
  async callUntilSuccess(objectId, method, args = {}, options = {}) {
    const callId = createUuidV7();
    const body = await waitUntil(`${objectId}.${method} succeeds`, 120_000, async () => {
      const response = await this.callMethod(objectId, method, args, { callId, ...options });
      if (![0, 200, 429, 503, 504].includes(response.status)) throw new Error(`${objectId}.${method}: ${JSON.stringify(response.body)}`);
      return response.status === 200 && response.body;
    });
    return body.result;
  }

  listUrls() {
    return this.endpoints.map((node) => `${this.agent.protocol}//127.0.0.1:${node.port}`);
  }

  findRunningWorker() {
    return this.endpoints.find((node) => node.process) ?? this.endpoints[0];
  }

  /** Sends a GET without `body` and a POST with one. Throws unless the status is 200. */
  async sendAdminRequest(route, body, worker = this.findRunningWorker()) {
    const response = await this.sendRequest(worker, body === undefined ? "GET" : "POST", `/v1/admin/${route}`, body, {}, 120_000);
    if (response.status !== 200) throw new Error(`${route}: ${response.status} ${JSON.stringify(response.body)}`);
    return response.body;
  }

  listLogErrors() {
    return this.nodes.flatMap((node) => fs.readFileSync(`${this.directory}/${node.name}.log`, "utf8").split("\n").filter((line) => /"level":\s*"ERROR"|Exception/i.test(line)).map((line) => `${node.name}: ${line}`));
  }
}
