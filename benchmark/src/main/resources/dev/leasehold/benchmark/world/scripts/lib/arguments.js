// Validation of values that come from game clients.
import { refuse } from "leasehold";

/**
 * @param {string} name the parameter's name, for the refusal
 * @param {unknown} value
 * @param {number} maxLength
 * @returns {string} `value` without surrounding whitespace
 */
export function requireText(name, value, maxLength) {
  if (typeof value !== "string" || value.length > maxLength || value.trim() === "") {
    return refuse("invalid_argument", { name, maxLength });
  }
  return value.trim();
}

/**
 * @param {string} name
 * @param {unknown} value
 * @param {number} min inclusive
 * @param {number} max inclusive
 * @returns {number}
 */
export function requireInteger(name, value, min, max) {
  if (typeof value !== "number" || !Number.isInteger(value) || value < min || value > max) {
    return refuse("invalid_argument", { name, min, max });
  }
  return value;
}

/**
 * @param {string} name
 * @param {unknown} value
 * @param {string[]} types the object types that the ID may have
 * @returns {string}
 */
export function requireId(name, value, ...types) {
  const id = requireText(name, value, 100);
  if (!types.some((type) => id.startsWith(`${type}/`) && id.length > type.length + 1)) {
    refuse("invalid_argument", { name, types });
  }
  return id;
}
