// A durable queue of JSON texts, numbered from 0. The queue's object holds the newest entries, and
// moves each full tail to a segment object, reusing the segments that have left the retention.
//
// A consumer claims ranges for its group, reads them and acknowledges them. A claim that is not
// renewed in time is handed out again. A range never spans segments, so it is retained wholly or not at all.
//
// Offsets repeat after a restore, so a claim is valid only with the world's restore ID, which rises with each restore.
// The runtime passes that ID to every function, as `[restoreId, args, isDiskSpaceLow]`.
/** @import { Context, QueryContext } from "leasehold" */
import { refuse, SortedMap } from "leasehold";
import settings from "./leasehold-settings.json";

const SEGMENT_LENGTH = 2 ** 18;
const RETENTION_MIB = /** @type {{ queueRetentionMiB?: number }} */ (settings).queueRetentionMiB ?? 1024;
/** The highest retention. It also limits unacknowledged entries, and with them the list of segments in the state. */
const MAX_QUEUE_LENGTH = 2 ** 34;
const CLAIM_TIMEOUT_MS = 6000;
/** Between two acknowledgements of its lagging group, services may grow a full feed by this part of its limit. */
const STALLED_GROWTH_FRACTION = 1 / 16;
const LEDGER_ID = "leasehold-feed/ledger";
const TIME_FIELD = '","timeMs":';
const MAX_GROUP_COUNT = 1000;
/** Keeps a turn within its limits on CPU time and messages, which would fail an append. */
const MAX_DELETED_SEGMENTS_PER_TURN = 64;

/**
 * @typedef {{ from: number, to: number }} Range `to` is exclusive.
 * @typedef {Range & { expiryMs: number }} Claim An empty one reports that a restore has undone the entries from `from` on.
 * @typedef {{ id: number, from: number }} Restore `from` is the first offset that the backup did not have.
 * @typedef {{ group: string, restoreId?: number }} ClaimScope Clients of 0.2.0 send no `restoreId`.
 * @typedef {{ from: number, length: number, slot: number, firstTimeMs?: number, lastTimeMs?: number }} Segment `length`
 *   counts characters. Only the ledger has the earliest and latest time of its entries, by which it is searched.
 *
 * @typedef {object} Group
 * @property {number} position The first offset that was never claimed.
 * @property {SortedMap<Claim>} claims By `from`.
 * @property {number} nextExpiryMs No claim expires before this time.
 * @property {number} [restoreId] Of the latest restore that was reported to a feed's group.
 * @property {number} [rewindOffset] Where a feed's group continues once its running claim has ended.
 * @property {Record<string, number>} [restoreCounts] How often the group has handled each restore, if more than once.
 * @property {number} [stalledLength] The `segmentsLength` at which it first kept the feed full since its last acknowledgement.
 *
 * @typedef {object} State
 * @property {Segment[]} segments Oldest first.
 * @property {number} segmentsLength
 * @property {number[]} emptySlots With those of `segments`, every slot from 0 up.
 * @property {string[]} tail
 * @property {number} tailOffset
 * @property {number} tailLength
 * @property {SortedMap<Group>} groups
 * @property {boolean} hasWaiter Whether a claim has found nothing since the latest event.
 * @property {Restore[]} [restores] Those that led to this state, oldest first.
 */

/** @returns {State} */
export function init() {
  return {
    segments: [],
    segmentsLength: 0,
    emptySlots: [],
    tail: [],
    tailOffset: 0,
    tailLength: 0,
    groups: new SortedMap(),
    hasWaiter: true,
  };
}

/**
 * Returns the methods of a queue's type. Each first records a restore that the state does not have yet.
 *
 * @param {Record<string, (ctx: Context<State>, args: any, isDiskSpaceLow: boolean) => any>} functions
 */
export function defineMethods(functions) {
  /** @type {Record<string, (ctx: Context<State>, args: any) => any>} */
  const methods = {};
  for (const [name, runMethod] of Object.entries(functions)) {
    methods[name] = (ctx, [restoreId, args, isDiskSpaceLow = false]) => {
      const { state } = ctx;
      if (restoreId > getRestoreId(state)) {
        state.restores ??= [];
        state.restores.push({ id: restoreId, from: state.tailOffset + state.tail.length });
      }
      return runMethod(ctx, args, isDiskSpaceLow);
    };
  }
  return methods;
}

