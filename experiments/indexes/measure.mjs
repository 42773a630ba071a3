// Usage: node measure.mjs DATA_DIR STEP...; see README.md.
import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { cpSync, readFileSync, writeFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { WebSocket } from "ws";
import { LeaseholdClient } from "../../clients/typescript/src/index.js";

const [dataDirectory, ...steps] = process.argv.slice(2);
const launcher = process.env.LEASEHOLD ?? fileURLToPath(new URL("../../bin/leasehold", import.meta.url));
const worldDirectory = fileURLToPath(new URL("world", import.meta.url));
const ZONE_COUNT = 1000;

async function runCommand(...args) {
  const options = { maxBuffer: 1 << 30 };
  return (await promisify(execFile)(launcher, [...args, "--data-dir", dataDirectory], options)).stdout;
}

const status = JSON.parse(await runCommand("cluster", "status", "--json"));
const workers = status.nodes.filter((node) => node.role === "worker");
const token = readFileSync(`${dataDirectory}/admin.token`, "utf8").trim();
globalThis.WebSocket ??= WebSocket;
const client = new LeaseholdClient({ urls: workers.map((node) => node.url), token, timeoutMs: 120_000 });
const pickBelow = (count) => Math.floor(Math.random() * count);

function formatLatencies(times) {
  const sorted = times.toSorted((first, second) => first - second);
  const at = (fraction) => sorted[Math.floor(fraction * (sorted.length - 1))].toFixed(2);
  return `p50 ${at(0.5)} ms, p99 ${at(0.99)} ms, max ${at(1)} ms (n = ${sorted.length})`;
}

async function measureTime(action) {
  const start = performance.now();
  await action();
  return performance.now() - start;
}

async function runConcurrently(count, concurrency, action) {
  let next = 0;
  await Promise.all(
    Array.from({ length: concurrency }, async () => {
      while (next < count) await action(next++);
    }),
  );
}

/** Returns the CPU seconds of the workers and of the store nodes. */
function readCpuSeconds() {
  const seconds = { worker: 0, store: 0 };
  for (const node of status.nodes) {
    const fields = readFileSync(`/proc/${node.pid}/stat`, "utf8").split(") ")[1].split(" ");
    seconds[node.role] += (Number(fields[11]) + Number(fields[12])) / 100;
  }
  return seconds;
}

async function readCounter(name) {
  let sum = 0;
  for (const { url } of workers) {
    const text = await (await fetch(`${url}/metrics`, { headers: { Authorization: `Bearer ${token}` } })).text();
    for (const [, value] of text.matchAll(new RegExp(`^${name}(?:\\{.*\\})? (\\S+)`, "gm"))) sum += Number(value);
  }
  return sum;
}

async function awaitJob(jobId) {
  for (;;) {
    const { result } = await client.call(jobId, "getProgress");
    if (result.status !== "running") return result;
    await sleep(50);
  }
}

async function importLines(type, count, createState) {
  const path = `${dataDirectory}/${type}.jsonl`;
  const lines = Array.from({ length: count }, (_, n) => JSON.stringify({ id: `${type}/${n}`, state: createState(n) }));
  writeFileSync(path, lines.join("\n"));
  console.log(`import of ${count} ${type}: ${Math.round(await measureTime(() => runCommand("import", path)))} ms`);
}

async function deployWorld(hasIndex) {
  const directory = `${dataDirectory}/world`;
  cpSync(worldDirectory, directory, { recursive: true });
  const source = readFileSync(`${directory}/scripts/orc.js`, "utf8");
  writeFileSync(`${directory}/scripts/orc.js`, source.replace("HAS_INDEX = true", `HAS_INDEX = ${hasIndex}`));
  await runCommand("deploy", directory);
}

/** Calls active players, and players that must be loaded, 200 times a second each, until `action` ends. */
async function measurePlayers(label, playerCount, action) {
  const times = { active: [], inactive: [] };
  const calls = [];
  const timer = setInterval(() => {
    for (const [kind, count] of Object.entries({ active: 100, inactive: playerCount })) {
      calls.push(measureTime(() => client.call(`player/${pickBelow(count)}`, "act")).then((ms) => times[kind].push(ms)));
    }
  }, 5);
  await action();
  clearInterval(timer);
  await Promise.all(calls);
  console.log(`  ${label}: active players ${formatLatencies(times.active)}; inactive ${formatLatencies(times.inactive)}`);
}

async function awaitIndex() {
  for (;;) {
    const error = await client.find("orc", "byZoneAndHp", { timeoutMs: 600_000 }).then(
      () => null,
      (failure) => failure,
    );
    if (!error) return;
    assert.equal(error.reason, "index_building");
  }
}

async function readAllKeys() {
  const keys = new Map();
  for (let cursor; cursor !== null; ) {
    const page = await client.find("orc", "byZoneAndHp", { limit: 1000, cursor });
    for (const { id, key } of page.objects) {
      assert(!keys.has(id), `${id} is in the index twice`);
      keys.set(id, key);
    }
    cursor = page.cursor;
  }
  return keys;
}

const mailNumbers = [];

const STEPS = {
  async import(orcCount, playerCount) {
    await deployWorld(false);
    await importLines("orc", orcCount, (n) => ({ zone: pickBelow(ZONE_COUNT), hp: pickBelow(1000), name: `Orc ${n}` }));
    await importLines("player", playerCount, () => ({ mail: [], count: 0 }));
  },

  async build(playerCount) {
    await measurePlayers("idle", playerCount, () => sleep(3000));
    await measurePlayers("during the build", playerCount, async () => {
      await deployWorld(true);
      console.log(`build: ${Math.round(await measureTime(awaitIndex))} ms`);
    });
  },

  /** `changesPerSecond` orcs out of `changingCount` change their keys meanwhile. */
  async find(changesPerSecond = 0, changingCount = 0) {
    await awaitIndex();
    const hitOrcs = () => Array.from({ length: changesPerSecond / 100 }, () => client.call(`orc/${pickBelow(changingCount)}`, "hit"));
    const timer = setInterval(hitOrcs, 10);
    await client.call("player/0", "act");
    const activationCount = await readCounter("leasehold_activations_total");
    const ways = {
      "client.find": (options) => client.find("orc", "byZoneAndHp", options),
      "ctx.find in a query": async (options) => (await client.call("player/0", "findOrcs", options)).result,
    };
    for (const [name, find] of Object.entries(ways)) {
      const times = [];
      for (let count = 0; count < 3000; count++) {
        const options = { from: [pickBelow(ZONE_COUNT - 10), pickBelow(1000)], reverse: count % 2 === 1 };
        if (options.reverse) Object.assign(options, { to: [options.from[0] + 10], from: null });
        times.push(await measureTime(async () => assert.equal((await find(options)).objects.length, 100)));
      }
      console.log(`${name}: first 1000 ${formatLatencies(times.slice(0, 1000))}; then ${formatLatencies(times.slice(1000))}`);
    }
    clearInterval(timer);
    console.log(`  activations meanwhile: ${(await readCounter("leasehold_activations_total")) - activationCount}`);
  },

  async send(playerCount) {
    await measurePlayers("idle", playerCount, () => sleep(3000));
    await measurePlayers("during the send", playerCount, async () => {
      const cpu = readCpuSeconds();
      const start = performance.now();
      const { job } = await client.sendToType("player", "receiveMail", { number: Date.now() });
      const { status, sentCount } = await awaitJob(job);
      const { worker, store } = readCpuSeconds();
      console.log(
        `send: ${status}, ${sentCount} in ${Math.round(performance.now() - start)} ms; CPU s: workers ${(worker - cpu.worker).toFixed(1)}, stores ${(store - cpu.store).toFixed(1)}`,
      );
    });
  },

  /** Alternates between two types that differ only in the index. Finds keep the leader's sorted changes in use. */
  async ticks(wolfCount, seconds, repeatCount) {
    for (let round = 0; round < 2 * repeatCount + 2; round++) {
      const type = round % 2 ? "indexedWolf" : "plainWolf";
      await runConcurrently(wolfCount, 500, (n) => client.call(`${type}/${n}`, "setTicking", true));
      await sleep(3000);
      const timer = setInterval(() => client.find("indexedWolf", "byZoneAndHp", { limit: 1 }), 1000);
      const [cpu, tickCount] = [readCpuSeconds(), await readCounter("leasehold_ticks_total")];
      await sleep(1000 * seconds);
      const [{ worker, store }, endCount] = [readCpuSeconds(), await readCounter("leasehold_ticks_total")];
      clearInterval(timer);
      const toMicros = (cpuSeconds) => ((1e6 * cpuSeconds) / (endCount - tickCount)).toFixed(2);
      console.log(
        `${type}${round < 2 ? " (warm-up)" : ""}: ${endCount - tickCount} ticks; us per tick: workers ${toMicros(worker - cpu.worker)}, stores ${toMicros(store - cpu.store)}, total ${toMicros(worker - cpu.worker + store - cpu.store)}`,
      );
      await runConcurrently(wolfCount, 500, (n) => client.call(`${type}/${n}`, "setTicking", false));
    }
  },

  /** Builds the index, changes keys and sends mail while nodes are killed and a shard is added. Then checks an export. */
  async faults(orcCount, playerCount) {
    await deployWorld(true);
    let isRunning = true;
    const counts = { changes: 0, pages: 0, kills: 0 };
    const changeKeys = runConcurrently(20, 20, async (lane) => {
      while (isRunning) {
        const id = `orc/${20 * pickBelow(orcCount / 20) + lane}`;
        const { result: hp } = await client.call(id, "hit");
        counts.changes++;
        const { zone } = (await client.call(id, "read")).result;
        const page = await client.find("orc", "byZoneAndHp", { prefix: [zone, hp], limit: 1000 });
        assert.equal(page.objects.filter((object) => object.id === id).length, 1, `${id} is not under [${zone}, ${hp}]`);
        counts.pages++;
      }
    });
    const sendMail = (async () => {
      while (isRunning) {
        const number = mailNumbers.push(Date.now()) && mailNumbers.at(-1);
        const { job } = await client.sendToType("player", "receiveMail", { number }, { ratePerSecond: playerCount / 10 });
        assert.equal((await awaitJob(job)).sentCount, playerCount);
      }
    })();
    for (const change of [["add"], ["add"], ["remove", "0"]]) {
      let isResizing = true;
      const resize = runCommand("shard", ...change).finally(() => (isResizing = false));
      do {
        await sleep(1000 + pickBelow(3000));
        const { nodes } = JSON.parse(await runCommand("cluster", "status", "--json"));
        const node = nodes.filter(({ role }) => role === (counts.kills % 2 ? "worker" : "store"))[pickBelow(3)];
        process.kill(node.pid, "SIGKILL");
        counts.kills++;
        await sleep(2000);
        await runCommand("cluster", "up");
      } while (isResizing);
      await resize;
      console.log(`shard ${change.join(" ")} has ended`, counts);
    }
    isRunning = false;
    await Promise.all([changeKeys, sendMail]);
    const keys = await readAllKeys();
    await runCommand("export", `${dataDirectory}/export.jsonl`);
    const lines = readFileSync(`${dataDirectory}/export.jsonl`, "utf8").trim().split("\n").map((line) => JSON.parse(line));
    const select = (type) => lines.filter(({ id }) => id.startsWith(`${type}/`));
    assert.equal(keys.size, orcCount);
    select("orc").forEach(({ id, state }) => assert.deepEqual(keys.get(id), [state.zone, state.hp], id));
    select("player").forEach(({ id, state }) => assert.deepEqual(state.mail.toSorted(), mailNumbers, id));
    console.log(`checked ${select("orc").length} keys, and ${mailNumbers.length} mails of ${select("player").length} players`);
  },
};

for (const step of steps) {
  const [name, ...args] = step.split(":");
  await STEPS[name](...args.map(Number));
}
await client.close();
