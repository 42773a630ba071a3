// The requests of ctx.callService to one service. Each is claimed by itself, so a slow one delays no other.
import { defineObject } from "leasehold";
import {
  acknowledge,
  append,
  claimRanges,
  defineMethods,
  deleteAcknowledged,
  getOrCreateGroup,
  init,
  read,
  release,
  renew,
} from "./lib/leasehold-queue.js";

/**
 * @typedef {{ message?: string, reason?: string, details?: unknown }} ServiceError
 * @typedef {{ group: string, from: number, id: string, object: string, result?: unknown, error?: ServiceError }} Response
 */

/** @param {Response} response */
function encodeOutcome({ result, error }) {
  if (!error) return ["result", JSON.stringify(result ?? null)];
  if (!error.reason) return ["error", String(error.message).slice(0, 8192)];
  return ["refusal", String(error.reason).slice(0, 256), JSON.stringify(error.details) ?? ""];
}

export default defineObject({
  init,
  methods: defineMethods({
    append: (ctx, entry) => append(ctx, entry),
    claim(ctx, request) {
      const group = getOrCreateGroup(ctx.state, request.group);
      // This scans the open claims, so it runs only as often as the search for expired ones.
      if (group.claims.size === 0 || Date.now() >= group.nextExpiryMs) deleteAcknowledged(ctx);
      return claimRanges(ctx, request, { maxClaimCount: 10_000, maxRangeLength: 1 });
    },
    renew,
    release,
    acknowledge,
    /** Returns whether a handler was waiting. The request of a stale claim may have been open in the backup. */
    respond(ctx, /** @type {Response} */ response) {
      acknowledge(ctx, response);
      return ctx.call(response.object, "leasehold:respond", [String(response.id), ...encodeOutcome(response)]);
    },
  }),
  queries: { read },
});
