// format-4-reruns.txt has logs that version 0.4.0 wrote for these programs, so do not change one.
import { defineObject, refuse } from "leasehold";

const wait = (ctx) => ctx.call("echo/1", "echo");
const sleep = (ctx) => ctx.sleep(1);
const failLater = (ctx) => wait(ctx).then(() => refuse("no"));

/** The ways to change an amount of gold. */
const ACCOUNTS = {
  balance: (ctx, amount) => ctx.balances[amount < 0 ? "burn" : "mint"]("gold", Math.abs(amount)),
  property: (ctx, amount) => (ctx.state.purse.gold += amount),
  element: (ctx, amount) => (ctx.state.stacks[0] += amount),
  copiedElement: (ctx, amount) => (ctx.state.entries[0] = { amount: ctx.state.entries[0].amount + amount }),
  mappedArray: (ctx, amount) => (ctx.state.stacks = ctx.state.stacks.map((stack) => stack + amount)),
  appendedEntry: (ctx, amount) => ctx.state.entries.push({ amount }),
  defaultValue: (ctx, amount) => (ctx.state.bonus = (ctx.state.bonus ?? 100) + amount),
  newRecord: (ctx, amount) => (ctx.state.loan = { amount: (ctx.state.loan?.amount ?? 0) + amount }),
  text: (ctx, amount) => (ctx.state.text = String(Number(ctx.state.text) + amount)),
  addedKey: (ctx, amount) => (ctx.state.credit = (ctx.state.credit ?? 0) + amount),
  assignment: (ctx, amount) => (ctx.state = { ...ctx.state, purse: { gold: ctx.state.purse.gold + amount } }),
};

/** Runs `action`, and `cleanUp` if that fails. */
async function runWithCatch(action, cleanUp) {
  try {
    await action();
  } catch (error) {
    await cleanUp();
    throw error;
  }
}
async function runWithLock(ctx, action) {
  await wait(ctx);
  try {
    return await action();
  } finally {
    await wait(ctx);
  }
}
function refuseAndRefund(add) {
  try {
    refuse("no");
  } catch (error) {
    add(30);
    throw error;
  }
}
async function payAndRefuse(response, add) {
  await response;
  add(-30);
  refuse("no");
}
async function lootAndThrow(ctx, add) {
  try {
    await wait(ctx);
    add(50);
    throw new TypeError("no quest");
  } finally {
    await wait(ctx);
  }
}
/** Runs `action`, and then waits for `otherBranch` in a `finally` that begins no operation. */
async function joinInFinally(otherBranch, action) {
  try {
    await action();
  } finally {
    await otherBranch;
  }
}
/** Recovers from `lootAndThrow`, and passes an ID from a call's response to `forwardId`. */
const forwardResponseId = (ctx, add, forwardId) =>
  lootAndThrow(ctx, add).catch(async () => {
    await forwardId((await ctx.call("echo/1", "echo", { id: "echo/2" })).id);
  });
/** Recovers from `lootAndThrow` if `isAccepted` holds for a call's `response`. */
const recoverIf = (ctx, add, response, isAccepted) =>
  lootAndThrow(ctx, add).catch(async (error) => {
    if (!isAccepted(await ctx.call("echo/1", "echo", response))) throw error;
  });
async function claimAndRefuse(ctx, add) {
  await wait(ctx);
  add(100);
  refuse("no");
}

async function runCounted(ctx, action) {
  ctx.state.level += 1;
  try {
    return await action();
  } finally {
    ctx.state.level -= 1;
  }
}
/** Pays, and refunds unless `deliver` gives a truthy value. */
async function refundUnless(ctx, add, deliver) {
  let isDone = false;
  add(-30);
  try {
    isDone = await runCounted(ctx, deliver);
  } finally {
    if (!isDone) add(30);
  }
}
/** Releases a lock through a message with the result of `createArguments`. */
const unlockByMessage = (ctx, createArguments) =>
  wait(ctx)
    .then(() => Math.random())
    .finally(() => ctx.send("lock/1", "unlock", createArguments()));
/** Assigns the result of `getValue` in the second turn of a cleanup, and recovers. */
async function assignAfterRefusal(ctx, add, getValue) {
  let isPaid = false;
  try {
    await wait(ctx);
    add(50);
    isPaid = true;
    refuse("no");
  } catch {
    await wait(ctx);
    ctx.state.valueInCleanup = getValue();
  }
  ctx.state.valueAfterCleanup = getValue();
  return isPaid;
}
function rethrowError(error) {
  throw error;
}
async function runWithFailingUnlock(ctx, unlock) {
  ctx.state.isBusy = true;
  try {
    await wait(ctx);
  } finally {
    await wait(ctx);
    unlock();
    rethrowError(new Error("closing"));
  }
}
/** Makes a refused attempt beside a branch that ends during its `finally`, and then another. */
async function refuseTwice(ctx, pause) {
  async function tryUnlock() {
    try {
      await pause(ctx);
      ctx.state.isUnlocked = true;
      refuse("no");
    } finally {
      await pause(ctx);
    }
  }
  await wait(ctx);
  await Promise.all([tryUnlock().catch(() => {}), sleep(ctx)]);
  await tryUnlock().catch(() => {});
}
const invalidateState = (ctx) => void (ctx.state.invalid = NaN);

