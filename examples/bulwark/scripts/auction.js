// The auction house holds every listed item and every highest bid in escrow. Each trade is one
// exchange whose plan reads the listing, so a trade that loses a race starts over with current terms.
import { defineObject, refuse, SortedMap } from "leasehold";
import { requireInteger, requireText } from "./lib/arguments.js";
import { ignoreRefusal } from "./lib/errors.js";
import { createPayment, getKind } from "./lib/items.js";

const LISTING_DURATION_MS = 48 * 60 * 60 * 1000;
const EXPIRY_SCAN_SIZE = 100;
const PAGE_SIZE = 10;
const MAX_PAGE_NUMBER = 100;

/** @typedef {{seller: string, buyout: number, bid: number, bidder: string | null, endTime: number}} Listing */

function createState() {
  return {
    /** By item ID. */
    listings: /** @type {SortedMap<Listing>} */ (new SortedMap()),
    /** Item IDs in order of kind and buyout price. */
    priceIndex: /** @type {SortedMap<string>} */ (new SortedMap()),
    /** By kind. */
    listingCounts: /** @type {SortedMap<number>} */ (new SortedMap()),
    expiryCursor: "",
    tradeCount: 0,
    age: 0,
  };
}

/** @typedef {ReturnType<typeof createState>} AuctionState */

/** @param {string} item @param {number} buyout */
function getIndexKey(item, buyout) {
  return `${getKind(item)}:${String(buyout).padStart(9, "0")}:${item}`;
}

/** @param {Pick<AuctionState, "listings">} state @param {string} item */
function getListing(state, item) {
  return state.listings.get(item) ?? refuse("not_listed", { item });
}

/** @param {Pick<AuctionState, "listings">} state @param {string} item */
function describeOffer(state, item) {
  const { buyout, bid } = getListing(state, item);
  return { item, buyout, bid };
}

/** @param {AuctionState} state @param {string} item @param {number} change */
function updateListingCount({ listingCounts }, item, change) {
  listingCounts.set(getKind(item), (listingCounts.get(getKind(item)) ?? 0) + change);
}

/** Returns the refund of the highest bid, if any. @param {string} house @param {string} item @param {Listing} listing @param {string} rival */
function createRefunds(house, item, { bid, bidder }, rival) {
  return bidder ? [createPayment(bid, house, bidder, bidder === rival ? null : { name: "outbid", item })] : [];
}

/** @param {AuctionState} state @param {string} item */
function removeListing(state, item) {
  updateListingCount(state, item, -1);
  state.priceIndex.delete(getIndexKey(item, getListing(state, item).buyout));
  state.listings.delete(item);
  state.tradeCount += 1;
}

/**
 * Gives an expired listing's item to the highest bidder, or back to the seller.
 *
 * @param {import("leasehold").Context<AuctionState>} ctx
 * @param {string} item
 */
async function closeListing(ctx, item) {
  try {
    await ctx.exchange(() => {
      const { seller, bid, bidder, endTime } = getListing(ctx.state, item);
      if (endTime > Date.now()) refuse("not_listed", { item }); // Bought and listed again.
      return {
        moves: [{ item, from: ctx.id, to: bidder ?? seller, data: { name: bidder ? "won" : "unsold" } }],
        transfers: bidder ? [createPayment(bid, ctx.id, seller, { name: "sold", item })] : [],
        commit: () => removeListing(ctx.state, item),
      };
    });
  } catch (error) {
    ignoreRefusal(error, "not_listed");
  }
}

