// A player's character. Game clients call only this object to act, so it validates every argument.
import { defineObject, refuse } from "leasehold";
import { requireId, requireInteger, requireText } from "./lib/arguments.js";
import { getRandomInteger, GRID_SIZE } from "./lib/grid.js";
import { getKind } from "./lib/items.js";
import { AUCTION_HOUSE, START_ROOM, START_ZONE } from "./lib/millbrook.js";
import { getEntrance } from "./lib/space.js";

const MAX_HEALTH = 100;
const MAX_PRICE = 999_999_999;
const HEALED_AMOUNT = 10;
const STARTING_GOLD = 100;
const UNARMED_DAMAGE = 4;
/** Weakest first. @type {Record<string, number>} */
const WEAPON_DAMAGE = { dagger: 7, sword: 12 };

function createState() {
  return {
    name: "",
    room: START_ROOM,
    /** Open tabs. The player is online while it has a name and a session. */
    sessionCount: 0,
    isOnline: false,
    x: getRandomInteger(GRID_SIZE),
    y: getRandomInteger(GRID_SIZE),
    health: MAX_HEALTH,
    age: 0,
    stepCount: 0,
    damageDealt: 0,
    damageTaken: 0,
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

/** @typedef {import("leasehold").Context<PlayerState>} PlayerContext */

/** @param {Pick<PlayerContext, "inventory">} ctx @returns {string | null} the kind of the best weapon that the player holds */
function selectWeapon(ctx) {
  const kinds = ctx.inventory.list({ type: "item" }).map(getKind);
  return Object.keys(WEAPON_DAMAGE).findLast((weapon) => kinds.includes(weapon)) ?? null;
}

/** @param {Pick<PlayerContext, "state" | "inventory" | "send">} ctx @param {import("leasehold").Leg} leg */
function reportWeapon(ctx, leg) {
  if (ctx.state.isOnline && "item" in leg && Object.hasOwn(WEAPON_DAMAGE, getKind(leg.item))) {
    ctx.send(ctx.state.room, "showWeapon", { weapon: selectWeapon(ctx) });
  }
}

/** @param {PlayerContext} ctx */
async function enterRoom(ctx) {
  const { room, name, x, y, sessionCount } = ctx.state;
  if (name === "" || sessionCount === 0) return;
  ctx.state.isOnline = true;
  ctx.startTicks();
  await ctx.call(room, "enter", { name, x, y, weapon: selectWeapon(ctx) });
  ctx.emit("arrived", { room });
}

/** @param {PlayerContext} ctx */
async function beginSession(ctx) {
  if (++ctx.state.sessionCount === 1) await enterRoom(ctx);
}

/** @param {PlayerContext} ctx */
function endSession(ctx) {
  if (--ctx.state.sessionCount > 0) return;
  if (ctx.state.isOnline) ctx.send(ctx.state.room, "leave");
  ctx.state.isOnline = false;
  ctx.stopTicks();
}

/** @param {import("leasehold").Leg} leg */
function describeLeg(leg) {
  return "item" in leg ? { item: leg.item } : { amount: leg.amount };
}

export default defineObject({
  init: createState,

  stateVersion: 2,
  migrations: {
    2(state) {
      state.sessionCount = 0;
    },
  },

  onConnect: beginSession,
  onDisconnect: endSession,

  onGiven(ctx, leg) {
    ctx.emit("gave", describeLeg(leg));
    reportWeapon(ctx, leg);
  },

  onReceived(ctx, leg) {
    const { name = "received", ...notice } = leg.data ?? {};
    ctx.emit(name, { ...notice, ...describeLeg(leg) });
    reportWeapon(ctx, leg);
  },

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
      await enterRoom(ctx);
      return { room: state.room };
    },

    // For bots, whose service tokens have no sessions.
    beginSession,
    endSession,

    /** @param {{direction: string}} args */
    async go(ctx, args) {
      const { state } = ctx;
      const direction = requireText("direction", args.direction, 16);
      const origin = getRoom(ctx);
      const room = await ctx.call(origin, "findDestination", { direction });
      // Other commands run during an await, so the player may have left already.
      if (getRoom(ctx) !== origin) refuse("not_here", { id: ctx.id });
      Object.assign(state, { room }, getEntrance(direction));
      ctx.send(origin, "leave");
      await enterRoom(ctx);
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

    /** @param ctx @param {{listener: string, text: string}} args */
    whisper: (ctx, { listener, text }) =>
      ctx.call(getRoom(ctx), "whisper", {
        listener: requireId("listener", listener, "player"),
        text: requireText("text", text, 200),
      }),

    /** @param {{target?: string}} args without `target`, any orc in the room */
    async attack(ctx, args) {
      const room = getRoom(ctx);
      const target = args.target ? requireId("target", args.target, "orc") : await ctx.call(room, "findOrc");
      const weapon = selectWeapon(ctx);
      const damage = weapon ? WEAPON_DAMAGE[weapon] : UNARMED_DAMAGE;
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

    /** Passes own health to another player. Both change, or neither. @param {{target: string}} args */
    async heal(ctx, args) {
      const target = requireId("target", args.target, "player");
      const { result } = await ctx.exchange(() => ({
        calls: [{ object: target, method: "receiveHealth", args: { room: getRoom(ctx) } }],
        commit([amount]) {
          if (ctx.state.health <= amount) refuse("too_weak");
          ctx.state.health -= amount;
          return { amount };
        },
      }));
      return result;
    },

    /** Returns the health that it has gained. @param ctx @param {{room: string}} args */
    receiveHealth(ctx, { room }) {
      const { state } = ctx;
      if (!state.isOnline || state.room !== room) refuse("not_here", { id: ctx.id });
      const amount = Math.min(HEALED_AMOUNT, MAX_HEALTH - state.health) || refuse("not_wounded");
      state.health += amount;
      ctx.emit("healed", { amount });
      return amount;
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

    /** @param ctx @param {{item: string, buyout: number}} args */
    list: (ctx, { item, buyout }) =>
      ctx.call(AUCTION_HOUSE, "list", {
        item: requireItem(item),
        buyout: requireInteger("buyout", buyout, 1, MAX_PRICE),
      }),

    /** @param ctx @param {{item: string, amount: number}} args */
    bid: (ctx, { item, amount }) =>
      ctx.call(AUCTION_HOUSE, "bid", {
        item: requireItem(item),
        amount: requireInteger("amount", amount, 1, MAX_PRICE),
      }),

    /** `maxPrice` protects against an item that was relisted at a higher price. @param ctx @param {{item: string, maxPrice: number}} args */
    buyOut: (ctx, { item, maxPrice }) =>
      ctx.call(AUCTION_HOUSE, "buyOut", {
        item: requireItem(item),
        maxPrice: requireInteger("maxPrice", maxPrice, 1, MAX_PRICE),
      }),
  },

  queries: {
    look: (ctx) => ctx.call(getRoom(ctx), "describe"),

    /** Called back by shops and the auction house during a purchase. */
    getBudget: (ctx) => ctx.balances.get("gold"),
  },

  views: {
    /** The character sheet. Like any view, it can also be called as a query. */
    getStatus(ctx) {
      const { name, room, x, y, health } = ctx.state;
      const items = ctx.inventory.list({});
      return { name, room, x, y, health, gold: ctx.balances.get("gold"), items };
    },
  },

  playerAccess: {
    events: "self",
    join: "self",
    look: "self",
    getStatus: "self",
    go: "self",
    walk: "self",
    setDoor: "self",
    say: "self",
    whisper: "self",
    attack: "self",
    heal: "self",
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
