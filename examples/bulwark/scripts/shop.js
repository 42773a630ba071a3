// A shop sells the kinds of item in its catalog, buys them back at half price, and restocks.
import { defineObject, refuse } from "leasehold";
import { createPayment, getKind } from "./lib/items.js";

/** @param {Readonly<Record<string, number>>} catalog @param {string} item */
function getPrice(catalog, item) {
  const price = catalog[getKind(item)];
  return typeof price === "number" ? price : refuse("not_for_sale", { item });
}

export default defineObject({
  autoCreate: false,

  /** @param ctx @param {{catalog: Record<string, number>, minStock: number}} args prices by item kind */
  init: (ctx, { catalog, minStock }) => ({
    catalog,
    minStock,
    craftedCount: 0,
    tradeCount: 0,
    age: 0,
  }),

  async tick(ctx) {
    const { state } = ctx;
    state.age += 1;
    const missingCount = state.minStock - ctx.inventory.size;
    for (let index = 0; index < missingCount; index++) {
      const kinds = Object.keys(state.catalog);
      const kind = kinds[state.craftedCount % kinds.length];
      state.craftedCount += 1;
      const serialNumber = `${ctx.id.slice("shop/".length)}${state.craftedCount}`;
      const args = { description: `A new ${kind}.` };
      await ctx.create(`item/${kind}-${serialNumber}`, args, { holder: ctx.id });
    }
  },

  methods: {
    /** @param ctx @param {{item: string}} args */
    async buy(ctx, { item }) {
      const buyer = String(ctx.caller);
      const budget = await ctx.call(buyer, "getBudget");
      const { result } = await ctx.exchange(() => {
        const price = getPrice(ctx.state.catalog, item);
        if (price > budget) refuse("too_expensive", { price });
        return {
          moves: [{ item, from: ctx.id, to: buyer }],
          transfers: [createPayment(price, buyer, ctx.id)],
          commit() {
            ctx.state.tradeCount += 1;
            return { item, price };
          },
        };
      });
      return result;
    },

    /** @param ctx @param {{item: string}} args */
    async sell(ctx, { item }) {
      const seller = String(ctx.caller);
      const { result } = await ctx.exchange(() => {
        const price = Math.floor(getPrice(ctx.state.catalog, item) / 2);
        return {
          moves: [{ item, from: seller, to: ctx.id }],
          transfers: [createPayment(price, ctx.id, seller)],
          commit() {
            ctx.state.tradeCount += 1;
            return { item, price };
          },
        };
      });
      return result;
    },
  },

  queries: {
    /** Returns one item of each kind in stock, since the others have the same price. */
    listStock(ctx) {
      const itemsByKind = new Map(
        ctx.inventory
          .list()
          .reverse()
          .map((item) => [getKind(item), item]),
      );
      return [...itemsByKind.values()].sort().map((item) => ({ item, price: getPrice(ctx.state.catalog, item) }));
    },
  },

  playerAccess: { listStock: "any" },
});
