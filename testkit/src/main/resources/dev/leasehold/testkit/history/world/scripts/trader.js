import { defineObject, refuse } from "leasehold";
import { holderDefinition } from "./lib/holding.js";
import { appendEntry, observeLog } from "./lib/log.js";

/** Runs `action` between a first and a last log entry; the last one records a refusal. */
async function runLogged(ctx, token, action) {
  const entered = appendEntry(ctx, token);
  let nested;
  try {
    nested = await action();
  } catch (error) {
    if (error.code !== "refused" && error.code !== "not_found") throw error;
    return [entered, appendEntry(ctx, `${token}/end`, { refusal: error.reason ?? error.code })];
  }
  //! keep-changes: appendEntry throws only on state of the wrong version, which the checkers report.
  return [entered, ...nested, appendEntry(ctx, `${token}/end`)];
}

/** Moves an item and gold in one exchange, and logs its terms in the deciding turn. */
async function runTrade(ctx, token, terms) {
  const { item, from, to, payer, payee, price } = terms;
  const { result: committed, moves } = await ctx.exchange(() => ({
    moves: [{ item, from, to, data: { token: `${token}/item` } }],
    transfers: [{ currency: "gold", amount: price, from: payer, to: payee, data: { token: `${token}/gold` } }],
    commit: () => appendEntry(ctx, `${token}/commit`, { ...terms }),
  }));
  return [committed, appendEntry(ctx, `${token}/settled`, { moveCount: moves[0].moveCount })];
}

const MIN_POINTS = -100;

/** Points are plain state. All traders begin with 0, so that is always their sum. */
function addPoints(ctx, { token, amount }) {
  const points = (ctx.state.points ?? 0) + amount;
  ctx.state.points = points;
  const entry = appendEntry(ctx, token);
  ctx.send(ctx.id, "confirmPoints", { token });
  if (points < MIN_POINTS) refuse("overdrawn", {});
  return entry;
}

const readPoints = (ctx) => ({ ...observeLog(ctx), points: ctx.state.points ?? 0 });

export default defineObject({
  ...holderDefinition,
  queries: { readPoints },
  methods: {
    addPoints,

    confirmPoints(ctx, { token }) {
      appendEntry(ctx, `${token}/notice`);
    },

    /** Either party may be this object. With `isRefused`, the decision cancels both calls. */
    payPoints: (ctx, { token, from, to, amount, isRefused }) =>
      runLogged(ctx, token, async () => {
        const calls = [
          { object: from, method: "addPoints", args: { token: `${token}/debit`, amount: -amount } },
          { object: to, method: "addPoints", args: { token: `${token}/credit`, amount } },
        ];
        const { result } = await ctx.exchange(() => ({
          calls: calls.filter(({ object }) => object !== ctx.id),
          commit(entries) {
            const ownEntries = calls.filter(({ object }) => object === ctx.id).map(({ args }) => addPoints(ctx, args));
            if (isRefused) refuse("planned", {});
            return [...entries, ...ownEntries, appendEntry(ctx, `${token}/paid`)];
          },
        }));
        return result;
      }),

    /** Reads this object and `targets` in one transaction. */
    sumPoints: (ctx, { token, targets }) =>
      runLogged(ctx, token, async () => {
        const { result } = await ctx.exchange(() => ({
          calls: targets.map((object) => ({ object, method: "readPoints" })),
          commit: (readings) => [...readings, readPoints(ctx)],
        }));
        return result;
      }),

    provision: (ctx, { token, gold, items }) =>
      runLogged(ctx, token, async () => {
        ctx.balances.mint("gold", gold);
        await Promise.all(items.map((item) => ctx.create(item, {}, { holder: ctx.id })));
        return [];
      }),
    consume: (ctx, { token, item }) =>
      runLogged(ctx, token, async () => {
        await ctx.call(item, "destroySelf", {});
        return [];
      }),
    move: (ctx, { token, item, to, payee, price }) =>
      runLogged(ctx, token, async () => {
        const from = await ctx.call(item, "getHolder", {});
        if (from === null || from === to) refuse("no_move", { item });
        return runTrade(ctx, token, { item, from, to, payer: ctx.id, payee, price });
      }),
    use: (ctx, { token, item }) =>
      runLogged(ctx, token, async () => [
        appendEntry(ctx, `${token}/used`, { useCount: await ctx.call(item, "use", {}) }),
      ]),
    /** Replaces `item`, if nobody uses it meanwhile, with `items`. With `isRefused`, the last one's init fails. */
    craft: (ctx, { token, item, items, isRefused, delayMs }) =>
      runLogged(ctx, token, async () => {
        const { holder, version, useCount } = await ctx.call(item, "describe", {});
        await ctx.sleep(delayMs);
        const { result: committed } = await ctx.exchange(() => ({
          requires: [{ item, holder, version }],
          destroys: [{ item, holder, data: { token: `${token}/item` } }],
          creates: items.map((product) => ({
            item: product,
            holder: ctx.id,
            args: { token, isRefused: isRefused && product === items.at(-1) },
            data: { token: `${token}/${product}` },
          })),
          commit: () => appendEntry(ctx, `${token}/crafted`, { holder, useCount }),
        }));
        return [committed];
      }),
    confirmCreation(ctx, { token }) {
      appendEntry(ctx, `${token}/${ctx.caller}-init`);
    },
    purchase: (ctx, { token, seller, itemIndex, price }) =>
      runLogged(ctx, token, () => ctx.call(seller, "sell", { token, itemIndex, price })),
    async sell(ctx, { token, itemIndex, price }) {
      appendEntry(ctx, `${token}/sell`);
      const buyer = ctx.caller;
      // The item is chosen before the await, so that concurrent purchases race for it.
      const items = ctx.inventory.list({ limit: 16 });
      await ctx.call(buyer, "confirmPurchase", { token });
      if (items.length === 0) refuse("sold_out", {});
      const item = items[itemIndex % items.length];
      const terms = { item, from: ctx.id, to: buyer, payer: buyer, payee: ctx.id, price };
      return runTrade(ctx, token, terms);
    },
    confirmPurchase(ctx, { token }) {
      appendEntry(ctx, `${token}/confirm`);
    },
  },
});
