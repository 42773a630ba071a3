import { defineObject } from "leasehold";
import items from "../data/items.json" with { type: "json" };
import { cachedValues } from "./lib/cache.mjs";
import { computeSamples } from "./lib/samples";
import { v4 } from "uuid";

interface Order {
  item: keyof typeof items;
}

export default defineObject({
  init: () => ({ secret: { gold: 7 }, list: [7] }) as Record<string, any>,
  methods: {
    async sampleTwice(ctx) {
      const before = (ctx.state.samples = JSON.stringify(computeSamples()));
      const id = (ctx.state.id = v4());
      await ctx.call("sampler/shop", "getPrice", { item: "sword" });
      return [id === ctx.state.id, JSON.parse(before), JSON.parse(JSON.stringify(computeSamples()))];
    },
    getPrice: (ctx, { item }: Order) => items[item].price,
    cacheState: ({ state }) => cachedValues.push(state.secret, state.list, (state.added = { gold: 7 })),
    readCache: () =>
      cachedValues.map((value: any) => {
        try {
          return value.gold ?? value[0];
        } catch (error) {
          return (error as Error).name;
        }
      }),
  },
});
