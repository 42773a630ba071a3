import { defineObject, refuse } from "leasehold";

export default defineObject({
  init: () => ({}),
  methods: {
    setState: (ctx, state) => void (ctx.state = state),
    sendMessage: (ctx, { method, args }) => ctx.send(ctx.id, method, args),
    async receiveReward(ctx) {
      if (ctx.state.failedTurn === 1) refuse("first_turn");
      ctx.balances.mint("gold", 1);
      await ctx.sleep(1);
      if (ctx.state.failedTurn === 2) refuse("second_turn");
    },
    suspendHandler: (ctx) => ctx.sleep(3_600_000),
    publishEntry: (ctx) => ctx.publish("news", 0),
    emitEvent: (ctx) => ctx.emit("changed"),
    getCallId: (ctx) => ctx.callId,
    createItem: (ctx, item) => ctx.create(item, {}, { holder: ctx.id }),
    async requireVersion(ctx, { item, version }) {
      await ctx.exchange(() => ({ requires: [{ item, holder: ctx.id, version }] }));
    },
    destroyObject: (ctx) => ctx.destroy(),
    sellItem: (ctx, { item, buyer }) =>
      ctx.exchange(() => ({
        creates: [{ item, holder: ctx.id }],
        transfers: [{ currency: "gold", amount: 1, from: buyer, to: ctx.id }],
      })),
    removeText(ctx) {
      const { length } = ctx.state.text;
      ctx.state = {};
      return length;
    },
  },
});
