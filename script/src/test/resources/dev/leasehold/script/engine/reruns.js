import { defineObject, refuse } from "leasehold";

const wait = (ctx) => ctx.call("echo/1", "echo");
const readInputs = (ctx) => [Math.random(), crypto.randomUUID(), Date.now(), ctx.version, ctx.elapsedMs].join();

export default defineObject({
  init: () => ({ count: 0 }),
  methods: {
    async assignState(ctx, { shouldWait }) {
      try {
        await wait(ctx);
        ctx.state = { count: 1 };
        refuse("no");
      } finally {
        if (shouldWait) await wait(ctx);
      }
    },

    async refuseWithInputs(ctx, { shouldWait }) {
      if (shouldWait) await ctx.sleep(1);
      const inputs = (ctx.state.inputs = readInputs(ctx));
      try {
        ctx.state.count++;
        refuse(inputs);
      } finally {
        await wait(ctx);
      }
    },
    /** Each branch fails with a probability of one half. */
    async failRandomBranches(ctx, { shouldWait }) {
      const response = shouldWait && ctx.sleep(1);
      const runBranch = async () => {
        try {
          if (response) await response;
          ctx.state.count++;
          if (Math.random() < 0.5) refuse("no");
        } finally {
          await ctx.sleep(1);
        }
      };
      const outcomes = await Promise.allSettled(Array.from({ length: 24 }, runBranch));
      return outcomes.filter(({ status }) => status === "fulfilled").length;
    },

    addMembers: (ctx) => void (ctx.state.members = Array.from({ length: 1000 }, () => ({ power: 1 }))),
    async readMembersAndRefuse(ctx) {
      try {
        await wait(ctx);
        for (const member of ctx.state.members) await member.power;
        refuse("no");
      } finally {
        await wait(ctx);
        ctx.state.members = [];
      }
    },
    async failManyBranches(ctx) {
      const response = ctx.sleep(1);
      const runBranch = async () => {
        try {
          await response;
          ctx.state.count++;
          refuse("no");
        } finally {
          await ctx.sleep(1);
        }
      };
      await Promise.all(Array.from({ length: 101 }, runBranch));
    },
  },
});
