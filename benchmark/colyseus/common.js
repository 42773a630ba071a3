// What the servers and the generators share. Lengths are in centimetres.

export const RADIUS = 10_000;
export const FRAME_INTERVAL_MS = 100;
export const TURN_PROBABILITY = 0.02;

/** Runs the parent process's requests, each `{name, args}`, and sends it their results. @param {Record<string, Function>} handlers */
export function serveParent(handlers) {
  process.on("message", async ({ name, args }) => process.send({ result: await handlers[name](args) }));
  process.on("disconnect", () => process.exit());
  process.send({});
}

/** @returns {number} the processor time of this process so far */
export function readCpuSeconds() {
  const { user, system } = process.cpuUsage();
  return (user + system) / 1e6;
}
