/** @import { PatchOperation, WatchOptions } from "./index.js" */
import { applyPatch, isSameJson } from "./json-patch.js";

/** The client's copy of a view, which snapshots and patches keep current. */
export class ViewCopy {
  /** @type {any} Undefined until the first snapshot. */
  value;
  version = 0;
  #options;

  /**
   * @param {string} objectId
   * @param {WatchOptions} options
   */
  constructor(objectId, options) {
    this.objectId = objectId;
    this.#options = options;
  }

  /** @param {{ version: number, value?: unknown, patch?: PatchOperation[], zoneId?: string }} update */
  applyUpdate({ version, value, patch, zoneId }) {
    this.objectId = zoneId ?? this.objectId;
    this.version = version;
    if (!patch && isSameJson(this.value, value)) return;
    this.value = patch ? applyPatch(this.value, patch) : value;
    this.#options.onChange?.(this.value, patch, version);
  }

  /**
   * Returns the `Watch` that the application gets.
   *
   * @param {() => void} close
   */
  createHandle(close) {
    const readCopy = () => this;
    return {
      get value() {
        return readCopy().value;
      },
      get objectId() {
        return readCopy().objectId;
      },
      get version() {
        return readCopy().version;
      },
      close,
    };
  }
}
