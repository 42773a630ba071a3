// The object type that ServicesClusterTest adds to the checked world.
import { defineObject } from "leasehold";

export default defineObject({
  init: () => ({ visits: {}, friends: [] }),
  playerAccess: { events: "any", getSessionId: "self" },
  onConnect(ctx, session) {
    ctx.state.sessionId = session.id;
    ctx.send("member/room", "recordVisit", "+");
  },
  onDisconnect: (ctx, session) =>
    ctx.send("member/room", "recordVisit", session.id === ctx.state.sessionId ? "-" : "?"),
  canSubscribe: (ctx, subject) => ctx.state.friends.includes(subject),
  methods: {
    recordVisit(ctx, sign) {
      ctx.state.visits[ctx.caller] = (ctx.state.visits[ctx.caller] ?? "") + sign;
    },
    setFriends(ctx, friends) {
      for (const friend of ctx.state.friends) if (!friends.includes(friend)) ctx.revokeSubscriptions(friend);
      ctx.state.friends = friends;
    },
    say: (ctx, { text, options }) => ctx.emit("said", text, options),
    sendMail: (ctx, { text, timeoutMs }) =>
      ctx.callService("mail", "send", text, { timeoutMs }).catch((error) => error.reason),
    async buy(ctx, receipt) {
      const { gems } = await ctx.callService("payments", "verify", receipt, { timeoutMs: 300_000 });
      ctx.balances.mint("gems", gems);
      return ctx.balances.get("gems");
    },
  },
  queries: {
    getSessionId: (ctx) => ctx.state.sessionId,
    /** Counts the members by their key without digits, and the hooks that have run. */
    countVisits(ctx) {
      const counts = {};
      for (const [id, signs] of Object.entries(ctx.state.visits)) {
        const label = id.replace(/^member\/|\d/g, "") + signs;
        counts[label] = (counts[label] ?? 0) + 1;
      }
      return counts;
    },
  },
});