async function* listAmounts(ctx) {
  try {
    yield 10;
    yield 20;
  } finally {
    await wait(ctx);
  }
}
async function* readAmounts(ctx) {
  await wait(ctx);
  try {
    yield 30;
  } finally {
    await wait(ctx);
  }
}

const createIterable = (ctx, close) => ({
  [Symbol.asyncIterator]: () => ({
    next: () => wait(ctx).then(() => ({ done: false, value: 1 })),
    return: async () => ({ done: true, value: await close() }),
  }),
});

const CASES = {
  async payInSameTurn(ctx, add) {
    try {
      add(-30);
      refuse("no");
    } catch (error) {
      add(30);
      await wait(ctx);
      throw error;
    }
  },
  async refundInNextTurn(ctx, add) {
    try {
      add(-30);
      refuse("no");
    } finally {
      await wait(ctx);
      add(30);
    }
  },
  async refundBeforeAwaitingFinally(ctx, add) {
    try {
      add(-30);
      refuse("no");
    } catch (error) {
      add(30);
      throw error;
    } finally {
      await wait(ctx);
    }
  },
  async restoreInParallelTries(ctx, add) {
    const runBranch = async (shouldFail) => {
      try {
        add(-1);
        if (shouldFail) refuse("no");
        await wait(ctx);
      } finally {
        add(1);
        await sleep(ctx);
      }
    };
    await Promise.allSettled([true, false].map(runBranch));
  },
  payAfterCall: (ctx, add) =>
    runWithCatch(
      () => payAndRefuse(wait(ctx), add),
      () => add(30),
    ),
  payAfterSleep: (ctx, add) =>
    runWithCatch(
      () => payAndRefuse(sleep(ctx), add),
      () => add(30),
    ),
  payTwiceAndRefundBoth(ctx, add) {
    add(-30);
    return runWithCatch(
      () => payAndRefuse(sleep(ctx), add),
      () => add(60),
    );
  },
  async refundOnlyIfPaid(ctx, add) {
    let isPaid = false;
    add(-30);
    try {
      await sleep(ctx);
      add(-30);
      isPaid = true;
      refuse("no");
    } finally {
      if (isPaid) add(30);
      add(30);
    }
  },
  payAndWinPrize: (ctx, add) =>
    runWithCatch(
      () =>
        payAndRefuse(
          sleep(ctx).then(() => add(50)),
          add,
        ),
      () => add(30),
    ),
  refundAfterResponse: (ctx, add) =>
    runWithCatch(
      () => payAndRefuse(sleep(ctx), add),
      async () => (await wait(ctx)) && add(30),
    ),
  refundByMessage: (ctx, add) =>
    runWithCatch(
      () => payAndRefuse(wait(ctx), add),
      () => ctx.send("bank/1", "refund", { amount: 30 }),
    ),
  refundByOrderId: (ctx, add) =>
    runWithCatch(
      () => payAndRefuse(wait(ctx), add),
      () => ctx.send("bank/1", "refund", { order: "a" }),
    ),
  async refundAfterRecovery(ctx, add) {
    await payAndRefuse(sleep(ctx), add).catch(() => sleep(ctx));
    add(30);
  },
  async payBeforeInvalidState(ctx, add) {
    try {
      await sleep(ctx);
      add(-30);
      ctx.state.invalid = NaN;
    } finally {
      add(30);
    }
  },

  async refundInCatchOfSameStatement(ctx, add) {
    add(-30);
    await wait(ctx);
    try {
      ctx.state.isDone = true;
      refuse("no");
    } catch (error) {
      add(30);
      throw error;
    } finally {
      await wait(ctx);
    }
  },
  async refundInInnerCatch(ctx, add) {
    add(-30);
    try {
      await wait(ctx);
      refuseAndRefund(add);
    } finally {
      await wait(ctx);
    }
  },
  refundUnderLock(ctx, add) {
    add(-30);
    return runWithLock(ctx, async () => refuseAndRefund(add));
  },
  refundUnderLockAfterChange(ctx, add) {
    add(-30);
    return runWithLock(ctx, async () => refuseAndRefund(add, (ctx.state.isDone = true)));
  },
  async refundInUndoneTurn(ctx, add) {
    add(-30);
    await wait(ctx);
    refuseAndRefund(add);
  },
  async payAndRefundInUndoneTurn(ctx, add) {
    await wait(ctx);
    add(-30);
    refuseAndRefund(add);
  },
  refundBeforeOtherError(ctx, add) {
    add(-30);
    return runWithCatch(
      () => failLater(ctx),
      () => wait(ctx).then(() => refuse("other", void add(30))),
    );
  },
  async refundUnderUndoneFlag(ctx, add) {
    add(-30);
    try {
      await wait(ctx);
      ctx.state.isSoldOut = true;
      refuse("no");
    } finally {
      if (ctx.state.isSoldOut) add(30);
    }
  },
  refundInCatchCallback(ctx, add) {
    add(-30);
    return failLater(ctx).catch(async (error) => {
      await wait(ctx);
      add(30);
      throw error;
    });
  },
  refundInFinallyCallback(ctx, add) {
    add(-30);
    return failLater(ctx).finally(() => wait(ctx).then(() => add(30)));
  },
  refundInParallel(ctx, add) {
    add(-30);
    return runWithCatch(
      () => failLater(ctx),
      async () => {
        await wait(ctx);
        await Promise.all([10, 20].map(async (amount) => add(await amount)));
      },
    );
  },

  async catchAroundFinally(ctx, add) {
    try {
      await lootAndThrow(ctx, add);
    } catch {
      return;
    }
  },
  catchCallbackAfterFinally: (ctx, add) => lootAndThrow(ctx, add).catch(() => {}),
  settleAfterFinally: async (ctx, add) => void (await Promise.allSettled([lootAndThrow(ctx, add)])),
  catchAroundFinallyOfSameTurn: (ctx, add) => runWithLock(ctx, () => add(50).quest.progress).catch(() => {}),
  async endCatchBeforeFinally(ctx, add) {
    await wait(ctx).catch(() => {});
    for (;;) {
      try {
        await wait(ctx);
        break;
      } catch {
        return;
      }
    }
    await lootAndThrow(ctx, add);
  },

  failAllBranches: (ctx, add) => Promise.all([1, 2, 3].map(() => claimAndRefuse(ctx, add))),
  failAllBranchesUnderLock: (ctx, add) => runWithLock(ctx, () => CASES.failAllBranches(ctx, add)),
  failBranchesInOneTurn: (ctx, add) =>
    runWithLock(ctx, () => {
      const response = wait(ctx);
      return Promise.all([1, 2, 3].map(() => response.then(() => refuse("no", add(100)))));
    }),
  refuseInCallback: (ctx, add) => lootAndThrow(ctx, add).catch(() => refuse("no")),
  async rethrowThroughHelper(ctx, add) {
    try {
      await lootAndThrow(ctx, add);
    } catch (error) {
      rethrowError(error);
    }
  },
  rethrowInAwaitingCallback: (ctx, add) =>
    lootAndThrow(ctx, add).catch((error) => wait(ctx).then(() => rethrowError(error))),
  rethrowAfterFinallyOfSameTurn: (ctx, add) => runWithLock(ctx, () => add(50).quest.progress).catch(rethrowError),
  failBesideUnrelatedCatch: (ctx, add) => Promise.all([lootAndThrow(ctx, add), sleep(ctx).catch(() => {})]),
  recoverIfFallbackSucceeds: (ctx, add) => lootAndThrow(ctx, add).catch(async () => (await wait(ctx)) || refuse("no")),
  recoverWithMethodOfResponse: (ctx, add) =>
    lootAndThrow(ctx, add).catch(async () => (await ctx.call("echo/1", "echo", { name: "a" })).name.trim()),
  recoverAndFailInLaterTurn: (ctx, add) => CASES.catchCallbackAfterFinally(ctx, add).then(() => failLater(ctx)),
  recoverInFirstTurn(ctx, add) {
    const loot = async () => {
      try {
        return add(50).quest.progress;
      } finally {
        await wait(ctx);
      }
    };
    return loot().catch(() => {});
  },
  async refuseInAsyncLoop(ctx, add) {
    for await (const amount of readAmounts(ctx)) refuse("no", add(amount));
  },
  payTwiceAndWinPrize: (ctx, add) => CASES.payAndWinPrize(ctx, add, add(-30)),
  async refundResponse(ctx, add) {
    try {
      await wait(ctx);
      ctx.state.isDone = true;
      refuse("no");
    } finally {
      if (!ctx.state.isDone) add((await ctx.call("escrow/1", "release")) ?? 1);
    }
  },
  async payAfterUntrackedChange(ctx, add) {
    add(20);
    await CASES.refundInNextTurn(ctx, add);
  },
  async refundAfterUndonePrize(ctx, add) {
    add(-30);
    await runWithCatch(
      () => claimAndRefuse(ctx, add),
      () => add(30),
    );
  },
  async refundUndonePaymentUnderFlag(ctx, add) {
    let isDone = false;
    try {
      await wait(ctx);
      add(-30);
      isDone = true;
      refuse("no");
    } finally {
      if (!isDone) add(30);
    }
  },
  cancelTimerUnderFlag: (ctx) =>
    CASES.refundUndonePaymentUnderFlag(ctx, (amount) =>
      amount > 0 ? ctx.cancelTimer("expiry") : (ctx.state.isDone = true),
    ),
  async refundInIteratorReturn(ctx, add) {
    const iterator = {
      next: () => wait(ctx).then(() => ({ done: false, value: 1 })),
      return: async () => (add(30), { done: true }),
    };
    add(-30);
    for await (const amount of { [Symbol.asyncIterator]: () => iterator }) refuse("no", add(amount));
  },
  async refundInAwaitingIteratorReturn(ctx, add) {
    add(-30);
    for await (const amount of createIterable(ctx, () => wait(ctx).then(() => add(30)))) {
      await wait(ctx);
      refuse("no", add(amount));
    }
  },
  async refundInIteratorReturnAfterBreak(ctx, add) {
    add(-30);
    for await (const amount of createIterable(ctx, () => add(30))) {
      add(amount);
      break;
    }
    refuse("no");
  },
  async refuseInAsyncLoopOfFirstTurn(ctx, add) {
    for await (const amount of listAmounts(ctx)) refuse("no", add(amount));
  },
  async refuseInLaterIteration(ctx, add) {
    for await (const amount of listAmounts(ctx)) {
      if (amount === 10) {
        await wait(ctx);
        continue;
      }
      refuse("no", add(amount));
    }
  },
  refundAroundLoopWhoseGeneratorChanges(ctx, add) {
    async function* addAndListAmounts() {
      await wait(ctx);
      add(5);
      yield* listAmounts(ctx);
    }
    add(-30);
    return runWithCatch(
      async () => {
        for await (const amount of addAndListAmounts()) refuse("no", add(amount));
      },
      () => add(30),
    );
  },
  revokeUndonePrizeUnderFlag: (ctx, add) => CASES.refundUndonePaymentUnderFlag(ctx, (amount) => add(-amount)),
  refundUndoneDebtUnderFlag: (ctx, add) =>
    CASES.refundUndonePaymentUnderFlag(ctx, (amount) => (amount > 0 ? add(amount) : (ctx.state.level -= amount))),
  async returnRefusalFromCatch(ctx, add) {
    try {
      await lootAndThrow(ctx, add);
    } catch {
      return refuse("no");
    }
  },
  async refuseOrRethrow(ctx, add) {
    try {
      await lootAndThrow(ctx, add);
    } catch (error) {
      if (error instanceof TypeError) refuse("no");
      else throw error;
    }
  },
  async returnRefusalOrRethrow(ctx, add) {
    try {
      await lootAndThrow(ctx, add);
    } catch (error) {
      if (error instanceof TypeError) {
        const reason = "no";
        return refuse(reason);
      }
      throw error;
    }
  },
  async refuseOrRecover(ctx, add) {
    try {
      await lootAndThrow(ctx, add);
    } catch (error) {
      if (!(error instanceof TypeError)) return refuse("no");
    }
  },
  async setStatusBeforeAndAfterWait(ctx) {
    try {
      ctx.state.text = "busy";
      refuse("no");
    } finally {
      ctx.state.text = "closing";
      await wait(ctx);
      ctx.state.text = "0";
    }
  },
  callTwiceInFinally: (ctx, add) => claimAndRefuse(ctx, add).finally(() => wait(ctx).then(() => wait(ctx))),
  addOne: (ctx, add) => add(1),
  async refundOutsideCleanup(ctx, add) {
    add(-30);
    await wait(ctx);
    add(30);
    refuse("no");
  },
  refundOutsideCleanupUnderLock: (ctx, add) => runWithLock(ctx, () => CASES.refundOutsideCleanup(ctx, add)),
  refundOutsideCleanupByMessage: (ctx, add) =>
    CASES.refundOutsideCleanup(ctx, (amount) => (amount < 0 ? add(amount) : ctx.send("bank/1", "refund", { amount }))),
  async creditResponseAndThrow(ctx, add) {
    const { coinCount } = await ctx.call("chest/1", "takeCoins", { coinCount: 50 });
    add(coinCount);
    throw new TypeError("no quest");
  },
  creditResponseAndRefuse: (ctx, add) =>
    ctx.call("chest/1", "takeCoins", { coinCount: 50 }).then(({ coinCount }) => refuse("no", add(coinCount))),
  creditResponseAndThrowUnderLock: (ctx, add) => runWithLock(ctx, () => CASES.creditResponseAndThrow(ctx, add)),
  refuseBesideDelivery(ctx, add) {
    const response = wait(ctx);
    add(-30);
    return Promise.all([
      runWithCatch(
        () => response.then(() => ctx.call("shop/1", "deliver")),
        () => add(30),
      ),
      response.then(() => refuse("no")),
    ]);
  },
  refuseBesideDeliveryInFinally: (ctx, add) => runCounted(ctx, () => CASES.refuseBesideDelivery(ctx, add)),
  refuseAfterFeeAndPrize: (ctx, add) => claimAndRefuse(ctx, add, add(-30)),
  async refuseAfterReadingAmount(ctx, add) {
    const { reward } = await ctx.call("quest/1", "getReward", { reward: 50 });
    refuse("no", add(reward));
  },
  refundInCleanupAfterEqualPrize: (ctx, add) =>
    runWithCatch(
      () => CASES.refundOutsideCleanup(ctx, add),
      () => wait(ctx).then(() => add(30)),
    ),
  async failAfterLosingRace(ctx, add) {
    await Promise.race([sleep(ctx), claimAndRefuse(ctx, add)]);
    await wait(ctx);
    add(1);
  },
  async timeOutAfterLosingRace(ctx, add) {
    await Promise.race([wait(ctx), failLater(ctx)]);
    await new Promise((resolve, reject) => {
      wait(ctx).then(resolve);
      sleep(ctx).then(() => reject(add(1)));
    });
  },
  async settleBranchesAfterFailure(ctx, add) {
    const branches = [failLater(ctx), claimAndRefuse(ctx, add)];
    await Promise.all(branches).catch(() => Promise.allSettled(branches));
  },

  refundUnlessDone: (ctx, add) => refundUnless(ctx, add, () => wait(ctx).then(() => true)),
  refundUnlessResult: (ctx, add) => refundUnless(ctx, add, () => wait(ctx)),
  refundUnlessResultProperty: (ctx, add) =>
    refundUnless(ctx, add, () => wait(ctx).then(({ error, order }) => !error && order.count > 0)),
  refundUnlessDoneInTime: (ctx, add) =>
    refundUnless(ctx, add, () => Promise.race([sleep(ctx).then(() => false), wait(ctx)])),
  refundUnlessStatus: (ctx, add) => refundUnless(ctx, add, async () => (await wait(ctx)) === "delivered"),
  refundUnlessSecondCall: (ctx, add) => refundUnless(ctx, add, () => wait(ctx).then(() => wait(ctx))),
  sendUnlessSecondCall: (ctx) => CASES.refundUnlessSecondCall(ctx, (amount) => ctx.send("bank/1", "add", { amount })),
  returnItemUnlessStatus: (ctx) =>
    CASES.refundUnlessStatus(ctx, (amount) => (amount < 0 ? delete ctx.state.purse : (ctx.state.purse = { gold: 0 }))),
  returnKeyUnlessStatus: (ctx) =>
    CASES.refundUnlessStatus(ctx, (amount) => (amount < 0 ? delete ctx.state.purse.gold : (ctx.state.purse.gold = 1))),
  clearDebtUnlessStatus: (ctx) =>
    CASES.refundUnlessStatus(ctx, (amount) => (amount < 0 ? (ctx.state.debt = 30) : delete ctx.state.debt)),
  reduceDebtUnlessStatus: (ctx) => CASES.refundUnlessStatus(ctx, (amount) => (ctx.state.purse.gold -= amount)),
  async resetClaimUnlessStatus(ctx) {
    let isDone = false;
    ctx.state.isBusy = ctx.state.isClaimed = true;
    try {
      isDone = (await wait(ctx)).status === "ok";
    } finally {
      ctx.state.isBusy = false;
      ctx.state.isClaimed = isDone;
    }
  },
  async clearLocksAfterCall(ctx) {
    ctx.state.isBusy = ctx.state.owner = true;
    try {
      await wait(ctx);
    } finally {
      ctx.state.isBusy = false;
      delete ctx.state.owner;
    }
  },
  sendUnlessStatus: (ctx) => CASES.refundUnlessStatus(ctx, (amount) => ctx.send("bank/1", "add", { amount })),
  refundPrepaidUnlessStatus: (ctx, add) => CASES.refundUnlessStatus(ctx, (amount) => amount > 0 && add(amount)),
  unlockWithRandomId: (ctx) => unlockByMessage(ctx, () => ({ id: Math.random() })),
  unlockWithVersion: (ctx) => unlockByMessage(ctx, () => ({ version: ctx.version })),
  unlockInCopy(ctx) {
    ctx.state.purse.isLocked = true;
    return wait(ctx)
      .then(() => (ctx.state.purse.gold += 1))
      .finally(() => (ctx.state.purse = { ...ctx.state.purse, isLocked: false }));
  },
  recoverBeforeTimeout: (ctx, add) =>
    lootAndThrow(ctx, add).catch(() => Promise.race([sleep(ctx).then(() => refuse("timeout")), wait(ctx)])),
  recoverWithMintOfResponse: (ctx, add) =>
    lootAndThrow(ctx, add).catch(async () =>
      ctx.balances.mint("gold", (await ctx.call("echo/1", "echo", { count: 3 })).count),
    ),
  recoverWithScanOfResponse: (ctx, add) =>
    lootAndThrow(ctx, add).catch(async (error) => {
      const { slots } = await ctx.call("echo/1", "echo", { slots: ["sword"] });
      for (let index = 0; slots[index]; index++) if (index > 1000) throw error;
    }),
  recoverWithRecursionOnResponse: (ctx, add) =>
    lootAndThrow(ctx, add).catch(async () => {
      const { count } = await ctx.call("echo/1", "echo", { count: 3 });
      const countFrom = (index) => (index === count ? 0 : countFrom(index + 1) + 1);
      return countFrom(0);
    }),
  recoverIfStatusMatches: (ctx, add) =>
    lootAndThrow(ctx, add).catch(async (error) => {
      if ((await ctx.call("echo/1", "echo", { status: "ok" })).status !== "ok") throw error;
    }),
  refuseAfterMethodOfResponse: (ctx, add) =>
    lootAndThrow(ctx, add).catch(async () =>
      refuse("no", (await ctx.call("echo/1", "echo", { name: "a" })).name.trim()),
    ),
  throwTypeErrorInCallback: (ctx, add) => lootAndThrow(ctx, add).catch((error) => error.details.reason),
  refuseAfterEarlierOperation(ctx, add) {
    const response = wait(ctx);
    const cooldown = sleep(ctx);
    return response
      .then(() => add(50).quest)
      .finally(() => cooldown)
      .catch(() => refuse("no"));
  },
  throwRangeErrorInCallback: (ctx, add) => lootAndThrow(ctx, add).catch(() => "x".repeat(-1)),
  throwTypeErrorAfterResponse: (ctx, add) =>
    lootAndThrow(ctx, add).catch(async (error) => (await wait(ctx)).name + error.details.reason),
  refuseAfterMintOfResponse: (ctx, add) => CASES.recoverWithMintOfResponse(ctx, add).then(() => refuse("no")),
  refuseAfterRecursionOnResponse: (ctx, add) => CASES.recoverWithRecursionOnResponse(ctx, add).then(() => refuse("no")),
  refuseAfterSettlingOtherBranch: (ctx, add) =>
    Promise.allSettled([lootAndThrow(ctx, add), sleep(ctx).then(() => sleep(ctx))]).then(() => refuse("no")),
  recoverBesideOtherBranch: (ctx, add) =>
    Promise.allSettled([lootAndThrow(ctx, add), sleep(ctx).then(() => sleep(ctx))]).then(() => {}),
  async refuseAfterJoinAndWait(ctx, add) {
    await Promise.allSettled([lootAndThrow(ctx, add), sleep(ctx).then(() => sleep(ctx))]);
    await wait(ctx);
    refuse("no");
  },
  async refuseAfterCatchInBranch(ctx, add) {
    await Promise.all([lootAndThrow(ctx, add).catch(() => {}), sleep(ctx).then(() => sleep(ctx))]);
    await wait(ctx);
    refuse("no");
  },
  rethrowBeforeOtherBranch: (ctx, add) =>
    joinInFinally(
      sleep(ctx)
        .then(() => sleep(ctx))
        .then(() => sleep(ctx)),
      () => lootAndThrow(ctx, add).catch((error) => Promise.reject(error)),
    ),
  refuseBeforeLockedBranch(ctx, add) {
    const { promise, resolve } = Promise.withResolvers();
    return joinInFinally(
      promise.then(() => wait(ctx)),
      () =>
        lootAndThrow(ctx, add)
          .finally(resolve)
          .catch(() => refuse("no")),
    );
  },
  recoverBeforeOtherBranch: (ctx, add) =>
    joinInFinally(
      sleep(ctx).then(() => sleep(ctx)),
      () => lootAndThrow(ctx, add).catch(() => {}),
    ),
  recoverAfterOtherBranch: (ctx, add) =>
    joinInFinally(
      sleep(ctx).then(() => sleep(ctx)),
      () => lootAndThrow(ctx, add),
    ).catch(() => {}),
  async creditAfterSettlingRefusal(ctx, add) {
    const refuseAndWait = async () => {
      try {
        await wait(ctx);
        add(50);
        refuse("no");
      } finally {
        await wait(ctx);
      }
    };
    await Promise.allSettled([refuseAndWait(), wait(ctx)]);
    ctx.state.credit = 1;
  },
  emitFieldOfResponse: (ctx, add) => forwardResponseId(ctx, add, (id) => ctx.emit("failed", { id })),
  sendFieldOfResponse: (ctx, add) => forwardResponseId(ctx, add, (id) => ctx.send([id], "echo", { ids: [id] })),
  emitToFieldOfResponse: (ctx, add) => forwardResponseId(ctx, add, (id) => ctx.emit("failed", {}, { to: id })),
  callWithFieldOfResponse: (ctx, add) => forwardResponseId(ctx, add, (id) => ctx.call("echo/1", "echo", { id })),
  catchCallToResponse: (ctx, add) => forwardResponseId(ctx, add, (id) => ctx.call(id, "echo").catch(() => {})),
  refuseAfterForwardingResponse: (ctx, add) => CASES.callWithFieldOfResponse(ctx, add).then(() => refuse("no")),
  emitInvalidValueInCatch: (ctx, add) => forwardResponseId(ctx, add, () => ctx.emit("failed", { id: NaN })),
  recoverAfterReply: (ctx, add) => void CASES.recoverIfStatusMatches(ctx, add),
  failAfterReply: (ctx, add) => void CASES.failIfFallbackIsDeclined(ctx, add),
  async recoverAndRefuseLater(ctx, add) {
    await CASES.recoverIfStatusMatches(ctx, add);
    await sleep(ctx);
    refuse("no");
  },
  async recoverAndRefuseAfterEarlierBranch(ctx, add) {
    const earlier = sleep(ctx);
    await CASES.recoverIfStatusMatches(ctx, add);
    await earlier;
    refuse("no");
  },
  async refuseAfterRestoringLevel(ctx) {
    ctx.state.level = 0.5;
    await wait(ctx);
    ctx.state.level = 1;
    refuse("no");
  },
  recoverAfterEarlierOperation(ctx, add) {
    const response = wait(ctx);
    const cooldown = sleep(ctx);
    return response
      .then(() => add(50).quest)
      .finally(() => cooldown)
      .catch(() => {});
  },
  recoverWithResponseAsId: (ctx, add) =>
    lootAndThrow(ctx, add).catch(async () => ctx.call((await ctx.call("echo/1", "echo", { id: "echo/2" })).id, "echo")),
  recoverWithResultOfMethod: (ctx, add) =>
    recoverIf(ctx, add, { slots: [1] }, ({ slots }) => slots.filter(Boolean).length),
  recoverWithNumericKey: (ctx, add) => recoverIf(ctx, add, { 7: true }, (response) => response[7]),
  recoverUnlessBanned: (ctx, add) => recoverIf(ctx, add, { name: "a" }, ({ name }) => !name.includes("banned")),
  failIfFallbackIsDeclined: (ctx, add) => recoverIf(ctx, add, { isAccepted: false }, ({ isAccepted }) => isAccepted),
  recoverWithoutEarlierCall(ctx, add) {
    const loot = async () => {
      try {
        return add(50).quest;
      } finally {
        await sleep(ctx);
      }
    };
    return loot().catch(
      async () => (await ctx.call("echo/1", "echo", { status: "ok" })).status === "ok" || refuse("no"),
    );
  },
  refundUnlessNumericKey: (ctx, add) => refundUnless(ctx, add, () => wait(ctx).then((response) => response[1001])),
  refundUnlessResultIsUsed: (ctx, add) =>
    refundUnless(ctx, add, () => wait(ctx).then(({ id }) => (ctx.cancelTimer(id), true))),
  async refuseInIteratorReturn(ctx, add) {
    for await (const value of createIterable(ctx, () => claimAndRefuse(ctx, add))) if (value) break;
  },
  refuseTwiceAfterSleeps: (ctx) => refuseTwice(ctx, sleep),
  refuseTwiceAfterCalls: (ctx) => refuseTwice(ctx, wait),
  unlockAndThrowInFinally: (ctx) => runWithFailingUnlock(ctx, () => (ctx.state.isBusy = false)),
  deleteLockAndThrowInFinally: (ctx) => runWithFailingUnlock(ctx, () => delete ctx.state.isBusy),
  unlockAndThrowUnderCounter: (ctx) => runCounted(ctx, () => CASES.unlockAndThrowInFinally(ctx)),
  unlockAgainInOuterFinally: (ctx) => CASES.unlockAndThrowInFinally(ctx).finally(() => (ctx.state.isBusy = false)),
  async unlockAndThrowInGenerator(ctx) {
    async function* listPages() {
      ctx.state.isBusy = true;
      try {
        yield await wait(ctx);
      } finally {
        await wait(ctx);
        ctx.state.isBusy = false;
        rethrowError(new Error("closing"));
      }
    }
    for await (const page of listPages()) if (page) break;
  },
  async refuseAfterReplacingElement(ctx) {
    ctx.state.queue.pop();
    await wait(ctx);
    ctx.state.queue.push("prize");
    refuse("no");
  },
  assignTimeAfterRefusal: (ctx, add) => assignAfterRefusal(ctx, add, Date.now),
  assignDeadlineAfterRefusal: (ctx, add) => assignAfterRefusal(ctx, add, () => Date.now() + 5),
  assignScaledTimeAfterRefusal: (ctx, add) => assignAfterRefusal(ctx, add, () => Date.now() / 1000),
  assignDeadlineInFinally: (ctx, add) =>
    claimAndRefuse(ctx, add).finally(() => wait(ctx).then(() => (ctx.state.valueInCleanup = Date.now() + 5))),
  shortenDeadlineInFinally: (ctx, add) =>
    CASES.assignDeadlineInFinally(ctx, () => (add(1), (ctx.state.valueInCleanup = Date.now() + 60_000))),
  /** The test's clock advances by 1 ms between the two runs. */
  async refundElapsedTime(ctx, add) {
    let isDone = false;
    try {
      await wait(ctx);
      ctx.state.isDone = isDone = true;
      refuse("no");
    } finally {
      await wait(ctx);
      if (Date.now()) add(isDone ? 5 : 6);
    }
  },
  refundUnlessSlept: (ctx, add) => refundUnless(ctx, add, () => sleep(ctx).then(() => true)),
  refundUnlessExchanged: (ctx, add) => refundUnless(ctx, add, () => ctx.exchange(() => ({}))),
  releaseAfterUndoneIncrease: (ctx, add) => runCounted(ctx, () => wait(ctx).then(() => refuse("no", add(1)))),
  returnSlotAfterUndonePayment(ctx, add) {
    ctx.state.level -= 1;
    return payAndRefuse(wait(ctx), add).finally(() => (ctx.state.level += 1));
  },
  releaseAfterCall: (ctx) => runCounted(ctx, () => wait(ctx)),
  releaseInEndlessLoop: (ctx) =>
    runCounted(ctx, async () => {
      for (;;) await runCounted(ctx, () => wait(ctx));
    }),
  async releaseUnlessReleased(ctx) {
    ctx.state.level += 1;
    try {
      await wait(ctx);
      ctx.state.level -= 1;
    } finally {
      if (ctx.state.level > 1) ctx.state.level -= 1;
    }
  },
  releaseAfterInvalidState: (ctx) =>
    runCounted(ctx, () => Promise.allSettled([wait(ctx)]).then(() => invalidateState(ctx))),
  releaseBeforeInvalidState: (ctx) => CASES.releaseAfterCall(ctx).then(() => invalidateState(ctx)),
  releaseAfterWaitWithInvalidState: (ctx) =>
    runCounted(ctx, () => wait(ctx).then(() => wait(ctx, invalidateState(ctx)))),
  async refundUnderStateFlag(ctx, add) {
    add(-30);
    try {
      await wait(ctx);
      ctx.state.isDone = true;
      refuse("no");
    } finally {
      await wait(ctx);
      if (!ctx.state.isDone) add(30);
    }
  },
  async refundUnderFlagOfSameTurn(ctx, add) {
    add(-30);
    await wait(ctx);
    try {
      ctx.state.isDone = true;
      refuse("no");
    } finally {
      if (!ctx.state.isDone) add(30);
      await wait(ctx);
    }
  },
};

export default defineObject({
  init(ctx) {
    ctx.balances.mint("gold", 100);
    return { purse: { gold: 0 }, stacks: [0], entries: [{ amount: 0 }], text: "0", level: 1, queue: ["other"] };
  },
  methods: {
    runCase: (ctx, { name, account }) => CASES[name](ctx, (amount) => void ACCOUNTS[account](ctx, amount)),
    getTotal: ({ balances, state }) =>
      balances.get("gold") +
      state.purse.gold +
      (state.credit ?? 0) +
      state.stacks[0] +
      state.entries.reduce((sum, { amount }) => sum + amount, 0) +
      (state.bonus ?? 100) -
      100 +
      (state.loan?.amount ?? 0) +
      Number(state.text),
    async resetLevel(ctx) {
      try {
        await sleep(ctx);
        ctx.state.level = 2;
        refuse("no");
      } finally {
        ctx.state.level = 0;
      }
    },
    async leaveQueue(ctx) {
      try {
        ctx.state.queue.push("own");
        refuse("no");
      } finally {
        ctx.state.queue.pop();
        await wait(ctx);
      }
    },
  },
});
