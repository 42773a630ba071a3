import { defineObject, SortedMap } from "leasehold";

export default defineObject({
  init: () => ({ count: 0, listings: new SortedMap() }),
  methods: {
    addListings({ state }, { count }) {
      for (let index = 0; index < count; index++) {
        const number = state.listings.size;
        state.listings.set(`listing-${number}`, { price: number, seller: `player/${Math.random()}`, note: String(Math.random()).repeat(4) });
      }
    },
    beginSleeps(ctx, { count }) {
      for (let index = 0; index < count; index++) ctx.send(ctx.id, "sleep", {});
    },
    async sleep(ctx) {
      await ctx.sleep(3_600_000);
    },
    increment: ({ state }) => ++state.count,
  },
});
