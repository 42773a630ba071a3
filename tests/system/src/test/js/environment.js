// ClientsClusterTest starts a cluster with ./world, and runs each test file against it.
import assert from "node:assert/strict";
import { mkdirSync, readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";

export const urls = process.env.LEASEHOLD_URL.split(",");
export const token = readFileSync(process.env.LEASEHOLD_TOKEN_FILE, "utf8").trim();
export const repositoryDirectory = fileURLToPath(new URL("../../../../../", import.meta.url));

export function createOutputDirectory(name) {
  const directory = `${repositoryDirectory}tests/system/target/${name}`;
  mkdirSync(directory, { recursive: true });
  return directory;
}

export async function waitUntil(condition) {
  for (let attempt = 0; !condition(); attempt++) {
    assert.ok(attempt < 3000, `timed out waiting for ${condition}`);
    await sleep(10);
  }
}
