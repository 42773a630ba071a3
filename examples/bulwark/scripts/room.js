// A room tracks who stands where and publishes what happens to the clients that subscribe to it.
// The items on its floor are its inventory. It is also one zone of the 3D world.
import { defineObject, refuse, SortedMap } from "leasehold";
import { requireText } from "./lib/arguments.js";
import { getRandomInteger, GRID_SIZE } from "./lib/grid.js";
import { getKind } from "./lib/items.js";
import { createVolatileState, saveSteeredPositions, steerEntity, updateEntities } from "./lib/room-entities.js";
import { listNeighbors } from "./lib/space.js";

/** @import { Occupant } from "./lib/room-entities.js" */
/** @typedef {{room: string, door?: string}} Exit */

/** The most players, orcs and items, each, in one description: a crowd must not make it slow. */
const VIEW_LIMIT = 10;

/**
 * @param {SortedMap<Occupant>} occupants
 * @param {"orc" | "player"} type
 */
function listOccupants(occupants, type, limit = VIEW_LIMIT) {
  // "0" is the character after "/".
  return occupants.range({ from: `${type}/`, to: `${type}0`, limit });
}

/** @param {string} text */
function splitWords(text) {
  return text.trim().toLowerCase().split(/\s+/);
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
    occupants: /** @type {SortedMap<Occupant>} */ (new SortedMap()),
    itemTiles: /** @type {Record<string, import("./lib/space.js").Tile>} */ ({}),
    playerCount: 0,
    messageCount: 0,
    stepCount: 0,
    noise: 0,
    age: 0,
  }),

  stateVersion: 2,
  migrations: {
    2(state) {
      state.itemTiles = {};
    },
  },

  tick(ctx) {
    const { state } = ctx;
    state.age += 1;
    if (state.noise > 0) state.noise = Math.floor(state.noise / 2);
    for (const move of saveSteeredPositions(ctx)) publishEvent(ctx, "moved", move);
  },

  initVolatile: createVolatileState,
  frame: updateEntities,
  signals: {
    steer: steerEntity,
    /** @param ctx @param {{id: string}} args */
    stopSteering(ctx, { id }) {
      delete ctx.volatile.steeredAt[id];
    },
  },
  spatialViews: {
    nearby: { entities: (ctx) => ctx.volatile.entities, radius: 45, neighbors: (ctx) => listNeighbors(ctx.id) },
  },

  methods: {
    /** @param ctx @param {Occupant} occupant */
    enter(ctx, { name, x, y, weapon = null }) {
      const { state } = ctx;
      const id = String(ctx.caller);
      const isNew = !state.occupants.has(id);
      state.occupants.set(id, { x, y, ...state.occupants.get(id), name, weapon });
      if (!isNew) return;
      if (id.startsWith("player/")) state.playerCount += 1;
      publishEvent(ctx, "entered", { id, name, x, y });
    },

    /** @param ctx @param {{weapon: string | null}} args */
    showWeapon(ctx, { weapon }) {
      const occupant = ctx.state.occupants.get(String(ctx.caller));
      if (occupant) occupant.weapon = weapon;
    },

    leave(ctx) {
      const id = String(ctx.caller);
      const occupant = ctx.state.occupants.get(id);
      if (!occupant) return;
      publishEvent(ctx, "left", { id, name: occupant.name });
      ctx.state.occupants.delete(id);
      if (!id.startsWith("player/")) return;
      ctx.state.playerCount -= 1;
      ctx.revokeSubscriptions(id);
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
      if (id in ctx.volatile.steeredAt) ctx.signal(ctx.id, "stopSteering", { id });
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

    /** @param ctx @param {{listener: string, text: string}} args */
    whisper(ctx, { listener, text }) {
      const to = [String(ctx.caller), listener];
      const [name, listenerName] = to.map((id) => (ctx.state.occupants.get(id) ?? refuse("not_here", { id })).name);
      ctx.emit("whispered", { name, listenerName, text }, { to });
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
      const callerId = String(ctx.caller);
      const caller = occupants.get(callerId);
      if (caller && !visible.some(([id]) => id === callerId)) visible.push([callerId, caller]);
      const items = ctx.inventory.list({ limit: VIEW_LIMIT });
      return {
        id: ctx.id,
        name,
        description,
        exits: Object.keys(exits),
        shop,
        playerCount,
        noise,
        occupants: visible.map(([id, { name, x, y }]) => ({ id, name, x, y })),
        omittedOccupantCount: occupants.size - visible.length,
        items,
        itemTiles: Object.fromEntries(items.map((item) => [item, ctx.state.itemTiles[item]])),
        omittedItemCount: Math.max(0, ctx.inventory.size - VIEW_LIMIT),
      };
    },

    /**
     * Returns the room behind an exit whose door, if any, is open.
     *
     * @param ctx
     * @param {{direction?: string}} args without `direction`, a random exit
     */
    async findDestination(ctx, { direction }) {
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

    /** Also finds the items that `describe` omits. @param ctx @param {{kind: string}} args */
    searchFloor: (ctx, { kind }) => ctx.inventory.list().find((item) => getKind(item) === kind) ?? null,

    /** Returns the players whose names are the first words of `text`. @param ctx @param {{text: string}} args */
    searchPlayers(ctx, args) {
      const words = splitWords(requireText("text", args.text, 300));
      return listOccupants(ctx.state.occupants, "player", ctx.state.occupants.size)
        .filter(([, { name }]) => splitWords(name).every((word, index) => word === words[index]))
        .slice(0, VIEW_LIMIT)
        .map(([id, { name, x, y }]) => ({
          id,
          name,
          x: Math.round(x),
          y: Math.round(y),
          wordCount: splitWords(name).length,
        }));
    },

    findOrc(ctx) {
      const orcs = listOccupants(ctx.state.occupants, "orc");
      if (orcs.length === 0) refuse("no_target");
      return orcs[getRandomInteger(orcs.length)][0];
    },
  },

  onGiven(ctx, leg) {
    if (!("item" in leg)) return;
    delete ctx.state.itemTiles[leg.item];
    publishEvent(ctx, "taken", { id: leg.to, item: leg.item });
  },

  onReceived(ctx, leg) {
    if (!("item" in leg)) return;
    const drawCoordinate = () => 3 + getRandomInteger(GRID_SIZE - 6);
    const { x, y } = ctx.state.occupants.get(String(leg.from)) ?? { x: drawCoordinate(), y: drawCoordinate() };
    ctx.state.itemTiles[leg.item] = { x, y };
    publishEvent(ctx, "dropped", { id: leg.from, item: leg.item });
  },

  canSubscribe: (ctx, subject) => ctx.state.occupants.has(subject),

  playerAccess: {
    describe: "any",
    searchFloor: "any",
    searchPlayers: "any",
    events: "any",
    steer: "any",
    nearby: "any",
  },
});
