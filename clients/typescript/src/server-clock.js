/** Far below the 10 minutes after which a call ID expires. */
const MAX_CLOCK_DIVERGENCE_MS = 30_000;

/** Estimates the server's time, by which call IDs are dated. */
export class ServerClock {
  /** The server's wall clock minus the local monotonic clock. */
  #serverOffsetMs = 0;
  /** The local wall clock minus the local monotonic clock. */
  #wallOffsetMs = 0;

  /** @param {number} serverTimeMs */
  synchronize(serverTimeMs) {
    this.#serverOffsetMs = serverTimeMs - performance.now();
    this.#wallOffsetMs = Date.now() - performance.now();
  }

  getTimeMs() {
    return this.#serverOffsetMs + performance.now();
  }

  /** The local clocks diverge if the device has slept or its wall clock was set. Only the server can tell which. */
  isSynchronized() {
    return Math.abs(Date.now() - performance.now() - this.#wallOffsetMs) <= MAX_CLOCK_DIVERGENCE_MS;
  }
}
