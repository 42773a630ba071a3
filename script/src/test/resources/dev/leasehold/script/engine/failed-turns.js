import { defineObject, refuse, SortedMap } from "leasehold";

class SoldOutError extends Error {
  price = 3;
}

const wait = (ctx) => ctx.call("echo/1", "echo");
const failLater = (ctx) => wait(ctx).then(() => refuse("callee"));
const mint = (ctx, amount = 5) => ctx.balances.mint("gold", amount);
const record = (ctx, entry) => ctx.state.entries.push(entry);
function mintAndRefuse(ctx) {
  mint(ctx);
  refuse("no");
}
async function runWithFinally(ctx, action) {
  try {
    return await action();
  } finally {
    record(ctx, "finally");
  }
}

/** Delivers, makes a change and fails. */
async function deliverAndFail(ctx, cleanUp, fail = () => refuse("no")) {
  let isDelivered = false;
  try {
    await wait(ctx);
    isDelivered = true;
    mint(ctx, 1);
    fail();
  } finally {
    await cleanUp(isDelivered);
    record(ctx, "finally");
  }
}
function refund(ctx) {
  const { account } = ctx.state;
  mint(ctx);
  account.gold += 5;
  account.voucher = { gold: 5 };
  delete account.debt;
  account.items.push("sword");
  account.orders.set("sword", 1);
  ctx.send("bank/1", "refund", { gold: 5 });
}

