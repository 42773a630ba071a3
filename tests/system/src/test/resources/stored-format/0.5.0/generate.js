// Wrote fixtures.zip with release 0.5.0: `LEASEHOLD=PATH_OF_ITS_LAUNCHER node generate.js PORT`. Never replace the archive.
// The phase "saved" is in the checkpoints, and "logged" only in the Raft logs. Each changes the shards, which end as 1, 2 and 3.
// The export and the cut in cut.json precede all open work. The backup and the archive's last cut have all of it.
/* global Buffer, fetch, process */
import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";

const ORC_COUNT = 40;
const DELAY_MS = 180_000;
const launcher = String(process.env.LEASEHOLD);
const output = mkdtempSync(join(tmpdir(), "stored-format-"));
const groups = join(output, "store-1/groups");
const archive = join(output, "archive");
const gates = Array.from({ length: 12 }, (_, index) => `gate/${index}`);
let url = "";

/** @param {...string} args */
async function runCommand(...args) {
  return (await promisify(execFile)(launcher, [...args, "--data-dir", output])).stdout;
}

/** @param {string} path @param {string | Buffer} body @param {Record<string, string>} [headers] */
function sendRequest(path, body, headers) {
  const authorization = `Bearer ${readFileSync(join(output, "admin.token"), "utf8").trim()}`;
  return fetch(url + path, { method: "POST", body, headers: { authorization, connection: "close", ...headers } });
}

/** @param {string} object @param {string} method @param {unknown} args */
async function callObject(object, method, args = {}, callId = method, expectedStatus = 200) {
  const response = await sendRequest(`/v1/objects/${encodeURI(object)}/calls/${method}`, JSON.stringify(args), {
    "Idempotency-Key": callId,
    "Leasehold-Timeout-Ms": expectedStatus === 200 ? "20000" : "2000",
  });
  const body = await response.text();
  assert.equal(response.status, expectedStatus, `${object}.${method}: ${body}`);
  return JSON.parse(body).result;
}

/** @param {boolean} paused */
async function setTicksPaused(paused) {
  assert((await sendRequest("/v1/admin/ticks", JSON.stringify({ paused }))).ok);
}

/** Archives one cut, and returns its time. */
async function archiveCut() {
  const follower = spawn(launcher, ["backup", archive, "--follow", "--json", "--data-dir", output]);
  const [line] = await once(createInterface(follower.stdout), "line");
  follower.kill();
  await once(follower, "exit");
  return JSON.parse(line).timeMillis;
}

/** @param {string} phase @param {number} hpOffset */
async function writeSettledState(phase, hpOffset) {
  const prefix = `hero/${phase}`;
  for (let index = 0; index < ORC_COUNT; index++) await callObject(`orc/${index}`, "setHp", hpOffset + index, phase);
  await callObject(`orc/${phase}`, "setHp", 0);
  await callObject(`orc/${phase}`, "destroy");
  await callObject(`${prefix}-holder`, "provision", [`item/{${phase}}sword`, `item/{${phase}}shield`]);
  await callObject(`${prefix}-counter`, "increment");
  await callObject(`${prefix}-payer`, "transact", [`${prefix}-counter`]);
  await callObject(`${prefix}-letter`, "sendToSelf", "incrementIfPositive");
}

/** @param {string} phase */
async function writeOpenWork(phase) {
  const prefix = `hero/${phase}`;
  await callObject(`${prefix}-sender`, "broadcast", { gates, phase });
  await callObject(`${prefix}-timer`, "setTimer", DELAY_MS);
  await callObject(`${prefix}-locked`, "increment");
  await Promise.all([
    callObject(`${prefix}-finder`, "findAndCall", gates[0], "findAndCall", 504),
    callObject(`${prefix}-sleeper`, "undoAndSleep", DELAY_MS, "undoAndSleep", 504),
    callObject(`${prefix}-initiator`, "transact", [`${prefix}-locked`, gates[1]], "transact", 504),
  ]);
  const job = await callObject(`${prefix}-mailer`, "sendMail", phase);
  await setTicksPaused(false);
  while ((await callObject(job, "getProgress")).sentCount < 3) await sleep(50);
  await setTicksPaused(true);
}

async function startCluster(/** @type {string[]} */ ...options) {
  url = String(/http:\/\/[\d.:]+/.exec(await runCommand("cluster", "up", ...options))?.[0]);
}

function listSnapshots() {
  return readdirSync(groups, { recursive: true }).filter((path) => /shard-[12].*\/.*snapshot_\d+$/.test(String(path)));
}

try {
  process.env.LEASEHOLD_CHECKPOINT_LOG_BYTES = "1";
  await startCluster(
    "--world",
    import.meta.dirname,
    "--workers=1",
    "--stores=1",
    "--shards=2",
    `--port=${process.argv[2]}`,
  );
  await writeSettledState("saved", 0);
  writeFileSync(join(output, "cut.json"), JSON.stringify({ timeMillis: await archiveCut() }));
  await runCommand("shard", "add");
  await runCommand("shard", "remove", "0");
  await callObject("orc/0", "setHp", 999, "exploit");
  await runCommand("object", "restore", "orc/0", "--at=latest", "--archive", archive);
  await runCommand("export", join(output, "export.jsonl"));
  // This is the request with which an import reserves IDs.
  const reservation = Buffer.from([gates.length, ...gates.flatMap((id) => [id.length, ...Buffer.from(id)]), 1]);
  assert((await sendRequest("/v1/admin/data/5/reserve-ids", reservation)).ok);
  await writeOpenWork("saved");
  await archiveCut();
  await runCommand("cluster", "down");

  const snapshots = listSnapshots();
  delete process.env.LEASEHOLD_CHECKPOINT_LOG_BYTES;
  await startCluster();
  await writeSettledState("logged", 100);
  await writeOpenWork("logged");
  await runCommand("shard", "add");
  await archiveCut();
  await runCommand("backup", join(output, "backup"));
  console.log(snapshots, await runCommand("handlers", "list"), await runCommand("bulk-send", "list"));
  await runCommand("cluster", "down");
  assert.deepEqual(listSnapshots(), snapshots, "the second phase must be only in the Raft logs");

  // A node rebuilds these from its snapshots.
  for (const group of readdirSync(groups).filter((name) => /^(control|shard-\d)/.test(name))) {
    rmSync(join(groups, group, "working"), { recursive: true });
  }
  writeFileSync(join(output, "gates.jsonl"), gates.map((id) => `{"id":"${id}","state":{"received":[]}}\n`).join(""));
  const paths = [
    "cluster.json",
    "store-1/groups",
    "backup",
    "archive",
    "cut.json",
    "export.jsonl",
    "export.jsonl.runtime",
    "gates.jsonl",
  ];
  const file = join(import.meta.dirname, "fixtures.zip");
  await promisify(execFile)("jar", ["--create", "--no-manifest", "--file", file, ...paths], { cwd: output });
} finally {
  await runCommand("cluster", "down");
  rmSync(output, { recursive: true });
}
