// The own character. It moves at once, without waiting for the server, and reports its position by
// signals. Passing into another room is a durable command, because a door may forbid it.
import { confineToRoom, findWaypoint, measureDistance } from "./layout.js";

/** @import { Point } from "./layout.js" */
/** @typedef {Point & {heading: number}} Position */
/** @typedef {{getPoint(): Point | undefined, range: number, command?: string}} Goal `command` runs on arrival. */

const METRES_PER_SECOND = 6;
const SIGNAL_INTERVAL_MS = 100;

/** After the last step, the position is repeated until the server shows it, for at most this long. */
const CONFIRMATION_TIMEOUT_MS = 3000;

/** @type {Record<string, Point | undefined>} */
const KEY_DIRECTIONS = {
  ArrowUp: { x: 0, z: -1 },
  ArrowDown: { x: 0, z: 1 },
  ArrowLeft: { x: -1, z: 0 },
  ArrowRight: { x: 1, z: 0 },
};

export class Avatar {
  /** @type {Position | undefined} Undefined while the server decides the position. */
  position;
  /** @type {Goal | undefined} */
  goal;
  isGateOpen = false;

  /** @type {Set<string>} */
  #pressedKeys = new Set();
  #session;
  #runCommand;
  #isCrossing = false;
  #stepTimeMs = 0;
  #signalTimeMs = 0;
  /** @type {string | undefined} The room whose doorways confine `position`. */
  #room;

  /**
   * @param {import("../session.js").Session} session
   * @param {(line: string) => Promise<void>} runCommand
   * @param {AbortSignal} signal ends the handling of keys
   */
  constructor(session, runCommand, signal) {
    this.#session = session;
    this.#runCommand = runCommand;
    /** @param {KeyboardEvent} event */
    const pressKey = (event) => {
      // In a command that is being typed, the keys move the cursor.
      if (!KEY_DIRECTIONS[event.key] || /** @type {HTMLInputElement} */ (event.target).value) return;
      event.preventDefault();
      this.#pressedKeys.add(event.key);
      this.goal = undefined;
    };
    addEventListener("keydown", pressKey, { signal });
    addEventListener("keyup", ({ key }) => this.#pressedKeys.delete(key), { signal });
    addEventListener("blur", () => this.#pressedKeys.clear(), { signal });
  }

  /**
   * @param {number} nowMs
   * @param {number} seconds since the previous call
   * @param {Position} shownPosition where the character is drawn
   * @param {Position | undefined} serverPosition the latest in the spatial view
   */
  advance(nowMs, seconds, shownPosition, serverPosition) {
    const { room } = this.#session.status;
    // A typed command has moved the character.
    if (room !== this.#room && !this.#isCrossing) this.position = undefined;
    this.#room = room;
    const from = this.position ?? shownPosition;
    const step = this.#chooseStep(from, METRES_PER_SECOND * seconds);
    if (step) {
      const { x, z, exit } = confineToRoom(room, this.#listOpenExits(), { x: from.x + step.x, z: from.z + step.z });
      if (measureDistance(from, { x, z }) < 0.001 && !this.#isCrossing) this.goal = undefined;
      this.position = { x, z, heading: Math.atan2(step.x, step.z) };
      this.#stepTimeMs = nowMs;
      if (exit) void this.#crossBorder(exit);
    }
    if (!this.position) return;
    const isConfirmed = serverPosition && measureDistance(serverPosition, this.position) < 0.02;
    // The drawn positions from the server lag, so control returns to them only after a rest.
    if (nowMs - this.#stepTimeMs > (isConfirmed ? 500 : CONFIRMATION_TIMEOUT_MS)) {
      this.position = undefined;
    } else if (!isConfirmed && nowMs - this.#signalTimeMs >= SIGNAL_INTERVAL_MS) {
      this.#signalTimeMs = nowMs - ((nowMs - this.#signalTimeMs) % SIGNAL_INTERVAL_MS);
      this.#session.sendSignal(room, "steer", this.position);
    }
  }

  #listOpenExits() {
    const isGate = (/** @type {string} */ exit) => exit === "north" || exit === "south";
    return this.#session.room.exits.filter((exit) => this.isGateOpen || !isGate(exit));
  }

  /** @param {Point} from @param {number} maxDistance @returns {Point | undefined} */
  #chooseStep(from, maxDistance) {
    let [x, z] = [0, 0];
    for (const key of this.#pressedKeys) {
      x += maxDistance * (KEY_DIRECTIONS[key]?.x ?? 0);
      z += maxDistance * (KEY_DIRECTIONS[key]?.z ?? 0);
    }
    const target = this.goal?.getPoint();
    if (this.goal && target && measureDistance(from, target) > this.goal.range) {
      const waypoint = findWaypoint(this.#session.status.room, this.#session.room.exits, from, target);
      [x, z] = [waypoint.x - from.x, waypoint.z - from.z];
    } else if (this.goal) {
      if (target && this.goal.command) void this.#runCommand(this.goal.command);
      this.goal = undefined;
    }
    const share = Math.min(1, maxDistance / Math.hypot(x, z));
    return x === 0 && z === 0 ? undefined : { x: share * x, z: share * z };
  }

  /** @param {string} exit */
  async #crossBorder(exit) {
    if (this.#isCrossing) return;
    const origin = this.#session.status.room;
    this.#isCrossing = true;
    await this.#runCommand(`go ${exit}`);
    this.#isCrossing = false;
    this.#room = this.#session.status.room;
    if (this.#room !== origin || !this.position) return;
    // It was refused.
    this.position = { ...this.position, ...confineToRoom(origin, [], this.position) };
    this.goal = undefined;
    this.#pressedKeys.clear();
  }
}
