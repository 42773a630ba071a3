import { defineObject, refuse } from "leasehold";

export default defineObject({
  init: () => ({ members: {}, notes: [] }),
  methods: {
    join(ctx, name) {
      ctx.state.members[name] = { score: 0 };
    },
    leave(ctx, name) {
      delete ctx.state.members[name];
    },
    score: (ctx, name) => ++ctx.state.members[name].score,
    // Keeps the last three notes.
    post(ctx, { text, repeatCount = 1 }) {
      if (ctx.state.notes.push(text.repeat(repeatCount)) > 3) ctx.state.notes.shift();
    },
  },
  views: {
    roster: (ctx) => (ctx.state.members[ctx.caller] ? { members: ctx.state.members } : refuse("not_member")),
    notes: (ctx) => ctx.state.notes,
    endless(ctx) {
      while (ctx.state.notes.length > 1);
    },
    lastNote: (ctx) => ctx.state.notes.at(-1),
  },
  playerAccess: { roster: "any", notes: "any" },
});
