import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";

/** Starts `leasehold demo`, whose command line is this program's arguments, for the duration of the test `context`. */
export function startDemo(context) {
  const demo = spawn(process.argv[2], process.argv.slice(3), { stdio: ["pipe", "pipe", "inherit"] });
  context.after(() => demo.kill());
  const lines = createInterface({ input: demo.stdout })[Symbol.asyncIterator]();
  const readUntil = async (pattern) => {
    for (let line = await lines.next(); !line.done; line = await lines.next()) {
      console.log(line.value);
      if (pattern.test(line.value)) return line.value.match(pattern)[0];
    }
    assert.fail(`the demo ended without printing ${pattern}`);
  };
  return { demo, readUntil };
}
