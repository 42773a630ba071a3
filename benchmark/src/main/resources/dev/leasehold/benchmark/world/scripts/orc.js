// An orc wanders, picks up what lies around, fights back, and takes its chief's enemy as its own.
import { defineObject, refuse } from "leasehold";
import { ignoreRefusal } from "./lib/errors.js";
import { clampToGrid, getRandomInteger, GRID_SIZE } from "./lib/grid.js";

const DAMAGE = 3;
const ORDERS_INTERVAL_TICKS = 16;
const PURSUIT_TICKS = 5;
const TRAVEL_PROBABILITY = 0.05;
const PICK_UP_PROBABILITY = 0.02;
const DROP_PROBABILITY = 0.1;
const RESPAWN_DELAY_MS = 10_000;

/** @param {{name: string, room: string, maxHealth?: number, chief?: string, isSentry?: boolean}} args */
function createState({ name, room, maxHealth = 40, chief, isSentry = false }) {
  return {
    name,
    room,
    chief: chief ?? null,
    /** A sentry stays in its room and leaves items alone. */
    isSentry,
    x: getRandomInteger(GRID_SIZE),
    y: getRandomInteger(GRID_SIZE),
    /** 0 until the orc spawns. It is an occupant of `room` exactly while this is positive. */
    health: 0,
    maxHealth,
    enemy: /** @type {string | null} */ (null),
    pursuitEndAge: 0,
    age: 0,
    stepCount: 0,
    damageDealt: 0,
    damageTaken: 0,
  };
}

/** @typedef {import("leasehold").Context<ReturnType<typeof createState>>} OrcContext */

/** @param {OrcContext} ctx */
function enterRoom(ctx) {
  const { room, name, x, y } = ctx.state;
  ctx.send(room, "enter", { name, x, y });
}

/** @param {OrcContext} ctx @param {string | null} enemy */
function startPursuit({ state }, enemy) {
  state.enemy = enemy;
  state.pursuitEndAge = state.age + PURSUIT_TICKS;
}

/** @param {OrcContext} ctx @param {string} enemy @param {{x: number, y: number}} position */
function attackEnemy(ctx, enemy, position) {
  const { state } = ctx;
  state.x += Math.trunc((position.x - state.x) / 2);
  state.y += Math.trunc((position.y - state.y) / 2);
  state.damageDealt += DAMAGE;
  ctx.send(enemy, "takeHit", { damage: DAMAGE });
}

/** @param {OrcContext} ctx */
async function changeRoom(ctx) {
  const { state } = ctx;
  const destination = await ctx.call(state.room, "findDestination", {});
  if (state.health === 0) return; // Killed during the call.
  ctx.send(state.room, "leave");
  state.room = destination;
  enterRoom(ctx);
}

/** @param {OrcContext} ctx */
async function pickUpItem(ctx) {
  const { room } = ctx.state;
  const item = await ctx.call(room, "findItem");
  await ctx.exchange(() => ({ moves: [{ item, from: room, to: ctx.id }] }));
}

/** @param {OrcContext} ctx */
function dropItems(ctx) {
  return ctx.exchange(() => ({
    moves: ctx.inventory.list({}).map((item) => ({ item, from: ctx.id, to: ctx.state.room })),
  }));
}

/** Takes one step, then at most one other action. @param {OrcContext} ctx */
async function runBehavior(ctx) {
  const { state } = ctx;
  if (state.enemy && state.age > state.pursuitEndAge) state.enemy = null;
  const { enemy, chief } = state;
  const x = (state.x = clampToGrid(state.x + getRandomInteger(3) - 1));
  const y = (state.y = clampToGrid(state.y + getRandomInteger(3) - 1));
  state.stepCount += 1;
  const noticed = await ctx.call(state.room, "step", { x, y, enemy });

  if (state.health === 0) return;
  if (enemy && noticed.enemy) {
    attackEnemy(ctx, enemy, noticed.enemy);
  } else if (chief && state.age % ORDERS_INTERVAL_TICKS === 0) {
    const chiefEnemy = await ctx.call(chief, "getEnemy");
    if (chiefEnemy) startPursuit(ctx, chiefEnemy);
  } else if (!state.isSentry) {
    if (Math.random() < TRAVEL_PROBABILITY) await changeRoom(ctx);
    else if (noticed.hasItems && Math.random() < PICK_UP_PROBABILITY) await pickUpItem(ctx);
    else if (ctx.inventory.size > 0 && Math.random() < DROP_PROBABILITY) await dropItems(ctx);
  }
}

export default defineObject({
  autoCreate: false,

  /** @param {Parameters<typeof createState>[0]} args */
  init(ctx, args) {
    ctx.setTimer("spawn", 0, "spawn");
    return createState(args);
  },

  async tick(ctx) {
    ctx.state.age += 1;
    try {
      if (ctx.state.health > 0) await runBehavior(ctx);
      else if (ctx.inventory.size > 0) await dropItems(ctx);
    } catch (error) {
      // A closed door or a lost race for an item ends this tick's action.
      ignoreRefusal(error, "door_closed", "no_item", "not_holder");
    }
  },

  methods: {
    spawn(ctx) {
      ctx.state.health = ctx.state.maxHealth;
      ctx.state.enemy = null;
      enterRoom(ctx);
    },

    /** @param ctx @param {{room: string, damage: number}} args `room` is where the attacker stands */
    takeHit(ctx, { room, damage }) {
      const { state } = ctx;
      if (state.health === 0 || state.room !== room) refuse("not_here", { id: ctx.id });
      const health = (state.health = Math.max(0, state.health - damage));
      state.damageTaken += damage;
      startPursuit(ctx, ctx.caller);
      const { maxHealth } = state;
      ctx.send(room, "reportHit", { attacker: ctx.caller, damage, health, maxHealth });
      if (health === 0) {
        ctx.send(room, "leave");
        ctx.setTimer("spawn", RESPAWN_DELAY_MS, "spawn");
      }
      return { health };
    },
  },

  queries: {
    getEnemy: (ctx) => ctx.state.enemy,
  },
});
