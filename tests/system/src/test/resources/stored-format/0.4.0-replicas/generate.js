// Wrote fixtures.zip with release 0.4.0: `LEASEHOLD=PATH_OF_ITS_LAUNCHER node generate.js PORT`. Never replace the archive.
// It has three store nodes with three shards, killed under load at different times, so that their snapshots and logs differ.
// The object IDs have the form of partition keys. deposits.json lists each call, with its result if it was acknowledged.
/* global AbortSignal, fetch, process */
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const output = mkdtempSync(join(tmpdir(), "stored-format-"));
const relays = Array.from({ length: 12 }, (_, index) => `relay/{group}${index}`);
/** @type {{object: string, callId: string, result?: number}[]} */
const deposits = [];
let isRunning = true;
let url = "";

/** @param {...string} args */
function runCommand(...args) {
  return execFileSync(String(process.env.LEASEHOLD), [...args, "--data-dir", output], { encoding: "utf8" });
}

/** @param {string} object @param {string} method @param {string} callId */
async function callObject(object, method, callId, args = {}) {
  const authorization = `Bearer ${readFileSync(join(output, "admin.token"), "utf8").trim()}`;
  const response = await fetch(`${url}/v1/objects/${encodeURI(object)}/calls/${method}`, {
    method: "POST",
    body: JSON.stringify(args),
    headers: { authorization, "Idempotency-Key": callId },
    signal: AbortSignal.timeout(5000),
  });
  const body = await response.text();
  assert(response.ok, body);
  return JSON.parse(body).result;
}

/** @param {string} object */
async function sendDeposits(object) {
  while (isRunning) {
    /** @type {(typeof deposits)[number]} */
    const deposit = { object, callId: `deposit-${deposits.length}` };
    deposits.push(deposit);
    deposit.result = await callObject(object, "deposit", deposit.callId).catch(() => undefined);
    await sleep(100);
  }
}

try {
  process.env.LEASEHOLD_CHECKPOINT_LOG_BYTES = "400000";
  const options = ["--workers=1", "--stores=3", "--shards=3", `--port=${process.argv[2]}`];
  url = String(/http:\/\/[\d.:]+/.exec(runCommand("cluster", "up", "--world", import.meta.dirname, ...options))?.[0]);
  for (const relay of relays) await callObject(relay, "start", "start", { peers: relays });
  await sleep(6000);
  /** @type {{name: string, pid: number}[]} */
  const nodes = JSON.parse(runCommand("cluster", "status", "--json")).nodes;
  const killNode = (/** @type {string} */ name) =>
    process.kill(Number(nodes.find((node) => node.name === name)?.pid), "SIGKILL");
  const senders = relays.map(sendDeposits);
  await sleep(1000);
  // store-1 misses committed entries, and store-3 has uncommitted ones of the shards that it leads.
  killNode("store-1");
  await sleep(2000);
  killNode("store-2");
  await sleep(300);
  isRunning = false;
  killNode("store-3");
  killNode("worker-1");
  await Promise.all(senders);

  const groups = [1, 2, 3].map((number) => `store-${number}/groups`);
  for (const directory of groups.map((path) => join(output, path))) {
    for (const group of readdirSync(directory).filter((name) => /^(control|shard-)/.test(name))) {
      rmSync(join(directory, group, "working"), { recursive: true });
    }
  }
  writeFileSync(join(output, "deposits.json"), JSON.stringify(deposits));
  const archive = join(import.meta.dirname, "fixtures.zip");
  execFileSync("jar", ["--create", "--no-manifest", "--file", archive, "cluster.json", "deposits.json", ...groups], {
    cwd: output,
  });
} finally {
  runCommand("cluster", "down");
  rmSync(output, { recursive: true });
}
