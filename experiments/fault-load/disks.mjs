// Gives each store node an ext4 file system in a file, whose unsynced writes can be discarded. Needs root and Python 3.
import { execFile } from "node:child_process";
import fs from "node:fs";
import { promisify } from "node:util";

const runProgram = promisify(execFile);

// EXT4_IOC_SHUTDOWN with EXT4_GOING_FLAGS_NOLOGFLUSH writes neither the journal nor the page cache.
const SHUTDOWN_PROGRAM = `
import fcntl, json, os, signal, struct, sys
LOOP_DEVICE_MAJOR = 7
process_ids, directories = json.loads(sys.argv[1])
descriptors = [os.open(directory, os.O_RDONLY) for directory in directories]
if any(os.major(os.fstat(descriptor).st_dev) != LOOP_DEVICE_MAJOR for descriptor in descriptors):
    sys.exit(f"one of {directories} is not on a loop device")
for process_id in process_ids:
    os.kill(process_id, signal.SIGSTOP)
for descriptor in descriptors:
    fcntl.ioctl(descriptor, 0x8004587D, struct.pack("I", 2))
`;

const mountDisk = (store) => runProgram("mount", ["-o", "loop,noinit_itable", `${store.mountPoint}.img`, store.mountPoint]);

export const unmountDisk = (store) => runProgram("umount", [store.mountPoint]);

export async function createDisk(cluster, store) {
  store.mountPoint = `${cluster.directory}/${store.name}.disk`;
  store.dataDirectory = `${store.mountPoint}/data`;
  fs.mkdirSync(store.mountPoint);
  await runProgram("mkfs.ext4", ["-q", "-E", "lazy_itable_init=1,lazy_journal_init=1", `${store.mountPoint}.img`, "8G"]);
  await mountDisk(store);
}

/** Ends the processes of `nodes`, and discards what the store nodes among them have not synced. */
export async function cutPower(cluster, nodes) {
  const stores = nodes.filter((node) => node.mountPoint);
  const processIds = nodes.flatMap((node) => node.process?.pid ?? []);
  await runProgram("python3", ["-c", SHUTDOWN_PROGRAM, JSON.stringify([processIds, stores.map((store) => store.mountPoint)])]);
  await Promise.all(nodes.map((node) => cluster.stopNode(node)));
  for (const store of stores) await unmountDisk(store).then(() => mountDisk(store));
}
