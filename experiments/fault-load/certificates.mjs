// Creates and replaces the certificates of a cluster with TLS.
import { execFile } from "node:child_process";
import fs from "node:fs";
import tls from "node:tls";
import { promisify } from "node:util";
import { sleep } from "./cluster.mjs";

const authorities = [];

/** Returns the files of a new authority by name, and makes this process trust it. */
async function createCertificates(cluster) {
  const outputDirectory = `${cluster.directory}/certificates-${authorities.length}`;
  await promisify(execFile)(cluster.launcher, ["certificates", outputDirectory, "--host=127.0.0.1"]);
  const files = Object.fromEntries(["ca.pem", "node.pem", "node.key"].map((name) => [name, fs.readFileSync(`${outputDirectory}/${name}`, "utf8")]));
  authorities.push(files["ca.pem"]);
  tls.setDefaultCACertificates(authorities);
  return files;
}

function writeCredentials(cluster, files) {
  for (const [name, content] of Object.entries(files)) fs.writeFileSync(`${cluster.directory}/credentials/${name}`, content, { mode: 0o600 });
}

export const installCertificates = async (cluster) => writeCredentials(cluster, await createCertificates(cluster));

/** Takes the three steps of docs/security.md, and calls `onStep` once the nodes have had time to load each. */
export async function replaceCertificates(cluster, onStep) {
  const { "ca.pem": authority, ...nodeFiles } = await createCertificates(cluster);
  for (const files of [{ "ca.pem": authorities.slice(-2).join("") }, nodeFiles, { "ca.pem": authority }]) {
    writeCredentials(cluster, files);
    await sleep(2000);
    await onStep();
  }
}
