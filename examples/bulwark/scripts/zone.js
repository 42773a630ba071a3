// A region of the world. It places the starter content and simulates snowfall on its terrain.
import { ByteArray, defineObject } from "leasehold";
import { ignoreRefusal } from "./lib/errors.js";
import { getRandomInteger } from "./lib/grid.js";
import { AUCTION_HOUSE, PLACEMENTS } from "./lib/millbrook.js";

export default defineObject({
  init: () => ({ isPopulated: false, age: 0, snowDepths: new ByteArray(64 * 64) }),

  tick({ state }) {
    state.age += 1;
    state.snowDepths.write(getRandomInteger(state.snowDepths.length), [getRandomInteger(256)]);
  },

  methods: {
    /** Idempotent, because the first players may join at the same time. */
    async populate(ctx) {
      if (ctx.state.isPopulated) return;
      for (const { id, args, holder, buyout } of PLACEMENTS) {
        try {
          await ctx.create(id, args, holder ? { holder } : {});
          if (buyout) await ctx.call(AUCTION_HOUSE, "list", { item: id, buyout });
        } catch (error) {
          ignoreRefusal(error, "already_exists");
        }
      }
      ctx.state.isPopulated = true;
    },

    /** For game masters, in the console. @param ctx @param {{item: string, holder: string, description?: string}} args */
    placeItem: (ctx, { item, holder, description = "" }) => ctx.create(item, { description }, { holder }),
  },
});
