// Usage: check-heap-filling.mjs HEAP_SIZE TURN_COUNT
// Requires that a worker under load survives turns that allocate as fast as they can.
import { Cluster, readWorldFiles, sleep } from "./cluster.mjs";

const [heapSize, turnCount] = process.argv.slice(2);
const cluster = new Cluster({ workerCount: 1, javaOptions: `-Xmx${heapSize}` });
const files = readWorldFiles(`${import.meta.dirname}/world`);
await cluster.startNodes();
const [worker] = cluster.workers;
setInterval(() => cluster.callMethod("walker/1", "setPeer", { peer: null }), 10);
for (let index = 0; index < Number(turnCount); index++) {
  if (!worker.process) {
    cluster.startNode(worker);
    await cluster.waitUntilReady();
  }
  // A new release refills the budget for turns that pass a limit.
  if (index % 8 === 0) await cluster.sendAdminRequest("releases", { files: { ...files, "scripts/lib/number.js": `export default ${index};` } });
  await cluster.callMethod(`hog/${index}`, "fillHeap");
  await sleep(300);
}
console.log(`expected: no exit in ${turnCount} turns\ngot: ${JSON.stringify(cluster.unexpectedExits)}`);
await cluster.stopNodes();
process.exit(cluster.unexpectedExits.length > 0 ? 1 : 0);
