// The workload of `leasehold bench zone` on Colyseus. ../README.md has the commands.
import { fork } from "node:child_process";
import { once } from "node:events";
import { setTimeout as sleep } from "node:timers/promises";
import { parseArgs } from "node:util";
import { RADIUS } from "./common.js";

const DEFAULTS = {
  players: 3744,
  "players-per-room": 104,
  "npcs-per-player": 3,
  "in-sight": 59,
  processes: 4,
  "warm-up": 20,
  duration: 10,
  port: 2567,
};
const SETTLE_TIME_MS = 2000;

const { values } = parseArgs({
  options: Object.fromEntries(Object.keys(DEFAULTS).map((name) => [name, { type: "string" }])),
});
const options = {
  ...DEFAULTS,
  ...Object.fromEntries(Object.entries(values).map(([name, text]) => [name, Number(text)])),
};
const playersPerRoom = options["players-per-room"];
const npcCount = playersPerRoom * options["npcs-per-player"];
const roomCount = Math.max(1, Math.round(options.players / playersPerRoom / options.processes));
const playerCount = options.processes * roomCount * playersPerRoom;

/** Returns the side of a square in which a player has the given mean number of entities in sight, itself included. */
function computeRoomSize(entityCount, inSightCount) {
  // The share of all pairs of points in a unit square that are at most `ratio` apart.
  const computeShare = (ratio) => Math.PI * ratio ** 2 - (8 / 3) * ratio ** 3 + ratio ** 4 / 2;
  let size = RADIUS;
  while (1 + (entityCount - 1) * computeShare(RADIUS / size) > inSightCount) size += 10;
  if (size > 0xffff) throw new Error(`--players-per-room (${playersPerRoom}) needs coordinates above 16 bits`);
  return size;
}

/** Starts `options.processes` processes, and returns a function that runs a request in each. */
async function startProcesses(file) {
  const env = { ...process.env, NODE_ENV: "production" };
  const execArgv = [...process.execArgv, "--max-semi-space-size=64"];
  const children = Array.from({ length: options.processes }, () =>
    fork(new URL(file, import.meta.url), { env, execArgv }),
  );
  for (const child of children) {
    child.on("exit", (code) => {
      throw new Error(`${file} exited with the code ${code}`);
    });
  }
  await Promise.all(children.map((child) => once(child, "message")));
  return (name, createArgs = () => null) =>
    Promise.all(
      children.map(async (child, index) => {
        child.send({ name, args: createArgs(index) });
        return (await once(child, "message"))[0].result;
      }),
    );
}

function sumValues(items, getValue = (item) => item) {
  return items.reduce((sum, item) => sum + getValue(item), 0);
}

const size = computeRoomSize(playersPerRoom + npcCount, options["in-sight"]);
const [askServers, askGenerators] = await Promise.all(["server.js", "generator.js"].map(startProcesses));
const servers = await askServers("startServer", (index) => ({ roomCount, size, npcCount, port: options.port + index }));
await askGenerators("connectPlayers", (index) => ({ ...servers[index], playersPerRoom, size }));
await askGenerators("startWalking");
await sleep(1000 * options["warm-up"]);

const takeSample = async () => {
  const timeMs = performance.now();
  const [serverSeconds, generators] = await Promise.all([
    askServers("readCpuSeconds"),
    askGenerators("takeMeasurement"),
  ]);
  const generatorSeconds = sumValues(generators, ({ cpuSeconds }) => cpuSeconds);
  return { timeMs, serverSeconds: sumValues(serverSeconds), generatorSeconds, generators };
};
const start = await takeSample();
await sleep(1000 * options.duration);
const end = await takeSample();

await askGenerators("stopWalking");
const npcs = await askServers("freezeNpcs");
await sleep(SETTLE_TIME_MS);
const checks = await askGenerators("verifyViews", (index) => npcs[index]);

const seconds = (end.timeMs - start.timeMs) / 1000;
const delaysMs = Float64Array.from(end.generators.flatMap(({ delaysMs }) => delaysMs)).sort();
const violations = checks.flatMap(({ violations }) => violations);
const round = (value, digitCount = 0) => Number(value.toFixed(digitCount));
console.log({
  playerCount,
  roomCount: options.processes * roomCount,
  meanEntitiesInSight: round(sumValues(checks, ({ entityCount }) => entityCount) / playerCount),
  movesPerSecond: round(sumValues(end.generators, ({ sentCount }) => sentCount) / seconds),
  cores: round((end.serverSeconds - start.serverSeconds) / seconds, 2),
  generatorCores: round((end.generatorSeconds - start.generatorSeconds) / seconds, 2),
  bytesPerClientSecond: round(sumValues(end.generators, ({ receivedBytes }) => receivedBytes) / seconds / playerCount),
  moveP50Millis: round(delaysMs[Math.floor(0.5 * delaysMs.length)]),
  moveP99Millis: round(delaysMs[Math.floor(0.99 * delaysMs.length)]),
  violationCount: violations.length,
  violations: violations.slice(0, 5),
});
process.exit(violations.length === 0 ? 0 : 1);
