import { defineObject } from "leasehold";

// An ID is `zone/NAME-INDEX`, for a row of zones that are 200 units wide.
const getZoneId = (id, index) => id.replace(/\d+$/, String(index));

export default defineObject({
  init: () => ({ saved: {} }),
  initVolatile: (ctx) => ({ entities: structuredClone(ctx.state.saved) }),
  signals: {
    move(ctx, position) {
      const zoneId = getZoneId(ctx.id, Math.floor(position.x / 200));
      if (zoneId === ctx.id) {
        ctx.volatile.entities[ctx.caller] = { ...ctx.volatile.entities[ctx.caller], position };
      } else {
        ctx.signal(zoneId, "put", { [ctx.caller]: { position } });
        delete ctx.volatile.entities[ctx.caller];
      }
    },
    put(ctx, entities) {
      Object.assign(ctx.volatile.entities, entities);
    },
    fail() {
      throw new Error("broken signal");
    },
  },
  methods: {
    save(ctx) {
      ctx.state.saved = structuredClone(ctx.volatile.entities);
    },
  },
  views: { all: (ctx) => ctx.volatile.entities },
  spatialViews: {
    nearby: {
      entities: (ctx) => ctx.volatile.entities,
      radius: 100,
      neighbors: (ctx) => [0, 1, 2].map((index) => getZoneId(ctx.id, index)),
    },
  },
  playerAccess: { move: "any", nearby: "any" },
});
