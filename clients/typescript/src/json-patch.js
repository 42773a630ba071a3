/** @import { PatchOperation } from "./index.js" */

/**
 * Returns the result of a JSON Patch, without modifying `document` or `patch`. It copies the containers on the
 * operations' paths, each once, and shares all others.
 *
 * @param {unknown} document
 * @param {PatchOperation[]} patch
 * @returns {unknown}
 */
export function applyPatch(document, patch) {
  const holder = [document];
  const copies = new Set();
  for (const operation of patch) {
    /** @type {any} */
    let parent = holder;
    let key = "0";
    for (const token of operation.path.split("/").slice(1)) {
      let child = parent[key];
      if (!copies.has(child)) {
        child = Array.isArray(child) ? [...child] : { ...child };
        copies.add(child);
        setProperty(parent, key, child);
      }
      parent = child;
      key = token.replaceAll("~1", "/").replaceAll("~0", "~");
    }
    if (operation.op === "remove") {
      if (Array.isArray(parent)) parent.splice(Number(key), 1);
      else delete parent[key];
    } else if (operation.op === "add" && Array.isArray(parent)) {
      parent.splice(Number(key), 0, operation.value);
    } else {
      setProperty(parent, key, operation.value);
    }
  }
  return holder[0];
}

/**
 * An assignment to `__proto__`, which a player can choose as a key, would change the prototype.
 *
 * @param {any} container
 * @param {string} key
 * @param {unknown} value
 */
function setProperty(container, key, value) {
  if (key !== "__proto__") container[key] = value;
  else Object.defineProperty(container, key, { value, writable: true, enumerable: true, configurable: true });
}

/**
 * Compares JSON values, ignoring the order of keys.
 *
 * @param {any} first
 * @param {any} second
 * @returns {boolean}
 */
export function isSameJson(first, second) {
  if (typeof first !== "object" || typeof second !== "object" || !first || !second) return first === second;
  const keys = Object.keys(first);
  return (
    Array.isArray(first) === Array.isArray(second) &&
    keys.length === Object.keys(second).length &&
    keys.every((key) => Object.hasOwn(second, key) && isSameJson(first[key], second[key]))
  );
}
