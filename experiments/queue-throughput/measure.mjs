// Usage: node measure.mjs URL TOKEN_FILE [read]. The cluster runs ./world. With "read", it only checks the stored feed.
import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { LeaseholdClient } from "../../clients/typescript/src/index.js";

const [url, tokenFile, mode] = process.argv.slice(2);
const ENTRY_COUNT = 100_000;
const client = new LeaseholdClient({ urls: [url], token: readFileSync(tokenFile, "utf8").trim() });

/** @type {(label: string, count: number, action: () => Promise<unknown>) => Promise<void>} */
async function measureRate(label, count, action) {
  const startMs = performance.now();
  await action();
  console.log(`${label}: ${Math.round((1000 * count) / (performance.now() - startMs))}/s`);
}

/** @type {(taskCount: number, repeatCount: number, action: (taskIndex: number) => Promise<unknown>) => Promise<unknown>} */
const runTasks = (taskCount, repeatCount, action) =>
  Promise.all(
    Array.from({ length: taskCount }, async (_, taskIndex) => {
      for (let index = 0; index < repeatCount; index++) await action(taskIndex);
    }),
  );

/** @param {string} group */
function consumeAll(group) {
  const counts = new Map();
  return new Promise((resolve, onError) =>
    client.consumeFeed("news", { group, onError }, (entries) => {
      for (const { object, data, offset } of entries) {
        assert.equal(data[0], counts.get(object) ?? 0);
        counts.set(object, data[0] + 1);
        if (offset === ENTRY_COUNT - 1) resolve(undefined);
      }
    }),
  );
}

/** @param {number} index */
const askService = async (index) => assert.equal((await client.call(`source/${index}`, "ask", index)).result, index);

if (mode !== "read") {
  await measureRate("published and consumed", ENTRY_COUNT, () =>
    Promise.all([consumeAll("live"), runTasks(10, 200, (index) => client.call(`source/${index}`, "post", 50))]),
  );
  await client.serveRequests("echo", { reply: (value) => value });
  await measureRate("service calls, 64 at a time", 64 * 40, () => runTasks(64, 40, askService));
  await measureRate("service calls, one at a time", 100, () => runTasks(1, 100, askService));
}
await measureRate("read from segments", ENTRY_COUNT, () => consumeAll(`late-${mode}`));
client.close();
