import { defineObject } from "leasehold";

const NPC_SPEED = 3;
const TURN_PROBABILITY = 0.02;

function drawCourse() {
  const heading = Math.random() * 2 * Math.PI;
  return { x: NPC_SPEED * Math.cos(heading), z: NPC_SPEED * Math.sin(heading), heading };
}

export default defineObject({
  init: () => ({ left: 0, top: 0, size: 0, neighborIds: [], npcCount: 0, isFrozen: false, commandCount: 0 }),
  initVolatile: () => ({ entities: {}, courses: [], floodCount: 0 }),
  frameIntervalMs: 100,
  frame(ctx) {
    const { left, top, size, npcCount, isFrozen } = ctx.state;
    const { entities, courses } = ctx.volatile;
    while (courses.length < npcCount) {
      const id = `${ctx.id}/${courses.length}`;
      courses.push({ id, ...drawCourse() });
      entities[id] = {
        kind: "orc",
        position: { x: left + Math.random() * size, z: top + Math.random() * size, heading: 0 },
      };
    }
    if (isFrozen) return;
    const seconds = ctx.elapsedMs / 1000;
    for (const course of courses) {
      const { position } = entities[course.id];
      const x = position.x + course.x * seconds;
      const z = position.z + course.z * seconds;
      if (x < left || x > left + size || z < top || z > top + size || Math.random() < TURN_PROBABILITY) {
        Object.assign(course, drawCourse());
        position.heading = course.heading;
      } else {
        position.x = x;
        position.z = z;
      }
    }
  },
  signals: {
    move(ctx, { x, z, heading }) {
      const { position } = (ctx.volatile.entities[ctx.caller] ??= { kind: "player", position: { x, z, heading } });
      position.x = x;
      position.z = z;
      position.heading = heading;
    },
    leave(ctx) {
      delete ctx.volatile.entities[ctx.caller];
    },
    flood(ctx) {
      ctx.volatile.floodCount++;
    },
  },
  methods: {
    configure(ctx, fields) {
      Object.assign(ctx.state, fields);
    },
    count: (ctx) => ++ctx.state.commandCount,
  },
  queries: {
    listEntities: (ctx) => ctx.volatile.entities,
    getFloodCount: (ctx) => ctx.volatile.floodCount,
  },
  spatialViews: {
    nearby: { entities: (ctx) => ctx.volatile.entities, radius: 100, neighbors: (ctx) => ctx.state.neighborIds },
  },
  playerAccess: { move: "any", leave: "any", nearby: "any" },
});
