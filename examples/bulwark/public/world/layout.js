// Where a player can walk. Lengths are in metres; x points east, and z south.

/** @typedef {{x: number, z: number}} Point */

export const ROOM_SIZE = 24;
export const DOORWAY_WIDTH = 5;

/** The north-west corner of each room. @type {Record<string, Point>} */
export const ROOM_ORIGINS = {
  "room/square": { x: 0, z: 0 },
  "room/smithy": { x: ROOM_SIZE, z: 0 },
  "room/yard": { x: 0, z: -ROOM_SIZE },
  "room/camp": { x: -ROOM_SIZE, z: -ROOM_SIZE },
};

/** The distance from a wall to the nearest position. */
const WALL_CLEARANCE = 1;

/** How far a player can be in the next room before the server has moved it there. */
const OVERSHOOT = 1.5;

/**
 * Returns the nearest position to `point` that a player in `room` can have, and the exit that it is passing.
 *
 * @param {string} room
 * @param {string[]} openExits
 * @param {Point} point
 * @returns {Point & {exit: string | undefined}}
 */
export function confineToRoom(room, openExits, point) {
  const origin = ROOM_ORIGINS[room] ?? ROOM_ORIGINS["room/square"];
  const half = ROOM_SIZE / 2;
  const [x, z] = [point.x - origin.x - half, point.z - origin.z - half];
  /** @param {number} along @param {number} across @param {string} exit */
  const confine = (along, across, exit) => {
    const isInDoorway = openExits.includes(exit) && Math.abs(across) < DOORWAY_WIDTH / 2;
    return Math.sign(along) * Math.min(Math.abs(along), half + (isInDoorway ? OVERSHOOT : -WALL_CLEARANCE));
  };
  const [xExit, zExit] = [x > 0 ? "east" : "west", z > 0 ? "south" : "north"];
  const [newX, newZ] = [confine(x, z, xExit), confine(z, x, zExit)];
  const exit = Math.abs(newX) > half ? xExit : Math.abs(newZ) > half ? zExit : undefined;
  return { x: origin.x + half + newX, z: origin.z + half + newZ, exit };
}

/** Returns the room that contains `point`. @param {Point} point */
export function findRoom({ x, z }) {
  return Object.keys(ROOM_ORIGINS).find((room) => {
    const origin = ROOM_ORIGINS[room];
    return x >= origin.x && x < origin.x + ROOM_SIZE && z >= origin.z && z < origin.z + ROOM_SIZE;
  });
}

/**
 * Returns the next point on the way from `position`, in `room`, to `target`: first the doorway that is
 * nearest to a target in another room, and then the room behind it.
 *
 * @param {string} room
 * @param {string[]} exits
 * @param {Point} position
 * @param {Point} target
 * @returns {Point}
 */
export function findWaypoint(room, exits, position, target) {
  const origin = ROOM_ORIGINS[room];
  if (!origin || (findRoom(target) ?? room) === room) return target;
  /** @param {string} exit @param {number} distance from the room's center */
  const locate = (exit, distance) => ({
    x: origin.x + ROOM_SIZE / 2 + distance * (Number(exit === "east") - Number(exit === "west")),
    z: origin.z + ROOM_SIZE / 2 + distance * (Number(exit === "south") - Number(exit === "north")),
  });
  /** @param {string} exit */
  const measureDetour = (exit) => measureDistance(locate(exit, ROOM_SIZE), target);
  const [exit] = exits.toSorted((first, second) => measureDetour(first) - measureDetour(second));
  const isInDoorway = measureDistance(position, locate(exit, ROOM_SIZE / 2)) < DOORWAY_WIDTH / 2;
  return locate(exit, ROOM_SIZE / 2 + (isInDoorway ? OVERSHOOT : -WALL_CLEARANCE));
}

/** @param {Point} first @param {Point} second */
export function measureDistance(first, second) {
  return Math.hypot(first.x - second.x, first.z - second.z);
}
