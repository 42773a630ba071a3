// One run of ctx.sendToType. It walks the type's IDs in order. Each page's sends are saved together with
// the cursor behind that page, so every object gets exactly one.
/** @import { Context, QueryContext } from "leasehold" */
import { CallError, defineObject } from "leasehold";

const ID_INDEX = "leasehold:ids";
const DELIVER = "leasehold:deliver";
/** Players' calls wait behind a page in each queue, and the job's rate is two pages per round trip. */
const MAX_PAGE_SIZE = 250;
const MAX_PAGE_BYTES = 1 << 20;
/** A tick ends after this many pages, so that a pause of ticks, an export or backpressure stops the job. */
const PAGES_PER_TICK = 32;
/** The next page but one waits until every such receiver of a page has begun the method. */
const RECEIVERS_PER_ACKNOWLEDGEMENT = 25;
const RETENTION_MS = 7 * 24 * 3600 * 1000;

/**
 * @typedef {{ type: string, method: string, argsJson: string, sender: string | null, ratePerSecond: number }} Request
 * @typedef {"running" | "done" | "cancelled" | "failed"} Status
 * @typedef {{ request: Request | null, status: Status, cursor: string | null, hasSentAll: boolean, sentCount: number,
 *   startTimeMs: number, endTimeMs: number | null, nextSendTimeMs: number, error: string | null }} State
 */

/**
 * @param {Context<State>} ctx
 * @param {Status} status
 */
function endJob(ctx, status) {
  if (ctx.state.status !== "running") return;
  ctx.state.status = status;
  ctx.state.endTimeMs = Date.now();
  ctx.stopTicks();
  ctx.setTimer("expiry", RETENTION_MS, "expire");
}

/** @param {QueryContext<State>} ctx */
function getProgress(ctx) {
  const { request, status, sentCount, startTimeMs, endTimeMs, error } = ctx.state;
  const { type = null, method = null, sender = null } = request ?? {};
  return { job: ctx.id, type, method, sender, status, sentCount, startTimeMs, endTimeMs, error };
}

/**
 * Resolves once a sample of the receivers has begun the method.
 * @param {Context<State>} ctx
 * @param {Request} request
 * @param {string[]} ids
 */
function sendPage(ctx, request, ids) {
  const message = [request.sender ?? "", request.method, request.argsJson];
  const isSampled = (/** @type {number} */ index) => (ids.length - 1 - index) % RECEIVERS_PER_ACKNOWLEDGEMENT === 0;
  ctx.send(
    ids.filter((_, index) => !isSampled(index)),
    DELIVER,
    message,
  );
  const stopJob = (/** @type {Error} */ error) => {
    if (ctx.state.status === "running") ctx.state.error = error.message;
    endJob(ctx, "failed");
  };
  return Promise.all(
    ids.filter((_, index) => isSampled(index)).map((id) => ctx.call(id, DELIVER, message).catch(stopJob)),
  );
}

/**
 * Returns null if a shard is unavailable, so that a later tick tries again.
 * @param {Context<State>} ctx
 * @param {Request} request
 */
async function findPage(ctx, { type, argsJson, ratePerSecond }) {
  const maxSize = Math.min(MAX_PAGE_SIZE, MAX_PAGE_BYTES / argsJson.length, (ratePerSecond || Infinity) / 10);
  try {
    return await ctx.find(type, ID_INDEX, { cursor: ctx.state.cursor, limit: Math.ceil(maxSize) });
  } catch (error) {
    if (error instanceof CallError) return null;
    throw error;
  }
}

/**
 * A page takes at most a second of the rate, so a longer wait means that the clock has fallen.
 * @param {State} state
 */
function isPageDue({ nextSendTimeMs }) {
  return Date.now() >= nextSendTimeMs || Date.now() < nextSendTimeMs - 2000;
}

export default defineObject({
  tickIntervalMs: 10,
  /** @returns {State} */
  init: () => ({
    request: null,
    status: "running",
    cursor: null,
    hasSentAll: false,
    sentCount: 0,
    startTimeMs: Date.now(),
    endTimeMs: null,
    nextSendTimeMs: 0,
    error: null,
  }),
  async tick(ctx) {
    const { state } = ctx;
    const { request } = state;
    if (!request) return endJob(ctx, "cancelled");
    /** @type {Promise<unknown>[]} */
    const openPages = [];

    for (let count = 0; count < PAGES_PER_TICK && !state.hasSentAll && isPageDue(state); count++) {
      const page = await findPage(ctx, request);
      if (openPages.length === 2) await openPages.shift();
      if (!page || state.status !== "running") break;
      const ids = page.objects.map(({ id }) => id);
      openPages.push(sendPage(ctx, request, ids));
      state.sentCount += ids.length;
      state.hasSentAll = page.cursor === null;
      state.cursor = page.cursor;

      if (request.ratePerSecond) {
        state.nextSendTimeMs =
          Math.min(Math.max(state.nextSendTimeMs, Date.now() - 100), Date.now()) +
          (1000 * ids.length) / request.ratePerSecond;
      }
    }
    await Promise.all(openPages);
    if (state.hasSentAll) endJob(ctx, "done");
  },
  methods: {
    start(ctx, /** @type {Request} */ request) {
      ctx.state.request ??= request;
      return getProgress(ctx);
    },
    cancel(ctx) {
      endJob(ctx, "cancelled");
      return getProgress(ctx);
    },
    async expire(ctx) {
      if (ctx.state.status !== "running") await ctx.destroy({ whenIdle: true });
    },
  },
  queries: { getProgress },
});
