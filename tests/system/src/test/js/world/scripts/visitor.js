import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ connectCount: 0 }),
  onConnect(ctx) {
    ctx.state.connectCount += 1;
  },
  methods: {
    emitAndRevoke(ctx) {
      ctx.emit("hidden", null, { to: "visitor/other" });
      ctx.emit("visible", null, { to: ctx.id });
      ctx.revokeSubscriptions(ctx.id);
    },
  },
  queries: {
    getConnectCount: (ctx) => ctx.state.connectCount,
    echo: (_ctx, args) => args,
    parseJson: (_ctx, text) => JSON.parse(text),
  },
  playerAccess: { emitAndRevoke: "self", getConnectCount: "self", echo: "self", parseJson: "self", events: "self" },
});
