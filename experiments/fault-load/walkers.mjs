// A ring of ticking objects beside the recorded load. Each adds 10 turns a second.
import { waitUntil } from "./cluster.mjs";

const getPeerIndex = (index, count) => (index + 1) % count;

async function callWalkers(cluster, count, method, createArguments = () => ({})) {
  const results = [];
  for (let start = 0; start < count; start += 200) {
    const indexes = Array.from({ length: Math.min(200, count - start) }, (_, offset) => start + offset);
    results.push(...(await Promise.all(indexes.map((index) => cluster.callUntilSuccess(`walker/${index}`, method, createArguments(index))))));
  }
  return results;
}

export const startWalkers = (cluster, count) => callWalkers(cluster, count, "setPeer", (index) => ({ peer: `walker/${getPeerIndex(index, count)}` }));

export const stopMessagesOfWalkers = (cluster, count) => callWalkers(cluster, count, "setPeer", () => ({ peer: null }));

/** Requires every message, and that every walker makes up all its missed ticks within `timeoutMs`. */
export async function checkWalkers(cluster, count, timeoutMs) {
  const violations = [];
  const startMs = Date.now();
  let states;
  let maxBacklog;
  await waitUntil("the walkers have caught up", timeoutMs, async () => {
    states = await callWalkers(cluster, count, "getState");
    maxBacklog = Math.max(...states.map((state) => (state.lastTickMs - state.createdMs) / 200 - state.tickCount));
    return maxBacklog < 5 && states.every((state) => state.lastTickMs > startMs - 2000);
  }).catch((error) => violations.push(`C18: ${error.message}; one is ${maxBacklog} ticks behind`));
  states.forEach(({ violation, sentCount }, index) => {
    const { receivedCount } = states[getPeerIndex(index, count)];
    if (violation) violations.push(`${violation} on walker/${index}`);
    if (receivedCount !== sentCount) violations.push(`C14: ${receivedCount} of the ${sentCount} messages of walker/${index} arrived`);
  });
  console.log(`walkers: ${states.reduce((sum, state) => sum + state.tickCount, 0)} ticks, ${states.reduce((sum, state) => sum + state.sentCount, 0)} messages, checked after ${Date.now() - startMs} ms`);
  return violations;
}
