// Prints the longest call to an object during each of its moves. Usage: node measure.mjs LAUNCHER [PORT]
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { setTimeout as sleep } from "node:timers/promises";

const [launcher, port = "7400"] = process.argv.slice(2);
const MOVE_COUNT = 7;
const CASES = [
  { name: "small", listingCount: 10, sleepCount: 0 },
  { name: "2,000 sleeping handlers", listingCount: 10, sleepCount: 2_000 },
  { name: "100,000 listings", listingCount: 100_000, sleepCount: 1 },
];
const directory = fs.mkdtempSync(path.join(os.tmpdir(), "handoff-pause-"));
const runCluster = (...options) => execFileSync(launcher, ["cluster", ...options, "--data-dir", directory], { encoding: "utf8" });
const getMedian = (values) => values.toSorted((first, second) => first - second)[values.length >> 1].toFixed(1);

try {
  const url = runCluster("up", "--port", port, "--world", path.join(import.meta.dirname, "world")).match(/http:\/\/[\w.:]+/)[0];
  const headers = { Authorization: `Bearer ${fs.readFileSync(path.join(directory, "admin.token"), "utf8").trim()}`, "Content-Type": "application/json" };
  async function postJson(route, body) {
    const response = await fetch(url + route, { method: "POST", headers, body: JSON.stringify(body) });
    if (!response.ok) throw new Error(`${route}: ${await response.text()}`);
    return response.json();
  }
  for (const [index, { name, listingCount, sleepCount }] of CASES.entries()) {
    const object = `box/${index}`;
    const callMethod = async (method, args = {}) => (await postJson(`/v1/objects/${object}/calls/${method}`, args)).result;
    for (let count = 0; count < listingCount; count += 1000) await callMethod("addListings", { count: Math.min(1000, listingCount) });
    await callMethod("beginSleeps", { count: sleepCount });
    await postJson("/v1/admin/objects/move", { id: object, worker: "worker-3" });
    let isWriting = true;
    let latencies = [];
    const writer = (async () => {
      for (let expected = 1; isWriting; expected++) {
        const startMillis = performance.now();
        const count = await callMethod("increment");
        if (count !== expected) throw new Error(`increment returned ${count}, expected ${expected}`);
        latencies.push(performance.now() - startMillis);
      }
    })();
    await sleep(1000);
    const usualMillis = getMedian(latencies);
    const longest = [];
    for (let move = 0; move < MOVE_COUNT; move++) {
      latencies = [];
      await postJson("/v1/admin/objects/move", { id: object, worker: `worker-${2 + (move % 2)}` });
      for (const count = latencies.length; latencies.length < count + 20; ) await sleep(10);
      longest.push(Math.max(...latencies));
    }
    isWriting = false;
    await writer;
    console.log(`${name}: usual ${usualMillis} ms; in a move: median ${getMedian(longest)}, worst ${Math.max(...longest).toFixed(1)}`);
  }
} finally {
  runCluster("down");
  fs.rmSync(directory, { recursive: true });
}
