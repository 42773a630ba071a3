// Makes workers force full garbage collections, which they announce to the shards' leaders.
import fs from "node:fs";
import { sleep } from "./cluster.mjs";

export const getCollectionLogOption = (cluster) => `-Xlog:gc:file=${cluster.directory}/gc-%p.txt`;

/** Each call uses a new object, because an object has a budget for turns that pass a limit. */
export async function forceCollections(cluster, endMs) {
  for (let index = 0; Date.now() < endMs; index++, await sleep(1200)) cluster.callMethod(`hog/${index}`, "fillHeap");
}

export function countForcedCollections(cluster) {
  const logs = fs.readdirSync(cluster.directory).filter((name) => name.startsWith("gc-")).map((name) => fs.readFileSync(`${cluster.directory}/${name}`, "utf8"));
  return logs.join("").split("(System.gc())").length - 1;
}
