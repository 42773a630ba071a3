// Runs generated programs in Node.js, on plain data, with the documented rules for turns. Each input line is a
// program in base64. Each output line has the result of each of its methods, and the state after it.
/* global require, process, Buffer, setImmediate, TEMPLATE, PATTERN, show, forEachInvalidEntry */

/** A constant is copied when it is stored. */
// eslint-disable-next-line no-unused-vars
const getTemplate = () => copyTree(TEMPLATE);

/** Unlike `structuredClone`, keeps a null prototype. @param {any} value @returns {any} */
function copyTree(value) {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) return value.map(copyTree);
  const copy = Object.create(Object.getPrototypeOf(value));
  for (const key of Object.keys(value)) copy[key] = copyTree(value[key]);
  return copy;
}

/** @param {(ctx: object) => Promise<string>} method @param {object} savedState */
async function runHandler(method, savedState) {
  const operations = [];
  const ctx = { state: copyTree(savedState), call: () => new Promise((resolve) => operations.push(resolve)) };
  let result;
  PATTERN.lastIndex = 0;
  method(ctx).then(
    (value) => (result = value),
    () => (result = "failed"),
  );
  for (let isFirstTurn = true; ; isFirstTurn = false) {
    await new Promise(setImmediate);
    let isInvalid = false;
    forEachInvalidEntry(ctx.state, () => (isInvalid = true));
    if (isInvalid || (isFirstTurn && result === "failed")) return { result: "failed", state: savedState };
    savedState = copyTree(ctx.state);
    if (operations.length === 0) return { result, state: savedState };
    operations.shift()();
  }
}

async function serveRequests() {
  for await (const line of require("node:readline").createInterface({ input: process.stdin })) {
    const outputs = [];
    let state = {};
    const source = String(Buffer.from(line, "base64"));
    for (const method of Object.values(eval(`({ ${source} })`))) {
      const outcome = await runHandler(method, state);
      state = outcome.state;
      outputs.push(outcome.result, show(state));
    }
    console.log(outputs.join(" "));
  }
}

serveRequests();
