// The players of one server, each with a client of the official SDK. They walk as those of `leasehold bench zone`.
import { Client } from "@colyseus/sdk";
import { FRAME_INTERVAL_MS, RADIUS, readCpuSeconds, serveParent, TURN_PROBABILITY } from "./common.js";

const DISTANCE_PER_MOVE = 50;
const STEP_INTERVAL_MS = 2;

/** One of this many players times the moves of the others. */
const TIMING_INTERVAL = 16;
const REMEMBERED_MOVE_COUNT = 256;

/** @type {Map<string, Player>} */
const players = new Map();
let delaysMs = [];
let receivedBytes = 0;
let sentCount = 0;
let timer;

/** Its heading is the number of its latest move, so that each receiver can tell how old the move is. */
class Player {
  direction = Math.random() * 2 * Math.PI;
  moveNumber = 0;
  /** @type {ArrayBuffer[]} */
  deferredMessages = [];
  moveTimesMs = new Float64Array(REMEMBERED_MOVE_COUNT);

  /** @param {string} id @param {number} roomIndex @param {number} size */
  constructor(id, roomIndex, size) {
    Object.assign(this, { id, roomIndex, size, x: Math.random() * size, z: Math.random() * size });
  }

  getPosition() {
    return [Math.round(this.x), Math.round(this.z), this.moveNumber];
  }

  sendMove() {
    const x = this.x + DISTANCE_PER_MOVE * Math.cos(this.direction);
    const z = this.z + DISTANCE_PER_MOVE * Math.sin(this.direction);
    if (Math.min(x, z) < 0 || Math.max(x, z) >= this.size || Math.random() < TURN_PROBABILITY) {
      this.direction = Math.random() * 2 * Math.PI;
    } else {
      Object.assign(this, { x, z });
    }
    this.moveTimesMs[++this.moveNumber % REMEMBERED_MOVE_COUNT] = performance.now();
    const bytes = Buffer.allocUnsafe(6);
    this.getPosition().forEach((value, index) => bytes.writeUInt16BE(value, 2 * index));
    this.room.sendBytes(0, bytes);
    sentCount++;
  }

  /** Decoding costs more than the server's work, so a player that times nothing defers it until the end. @param {boolean} timesOthers */
  receiveMessages(timesOthers) {
    const socket = this.room.connection.transport.ws;
    this.decodeMessage = socket.onmessage;
    socket.onmessage = (event) => {
      // A WebSocket frame of this size has a header of 4 bytes.
      receivedBytes += 4 + event.data.byteLength;
      if (timesOthers) this.decodeMessage(event);
      else this.deferredMessages.push(event.data);
    };
    if (timesOthers) this.timeMovesOfOthers();
  }

  /** A move that a later one has replaced counts until that one arrives. */
  timeMovesOfOthers() {
    let previousNumbers = new Map();
    this.room.onStateChange(({ entities }) => {
      const nowMs = performance.now();
      const numbers = new Map();
      entities?.forEach(({ heading }, id) => {
        const mover = players.get(id);
        if (!mover || mover === this) return;
        numbers.set(id, heading);
        for (let move = (previousNumbers.get(id) ?? heading) + 1; move <= heading; move++) {
          delaysMs.push(nowMs - mover.moveTimesMs[move % REMEMBERED_MOVE_COUNT]);
        }
      });
      previousNumbers = numbers;
    });
  }
}

serveParent({
  async connectPlayers({ url, roomIds, playersPerRoom, size }) {
    const client = new Client(url);
    for (let index = 0; index < roomIds.length * playersPerRoom; index++) {
      const player = new Player(`walker/${index}`, index % roomIds.length, size);
      players.set(player.id, player);
      player.room = await client.joinById(roomIds[player.roomIndex], { id: player.id, x: player.x, z: player.z });
      player.receiveMessages(Math.floor(index / roomIds.length) % TIMING_INTERVAL === 0);
    }
  },

  startWalking() {
    const walkers = [...players.values()];
    const startMs = performance.now();
    let moveCount = 0;
    timer = setInterval(() => {
      const dueCount = ((performance.now() - startMs) / FRAME_INTERVAL_MS) * walkers.length;
      for (; moveCount < dueCount; moveCount++) walkers[moveCount % walkers.length].sendMove();
    }, STEP_INTERVAL_MS);
  },

  /** Returns what was measured since the previous call. */
  takeMeasurement() {
    const measurement = { delaysMs, receivedBytes, sentCount, cpuSeconds: readCpuSeconds() };
    [delaysMs, receivedBytes, sentCount] = [[], 0, 0];
    return measurement;
  },

  stopWalking: () => clearInterval(timer),

  /** Compares each client's view with the true positions. */
  verifyViews(npcsByRoom) {
    const positionsByRoom = npcsByRoom.map((npcs) => [...npcs]);
    for (const player of players.values()) positionsByRoom[player.roomIndex].push([player.id, player.getPosition()]);
    const violations = [];
    let entityCount = 0;
    for (const player of players.values()) {
      for (const data of player.deferredMessages.splice(0)) player.decodeMessage({ data });
      const [centerX, centerZ] = player.getPosition();
      const expected = positionsByRoom[player.roomIndex]
        .filter(([, [x, z]]) => (x - centerX) ** 2 + (z - centerZ) ** 2 <= RADIUS ** 2)
        .map(([id, position]) => `${id} ${position}`);
      const actual = [...player.room.state.entities].map(([id, { x, z, heading }]) => `${id} ${[x, z, heading]}`);
      entityCount += actual.length;
      const differences = new Set(actual).symmetricDifference(new Set(expected));
      if (differences.size > 0) violations.push(`${player.id} differs in ${[...differences].slice(0, 3).join("; ")}`);
    }
    return { violations, entityCount };
  },
});
