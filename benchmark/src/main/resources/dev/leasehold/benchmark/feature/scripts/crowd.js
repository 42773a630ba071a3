// The indexed objects and bulk receivers of the width benchmark, which deploys this as several types.
import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ rank: 0 }),
  indexes: {
    byRank: (state) => state.rank,
  },
  methods: {
    receive({ state }, { tag }) {
      state.count = state.tag === tag ? state.count + 1 : 1;
      state.tag = tag;
    },
  },
  queries: {
    getCount: ({ state }, { tag }) => (state.tag === tag ? state.count : 0),
  },
});
