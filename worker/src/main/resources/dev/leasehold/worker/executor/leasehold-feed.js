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
  findOpenOffset,
  getOrCreateGroup,
  getRestoreId,
  init,
  isStale,
  read,
  release,
  renew,
} from "./lib/leasehold-queue.js";

/**
 * @param {Context<State>} ctx
 * @param {{ group: string, limit?: number, handledRestores?: Restore[] }} request
 */
function claim(ctx, request) {
  const { state } = ctx;
  const group = getOrCreateGroup(state, request.group);
  if (
    (group.restoreId ?? 0) < getRestoreId(state) &&
    group.claims.range().every(([, { expiryMs }]) => expiryMs <= Date.now())
  ) {
    reportRestores(state, group, request.handledRestores ?? []);
  }
  return claimRanges(ctx, request, { maxClaimCount: 1, maxRangeLength: 1000 });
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
  const isValid = (/** @type {Restore} */ restore) =>
    Number.isInteger(restore?.id) && Number.isInteger(restore.from) && restore.from >= 0;
  if (!Array.isArray(handledRestores) || !handledRestores.every(isValid)) refuse("invalid_handled_restores");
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
    append: (ctx, entry, isDiskSpaceLow) => append(ctx, entry, !isDiskSpaceLow),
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
