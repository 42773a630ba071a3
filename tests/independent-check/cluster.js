// Controls one local cluster through the command line and signals.
import { execFile } from "node:child_process";
import { readFile } from "node:fs/promises";
import { connect } from "node:net";
import process from "node:process";
import { setTimeout as sleep } from "node:timers/promises";
import { URL } from "node:url";
import { promisify } from "node:util";
import { Client } from "./client.js";

/** @typedef {{name: string, role: string, pid: number, url: string, dataDirectory: string}} ClusterNode */

export class Cluster {
  /** @param {string[]} launcher the command and its leading arguments @param {string} dataDirectory */
  constructor(launcher, dataDirectory) {
    this.launcher = launcher;
    this.dataDirectory = dataDirectory;
  }

  /** Returns the standard output, or throws if the exit status is not 0. @param {string[]} args */
  async runCommand(...args) {
    const [file, ...allArguments] = [...this.launcher, ...args, "--data-dir", this.dataDirectory];
    return (await promisify(execFile)(file, allArguments, { maxBuffer: 64 << 20 })).stdout;
  }

  /** @returns {Promise<{nodes: ClusterNode[], shards: {leader: string}[]}>} */
  async getStatus() {
    return JSON.parse(await this.runCommand("cluster", "status", "--json"));
  }

  /** Starts nodes on free ports, and returns their client. @param {number} workerCount @param {number} storeCount @param {string[]} options */
  async startNodes(workerCount, storeCount, ...options) {
    await this.runCommand(
      "cluster",
      "up",
      "--workers",
      `${workerCount}`,
      "--stores",
      `${storeCount}`,
      "--port",
      "0",
      ...options,
    );
    const workers = (await this.getStatus()).nodes.filter((node) => node.role === "worker");
    const token = await readFile(`${this.dataDirectory}/admin.token`, "utf8");
    return new Client(workers, token.trim());
  }

  /** Returns all rows of a listing command. @param {string} rowsField @param {string[]} args @returns {Promise<any[]>} */
  async listRows(rowsField, ...args) {
    return JSON.parse(await this.runCommand(...args, "--limit", "100000", "--json"))[rowsField];
  }

  /** Returns the report also when `audit` exits with 1 because it found a violation. */
  async runAudit() {
    return JSON.parse(await this.runCommand("audit", "--json").catch((error) => error.stdout || Promise.reject(error)));
  }
}

/** Sends SIGKILL to all `nodes` at once, and waits until their ports are closed. @param {ClusterNode[]} nodes */
export async function killNodes(nodes) {
  for (const node of nodes) process.kill(node.pid, "SIGKILL");
  for (const node of nodes) while (await isListening(new URL(node.url))) await sleep(50);
}

/** Keeps `nodes` stopped while `action` runs. @param {ClusterNode[]} nodes @param {() => Promise<unknown>} action */
export async function pauseNodes(nodes, action) {
  for (const node of nodes) process.kill(node.pid, "SIGSTOP");
  try {
    await action();
  } finally {
    for (const node of nodes) process.kill(node.pid, "SIGCONT");
  }
}

/** @param {URL} url @returns {Promise<boolean>} */
function isListening(url) {
  return new Promise((resolve) => {
    const socket = connect(Number(url.port), url.hostname, () => {
      socket.destroy();
      resolve(true);
    }).on("error", () => resolve(false));
  });
}
