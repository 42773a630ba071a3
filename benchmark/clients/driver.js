// Runs the commands of `bench width` through the TypeScript client. ProcessFeatureClient has the protocol.
import { createInterface } from "node:readline";
import { LeaseholdClient } from "../../clients/typescript/src/index.js";

const TIMEOUT_MS = 30_000;
const { BENCH_URL: url = "", BENCH_TOKEN: token = "", BENCH_CALLER: caller } = process.env;
const client = new LeaseholdClient({ urls: [url], token });

/** @type {any} */
let observedValue;
/** @type {{ close(): void } | undefined} */
let observation;
let checkValue = () => {};

/** @param {unknown} value */
function setValue(value) {
  observedValue = value;
  checkValue();
}

/** @param {{ pointer: string, expected: number }} condition */
function waitForValue({ pointer, expected }) {
  const keys = pointer.split("/").map((key) => key.replaceAll("~1", "/"));
  return new Promise((resolve, reject) => {
    const timer = setTimeout(() => reject(new Error(`${pointer} did not become ${expected}`)), TIMEOUT_MS);
    checkValue = () => {
      if (keys.slice(1).reduce((value, key) => value?.[key], observedValue) !== expected) return;
      clearTimeout(timer);
      resolve(null);
    };
    checkValue();
  });
}

/** @param {{ object: string, name: string, args: unknown }} request */
async function makeCall({ object, name, args }) {
  return (await client.call(object, name, args)).result;
}

/** @type {Record<string, (command: any) => unknown>} */
const handlers = {
  callAll: ({ requests }) => Promise.all(requests.map(makeCall)),
  async watch(command) {
    observation = await client.watch(command.object, command.view, {}, { caller, onChange: setValue });
    await waitForValue(command);
  },
  async subscribe({ object }) {
    observation = await client.subscribe(object, {
      onEvent(/** @type {any} */ { data }) {
        if (data.count === (observedValue?.count ?? 0) + 1) setValue(data);
      },
    });
  },
  async changeAndWait(command) {
    const { request } = command;
    if (request.isSignal) client.signal(request.object, request.name, request.args, { caller });
    else await makeCall(request);
    await waitForValue(command);
  },
  getObservedValue: () => observedValue,
  stopObserving() {
    observation?.close();
    observation = observedValue = undefined;
  },
};

for await (const line of createInterface({ input: process.stdin })) {
  const command = JSON.parse(line);
  const startNanos = process.hrtime.bigint();
  try {
    const result = await handlers[command.op](command);
    console.log(JSON.stringify({ nanos: Number(process.hrtime.bigint() - startNanos), result }));
  } catch (error) {
    console.log(JSON.stringify({ error: String(error) }));
  }
}
client.close();
