import { defineObject, refuse } from "leasehold";

export default defineObject({
  init: () => ({ count: 0, notes: {} }),
  tickIntervalMs: 500,
  tick() {},
  methods: {
    add(ctx) {
      ctx.state.count += 1;
      ctx.emit("added", ctx.state.count);
      return ctx.state.count;
    },
    // Puts `text` everywhere that the console shows a script's data.
    async write(ctx, { text }) {
      ctx.state.notes[text] = text;
      ctx.balances.mint("gold", 1250);
      ctx.emit(text, { text });
      await ctx.create(`counter/${text}`, {}, { holder: ctx.id });
      return text;
    },
    // Fails in the other object: it lacks the funds, its hook throws, or its hook refuses.
    async trade(ctx, { from, to, currency }) {
      ctx.balances.mint(currency, 1);
      await ctx.exchange(() => ({ transfers: [{ currency, amount: 1, from, to }] }));
    },
    decline: () => refuse("too_far", { distance: 9 }),
    fail(_ctx, { text }) {
      throw new Error(text);
    },
  },
  canReceive(_ctx, { currency }) {
    if (currency === "cursed") throw new Error("secret of the receiver");
    if (currency === "foreign") refuse("not_accepted", { currency });
    return true;
  },
  queries: {
    getCount: (ctx) => ctx.state.count,
    getCaller: (ctx) => ctx.caller,
  },
  playerAccess: { add: "any", trade: "self", getCaller: "self", events: "self" },
});
