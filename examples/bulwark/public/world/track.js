// Turns the ten positions a second of a spatial view into smooth movement.

/** @import { Position } from "./avatar.js" */

const FRAME_INTERVAL_MS = 100;

/** Entities are drawn this far in the past, so that the next position has usually arrived. */
const DELAY_MS = 1.5 * FRAME_INTERVAL_MS;

/** Maps the page's clock to that of the frames. */
export class FrameClock {
  #offsetMs = Infinity;

  /** The fastest update gives the best estimate. It ages, because the two clocks drift. @param {number} frameTimeMs */
  observeFrame(frameTimeMs) {
    this.#offsetMs = Math.min(this.#offsetMs + 0.5, performance.now() - frameTimeMs);
  }

  getDisplayTimeMs() {
    return performance.now() - this.#offsetMs - DELAY_MS;
  }
}

/** The recent positions of one entity. */
export class Track {
  /** @type {{timeMs: number, position: Position}[]} Oldest first. */
  #samples = [];

  /** @param {number} timeMs @param {Position} position */
  addSample(timeMs, position) {
    const last = this.#samples.at(-1);
    // An entity that rests gets no updates, so it was still at its last position one frame ago.
    if (last && last.timeMs < timeMs - FRAME_INTERVAL_MS) {
      this.#samples.push({ timeMs: timeMs - FRAME_INTERVAL_MS, position: last.position });
    }
    this.#samples = [...this.#samples.slice(-8), { timeMs, position }];
  }

  /** Requires a sample. @param {number} timeMs @returns {Position} */
  getPosition(timeMs) {
    const index = this.#samples.findIndex((sample) => sample.timeMs > timeMs);
    if (index <= 0) return this.#samples[index === 0 ? 0 : this.#samples.length - 1].position;
    const [from, to] = [this.#samples[index - 1], this.#samples[index]];
    const share = (timeMs - from.timeMs) / (to.timeMs - from.timeMs);
    return {
      x: from.position.x + share * (to.position.x - from.position.x),
      z: from.position.z + share * (to.position.z - from.position.z),
      heading: to.position.heading,
    };
  }
}
