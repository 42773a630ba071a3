// A room tracks who stands where and publishes what happens to the clients that subscribe to it.
// The items on its floor are its inventory.
import { defineObject, refuse, SortedMap } from "leasehold";
import { getRandomInteger } from "./lib/grid.js";

/** @typedef {{name: string, x: number, y: number}} Occupant */
/** @typedef {{room: string, door?: string}} Exit */

/** The most players, orcs and items, each, in one description: a crowd must not make it slow. */
const VIEW_LIMIT = 10;

/**
 * @param {SortedMap<Occupant>} occupants
 * @param {"orc" | "player"} type
 */
function listOccupants(occupants, type) {
  // "0" is the character after "/".
  return occupants.range({ from: `${type}/`, to: `${type}0`, limit: VIEW_LIMIT });
}

/**
 * Emits an event if a player is there to see it.
 *
 * @param {{state: {playerCount: number}, emit(name: string, data: any): void}} ctx
 * @param {string} name
 * @param {object} data
 */
function publishEvent(ctx, name, data) {
  if (ctx.state.playerCount > 0) ctx.emit(name, data);
}

export default defineObject({
  autoCreate: false,

  /** @param ctx @param {{name: string, description: string, exits: Record<string, Exit>, shop?: string}} args */
  init: (ctx, { name, description, exits, shop }) => ({
    name,
    description,
    exits,
    shop: shop ?? null,
    /** A room of another district, to which only players travel. */
    portal: /** @type {string | null} */ (null),
    occupants: /** @type {SortedMap<Occupant>} */ (new SortedMap()),
    playerCount: 0,
    messageCount: 0,
    stepCount: 0,
    noise: 0,
    gestureCount: 0,
    age: 0,
  }),

  tick({ state }) {
    state.age += 1;
    if (state.noise > 0) state.noise = Math.floor(state.noise / 2);
  },

  methods: {
    /** @param ctx @param {Occupant} occupant */
    enter(ctx, { name, x, y }) {
      const { state } = ctx;
      const id = String(ctx.caller);
      if (id.startsWith("player/") && !state.occupants.has(id)) state.playerCount += 1;
      state.occupants.set(id, { name, x, y });
      publishEvent(ctx, "entered", { id, name, x, y });
    },

    leave(ctx) {
      const id = String(ctx.caller);
      const occupant = ctx.state.occupants.get(id);
      if (!occupant) return;
      publishEvent(ctx, "left", { id, name: occupant.name });
      ctx.state.occupants.delete(id);
      if (id.startsWith("player/")) ctx.state.playerCount -= 1;
    },

    /**
     * Moves the caller to a tile and returns what it notices there.
     *
     * @param ctx
     * @param {{x: number, y: number, enemy?: string | null}} args
     */
    step(ctx, { x, y, enemy }) {
      const { state } = ctx;
      const id = String(ctx.caller);
      const occupant = state.occupants.get(id) ?? refuse("not_here", { id });
      occupant.x = x;
      occupant.y = y;
      state.stepCount += 1;
      publishEvent(ctx, "moved", { id, x, y });
      return {
        enemy: enemy ? (state.occupants.get(enemy) ?? null) : null,
        hasItems: ctx.inventory.size > 0,
      };
    },

    /** @param ctx @param {{text: string}} args */
    say(ctx, { text }) {
      const { state } = ctx;
      const id = String(ctx.caller);
      const { name } = state.occupants.get(id) ?? refuse("not_here", { id });
      state.messageCount += 1;
      state.noise += 1;
      publishEvent(ctx, "said", { id, name, text });
      return { messageNumber: state.messageCount };
    },

    showGesture(ctx) {
      ctx.state.gestureCount += 1;
      publishEvent(ctx, "gestured", { id: ctx.caller });
    },

    /** @param {{attacker: string, damage: number, health: number, maxHealth: number}} hit */
    reportHit(ctx, hit) {
      ctx.state.noise += 2;
      publishEvent(ctx, "hit", { id: ctx.caller, ...hit });
    },
  },

  queries: {
    describe(ctx) {
      const { name, description, exits, shop, occupants, playerCount, noise } = ctx.state;
      const visible = [...listOccupants(occupants, "orc"), ...listOccupants(occupants, "player")];
      return {
        id: ctx.id,
        name,
        description,
        exits: Object.keys(exits),
        shop,
        playerCount,
        noise,
        occupants: visible.map(([id, { name, x, y }]) => ({ id, name, x, y })),
        items: ctx.inventory.list({ limit: VIEW_LIMIT }),
      };
    },

    /**
     * Returns the room behind an exit whose door, if any, is open.
     *
     * @param ctx
     * @param {{direction?: string}} args without `direction`, a random exit
     */
    async findDestination(ctx, { direction }) {
      if (direction === "portal") return ctx.state.portal ?? refuse("no_exit", { direction });
      const directions = Object.keys(ctx.state.exits);
      direction ??= directions[getRandomInteger(directions.length)];
      if (!directions.includes(direction)) refuse("no_exit", { direction });
      const { room, door } = ctx.state.exits[direction];
      if (door && !(await ctx.call(door, "isOpen"))) refuse("door_closed", { direction });
      return room;
    },

    /** @param ctx @param {{direction: string}} args */
    findDoor: (ctx, { direction }) => ctx.state.exits[direction]?.door ?? refuse("no_door", { direction }),

    findShop: (ctx) => ctx.state.shop ?? refuse("no_shop"),

    findItem: (ctx) => ctx.inventory.list({ limit: 1 })[0] ?? refuse("no_item"),

    findOrc(ctx) {
      const orcs = listOccupants(ctx.state.occupants, "orc");
      if (orcs.length === 0) refuse("no_target");
      return orcs[getRandomInteger(orcs.length)][0];
    },
  },

  onGiven(ctx, leg) {
    if ("item" in leg) publishEvent(ctx, "taken", { id: leg.to, item: leg.item });
  },

  onReceived(ctx, leg) {
    if ("item" in leg) publishEvent(ctx, "dropped", { id: leg.from, item: leg.item });
  },

  playerAccess: { describe: "any", events: "any" },
});
