/** @import { Connection } from "./connection.js" */

const MAX_WAITING_COUNT = 64;
const MAX_WAIT_MS = 2000;

/** Sends each signal at most once. The latest ones wait briefly while there is no connection. */
export class SignalSender {
  /** @type {{ members: object, timeMs: number }[]} */
  #waitingSignals = [];

  /**
   * @param {Connection | undefined} connection
   * @param {object} members
   */
  sendSignal(connection, members) {
    if (connection) connection.sendSignal(members);
    else if (this.#waitingSignals.push({ members, timeMs: performance.now() }) > MAX_WAITING_COUNT)
      this.#waitingSignals.shift();
  }

  /** @param {Connection | undefined} connection A new one. */
  sendWaitingSignals(connection) {
    for (const { members, timeMs } of this.#waitingSignals.splice(0)) {
      if (performance.now() - timeMs <= MAX_WAIT_MS) connection?.sendSignal(members);
    }
  }
}
