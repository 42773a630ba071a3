// Repeats one action from a tick or a timer. Release 2 is the correction: it only counts the runs.
import { defineObject } from "leasehold";

const RELEASE = Number("1");

let sharedCount = 0;

const createId = () => `runaway/${Math.random()}`;

const ACTIONS = {
  createChild: (ctx) => ctx.create(createId(), ctx.state.plan),
  sendToNewChild: (ctx) => ctx.send(createId(), "begin", ctx.state.plan),
  setTwoTimers(ctx) {
    for (const name of [createId(), createId()]) ctx.setTimer(name, 100, "runOnce", { padding: "x".repeat(500_000) });
  },
  growState: (ctx) => ctx.state.rows.push(["x".repeat(2_500_000), ...Array.from({ length: 10_000 }, () => ({}))]),
  writeModuleData: () => sharedCount++,
  recurse: (ctx) => ACTIONS.recurse(ctx),

  /** Correct: the population stays the same. */
  async replaceItself(ctx) {
    await ACTIONS.createChild(ctx);
    await ctx.destroy();
    console.log("replaced");
  },
};

function startTrigger(ctx, { trigger }) {
  if (trigger === "tick") ctx.startTicks();
  else ctx.stopTicks();
  if (trigger === "timer") ctx.setTimer("repeat", 500, "runRepeatedly");
}

function runOnce(ctx) {
  ctx.state.runCount += 1;
  return RELEASE === 1 ? ACTIONS[ctx.state.plan.action](ctx) : null;
}

export default defineObject({
  init(ctx, plan) {
    startTrigger(ctx, plan);
    return { plan, runCount: 0, rows: [] };
  },

  tickIntervalMs: 500,
  tick: runOnce,

  methods: {
    begin(ctx, plan) {
      ctx.state.plan = plan;
      startTrigger(ctx, plan);
    },
    runOnce,
    runRepeatedly(ctx) {
      startTrigger(ctx, ctx.state.plan);
      return runOnce(ctx);
    },
  },

  queries: {
    getRunCount: (ctx) => ctx.state.runCount,
    getRowCount: (ctx) => ctx.state.rows.length,
  },
});
