const MAX_KEY_COUNT = 10_000;

/** The keys of the latest calls that ended with `outcome_unknown`, and that the application may repeat. */
export class UnresolvedCalls {
  /** @type {Set<string>} Oldest first. */
  #keys = new Set();

  /** @param {string} key */
  has(key) {
    return this.#keys.has(key);
  }

  /**
   * @param {string} key
   * @param {boolean} isUnknown
   */
  recordOutcome(key, isUnknown) {
    this.#keys.delete(key);
    if (isUnknown && this.#keys.add(key).size > MAX_KEY_COUNT) {
      const [oldestKey] = this.#keys;
      this.#keys.delete(oldestKey);
    }
  }
}
