// Wrote RELEASE/fixtures.zip with each release: `LEASEHOLD=PATH_OF_ITS_LAUNCHER node generate.js RELEASE`.
// It documents the archives' content. Never replace an archive; add a directory for a later release.
// A release's world and suspended calls are those of its directory and of all earlier ones.
/* global Buffer, fetch, process */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { cpSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

// The phases' names differ between releases, so that one cluster can import all exports.
const releases = [
  { name: "0.1.0", shardCount: 6, checkpointPhase: "checkpoint", logPhase: "tail" },
  { name: "0.2.0", shardCount: 3, checkpointPhase: "snapshot", logPhase: "log" },
  { name: "0.3.0", shardCount: 2, checkpointPhase: "base", logPhase: "delta" },
  { name: "0.4.0", shardCount: 4, checkpointPhase: "saved", logPhase: "pending" },
];
const formatVersion = releases.findIndex(({ name }) => name === process.argv[2]) + 1;
assert(formatVersion > 0, "usage: node generate.js RELEASE");
const { name: releaseName, shardCount, checkpointPhase, logPhase } = releases[formatVersion - 1];
const sources = releases.slice(0, formatVersion).map(({ name }) => join(import.meta.dirname, name));
const output = mkdtempSync(join(tmpdir(), "stored-format-"));
const world = join(output, "world");
const gates = Array.from({ length: 24 }, (_, index) => `gate/${index}`);
const groups = join(output, "store-1/groups");
let url = "";

/** @param {...string} args */
function runCommand(...args) {
  return execFileSync(String(process.env.LEASEHOLD), [...args, "--data-dir", output], { encoding: "utf8" });
}

/** @param {string} path @param {string | Buffer} [body] @param {Record<string, string>} [headers] */
function sendRequest(path, body, headers) {
  const authorization = `Bearer ${readFileSync(join(output, "admin.token"), "utf8").trim()}`;
  return fetch(url + path, {
    method: body ? "POST" : "GET",
    body,
    headers: { authorization, connection: "close", ...headers },
  });
}

/** The call ID is the method's name. @param {string} object @param {string} method */
async function callObject(object, method, args = {}, expectedStatuses = [200]) {
  const response = await sendRequest(`/v1/objects/${object}/calls/${method}`, JSON.stringify(args), {
    "Idempotency-Key": method,
    "Leasehold-Timeout-Ms": expectedStatuses.includes(200) ? "10000" : "2000",
  });
  const body = await response.text();
  assert(expectedStatuses.includes(response.status), `${object}.${method}: ${body}`);
  return JSON.parse(body).result;
}

/** @param {string} service @param {object} result */
async function answerRequest(service, result) {
  const queue = `leasehold-service/${service}`;
  const [range] = (await callObject(queue, "claim", { group: "default", limit: 1 })).ranges;
  const { id, object } = JSON.parse((await callObject(queue, "read", range))[0]);
  await callObject(queue, "respond", { group: "default", from: range.from, id, object, result });
}

/** Sends the request with which an import reserves IDs. @param {string[]} ids @param {boolean} isReserved */
async function reserveIds(ids, isReserved) {
  const body = Buffer.from([ids.length, ...ids.flatMap((id) => [id.length, ...Buffer.from(id)]), Number(isReserved)]);
  assert((await sendRequest(`/v1/admin/data/${formatVersion}/reserve-ids`, body)).ok);
}

/** @param {string} phase */
function publishEntries(phase) {
  return callObject(`customer/${phase}`, "publish", { topic: phase });
}

/** @param {string} phase */
async function writeSettledState(phase) {
  const prefix = `account/${phase}`;
  await callObject(`${prefix}-holder`, "provision", { items: [`${prefix}-sword`, `${prefix}-shield`] });
  await callObject(`${prefix}-counter`, "increment");
  await callObject(`${prefix}-destroyed`, "destroy");
  await callObject(`${prefix}-letters`, "sendToSelf", { method: "incrementIfPositive" });
  await callObject(`${prefix}-letters`, "setTimer", { method: "incrementIfPositive", delayMs: 0 });
  await callObject(`${prefix}-timer`, "repeatTimer");
  await callObject(`clock/${phase}`, "start");
  if (formatVersion >= 2 && !(formatVersion >= 4 && phase === logPhase)) await publishEntries(phase);
}

/** @param {string} phase */
async function writeOpenWork(phase) {
  const prefix = `account/${phase}`;
  await reserveIds([...gates, `gate/${phase}`, `${prefix}-created`], true);
  await callObject(`${prefix}-sender`, "broadcast", { gates, phase });
  /** @type {{object: string, method: string, args: object, statuses?: number[], onlyRelease?: string}[]} */
  const calls = sources.flatMap((source) =>
    JSON.parse(readFileSync(join(source, "suspended-calls.json"), "utf8").replaceAll("PHASE", phase)),
  );
  calls.push({ object: `${prefix}-counter`, method: "readGate", args: {}, statuses: [503, 504] });
  const supportedCalls = calls.filter(({ onlyRelease = releaseName }) => onlyRelease === releaseName);
  await Promise.all(
    supportedCalls.map((call) => callObject(call.object, call.method, call.args, call.statuses ?? [504])),
  );
  if (formatVersion >= 2) await answerRequest(phase, { gems: 3 });
  if (phase === checkpointPhase) runCommand("deploy", world);
  // The gate's response then waits for its receiver.
  runCommand("quarantine", "add", `${prefix}-quarantined`);
  await reserveIds([`gate/${phase}`], false);
  await callObject(`gate/${phase}`, "echo");
}

function startCluster(/** @type {string[]} */ ...options) {
  url = String(/http:\/\/[\d.:]+/.exec(runCommand("cluster", "up", ...options))?.[0]);
}

function listSnapshots() {
  return readdirSync(groups, { recursive: true }).filter((path) => /snapshot_\d+$/.test(String(path)));
}

try {
  for (const source of sources) cpSync(source, world, { recursive: true });
  process.env.LEASEHOLD_CHECKPOINT_LOG_BYTES = "1";
  startCluster("--world", world, "--workers=1", "--stores=1", `--shards=${shardCount}`, "--port=0");
  await writeSettledState(checkpointPhase);
  runCommand("export", join(output, "export.jsonl"));
  await writeOpenWork(checkpointPhase);
  await sleep(2000);
  runCommand("cluster", "down");

  const snapshots = listSnapshots();
  delete process.env.LEASEHOLD_CHECKPOINT_LOG_BYTES;
  startCluster();
  await writeSettledState(logPhase);
  await writeOpenWork(logPhase);
  if (formatVersion >= 4) {
    // A shard with this much log writes a snapshot from 12 s after its start.
    runCommand("cluster", "down");
    startCluster();
    await publishEntries(logPhase);
  }
  runCommand("backup", join(output, "backup"));
  console.log(snapshots, runCommand("handlers", "list"), await (await sendRequest("/v1/admin/idle")).text());
  runCommand("cluster", "down");
  assert.deepEqual(listSnapshots(), snapshots, "the second phase must be only in the Raft logs");

  // A node rebuilds these from its snapshots.
  for (const group of readdirSync(groups).filter((name) => /^(control|shard-)/.test(name))) {
    rmSync(join(groups, group, "working"), { recursive: true });
  }
  writeFileSync(join(output, "gates.jsonl"), gates.map((id) => `{"id":"${id}","state":{"received":[]}}\n`).join(""));
  const paths = ["cluster.json", "store-1/groups", "backup", "export.jsonl", "export.jsonl.runtime", "gates.jsonl"];
  const archive = join(import.meta.dirname, releaseName, "fixtures.zip");
  execFileSync("jar", ["--create", "--no-manifest", "--file", archive, ...paths], { cwd: output });
} finally {
  runCommand("cluster", "down");
  rmSync(output, { recursive: true });
}
