// tsc must report each marked line, which shows that leasehold.d.ts does not degrade to `any`.
import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ health: 10 }),
  methods: {
    hit(ctx, /** @type {{damage: string}} */ { damage }) {
      // @ts-expect-error
      ctx.state.helth = 1;
      // @ts-expect-error
      ctx.state.health = damage;
      // @ts-expect-error
      ctx.exchange(() => ({ moves: [{ item: "item/1", to: ctx.id }] }));
    },
    async craft(ctx) {
      const { items } = ctx.inventory.listPage({ cursor: null });
      await ctx.sleep(1);
      await ctx.exchange(() => ({
        requires: [{ item: ctx.id, holder: "room/1", version: ctx.version }],
        destroys: items.map((item) => ({ item, holder: ctx.id })),
        creates: [{ item: "item/1" }],
      }));
      await ctx.destroy({ whenIdle: true });
    },
  },
  // @ts-expect-error
  canReceive: (ctx, leg) => leg.from.startsWith("shop/"),
  queries: {
    look(ctx) {
      // @ts-expect-error
      ctx.state.health = 1;
      // @ts-expect-error
      ctx.send("orc/1", "hit");
    },
  },
});