/** @param {Readonly<State>} state */
export function getRestoreId({ restores }) {
  return restores?.at(-1)?.id ?? 0;
}

/**
 * Returns whether `request` names a claim from before a restore.
 *
 * @param {Readonly<State>} state
 * @param {{ restoreId?: number }} request
 */
export function isStale(state, { restoreId }) {
  return restoreId !== undefined && restoreId !== getRestoreId(state);
}

/**
 * @param {Context<State>} ctx
 * @param {string} entry
 * @param {boolean} [keepsUnacknowledged] Whether entries stay beyond the retention until every group has acknowledged them.
 */
export function append(ctx, entry, keepsUnacknowledged = false) {
  const { state } = ctx;
  state.tail.push(entry);
  state.tailLength += entry.length;
  if (state.tailLength >= SEGMENT_LENGTH) moveTailToSegment(ctx, keepsUnacknowledged);
  if (state.hasWaiter) {
    state.hasWaiter = false;
    ctx.emit("appended");
  }
}

/**
 * Claims up to `limit` ranges, expired ones first. Returns null if there is none.
 *
 * @param {Context<State>} ctx
 * @param {{ group: string, limit?: number }} request
 * @param {{ maxClaimCount: number, maxRangeLength: number }} policy
 */
export function claimRanges(ctx, { group: name, limit = 1 }, { maxClaimCount, maxRangeLength }) {
  if (!Number.isInteger(limit) || limit < 1) refuse("invalid_limit", { limit });
  const { state } = ctx;
  const group = getOrCreateGroup(state, name);
  const timeMs = Date.now();
  const claims = listExpiredClaims(group, timeMs).slice(0, limit);
  const endOffset = state.tailOffset + state.tail.length;
  while (claims.length < limit && group.claims.size < maxClaimCount && group.position < endOffset) {
    const from = group.position;
    const index = findSegmentIndex(state, from);
    const segmentEnd = from >= state.tailOffset ? endOffset : (state.segments[index + 1]?.from ?? state.tailOffset);
    const claim = { from, to: index < 0 ? segmentEnd : Math.min(segmentEnd, from + maxRangeLength), expiryMs: 0 };
    group.claims.set(String(from), claim);
    group.position = claim.to;
    claims.push(claim);
  }
  if (claims.length === 0) {
    state.hasWaiter ||= group.position === endOffset;
    return null;
  }
  for (const claim of claims) claim.expiryMs = timeMs + CLAIM_TIMEOUT_MS;
  return { timeMs, restoreId: getRestoreId(state), ranges: claims.map(({ from, to }) => ({ from, to })) };
}

/**
 * @param {Context<State>} ctx
 * @param {ClaimScope & { offsets: number[] }} request `offsets` has the `from` of each range.
 */
export function renew(ctx, request) {
  setExpiry(ctx.state, request, Date.now() + CLAIM_TIMEOUT_MS);
}

/**
 * Lets another consumer claim the ranges at once.
 *
 * @param {Context<State>} ctx
 * @param {ClaimScope & { offsets: number[] }} request
 */
export function release(ctx, request) {
  setExpiry(ctx.state, request, 0);
  ctx.emit("released");
}

/**
 * @param {State} state
 * @param {ClaimScope & { offsets: number[] }} request
 * @param {number} expiryMs
 */
function setExpiry(state, request, expiryMs) {
  const group = getOrCreateGroup(state, request.group);
  if (isStale(state, request)) return;
  group.nextExpiryMs = Math.min(group.nextExpiryMs, expiryMs);
  for (const from of request.offsets) {
    const claim = group.claims.get(String(from));
    if (claim) claim.expiryMs = expiryMs;
  }
}

/**
 * @param {Context<State>} ctx
 * @param {ClaimScope & { from: number, to?: number }} request
 */
export function acknowledge({ state }, request) {
  const group = getOrCreateGroup(state, request.group);
  const claim = group.claims.get(String(request.from));
  if (claim && !isStale(state, request) && (request.to ?? claim.to) === claim.to) {
    group.claims.delete(String(request.from));
    delete group.stalledLength;
  }
}

/**
 * Returns the entries of a claimed range, or null if they are no longer retained.
 *
 * @param {QueryContext<State>} ctx
 * @param {[number, Range & { restoreId?: number }] | Range} input A handler that 0.2.0 has logged has only the range.
 */
