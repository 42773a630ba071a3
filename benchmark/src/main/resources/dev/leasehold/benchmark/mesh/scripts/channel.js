// Each post is one write and one event, so the numbers of both must agree.
import { defineObject } from "leasehold";
import { applyWrite } from "./lib/counter.js";

export default defineObject({
  autoCreate: false,

  tick({ state }) {
    state.age += 1;
  },

  methods: {
    /** @param ctx @param {import("./lib/counter.js").Write & {sentMicros: number}} args */
    post(ctx, args) {
      const { amount, note, sentMicros } = args;
      const writeCount = applyWrite(ctx, args);
      ctx.emit("posted", { writeCount, amount, note, sentMicros });
      return writeCount;
    },
  },

  playerAccess: { events: "any" },
});
