// A player's character. Game clients call only this object to act, so it validates every argument.
import { defineObject, refuse } from "leasehold";
import { requireId, requireInteger, requireText } from "./lib/arguments.js";
import { getRandomInteger, GRID_SIZE } from "./lib/grid.js";
import { getKind } from "./lib/items.js";
import { AUCTION_HOUSE, START_ROOM, START_ZONE } from "./lib/millbrook.js";

const MAX_HEALTH = 100;
const MAX_PRICE = 999_999_999;
const STARTING_GOLD = 100;
const UNARMED_DAMAGE = 4;
/** @type {Record<string, number | undefined>} */
const WEAPON_DAMAGE = { dagger: 7, sword: 12 };

function createState() {
  return {
    name: "",
    room: START_ROOM,
    isOnline: false,
    x: getRandomInteger(GRID_SIZE),
    y: getRandomInteger(GRID_SIZE),
    health: MAX_HEALTH,
    age: 0,
    stepCount: 0,
    damageDealt: 0,
    damageTaken: 0,
    gestureCount: 0,
  };
}

/** @typedef {ReturnType<typeof createState>} PlayerState */

/** @param {{state: Readonly<PlayerState>}} ctx @returns {string} the room of an online player */
function getRoom({ state }) {
  return state.isOnline ? state.room : refuse("not_joined");
}

/** @param {unknown} item */
function requireItem(item) {
  return requireId("item", item, "item", "bag");
}

/**
 * @param {import("leasehold").Context<PlayerState>} ctx
 * @param {{item: string, from: string, to: string}} move
 * @param {string} [bag] a bag that the player must hold throughout
 */
async function moveItem(ctx, move, bag) {
  const requires = bag ? [{ item: bag, holder: ctx.id }] : [];
  await ctx.exchange(() => ({ moves: [move], requires }));
  return { item: move.item };
}