export function read(ctx, input) {
  const [worldRestoreId, { from, to, restoreId = Infinity }] = Array.isArray(input) ? input : [0, { ...input }];
  if (restoreId < worldRestoreId) refuse("stale_claim");
  const { tail, tailOffset, segments, restores } = ctx.state;
  if (from >= tailOffset) return tail.slice(from - tailOffset, to - tailOffset);
  const index = findSegmentIndex(ctx.state, from);
  if (index < 0) return null;
  const entries = ctx.call(getSegmentId(ctx.id, segments[index].slot), "read", { from, to });
  // After `node recover`, the segment's shard and the queue's may have gone back to different times.
  return from < (restores?.at(-1)?.from ?? 0) ? entries.catch(convertLossToGap) : entries;
}

/** @param {{ code?: string, reason?: string }} error */
function convertLossToGap(error) {
  if (error.code === "not_found" || error.reason === "segment_changed") return null;
  throw error;
}

/**
 * @param {Context<State>} ctx
 * @param {boolean} keepsUnacknowledged
 */
function moveTailToSegment(ctx, keepsUnacknowledged) {
  const { state } = ctx;
  state.segmentsLength += state.tailLength;
  const freeSlots = removeExcessSegments(state, keepsUnacknowledged);
  const slot = freeSlots.pop() ?? state.emptySlots.pop() ?? state.segments.length;
  for (const freeSlot of freeSlots) clearSlot(ctx, freeSlot);
  ctx.send(getSegmentId(ctx.id, slot), "store", { from: state.tailOffset, entries: state.tail });
  const period = ctx.id === LEDGER_ID ? measurePeriod(state.tail) : {};
  state.segments.push({ from: state.tailOffset, length: state.tailLength, slot, ...period });
  clearTail(state);
}

/**
 * Entries are not in the order of their times, because a publisher's shard may have been down.
 *
 * @param {string[]} entries A quotation mark inside a JSON string is escaped, so each has the field first.
 */
function measurePeriod(entries) {
  const times = entries.map((entry) => {
    const start = entry.indexOf(TIME_FIELD) + TIME_FIELD.length;
    return Number(entry.slice(start, entry.indexOf(",", start)));
  });
  return times.every(Number.isFinite) ? { firstTimeMs: Math.min(...times), lastTimeMs: Math.max(...times) } : {};
}

/**
 * Removes the oldest segments beyond the retention, and returns their slots.
 *
 * @param {State} state
 * @param {boolean} keepsUnacknowledged
 */
function removeExcessSegments(state, keepsUnacknowledged) {
  const hasExcess = () => state.segmentsLength > RETENTION_MIB * 2 ** 20;
  if (!hasExcess()) return [];
  const removableCount = findSegmentIndex(state, keepsUnacknowledged ? findFirstOpenOffset(state) : Infinity);
  const slots = [];
  while (hasExcess() && slots.length < Math.min(removableCount, MAX_DELETED_SEGMENTS_PER_TURN)) {
    slots.push(removeOldestSegment(state));
  }
  return slots;
}

/**
 * Deletes the segments beyond the retention that every group has acknowledged.
 *
 * @param {Context<State>} ctx
 */
export function deleteExcessSegments(ctx) {
  for (const slot of removeExcessSegments(ctx.state, true)) clearSlot(ctx, slot);
}

/**
 * Returns the queue's length if unacknowledged entries keep it above the retention, or null.
 *
 * @param {State} state
 */
export function measureLag(state) {
  const excessLength = state.segmentsLength - RETENTION_MIB * 2 ** 20;
  return excessLength > 0 && findSegmentIndex(state, findFirstOpenOffset(state)) <= 0 ? state.segmentsLength : null;
}

/**
 * Names a group whose unacknowledged entries keep the queue above its limit. Returns null if there is none.
 * A second element follows the text if that group has a running consumer that has not stalled.
 *
 * @param {Context<State>} ctx
 * @param {boolean} isDiskSpaceLow
 */
