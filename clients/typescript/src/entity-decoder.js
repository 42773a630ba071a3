/** @import { PatchOperation } from "./index.js" */
import { applyPatch } from "./json-patch.js";

// The flags of an operation. The lower bits are those of the coordinates.
const PROPERTIES = 16;
const ADDED = 32;
const REMOVED = 64;
const SLOT_FACTOR = 128;
const SCALE = 100;
/** An entity's ID may begin with U+FEFF, which is then data. */
const TEXT_DECODER = new TextDecoder("utf-8", { ignoreBOM: true });

/** Turns the binary updates of one watch of a spatial view into a snapshot and JSON Patches. */
export class EntityDecoder {
  /** @type {{ path: string, coordinates: number[] }[]} */
  #entitiesBySlot = [];
  #hasSnapshot = false;
  /** @type {Uint8Array} */
  #bytes = new Uint8Array();
  #offset = 0;

  /**
   * @param {Uint8Array} changes
   * @returns {{ version: number, value?: unknown, patch?: PatchOperation[], zoneId?: string }}
   */
  decodeUpdate(changes) {
    this.#bytes = changes;
    this.#offset = 0;
    const version = this.#readInteger();
    /** @type {PatchOperation[]} */
    const patch = [];
    let zoneId;
    while (this.#offset < changes.length) {
      const header = this.#readInteger();
      const flags = header % SLOT_FACTOR;
      if (flags === (ADDED | REMOVED)) zoneId = this.#readText();
      else patch.push(this.#readOperation((header - flags) / SLOT_FACTOR, flags));
    }
    if (this.#hasSnapshot) return { version, patch, zoneId };
    this.#hasSnapshot = true;
    return { version, value: applyPatch({}, patch), zoneId };
  }

  /**
   * @param {number} slot
   * @param {number} flags
   * @returns {PatchOperation}
   */
  #readOperation(slot, flags) {
    if (flags & ADDED) {
      const path = `/${this.#readText().replaceAll("~", "~0").replaceAll("/", "~1")}`;
      this.#entitiesBySlot[slot] = { path, coordinates: [0, 0, 0, 0] };
    }
    const { path, coordinates } = this.#entitiesBySlot[slot];
    if (flags & REMOVED) return { op: "remove", path };
    for (let axis = 0; axis < coordinates.length; axis++) {
      const zigzag = flags & (1 << axis) ? this.#readInteger() : 0;
      coordinates[axis] += zigzag % 2 === 0 ? zigzag / 2 : -(zigzag + 1) / 2;
    }
    const [x, y, z, heading] = coordinates.map((coordinate) => coordinate / SCALE);
    const position = { x, y, z, heading };
    if (!(flags & PROPERTIES)) return { op: "replace", path: `${path}/position`, value: position };
    return { op: flags & ADDED ? "add" : "replace", path, value: { ...JSON.parse(this.#readText()), position } };
  }

  /** Reads an unsigned LEB128 integer, which may exceed the 32 bits of JavaScript's shifts. */
  #readInteger() {
    let value = 0;
    for (let factor = 1; ; factor *= 128) {
      const byte = this.#bytes[this.#offset++];
      value += (byte & 127) * factor;
      if (!(byte >= 128)) return value;
    }
  }

  #readText() {
    const length = this.#readInteger();
    this.#offset += length;
    return TEXT_DECODER.decode(this.#bytes.subarray(this.#offset - length, this.#offset));
  }
}