export default defineObject({
  init: createState,

  tick({ state }) {
    state.age += 1;
    if (state.health < MAX_HEALTH) state.health += 1;
  },

  methods: {
    /** @param {{name: string}} args */
    async join(ctx, args) {
      const { state } = ctx;
      const name = requireText("name", args.name, 24);
      await ctx.call(START_ZONE, "populate");
      if (state.name === "") ctx.balances.mint("gold", STARTING_GOLD);
      state.name = name;
      state.isOnline = true;
      ctx.startTicks();
      await ctx.call(state.room, "enter", { name, x: state.x, y: state.y });
      return { room: state.room };
    },

    quit(ctx) {
      ctx.send(getRoom(ctx), "leave");
      ctx.state.isOnline = false;
      ctx.stopTicks();
    },

    /** @param {{direction: string}} args */
    async go(ctx, args) {
      const { state } = ctx;
      const direction = requireText("direction", args.direction, 16);
      const origin = getRoom(ctx);
      const room = await ctx.call(origin, "findDestination", { direction });
      // Other commands run during an await, so the player may have left already.
      if (getRoom(ctx) !== origin) refuse("not_here", { id: ctx.id });
      state.room = room;
      ctx.send(origin, "leave");
      await ctx.call(room, "enter", { name: state.name, x: state.x, y: state.y });
      return { room };
    },

    /** @param {{x: number, y: number}} args */
    async walk(ctx, args) {
      const x = (ctx.state.x = requireInteger("x", args.x, 0, GRID_SIZE - 1));
      const y = (ctx.state.y = requireInteger("y", args.y, 0, GRID_SIZE - 1));
      ctx.state.stepCount += 1;
      await ctx.call(getRoom(ctx), "step", { x, y });
      return { x, y };
    },

    /** @param {{direction: string, isOpen: boolean}} args */
    async setDoor(ctx, args) {
      const direction = requireText("direction", args.direction, 16);
      const isOpen = args.isOpen === true;
      const door = await ctx.call(getRoom(ctx), "findDoor", { direction });
      await ctx.call(door, "setOpen", { isOpen });
      return { isOpen };
    },

    /** @param ctx @param {{text: string}} args */
    say: (ctx, { text }) => ctx.call(getRoom(ctx), "say", { text: requireText("text", text, 200) }),

    /** The extra write of a burst. It costs as much as `walk`, but commutes with every command. */
    async gesture(ctx) {
      const gestureCount = (ctx.state.gestureCount += 1);
      await ctx.call(getRoom(ctx), "showGesture");
      return gestureCount;
    },

    /** @param {{target?: string}} args without `target`, any orc in the room */
    async attack(ctx, args) {
      const room = getRoom(ctx);
      const target = args.target ? requireId("target", args.target, "orc") : await ctx.call(room, "findOrc");
      let damage = UNARMED_DAMAGE;
      for (const item of ctx.inventory.list({ type: "item" })) {
        damage = Math.max(damage, WEAPON_DAMAGE[getKind(item)] ?? 0);
      }
      const { health } = await ctx.call(target, "takeHit", { room, damage });
      ctx.state.damageDealt += damage;
      return { target, damage, health, damageDealt: ctx.state.damageDealt };
    },

    /** Sent by orcs. Players in Bulwark Reach are wounded but never die. @param ctx @param {{damage: number}} args */
    takeHit(ctx, { damage }) {
      const { state } = ctx;
      const health = (state.health = Math.max(1, state.health - damage));
      state.damageTaken += damage;
      const hit = { attacker: ctx.caller, damage, health, maxHealth: MAX_HEALTH };
      ctx.send(state.room, "reportHit", hit);
    },

    /** @param ctx @param {{item: string}} args */
    take: (ctx, { item }) => moveItem(ctx, { item: requireItem(item), from: getRoom(ctx), to: ctx.id }),

    /** @param ctx @param {{item: string}} args */
    drop: (ctx, { item }) => moveItem(ctx, { item: requireItem(item), from: ctx.id, to: getRoom(ctx) }),

    /** @param {{item: string, bag: string}} args */
    pack(ctx, args) {
      const bag = requireId("bag", args.bag, "bag");
      return moveItem(ctx, { item: requireItem(args.item), from: ctx.id, to: bag }, bag);
    },

    /** @param {{item: string, bag: string}} args */
    unpack(ctx, args) {
      const bag = requireId("bag", args.bag, "bag");
      return moveItem(ctx, { item: requireItem(args.item), from: bag, to: ctx.id }, bag);
    },

    /** Buys from the room's shop. @param {{item: string}} args */
    async buy(ctx, args) {
      const item = requireItem(args.item);
      return ctx.call(await ctx.call(getRoom(ctx), "findShop"), "buy", { item });
    },

    /** Sells to the room's shop. @param {{item: string}} args */
    async sell(ctx, args) {
      const item = requireItem(args.item);
      return ctx.call(await ctx.call(getRoom(ctx), "findShop"), "sell", { item });
    },

    /** @param ctx @param {{item: string, buyout: number, house?: string}} args */
    list: (ctx, { item, buyout, house = AUCTION_HOUSE }) =>
      ctx.call(house, "list", {
        item: requireItem(item),
        buyout: requireInteger("buyout", buyout, 1, MAX_PRICE),
      }),

    /** @param ctx @param {{item: string, amount: number, house?: string}} args */
    bid: (ctx, { item, amount, house = AUCTION_HOUSE }) =>
      ctx.call(house, "bid", {
        item: requireItem(item),
        amount: requireInteger("amount", amount, 1, MAX_PRICE),
      }),

    /** `maxPrice` protects against an item that was relisted at a higher price. @param ctx @param {{item: string, maxPrice: number, house?: string}} args */
    buyOut: (ctx, { item, maxPrice, house = AUCTION_HOUSE }) =>
      ctx.call(house, "buyOut", {
        item: requireItem(item),
        maxPrice: requireInteger("maxPrice", maxPrice, 1, MAX_PRICE),
      }),
  },

  queries: {
    look: (ctx) => ctx.call(getRoom(ctx), "describe"),

    getStatus(ctx) {
      const { name, room, x, y, health } = ctx.state;
      const items = ctx.inventory.list({});
      return { name, room, x, y, health, gold: ctx.balances.get("gold"), items };
    },

    /** Called back by shops and the auction house during a purchase. */
    getBudget: (ctx) => ctx.balances.get("gold"),
  },

  playerAccess: {
    join: "self",
    quit: "self",
    look: "self",
    getStatus: "self",
    go: "self",
    walk: "self",
    setDoor: "self",
    say: "self",
    gesture: "self",
    attack: "self",
    take: "self",
    drop: "self",
    pack: "self",
    unpack: "self",
    buy: "self",
    sell: "self",
    list: "self",
    bid: "self",
    buyOut: "self",
  },
});
