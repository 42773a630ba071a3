import { refuse } from "leasehold";
import { appendEntry, logDefinition, observeLog } from "./log.js";
import { REVISION } from "./revision.js";

/** Calls, reads, sends, timers, ticks and call chains. Every result is a list of observations. */
export const counterDefinition = {
  ...logDefinition,

  async tick(ctx) {
    const token = `tick:${ctx.tickNumber}`;
    appendEntry(ctx, token);
    if (ctx.state.peer && ctx.tickNumber % 8 === 0) {
      await ctx.call(ctx.state.peer, "append", { token: `${token}/${ctx.id}` });
      appendEntry(ctx, `${token}/end`);
    }
  },

  methods: {
    start(ctx, { token, peer }) {
      ctx.state.peer = peer;
      return [appendEntry(ctx, token)];
    },
    stop(ctx, { token }) {
      ctx.stopTicks();
      return [appendEntry(ctx, token)];
    },
    append(ctx, { token, iterationCount = 0 }) {
      // Makes the turn expensive, for overload tests.
      for (let index = 0; index < iterationCount; index++) Math.sqrt(index);
      const observation = appendEntry(ctx, token, "event");
      ctx.emit("appended", observation);
      return [observation];
    },
    appendThenRefuse(ctx, { token, targets }) {
      ctx.emit("appended", appendEntry(ctx, token));
      ctx.send(targets, "append", { token: `${token}/send` });
      ctx.setTimer(token, 1, "append", { token: `${token}/timer` });
      refuse("undone", { token });
    },
    broadcast(ctx, { token, targets }) {
      ctx.send(targets, "append", { token: `${token}/send` });
      return [appendEntry(ctx, token)];
    },
    schedule(ctx, { token, delayMs }) {
      ctx.setTimer(token, delayMs, "append", { token: `${token}/timer` });
      return [appendEntry(ctx, token)];
    },
    async chain(ctx, { token, targets, depth = 0 }) {
      // After a failover, only a correct replay reproduces this local variable.
      const entered = appendEntry(ctx, depth === 0 ? token : `${token}/enter${depth}`);
      if (depth === targets.length) return [entered];
      const nested = await ctx.call(targets[depth], "chain", { token, targets, depth: depth + 1 });
      return [entered, ...nested, appendEntry(ctx, `${token}/exit${depth}`)];
    },
    async fanOut(ctx, { token, targets }) {
      const entered = appendEntry(ctx, token);
      const nested = await Promise.all(targets.map((target) => ctx.call(target, "append", { token: `${token}/call` })));
      return [entered, ...nested.flat(), appendEntry(ctx, `${token}/end`)];
    },
  },

  queries: {
    read: (ctx) => [observeLog(ctx)],
    async readThrough(ctx, { targets }) {
      const local = observeLog(ctx);
      return [local, ...(await ctx.call(targets[0], "read", {}))];
    },
    getTickProgress: (ctx) => ({
      tickNumber: ctx.tickNumber,
      ageMs: Date.now() - ctx.state.log[0].timeMs,
    }),
  },

  views: {
    tail: (ctx, { showsCaller }) => ({
      ...observeLog(ctx),
      revision: REVISION,
      entries: ctx.state.log.slice(-4),
      caller: showsCaller ? ctx.caller : undefined,
    }),
  },
};
