// The generators of one run wait here for each other. There is one object for each step.
import { defineObject, refuse } from "leasehold";

export default defineObject({
  init: () => ({ dataByPart: {} }),
  methods: {
    arrive(ctx, { partIndex, data }) {
      if (partIndex in ctx.state.dataByPart) refuse("part_has_run", { partIndex });
      ctx.state.dataByPart[partIndex] = data;
    },
    /** Returns each part's data, or null until all have arrived. */
    collect(ctx, { partCount }) {
      const data = Object.values(ctx.state.dataByPart);
      return data.length < partCount ? null : data;
    },
  },
});
