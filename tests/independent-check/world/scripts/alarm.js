// Each timer rewrites most of the state, so that the record of its turn often begins a snapshot.
import { defineObject } from "leasehold";

/** @param {any} ctx @param {string} text */
function rewriteBlocks(ctx, text) {
  for (const block of ctx.state.blocks) block.text = text.padEnd(1024, ".");
}

/** @param {any} ctx @param {string} timerName @param {number} delayMs */
function setAlarm(ctx, timerName, delayMs, name = timerName) {
  ctx.setTimer(timerName, delayMs, "recordFiring", { name, dueMs: Date.now() + delayMs });
}

export default defineObject({
  init: () => /** @type {Record<string, any[]>} */ ({ blocks: [], firings: [] }),
  methods: {
    setTimers(ctx, { delaysMs, blockCount }) {
      ctx.state.blocks = Array.from({ length: blockCount }, () => ({}));
      rewriteBlocks(ctx, "initial");
      for (const name of Object.keys(delaysMs)) setAlarm(ctx, name, delaysMs[name]);
      ctx.setTimer("failing", 400, "throwError", { source: "timer" });
      ctx.send(ctx.id, "throwError", { source: "send" });
    },
    changeTimers(ctx) {
      ctx.cancelTimer("cancelled");
      setAlarm(ctx, "replaced", 300, "replacement");
      rewriteBlocks(ctx, "changed");
      return ctx.state.firings.map(({ name }) => name);
    },
    recordFiring(ctx, { name, dueMs }) {
      ctx.state.firings.push({ name, latenessMs: Date.now() - dueMs });
      rewriteBlocks(ctx, name);
    },
    throwError(ctx, { source }) {
      ctx.state.firings.push({ name: "undone", latenessMs: 0 });
      throw new Error(`expected failure of a ${source}`);
    },
    async staySuspended(ctx, { durationMs }) {
      for (const endMs = Date.now() + durationMs; Date.now() < endMs;) await ctx.call("scanner/shared", "start");
    },
    removeBlocks(ctx) {
      ctx.state.blocks = [];
    },
  },
});
