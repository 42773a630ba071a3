// Every room is a square grid of tiles.

export const GRID_SIZE = 12;

/** @param {number} bound @returns {number} a random integer in [0, bound) */
export function getRandomInteger(bound) {
  return Math.floor(Math.random() * bound);
}

/** @param {number} coordinate @returns {number} the nearest coordinate inside the grid */
export function clampToGrid(coordinate) {
  return Math.max(0, Math.min(GRID_SIZE - 1, coordinate));
}
