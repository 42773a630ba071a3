// format-3-cleanups.txt has the log that version 0.3.0 wrote for each method up to each wait, and the outcome with
// which that version finished it. Do not change a method, and do not write those logs again.
import { defineObject, refuse } from "leasehold";

const wait = (ctx) => ctx.call("echo/1", "echo");
const payAndRefuse = (ctx) =>
  wait(ctx).then(() => {
    ctx.state.gold -= 30;
    refuse("no");
  });

export default defineObject({
  init: () => ({ gold: 100 }),
  methods: {
    refundInCatchCallback: (ctx) =>
      payAndRefuse(ctx).catch(async (error) => {
        await wait(ctx);
        ctx.state.gold += 30;
        throw error;
      }),
    refundInFinallyCallback: (ctx) =>
      payAndRefuse(ctx).finally(async () => {
        await wait(ctx);
        await wait(ctx);
        ctx.state.gold += 30;
      }),
    async recoverFromSecondRefusal(ctx) {
      try {
        try {
          await wait(ctx);
          ctx.state.isReserved = true;
          refuse("no");
        } catch {
          await wait(ctx);
          ctx.state.gold += 2;
          refuse("again");
        } finally {
          await wait(ctx);
        }
      } catch {
        await wait(ctx);
      } finally {
        ctx.state.gold -= 1;
      }
      ctx.state.gold += 10;
      await wait(ctx);
    },
  },
});
