/** @type {unknown[]} */
export const cachedValues = [];
