// The volatile half of a room: what its spatial view shows. Who and what is in the room stays
// durable, and each frame derives the entities from that, so a failure or a lost signal heals itself.
import { refuse } from "leasehold";
import { clampToGrid } from "./grid.js";
import { getKind } from "./items.js";
import { isInReach, moveToward, toPosition, toTile } from "./space.js";

/** @import { Position, Tile } from "./space.js" */
/** @typedef {{name: string, x: number, y: number, weapon?: string | null}} Occupant */
/** @typedef {{occupants: import("leasehold").SortedMap<Occupant>, itemTiles: Record<string, Tile>}} RoomState */
/** @typedef {{name: string, weapon?: string | null, position: Position}} Entity */
/** @typedef {{entities: Record<string, Entity>, steeredAt: Record<string, number>}} RoomVolatile */
/** @typedef {import("leasehold").VolatileContext<RoomState, RoomVolatile>} RoomContext */

/** In metres per second. */
const ORC_SPEED = 2.6;
const PLAYER_SPEED = 6;

/** A player's last signal holds its entity for this long, in which a tick saves the position. */
const STEERING_TIMEOUT_MS = 2500;
const MAX_VISIBLE_ITEM_COUNT = 100;

/** @returns {RoomVolatile} */
export function createVolatileState() {
  return { entities: {}, steeredAt: {} };
}

/** Orcs, and players that do not steer, walk to their saved tiles. @param {RoomContext} ctx */
export function updateEntities(ctx) {
  const { occupants, itemTiles } = ctx.state;
  const { entities, steeredAt } = ctx.volatile;
  const items = ctx.inventory.list({ limit: MAX_VISIBLE_ITEM_COUNT });
  for (const id of Object.keys(entities)) {
    if (!occupants.has(id) && !items.includes(id)) delete entities[id];
  }
  for (const [id, timeMs] of Object.entries(steeredAt)) {
    if (!occupants.has(id) || Date.now() - timeMs > STEERING_TIMEOUT_MS) delete steeredAt[id];
  }
  for (const id of items) {
    entities[id] = { name: getKind(id), position: toPosition(ctx.id, itemTiles[id] ?? { x: 5, y: 5 }) };
  }
  for (const [id, occupant] of occupants.range({ limit: occupants.size })) {
    const target = toPosition(ctx.id, occupant);
    const entity = (entities[id] ??= { name: occupant.name, position: target });
    entity.name = occupant.name;
    entity.weapon = occupant.weapon ?? null;
    const speed = id.startsWith("orc/") ? ORC_SPEED : PLAYER_SPEED;
    if (!(id in steeredAt)) moveToward(entity.position, target, (speed * ctx.elapsedMs) / 1000);
  }
}

/** Puts the caller's entity at a position that its client has chosen. @param {RoomContext} ctx @param {Position} position */
export function steerEntity(ctx, { x, z, heading }) {
  const id = String(ctx.caller);
  const entity = ctx.volatile.entities[id] ?? refuse("not_here");
  const position = { x, z, heading };
  if (![x, z, heading].every(Number.isFinite) || Math.abs(heading) > 7 || !isInReach(ctx.id, position)) {
    refuse("invalid_argument");
  }
  entity.position = position;
  ctx.volatile.steeredAt[id] = Date.now();
}

/**
 * Saves the positions of the players that steer, which a failure then keeps.
 *
 * @param {import("leasehold").Context<RoomState, RoomVolatile>} ctx
 * @returns {(Tile & {id: string})[]} the changes
 */
export function saveSteeredPositions(ctx) {
  return Object.keys(ctx.volatile.steeredAt).flatMap((id) => {
    const occupant = ctx.state.occupants.get(id);
    const tile = toTile(ctx.id, ctx.volatile.entities[id].position);
    const [x, y] = [tile.x, tile.y].map((coordinate) => Math.round(100 * clampToGrid(coordinate)) / 100);
    if (!occupant || (occupant.x === x && occupant.y === y)) return [];
    Object.assign(occupant, { x, y });
    return [{ id, x, y }];
  });
}
