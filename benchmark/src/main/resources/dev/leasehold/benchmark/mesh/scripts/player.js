// The client chooses every object that a command reaches, so it knows which counters must change.
import { defineObject } from "leasehold";
import { applyWrite, forwardWrite } from "./lib/counter.js";

/** @typedef {import("./lib/counter.js").Write} Write */

export default defineObject({
  autoCreate: false,

  tick({ state }) {
    state.age += 1;
  },

  methods: {
    /** @param ctx @param {Write} args */
    write: (ctx, args) => [applyWrite(ctx, args)],

    /** One call. It differs from `chain` only in the name under which it is reported. */
    touch: forwardWrite,

    chain: forwardWrite,

    /** @param ctx @param {Write & {ids: string[]}} args */
    notify(ctx, args) {
      const { amount, note, ids } = args;
      for (const id of ids) ctx.send(id, "applyWrite", { amount, note });
      return [applyWrite(ctx, args)];
    },

    /** @param ctx @param {Write & {ids: string[], sentMicros: number}} args */
    post: async (ctx, args) => [applyWrite(ctx, args), await ctx.call(args.ids[0], "post", args)],

    /** @param ctx @param {Write & {moves: any[], transfers: any[]}} args */
    async trade(ctx, args) {
      const { result, moves } = await ctx.exchange(() => ({
        moves: args.moves,
        transfers: args.transfers,
        commit: () => applyWrite(ctx, args),
      }));
      return { writeNumbers: [result], moveCounts: moves.map((move) => move.moveCount) };
    },
  },

  queries: {
    /** @param ctx @param {{ids: string[]}} args */
    gather: (ctx, { ids }) => Promise.all(ids.map((id) => ctx.call(id, "read"))),
  },

  playerAccess: {
    write: "self",
    touch: "self",
    chain: "self",
    notify: "self",
    post: "self",
    trade: "self",
    gather: "self",
  },
});
