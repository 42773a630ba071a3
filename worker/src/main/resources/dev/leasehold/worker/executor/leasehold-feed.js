// One topic of ctx.publish. A group has one claim at a time, which keeps its batches in order.
/** @import { Context } from "leasehold" */
/** @import { Group, Restore, State } from "./lib/leasehold-queue.js" */
import { defineObject, refuse } from "leasehold";
import {
  acknowledge,
  append,
  claimRanges,
  defineMethods,
  deleteExcessSegments,
  describeExcessLag,
  measureLag,
  findOpenOffset,
  getOrCreateGroup,
  getRestoreId,
  init,
  isStale,
  read,
  release,
  renew,
} from "./lib/leasehold-queue.js";

/** Well below the time for which the runtime stops publishers after a report. */
const LAG_CHECK_INTERVAL_MS = 500;

/**
 * @param {Context<State>} ctx
 * @param {{ group: string, limit?: number, handledRestores?: Restore[] }} request
 */
function claim(ctx, request) {
  const { state } = ctx;
  const group = getOrCreateGroup(state, request.group);
  const handledRestores = request.handledRestores ?? [];
  if (Array.isArray(handledRestores)) detectRepeatedRestores(group, handledRestores.filter(isValidRestore));
  const hasNewRestore = (group.restoreId ?? 0) < getRestoreId(state);
  if (
    (hasNewRestore || group.rewindOffset !== undefined) &&
    group.claims.range().every(([, { expiryMs }]) => expiryMs <= Date.now())
  ) {
    rewindGroup(group);
    if (hasNewRestore) reportRestores(state, group, handledRestores);
  }
  return claimRanges(ctx, request, { maxClaimCount: 1, maxRangeLength: 1000 });
}

/** @param {Restore} restore */
function isValidRestore(restore) {
  return Number.isInteger(restore?.id) && isValidOffset(restore.from);
}

/** @param {number} offset */
function isValidOffset(offset) {
  return Number.isInteger(offset) && offset >= 0;
}

/**
 * Records that a consumer has just deleted its entries from `offset` on, which may include acknowledged ones.
 *
 * @param {Group} group
 * @param {number} offset
 */
function requestRewind(group, offset) {
  group.rewindOffset = Math.min(group.rewindOffset ?? offset, offset);
}

/**
 * Applies `rewindOffset`. No claim may be running, because its consumer may have stored its batch before the deletion.
 *
 * @param {Group} group
 */
function rewindGroup(group) {
  if (group.rewindOffset === undefined) return;
  group.position = Math.min(findOpenOffset(group), group.rewindOffset);
  delete group.rewindOffset;
  for (const [key, expired] of group.claims.range()) {
    if (expired.from !== expired.to) group.claims.delete(key);
  }
}

/**
 * Finds the restores that a consumer has handled once more since the previous claim, even if it never acknowledged that.
 *
 * @param {Group} group
 * @param {Restore[]} handledRestores Has one element for each time that a restore was handled.
 */
function detectRepeatedRestores(group, handledRestores) {
  /** @type {Record<string, number>} */
  const counts = {};
  for (const { id, from } of handledRestores) {
    const key = `${id}:${from}`;
    counts[key] = (counts[key] ?? 0) + 1;
    if (counts[key] > (group.restoreCounts?.[key] ?? 1)) {
      group.restoreCounts ??= {};
      group.restoreCounts[key] = counts[key];
      requestRewind(group, from);
    }
  }
}

/**
 * Makes the next claim of `group` an empty range at the first undone offset, after which it gets every entry from there.
 *
 * @param {State} state
 * @param {Group} group
 * @param {Restore[]} handledRestores Those that the consumer has handled. If this state does not descend from one, the
 *   consumer has the entries of another history from there on.
 */
function reportRestores(state, group, handledRestores) {
  if (!Array.isArray(handledRestores) || !handledRestores.every(isValidRestore)) refuse("invalid_handled_restores");
  const offsets = [...(state.restores ?? []), ...handledRestores]
    .filter(({ id }) => id > (group.restoreId ?? 0))
    .map(({ from }) => from);
  const openOffset = findOpenOffset(group);
  for (const [key, expired] of group.claims.range()) {
    if (expired.from === expired.to) offsets.push(expired.from);
    group.claims.delete(key);
  }
  const from = Math.min(...offsets);
  group.position = Math.min(openOffset, from);
  group.claims.set(String(from), { from, to: from, expiryMs: 0 });
  group.nextExpiryMs = 0;
  group.restoreId = getRestoreId(state);
}

export default defineObject({
  init,
  methods: defineMethods({
    /** Returns why the runtime must stop the publishers, or else the result of `measureLag`. The timer passes no entry. */
    append(ctx, entry, isDiskSpaceLow) {
      if (typeof entry === "string") append(ctx, entry, true);
      const lag = describeExcessLag(ctx, isDiskSpaceLow);
      if (lag !== null) ctx.setTimer("checkLag", LAG_CHECK_INTERVAL_MS, "append", {});
      return lag ?? measureLag(ctx.state);
    },
    /** Returns whether the group existed. */
    deleteGroup(ctx, { group }) {
      if (typeof group !== "string") refuse("invalid_group");
      const hasExisted = ctx.state.groups.delete(group);
      deleteExcessSegments(ctx);
      return hasExisted;
    },
    claim,
    renew,
    release,
    acknowledge(ctx, request) {
      acknowledge(ctx, request);
      if (request.from === request.to && isValidOffset(request.from)) {
        requestRewind(getOrCreateGroup(ctx.state, request.group), request.from);
      }
      // The batch may have ended after another process had handled the restore, so that is reported again.
      if (isStale(ctx.state, request)) {
        const group = getOrCreateGroup(ctx.state, request.group);
        if (request.restoreId < (group.restoreId ?? 0)) group.restoreId = Math.max(0, request.restoreId);
      }
      deleteExcessSegments(ctx);
    },
  }),
  queries: { read },
});
