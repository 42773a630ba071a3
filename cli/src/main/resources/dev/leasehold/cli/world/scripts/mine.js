// The file's name is the object type: this script runs mine/north, mine/south and so on.
import { defineObject, refuse } from "leasehold";
import { MAX_ORE } from "./lib/rules.js";

export default defineObject({
  // The first method call creates the object. Editors take the type of ctx.state from here.
  init: () => ({ ore: MAX_ORE }),

  // Runs every 2 seconds, whether or not anyone is connected.
  tick({ state }) {
    if (state.ore < MAX_ORE) state.ore += 1;
  },

  methods: {
    extract(ctx) {
      // A refusal, like any throw, undoes a handler that has not waited yet.
      if (ctx.state.ore === 0) refuse("exhausted", { mine: ctx.id });
      // State is plain data. A change is saved before the caller gets its answer.
      ctx.state.ore -= 1;
      ctx.emit("extracted", { by: ctx.caller, remaining: ctx.state.ore });
    },
  },

  queries: {
    getOre: (ctx) => ctx.state.ore,
  },

  // Player tokens can use only what is listed here.
  playerAccess: { getOre: "any", events: "any" },
});
