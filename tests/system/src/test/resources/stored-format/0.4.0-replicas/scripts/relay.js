import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ peers: [], sentCount: 0, receivedCounts: {}, misorderedCount: 0, depositCount: 0 }),
  methods: {
    start(ctx, /** @type {{peers: string[]}} */ { peers }) {
      ctx.state.peers = peers;
      ctx.setTimer("broadcast", 0, "broadcast", {});
    },
    stop(ctx) {
      ctx.state.peers = [];
    },
    broadcast(ctx) {
      if (ctx.state.peers.length === 0) return;
      ctx.send([...ctx.state.peers], "receive", { sender: ctx.id, number: (ctx.state.sentCount += 1) });
      ctx.setTimer("broadcast", 150, "broadcast", {});
    },
    receive(ctx, /** @type {{sender: string, number: number}} */ { sender, number }) {
      const count = (ctx.state.receivedCounts[sender] ?? 0) + 1;
      ctx.state.receivedCounts[sender] = count;
      if (count !== number) ctx.state.misorderedCount += 1;
    },
    deposit: (ctx) => (ctx.state.depositCount += 1),
  },
});
