// One Colyseus process. Each room is a zone with the rules of area.js, but without neighbors.
import { defineRoom, defineServer, matchMaker, Room } from "@colyseus/core";
import { Encoder, schema, StateView, t } from "@colyseus/schema";
import { WebSocketTransport } from "@colyseus/ws-transport";
import { FRAME_INTERVAL_MS, RADIUS, readCpuSeconds, serveParent, TURN_PROBABILITY } from "./common.js";

const NPC_SPEED = 300;

Encoder.BUFFER_SIZE = 256 << 10;

// The smallest types that keep a centimetre.
const Entity = schema({ kind: t.string(), x: t.uint16(), z: t.uint16(), heading: t.uint16() }, "Entity");
const ZoneState = schema({ entities: t.map(Entity).view() }, "ZoneState");

/** @type {ZoneRoom[]} */
const rooms = [];

function drawCourse() {
  const heading = Math.random() * 2 * Math.PI;
  return { speedX: NPC_SPEED * Math.cos(heading), speedZ: NPC_SPEED * Math.sin(heading), heading };
}

class ZoneRoom extends Room {
  state = new ZoneState();
  autoDispose = false;
  isFrozen = false;

  // Plain records beside the state, so that the searches use no accessor of a schema.
  npcs = [];
  players = [];
  passNumber = 0;

  /** @param {{size: number, npcCount: number}} options */
  onCreate({ size, npcCount }) {
    rooms.push(this);
    this.size = size;
    this.cellsPerSide = Math.floor(size / RADIUS) + 1;
    this.cells = Array.from({ length: this.cellsPerSide ** 2 }, () => []);
    for (let index = 0; index < npcCount; index++) {
      const body = this.addBody(`npc/${index}`, "orc", Math.random() * size, Math.random() * size);
      this.npcs.push({ body, ...drawCourse() });
    }
    this.onMessageBytes(0, ({ userData: { body } }, bytes) => {
      const input = new DataView(bytes.buffer, bytes.byteOffset);
      body.x = body.entity.x = input.getUint16(0);
      body.z = body.entity.z = input.getUint16(2);
      body.entity.heading = input.getUint16(4);
    });
    // The patch follows its frame at once, instead of waiting for a timer of its own.
    this.setSimulationInterval((elapsedMs) => {
      if (!this.isFrozen) this.moveNpcs(elapsedMs / 1000);
      this.updateViews();
      this.broadcastPatch();
    }, FRAME_INTERVAL_MS);
    this.patchRate = null;
  }

  onJoin(client, { id, x, z }) {
    client.view = new StateView();
    client.userData = { body: this.addBody(id, "player", x, z), view: client.view, visible: [], spare: [] };
    this.players.push(client.userData);
  }

  /** @param {string} id @param {string} kind @param {number} x @param {number} z */
  addBody(id, kind, x, z) {
    const entity = new Entity({ kind, x: Math.round(x), z: Math.round(z), heading: 0 });
    this.state.entities.set(id, entity);
    return { entity, x: entity.x, z: entity.z, passNumber: 0 };
  }

  /** @param {number} seconds */
  moveNpcs(seconds) {
    for (const npc of this.npcs) {
      const { body } = npc;
      const x = Math.round(body.x + npc.speedX * seconds);
      const z = Math.round(body.z + npc.speedZ * seconds);
      if (x < 0 || x > this.size || z < 0 || z > this.size || Math.random() < TURN_PROBABILITY) {
        Object.assign(npc, drawCourse());
        body.entity.heading = Math.round(100 * npc.heading);
      } else {
        body.x = body.entity.x = x;
        body.z = body.entity.z = z;
      }
    }
  }

  updateViews() {
    for (const cell of this.cells) cell.length = 0;
    for (const owners of [this.npcs, this.players]) {
      for (const { body } of owners) {
        this.cells[Math.floor(body.z / RADIUS) * this.cellsPerSide + Math.floor(body.x / RADIUS)].push(body);
      }
    }
    for (const player of this.players) this.updateView(player);
  }

  updateView(player) {
    const { body: center, view, visible: previous, spare: next } = player;
    const wasVisible = ++this.passNumber;
    const isVisible = ++this.passNumber;
    for (const body of previous) body.passNumber = wasVisible;
    next.length = 0;
    const column = Math.floor(center.x / RADIUS);
    const row = Math.floor(center.z / RADIUS);
    for (let z = Math.max(0, row - 1); z <= Math.min(row + 1, this.cellsPerSide - 1); z++) {
      for (let x = Math.max(0, column - 1); x <= Math.min(column + 1, this.cellsPerSide - 1); x++) {
        for (const body of this.cells[z * this.cellsPerSide + x]) {
          if ((body.x - center.x) ** 2 + (body.z - center.z) ** 2 > RADIUS ** 2) continue;
          if (body.passNumber !== wasVisible) view.add(body.entity);
          body.passNumber = isVisible;
          next.push(body);
        }
      }
    }
    for (const body of previous) if (body.passNumber === wasVisible) view.remove(body.entity);
    player.visible = next;
    player.spare = previous;
  }
}

serveParent({
  /** Returns the server's URL and the IDs of its rooms. */
  async startServer({ roomCount, size, npcCount, port }) {
    const server = defineServer({
      transport: new WebSocketTransport({ pingInterval: 0 }),
      rooms: { zone: defineRoom(ZoneRoom) },
      greet: false,
    });
    await server.listen(port, "127.0.0.1");
    for (let index = 0; index < roomCount; index++) {
      await matchMaker.createRoom("zone", { size, npcCount });
      // The rooms' frames then follow each other evenly.
      await new Promise((resolve) => setTimeout(resolve, FRAME_INTERVAL_MS / roomCount));
    }
    return { url: `http://127.0.0.1:${port}`, roomIds: rooms.map(({ roomId }) => roomId) };
  },

  readCpuSeconds,

  /** Stops the NPCs, and returns their positions by room. */
  freezeNpcs() {
    return rooms.map((room) => {
      room.isFrozen = true;
      return room.npcs.map(({ body: { entity } }, index) => [`npc/${index}`, [entity.x, entity.z, entity.heading]]);
    });
  },
});
