// The rooms' positions in the 3D world. Lengths are in metres; x points east, and z south.
import { GRID_SIZE } from "./grid.js";

/** @typedef {{x: number, y: number}} Tile Fractions are allowed. */
/** @typedef {{x: number, z: number, heading: number}} Position */

const TILE_SIZE = 2;
const ROOM_SIZE = GRID_SIZE * TILE_SIZE;
const MIDDLE = (GRID_SIZE - 1) / 2;

/** @type {Record<string, {column: number, row: number} | undefined>} */
const CELLS = {
  "room/square": { column: 0, row: 0 },
  "room/smithy": { column: 1, row: 0 },
  "room/yard": { column: 0, row: -1 },
  "room/camp": { column: -1, row: -1 },
};

/** By the direction of travel, the tile on which one enters a room. @type {Record<string, Tile | undefined>} */
const ENTRANCES = {
  north: { x: MIDDLE, y: GRID_SIZE - 1 },
  south: { x: MIDDLE, y: 0 },
  east: { x: 0, y: MIDDLE },
  west: { x: GRID_SIZE - 1, y: MIDDLE },
};

/** @param {string} direction @returns {Tile} */
export function getEntrance(direction) {
  return ENTRANCES[direction] ?? { x: MIDDLE, y: MIDDLE };
}

/** @param {string} room @returns {string[]} the other rooms that are in sight of `room` */
export function listNeighbors(room) {
  return CELLS[room] ? Object.keys(CELLS).filter((other) => other !== room) : [];
}

/** @param {string} room @param {Tile} tile @returns {Position} */
export function toPosition(room, { x, y }) {
  const { column = 0, row = 0 } = CELLS[room] ?? {};
  return { x: column * ROOM_SIZE + (x + 0.5) * TILE_SIZE, z: row * ROOM_SIZE + (y + 0.5) * TILE_SIZE, heading: 0 };
}

/** @param {string} room @param {Position} position @returns {Tile} which may be outside the room */
export function toTile(room, { x, z }) {
  const origin = toPosition(room, { x: 0, y: 0 });
  return { x: (x - origin.x) / TILE_SIZE, y: (z - origin.z) / TILE_SIZE };
}

/** Allows a tile beyond the border, where a player is until its `go` has returned. @param {string} room @param {Position} position */
export function isInReach(room, position) {
  const { x, y } = toTile(room, position);
  return Math.max(Math.abs(x - MIDDLE), Math.abs(y - MIDDLE)) <= GRID_SIZE / 2 + 1;
}

/** Moves `position` toward `target` by at most `maxDistance`. @param {Position} position @param {Position} target @param {number} maxDistance */
export function moveToward(position, target, maxDistance) {
  const x = target.x - position.x;
  const z = target.z - position.z;
  const distance = Math.hypot(x, z);
  if (distance < 0.05) return;
  const share = Math.min(1, maxDistance / distance);
  position.x += share * x;
  position.z += share * z;
  position.heading = Math.atan2(x, z);
}
