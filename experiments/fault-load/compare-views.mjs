// Compares each watched value with a call of the same view, after each random change. Usage: compare-views.mjs FIRST_SEED SEED_COUNT
import { isDeepStrictEqual } from "node:util";
import { createTestWorld } from "../../clients/typescript/src/testing/index.js";
import { createRandom } from "./workload.mjs";

const VIEWS = ["node", "child", "text", "keys", "has", "spread", "clone", "forIn", "search"];
const KINDS = { set: 6, remove: 1, reinsert: 2, reverse: 1, truncate: 0.3, filter: 1, spreadRoot: 0.3, mint: 0.3, move: 3, hold: 1 };
const [firstSeed, seedCount] = process.argv.slice(2).map(Number);
const counts = { comparisons: 0, changes: 0, failedCalls: 0, violations: 0 };

async function runSeed(seed) {
  const { drawInteger, drawBoolean, drawWeighted } = createRandom(seed);
  const drawPath = () => Array.from({ length: drawInteger(4) }, () => drawInteger(drawBoolean(0.7) ? 5 : 9));
  const drawStep = () => ({ kind: drawWeighted(KINDS), path: drawPath(), otherPath: drawPath(), key: drawInteger(36), otherKey: drawInteger(36), value: drawInteger(1000) });
  const world = await createTestWorld(`${import.meta.dirname}/view-world`, { seed, failoverAtEveryAwait: seed % 8 === 0, onLog() {}, onError: (error) => console.log(seed, error) });
  await world.call("box/a", "applySteps", []);
  const watches = [];
  for (const view of [...VIEWS, ...VIEWS].filter(() => drawBoolean(0.6))) {
    const args = { path: drawPath(), key: drawInteger(36) };
    watches.push({ view, args, watch: await world.watch("box/a", view, args, { onChange: () => counts.changes++ }) });
  }
  for (let round = 0; round < 60; round++) {
    const steps = Array.from({ length: 1 + drawInteger(3) }, drawStep);
    await world.call("box/a", drawBoolean(0.1) ? "applyAndRefuse" : "applySteps", steps).catch((error) => error.reason === "planned" || (counts.failedCalls++ < 3 && console.log(error.message)));
    await world.advanceTime(300);
    for (const { view, args, watch } of watches) {
      const { result } = await world.call("box/a", view, args);
      counts.comparisons++;
      if (!isDeepStrictEqual(watch.value, result)) {
        counts.violations++;
        console.log(`seed ${seed}, round ${round}: ${view} ${JSON.stringify(args)} after ${JSON.stringify(steps)}\n  watched ${JSON.stringify(watch.value)}\n  called  ${JSON.stringify(result)}`);
        return world.close();
      }
    }
  }
  await world.close();
}

for (let seed = firstSeed; seed < firstSeed + seedCount; seed++) await runSeed(seed);
console.log(counts);
process.exit(counts.violations > 0 ? 1 : 0);
