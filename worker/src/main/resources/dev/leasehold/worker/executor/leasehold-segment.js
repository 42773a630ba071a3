// Consecutive older entries of a queue.
import { defineObject, refuse } from "leasehold";

export default defineObject({
  init: () => ({ from: 0, entries: /** @type {string[]} */ ([]) }),
  methods: {
    store(ctx, segment) {
      ctx.state = segment;
    },
  },
  queries: {
    read({ state }, /** @type {{ from: number, to: number }} */ { from, to }) {
      // The queue may have reused this segment during the read.
      if (from < state.from || to > state.from + state.entries.length) refuse("segment_changed");
      return state.entries.slice(from - state.from, to - state.from);
    },
  },
});
