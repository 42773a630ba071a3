// A token names its object and its index in that object's durable log.
import { defineObject } from "leasehold";
const record = (ctx, id) => console.log(`${ctx.volatile.incarnation} ${id}`);
export default defineObject({
  init: () => ({ tokens: [] }),
  initVolatile: () => ({ incarnation: String(Math.random()), copied: null, heard: null, numbers: {} }),
  frameIntervalMs: 50,
  frame(ctx) {
    ctx.volatile.copied = ctx.state.tokens.at(-1) ?? null;
  },
  signals: {
    count(ctx, number) {
      record(ctx, `${ctx.caller} ${number}`);
      if (number <= ctx.volatile.numbers[ctx.caller]) throw new Error("out of order");
      ctx.volatile.numbers[ctx.caller] = number;
    },
    hear(ctx, token) {
      record(ctx, token);
      ctx.volatile.heard = token;
    },
  },
  methods: {
    append(ctx, peer) {
      ctx.state.tokens.push(`${ctx.id} ${ctx.state.tokens.length} ${Math.random()}`);
      if (peer) ctx.signal([ctx.id, peer], "hear", ctx.state.tokens.at(-1));
    },
  },
  queries: { listTokens: (ctx) => ctx.state.tokens },
  views: { all: (ctx) => ({ ...ctx.volatile, count: ctx.state.tokens.length, last: ctx.state.tokens.at(-1) }) },
});
