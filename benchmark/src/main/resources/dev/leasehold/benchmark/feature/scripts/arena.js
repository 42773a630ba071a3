// The zone of the width benchmark. All its entities are in sight of each other, and move in each frame.
import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({}),
  initVolatile: () => ({ entities: {}, npcIds: [], step: 0.05 }),
  frameIntervalMs: 10,
  frame({ volatile }) {
    const { entities, npcIds } = volatile;
    const step = (volatile.step = -volatile.step);
    for (const id of npcIds) entities[id].position.z += step;
  },
  methods: {
    populate: (ctx, args) => ctx.signal(ctx.id, "addEntities", args),
  },
  signals: {
    addEntities({ volatile: { entities, npcIds } }, { count, observer }) {
      entities[observer] = { position: { x: 0, z: 0 } };
      for (let index = 1; index < count; index++) {
        npcIds.push(`orc/${index}`);
        entities[`orc/${index}`] = { kind: "orc", position: { x: 60 * Math.random(), z: 60 * Math.random() } };
      }
    },
    move(ctx, { x }) {
      ctx.volatile.entities[ctx.caller].position.x = x;
    },
  },
  spatialViews: {
    nearby: { entities: (ctx) => ctx.volatile.entities, radius: 100 },
  },
});
