// The requests of ctx.callService to one service. Each is claimed by itself, so a slow one delays no other.
import { defineObject } from "leasehold";
import { acknowledge, append, claimRanges, init, read, renew } from "./lib/leasehold-queue.js";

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
  methods: {
    append,
    claim: (ctx, request) => claimRanges(ctx, request, { maxClaimCount: 10_000, maxRangeLength: 1 }),
    renew,
    acknowledge,
    respond(ctx, /** @type {Response} */ response) {
      acknowledge(ctx, response);
      ctx.send(response.object, "leasehold:respond", [String(response.id), ...encodeOutcome(response)]);
    },
  },
  queries: { read },
});
