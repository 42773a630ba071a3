/** @import { Socket } from "node:net" */
import { spawn } from "node:child_process";
import { existsSync } from "node:fs";
import { fileURLToPath } from "node:url";

/** A `leasehold test-host`, which answers JSON lines in order. While idle, it does not keep Node.js running. */
export class HostProcess {
  #child;
  /** @type {{ resolve(output: any): void, reject(error: Error): void }[]} */
  #pendingSteps = [];
  /** @type {Error | undefined} */
  #exitError;

  constructor() {
    const program = findProgram();
    this.#child = spawn(program, ["test-host", "--protocol-version=1"], { stdio: ["pipe", "pipe", "inherit"] });
    this.#child.on("error", (cause) =>
      this.#rejectSteps(
        new Error(`cannot start ${program}; set LEASEHOLD_BIN to the path of bin/leasehold`, { cause }),
      ),
    );
    this.#child.on("close", (code, signal) =>
      this.#rejectSteps(new Error(`${program} ended with ${signal ?? `exit code ${code}`}; see its standard error`)),
    );
    // One of the events above reports the cause of a broken pipe.
    this.#child.stdin.on("error", () => {});
    // Only a line feed ends a line: JSON strings may contain U+2028 and U+2029.
    let partialLine = "";
    this.#child.stdout.setEncoding("utf8").on("data", (/** @type {string} */ chunk) => {
      const lines = chunk.split("\n");
      lines[0] = partialLine + lines[0];
      partialLine = lines.pop() ?? "";
      lines.forEach((line) => this.#acceptLine(line));
    });
    process.once("exit", () => this.#child.kill());
  }

  get hasExited() {
    return this.#exitError !== undefined;
  }

  /**
   * @param {unknown} input
   * @returns {Promise<any>}
   */
  runStep(input) {
    return new Promise((resolve, reject) => {
      if (this.#exitError) throw this.#exitError;
      this.#child.stdin.write(`${JSON.stringify(input)}\n`);
      this.#pendingSteps.push({ resolve, reject });
      this.#updateReferences();
    });
  }

  /** @param {string} line */
  #acceptLine(line) {
    // The JVM writes its own warnings to standard output.
    if (!line.startsWith("{")) return console.error(line);
    this.#pendingSteps.shift()?.resolve(JSON.parse(line));
    this.#updateReferences();
  }

  #updateReferences() {
    for (const handle of [this.#child, /** @type {Socket} */ (this.#child.stdout)]) {
      if (this.#pendingSteps.length > 0) handle.ref();
      else handle.unref();
    }
  }

  /** @param {Error} error */
  #rejectSteps(error) {
    this.#exitError ??= error;
    for (const step of this.#pendingSteps.splice(0)) step.reject(this.#exitError);
  }
}

function findProgram() {
  const installed = fileURLToPath(new URL("../../../../bin/leasehold", import.meta.url));
  return process.env.LEASEHOLD_BIN || (existsSync(installed) ? installed : "leasehold");
}