export function describeExcessLag({ id, state }, isDiskSpaceLow) {
  const maxLength = isDiskSpaceLow ? RETENTION_MIB * 2 ** 20 : MAX_QUEUE_LENGTH;
  if (state.segmentsLength <= maxLength) return null;
  const lagging = state.groups.range().find(([, group]) => findSegmentIndex(state, findOpenOffset(group)) <= 0);
  if (!lagging) return null;
  const condition = isDiskSpaceLow ? ", and a store node's disk is nearly full" : "";
  const text = `Group ${JSON.stringify(lagging[0])} of ${id} has not acknowledged over ${maxLength / 2 ** 20} MiB${condition}`;
  // A batch that has failed is claimed again shortly after its claim has expired.
  const hasConsumer = lagging[1].claims.range().some(([, { expiryMs }]) => expiryMs > Date.now() - CLAIM_TIMEOUT_MS);
  const growth = state.segmentsLength - (lagging[1].stalledLength ??= state.segmentsLength);
  return hasConsumer && growth <= Math.max(2 * SEGMENT_LENGTH, maxLength * STALLED_GROWTH_FRACTION)
    ? [text, "hasConsumer"]
    : [text];
}

/**
 * Returns the first offset that some group has not acknowledged, or `Infinity` without a group.
 *
 * @param {State} state
 */
function findFirstOpenOffset({ groups }) {
  return Math.min(...groups.range().map(([, group]) => findOpenOffset(group)));
}

/**
 * Deletes the oldest segments, and the tail, as far as every group has acknowledged all of their entries.
 *
 * @param {Context<State>} ctx
 */
export function deleteAcknowledged(ctx) {
  const { state } = ctx;
  const openOffset = findFirstOpenOffset(state);
  const segmentCount = Math.min(findSegmentIndex(state, openOffset), MAX_DELETED_SEGMENTS_PER_TURN);
  for (let index = 0; index < segmentCount; index++) clearSlot(ctx, removeOldestSegment(state));
  if (state.tail.length > 0 && state.tailOffset + state.tail.length <= openOffset) clearTail(state);
}

/**
 * Returns the first offset that `group` has not acknowledged.
 *
 * @param {Group} group
 */
export function findOpenOffset({ position, claims }) {
  return claims.range().reduce((offset, [, claim]) => Math.min(offset, claim.from), position);
}

/**
 * Returns the slot of the removed segment.
 *
 * @param {State} state
 */
function removeOldestSegment(state) {
  const [oldest] = state.segments.splice(0, 1);
  state.segmentsLength -= oldest.length;
  return oldest.slot;
}

/**
 * @param {Context<State>} ctx
 * @param {number} slot
 */
function clearSlot(ctx, slot) {
  ctx.send(getSegmentId(ctx.id, slot), "store", { from: 0, entries: [] });
  ctx.state.emptySlots.push(slot);
}

/** @param {State} state */
function clearTail(state) {
  state.tailOffset += state.tail.length;
  state.tail = [];
  state.tailLength = 0;
}

/**
 * @param {string} queueId
 * @param {number} slot
 */
function getSegmentId(queueId, slot) {
  const [type, name] = queueId.split("/");
  return `leasehold-segment/${type}:${name}:${slot}`;
}

/**
 * Returns the index of the segment with `offset`: -1 before the oldest, and the segment count in the tail.
 *
 * @param {Readonly<State>} state
 * @param {number} offset
 */
function findSegmentIndex({ segments, tailOffset }, offset) {
  if (offset >= tailOffset) return segments.length;
  let low = 0;
  let high = segments.length;
  while (low < high) {
    const middle = (low + high) >> 1;
    if (segments[middle].from <= offset) low = middle + 1;
    else high = middle;
  }
  return low - 1;
}

/**
 * @param {State} state
 * @param {string} name
 */
export function getOrCreateGroup({ groups }, name) {
  if (typeof name !== "string" || name.length < 1 || name.length > 256) refuse("invalid_group");
  let group = groups.get(name);
  if (!group) {
    if (groups.size >= MAX_GROUP_COUNT) refuse("too_many_groups", { limit: MAX_GROUP_COUNT });
    group = { position: 0, claims: new SortedMap(), nextExpiryMs: 0 };
    groups.set(name, group);
  }
  return group;
}

/**
 * @param {Group} group
 * @param {number} timeMs
 */
function listExpiredClaims(group, timeMs) {
  if (group.claims.size === 0 || timeMs < group.nextExpiryMs) return [];
  const claims = group.claims.range().map(([, claim]) => claim);
  group.nextExpiryMs = claims.reduce(
    (earliestMs, claim) => Math.min(earliestMs, claim.expiryMs),
    timeMs + CLAIM_TIMEOUT_MS,
  );
  return claims.filter((claim) => claim.expiryMs <= timeMs);
}
