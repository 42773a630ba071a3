// One of a row of zones, each 100 wide. A walker's heading is the number of its move.
import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ neighborIds: [] }),
  initVolatile: () => ({ entities: {}, idleFrameCounts: {} }),
  frameIntervalMs: 50,
  frame({ volatile: { entities, idleFrameCounts } }) {
    // A lost `leave` must not keep an entity forever.
    for (const id of Object.keys(entities)) if (++idleFrameCounts[id] > 20) delete entities[id];
  },
  signals: {
    move(ctx, position) {
      ctx.volatile.entities[ctx.caller] = { position };
      ctx.volatile.idleFrameCounts[ctx.caller] = 0;
    },
    leave(ctx) {
      delete ctx.volatile.entities[ctx.caller];
    },
  },
  methods: {
    link(ctx, neighborIds) {
      ctx.state.neighborIds = neighborIds;
    },
  },
  spatialViews: {
    nearby: { entities: (ctx) => ctx.volatile.entities, radius: 60, neighbors: (ctx) => ctx.state.neighborIds },
  },
});
