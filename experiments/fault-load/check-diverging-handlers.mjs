// Adds a worker while handlers wait whose replay would diverge. No node fails, so all of them should finish.
import { Cluster, sleep } from "./cluster.mjs";

const OBJECT_COUNT = 400;
const files = {
  "leasehold.json": '{"mutableModules": ["scripts/lib/counter.js"]}',
  "scripts/lib/counter.js": "let count = 0; export const takeNumber = () => ++count;",
  "scripts/box.js": `import { defineObject } from "leasehold";
    import { takeNumber } from "./lib/counter.js";
    export default defineObject({
      init: () => ({}),
      methods: { async run(ctx) { ctx.state.number = takeNumber(); await ctx.sleep(25000); } },
    });`,
};

const cluster = new Cluster({ workerCount: 2 });
await cluster.startNodes();
await cluster.sendAdminRequest("releases", { files });
await cluster.stopNode(cluster.workers[1], "SIGTERM");
const replies = Array.from({ length: OBJECT_COUNT }, (_, index) => cluster.callMethod(`box/${index}`, "run", {}, { timeoutMs: 60_000 }));
await sleep(3000);
cluster.startNode(cluster.workers[1]);
const failures = (await Promise.all(replies)).filter(({ status }) => status !== 200);
console.log(`${failures.length} of ${OBJECT_COUNT} handlers failed`, failures[0]?.body.detail ?? "");
await cluster.stopNodes();
process.exit(failures.length > 0 ? 1 : 0);