export default defineObject({
  autoCreate: false,

  init: createState,

  stateVersion: 2,
  migrations: {
    2(state) {
      state.listingCounts = new SortedMap();
      for (const item of state.listings.keys()) updateListingCount(state, item, 1);
    },
  },

  async tick(ctx) {
    const { state } = ctx;
    state.age += 1;
    const page = state.listings.range({ from: state.expiryCursor, limit: EXPIRY_SCAN_SIZE });
    state.expiryCursor = page.length === EXPIRY_SCAN_SIZE ? page[page.length - 1][0] : "";
    const now = Date.now();
    const expired = page.filter(([, listing]) => listing.endTime <= now);
    await Promise.all(expired.map(([item]) => closeListing(ctx, item)));
  },

  methods: {
    /** @param ctx @param {{item: string, buyout: number}} args */
    async list(ctx, { item, buyout }) {
      const { state } = ctx;
      const seller = String(ctx.caller);
      await ctx.exchange(() => ({
        moves: [{ item, from: seller, to: ctx.id }],
        commit() {
          const endTime = Date.now() + LISTING_DURATION_MS;
          state.listings.set(item, { seller, buyout, bid: 0, bidder: null, endTime });
          state.priceIndex.set(getIndexKey(item, buyout), item);
          updateListingCount(state, item, 1);
          state.tradeCount += 1;
        },
      }));
      return { item, buyout };
    },

    /** Takes the bid into escrow and refunds the previous one. @param ctx @param {{item: string, amount: number}} args */
    async bid(ctx, { item, amount }) {
      const caller = String(ctx.caller);
      const { result } = await ctx.exchange(() => {
        const listing = getListing(ctx.state, item);
        const { bid, bidder, buyout } = listing;
        if (amount <= bid) refuse("bid_too_low", { bid });
        if (amount >= buyout) refuse("bid_above_buyout", { buyout });
        return {
          // Transfers are not netted, so the highest bidder pays only the difference.
          transfers:
            bidder === caller
              ? [createPayment(amount - bid, caller, ctx.id)]
              : [createPayment(amount, caller, ctx.id), ...createRefunds(ctx.id, item, listing, caller)],
          commit() {
            listing.bid = amount;
            listing.bidder = caller;
            ctx.state.tradeCount += 1;
            return { item, amount, outbid: bidder, refund: bid };
          },
        };
      });
      return result;
    },

    /** @param ctx @param {{item: string, maxPrice: number}} args */
    async buyOut(ctx, { item, maxPrice }) {
      const buyer = String(ctx.caller);
      const budget = await ctx.call(buyer, "getBudget"); // player -> auction house -> player
      const { result } = await ctx.exchange(() => {
        const listing = getListing(ctx.state, item);
        const { seller, buyout, bid, bidder } = listing;
        const price = seller === buyer ? 0 : buyout; // A seller withdraws a listing for free.
        if (price > Math.min(budget, maxPrice)) refuse("too_expensive", { price });
        const transfers = price > 0 ? [createPayment(price, buyer, seller, { name: "sold", item })] : [];
        transfers.push(...createRefunds(ctx.id, item, listing, buyer));
        return {
          moves: [{ item, from: ctx.id, to: buyer }],
          transfers,
          commit() {
            removeListing(ctx.state, item);
            return { item, price, seller, outbid: bidder, refund: bid };
          },
        };
      });
      return result;
    },
  },

  queries: {
    /**
     * Lists a page of the offers of one kind, cheapest first, or without `kind`, of all offers.
     *
     * @param ctx
     * @param {{kind?: string, pageNumber?: number}} args
     */
    search({ state }, args) {
      const kind = args.kind ? requireText("kind", args.kind, 100) : "";
      const limit = PAGE_SIZE * requireInteger("page", args.pageNumber ?? 1, 1, MAX_PAGE_NUMBER);
      const entries = state.priceIndex.range({ ...(kind ? { from: `${kind}:`, to: `${kind};` } : {}), limit });
      const totalCount = kind ? (state.listingCounts.get(kind) ?? 0) : state.listings.size;
      return {
        offers: entries.slice(limit - PAGE_SIZE).map(([, item]) => describeOffer(state, item)),
        remainingCount: totalCount - entries.length,
      };
    },

    /** @param ctx @param {{key: string}} args an item's ID without its type */
    findOffer({ state }, args) {
      const key = requireText("key", args.key, 100);
      const item = [`item/${key}`, `bag/${key}`].find((id) => state.listings.has(id));
      return item ? describeOffer(state, item) : null;
    },
  },

  playerAccess: { search: "any", findOffer: "any" },
});