export default defineObject({
  init: () => ({ entries: [] }),
  methods: {
    finallyBlock: (ctx) => runWithFinally(ctx, async () => mintAndRefuse(ctx, await wait(ctx))),
    finallyCallback: (ctx) =>
      wait(ctx)
        .then(() => mintAndRefuse(ctx))
        .finally(() => record(ctx, "finally")),
    async refundUnderLocalFlag(ctx) {
      mint(ctx, 10);
      const payment = { isBurned: false };
      try {
        await wait(ctx);
        payment.isBurned = true;
        ctx.balances.burn("gold", 5);
        refuse("no");
      } finally {
        if (payment.isBurned) mint(ctx);
        record(ctx, "finally");
      }
    },
    async failAfterFinally(ctx) {
      let isDelivered = false;
      try {
        await wait(ctx);
        isDelivered = true;
      } finally {
        record(ctx, isDelivered);
      }
      mintAndRefuse(ctx);
    },
    async failAfterCatch(ctx) {
      try {
        await failLater(ctx);
      } catch (error) {
        record(ctx, error.reason);
      }
      ctx.state.addedKey = 1;
      refuse("no");
    },
    skipCatchOfSuccessfulCall: (ctx) =>
      runWithFinally(ctx, async () => {
        try {
          await wait(ctx);
        } catch {
          record(ctx, "refund");
        }
        mintAndRefuse(ctx);
      }),
    async catchOwnClass(ctx) {
      try {
        await wait(ctx);
        mint(ctx);
        throw new SoldOutError("sword");
      } catch (error) {
        if (error instanceof SoldOutError) record(ctx, `${error.message} ${error.price}`);
      }
      mintAndRefuse(ctx);
    },
    async awaitInCleanups(ctx) {
      try {
        await wait(ctx);
        refuse("no");
      } catch (error) {
        await wait(ctx);
        record(ctx, "catch");
        throw error;
      } finally {
        await wait(ctx);
        record(ctx, "finally");
      }
    },
    async mintBeforeAwaitingFinally(ctx, { isRefusal = true }) {
      try {
        await wait(ctx);
        mint(ctx);
        if (isRefusal) refuse("no");
        throw new SoldOutError("sword");
      } finally {
        await wait(ctx);
        record(ctx, "finally");
      }
    },
    async mintBeforeAwaitingCatch(ctx) {
      try {
        await runWithFinally(ctx, () => wait(ctx).catch(() => record(ctx, "refund")));
        mintAndRefuse(ctx);
      } catch (error) {
        await wait(ctx);
        record(ctx, error.reason);
        throw error;
      }
    },
    mintBeforeAwaitingCallback: (ctx) =>
      wait(ctx)
        .then(() => mintAndRefuse(ctx))
        .finally(() => wait(ctx))
        .catch((error) => {
          record(ctx, "refund");
          throw error;
        }),
    async catchAfterAwaitingFinally(ctx) {
      let isMinted = false;
      try {
        try {
          await wait(ctx);
          mint(ctx);
          isMinted = true;
          throw new SoldOutError("sword");
        } finally {
          if (isMinted) await wait(ctx);
        }
      } catch (error) {
        record(ctx, error instanceof SoldOutError);
        refuse("no");
      }
    },
    async mintUnderLock(ctx) {
      await wait(ctx);
      record(ctx, "lock");
      let isMinted = false;
      try {
        isMinted = true;
        mintAndRefuse(ctx);
      } finally {
        await wait(ctx);
        record(ctx, isMinted);
      }
    },
    async mintInFirstTurn(ctx) {
      record(ctx, "pay");
      try {
        mintAndRefuse(ctx);
      } catch (error) {
        await wait(ctx);
        record(ctx, "refund");
        throw error;
      }
    },
    async mintInParallelTries(ctx) {
      const failBranch = async (index) => {
        try {
          record(ctx, index);
          if (index !== 1) mintAndRefuse(ctx);
        } finally {
          await wait(ctx);
        }
      };
      throw (await Promise.allSettled([0, 1, 2].map(failBranch)))[2].reason;
    },
    async recoverInAwaitingCatch(ctx, { isRefusal }) {
      try {
        await wait(ctx);
        mint(ctx);
        if (isRefusal) refuse("no");
        throw new SoldOutError("sword");
      } catch {
        await wait(ctx);
      }
      record(ctx, "recovered");
    },
    async awaitLocalValueInFinally(ctx) {
      try {
        mintAndRefuse(ctx, await wait(ctx));
      } finally {
        await Promise.resolve().then(() => record(ctx, "callback"));
        record(ctx, "finally");
      }
    },
    failOneBranch: (ctx) =>
      runWithFinally(ctx, () =>
        Promise.all([wait(ctx).then(() => mintAndRefuse(ctx)), wait(ctx).then(() => record(ctx, "sibling"))]),
      ),

    openAccount: (ctx) => void (ctx.state.account = { gold: 10, debt: 1, items: [], orders: new SortedMap() }),
    refundDelivery: (ctx) => deliverAndFail(ctx, (isDelivered) => isDelivered || refund(ctx)),
    refundByCall: (ctx) => deliverAndFail(ctx, (isDelivered) => isDelivered || ctx.create("voucher/1")),
    refundAfterAwait: (ctx) =>
      deliverAndFail(ctx, async (isDelivered) => {
        await wait(ctx);
        if (!isDelivered) refund(ctx);
        await wait(ctx);
      }),
    refundAfterInvalidState: (ctx) =>
      deliverAndFail(
        ctx,
        (isDelivered) => isDelivered || refund(ctx),
        () => (ctx.state.account.gold = NaN),
      ),
    async refundBeforeRefusal(ctx) {
      let isDelivered = false;
      try {
        await wait(ctx);
        ctx.state.account.gold += 5;
        isDelivered = true;
      } finally {
        if (!isDelivered) refund(ctx);
        record(ctx, "finally");
      }
      refuse("no");
    },
    async refundUnderStateFlag(ctx) {
      try {
        await wait(ctx);
        ctx.state.isDelivered = true;
        refuse("no");
      } catch (error) {
        if (!ctx.state.isDelivered) refund(ctx);
        record(ctx, "finally");
        throw error;
      }
    },
    refundRemainder: (ctx) =>
      deliverAndFail(ctx, (isDelivered) => {
        mint(ctx, isDelivered ? 2 : 5);
        ctx.state.account.gold += isDelivered ? 2 : 5;
      }),
    sendFlag: (ctx) => deliverAndFail(ctx, (isDelivered) => ctx.send("bank/1", "settle", { isDelivered })),
    storeFlag: (ctx) =>
      deliverAndFail(ctx, (isDelivered) => (ctx.state.account.status = isDelivered ? "paid" : "refund")),
    refundByExchange: (ctx) =>
      deliverAndFail(ctx, (isDelivered) =>
        ctx.exchange(() => ({
          transfers: [{ currency: "gold", amount: isDelivered ? 0 : 5, from: ctx.id, to: "player/1" }],
        })),
      ),
    callAfterInvalidState: (ctx) =>
      deliverAndFail(
        ctx,
        (isDelivered) => isDelivered || ctx.create("voucher/1"),
        () => (ctx.state.account.gold = NaN),
      ),
    refundInsteadOfReceipts: (ctx) =>
      deliverAndFail(ctx, (isDelivered) =>
        ctx.state.account.items.push(...(isDelivered ? ["receipt", "copy"] : ["sword"])),
      ),
    refundTwice: (ctx) =>
      deliverAndFail(ctx, async (isDelivered) => {
        ctx.state.account.gold += 5;
        await wait(ctx);
        if (!isDelivered) ctx.state.account.gold += 5;
      }),
    async pollForRefund(ctx) {
      let isDelivered = false;
      try {
        await wait(ctx);
        isDelivered = true;
        mintAndRefuse(ctx);
      } finally {
        while (!isDelivered && !(await ctx.create("voucher/1")));
      }
    },
    refundUnconditionally: (ctx) =>
      deliverAndFail(
        ctx,
        () => {
          refund(ctx);
          ctx.state.time = Date.now();
        },
        () => {
          ctx.state.account.gold += 100;
          delete ctx.state.account.debt;
          ctx.state.account.items = ["shield"];
          refuse("no");
        },
      ),
    async refundAfterSleep(ctx) {
      let isDelivered = false;
      try {
        await ctx.sleep(1);
        record(ctx, "sword");
        isDelivered = true;
        refuse("no");
      } finally {
        if (!isDelivered) mint(ctx);
      }
    },
    async refundAfterRecovery(ctx) {
      let isDelivered = false;
      try {
        await wait(ctx);
        isDelivered = true;
        mintAndRefuse(ctx);
      } catch {
        await wait(ctx);
      }
      if (!isDelivered) mint(ctx);
      record(ctx, "finally");
    },
    async retryAfterRefusal(ctx) {
      for (let attempt = 0; ; attempt++) {
        try {
          const response = await ctx.call("echo/1", "echo", { attempt });
          mint(ctx);
          return response?.attempt === 2 ? attempt : refuse("no");
        } catch {
          await ctx.sleep(1);
        }
      }
    },
    async mintBeforeRethrowingCatch(ctx, { isFirstTurn }) {
      try {
        if (!isFirstTurn) await wait(ctx);
        mint(ctx);
        throw new SoldOutError("sword");
      } catch (error) {
        const { message } = error;
        await wait(ctx);
        record(ctx, message);
        throw error;
      }
    },

    leaveInvalidState: (ctx) => runWithFinally(ctx, () => wait(ctx).then(() => record(ctx, NaN))),
    awaitForever: (ctx) => runWithFinally(ctx, () => wait(ctx).then(() => new Promise(() => {}))),
    waitForCancellation: (ctx) =>
      runWithFinally(ctx, async () => {
        try {
          await Promise.allSettled([
            wait(ctx).catch(() => record(ctx, "catch callback")),
            wait(ctx).finally(() => record(ctx, "finally callback")),
          ]);
          mint(ctx);
        } catch {
          record(ctx, "catch");
        } finally {
          await ctx.call("lock/1", "release");
          mint(ctx);
        }
      }),

    rejectAfterReply(ctx) {
      const response = wait(ctx).then(() => record(ctx, "shared"));
      response.then(() => mint(ctx, 1));
      response.then(() => mintAndRefuse(ctx)).finally(() => record(ctx, "finally"));
      (async () => mintAndRefuse(ctx, await response))();
      response.then(() => wait(ctx)).then(() => mint(ctx, 2));
    },
  },
});
