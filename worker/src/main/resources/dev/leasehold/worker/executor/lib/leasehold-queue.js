// A durable queue of JSON texts, numbered from 0. The queue's object holds the newest entries, and
// moves each full tail to a segment object, reusing the segments that have left the retention.
//
// A consumer claims ranges for its group, reads them and acknowledges them. A claim that is not
// renewed in time is handed out again. A range never spans segments, so it is retained wholly or not at all.
/** @import { Context, QueryContext } from "leasehold" */
import { refuse, SortedMap } from "leasehold";
import settings from "./leasehold-settings.json";

const SEGMENT_LENGTH = 2 ** 18;
const RETENTION_MIB = /** @type {{ queueRetentionMiB?: number }} */ (settings).queueRetentionMiB ?? 1024;
const CLAIM_TIMEOUT_MS = 6000;
const MAX_GROUP_COUNT = 1000;

/**
 * @typedef {{ from: number, to: number }} Range `to` is exclusive.
 * @typedef {Range & { expiryMs: number }} Claim
 * @typedef {{ from: number, length: number, slot: number }} Segment `length` counts characters.
 *
 * @typedef {object} Group
 * @property {number} position The first offset that was never claimed.
 * @property {SortedMap<Claim>} claims By `from`.
 * @property {number} nextExpiryMs No claim expires before this time.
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
 * @param {Context<State>} ctx
 * @param {string} entry
 */
export function append(ctx, entry) {
  const { state } = ctx;
  state.tail.push(entry);
  state.tailLength += entry.length;
  if (state.tailLength >= SEGMENT_LENGTH) moveTailToSegment(ctx);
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
  return { timeMs, ranges: claims.map(({ from, to }) => ({ from, to })) };
}

/**
 * @param {Context<State>} ctx
 * @param {{ group: string, offsets: number[] }} request `offsets` has the `from` of each range.
 */
export function renew(ctx, { group, offsets }) {
  const { claims } = getOrCreateGroup(ctx.state, group);
  for (const from of offsets) {
    const claim = claims.get(String(from));
    if (claim) claim.expiryMs = Date.now() + CLAIM_TIMEOUT_MS;
  }
}

/**
 * @param {Context<State>} ctx
 * @param {{ group: string, from: number }} request
 */
export function acknowledge(ctx, { group, from }) {
  getOrCreateGroup(ctx.state, group).claims.delete(String(from));
}

/**
 * Returns the entries of a claimed range, or null if they are no longer retained.
 *
 * @param {QueryContext<State>} ctx
 * @param {Range} range
 */
export function read(ctx, { from, to }) {
  const { tail, tailOffset, segments } = ctx.state;
  if (from >= tailOffset) return tail.slice(from - tailOffset, to - tailOffset);
  const index = findSegmentIndex(ctx.state, from);
  return index < 0 ? null : ctx.call(getSegmentId(ctx.id, segments[index].slot), "read", { from, to });
}

/** @param {Context<State>} ctx */
function moveTailToSegment(ctx) {
  const { state } = ctx;
  const freeSlots = [];
  state.segmentsLength += state.tailLength;
  while (state.segmentsLength > RETENTION_MIB * 2 ** 20 && state.segments.length > 0) {
    const [oldest] = state.segments.splice(0, 1);
    state.segmentsLength -= oldest.length;
    freeSlots.push(oldest.slot);
  }
  const slot = freeSlots.pop() ?? state.emptySlots.pop() ?? state.segments.length;
  for (const emptySlot of freeSlots) {
    ctx.send(getSegmentId(ctx.id, emptySlot), "store", { from: 0, entries: [] });
    state.emptySlots.push(emptySlot);
  }
  ctx.send(getSegmentId(ctx.id, slot), "store", { from: state.tailOffset, entries: state.tail });
  state.segments.push({ from: state.tailOffset, length: state.tailLength, slot });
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
function getOrCreateGroup({ groups }, name) {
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
