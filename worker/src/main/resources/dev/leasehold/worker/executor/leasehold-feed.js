// One topic of ctx.publish. A group has one claim at a time, which keeps its batches in order.
import { defineObject } from "leasehold";
import { acknowledge, append, claimRanges, init, read, renew } from "./lib/leasehold-queue.js";

export default defineObject({
  init,
  methods: {
    append,
    claim: (ctx, request) => claimRanges(ctx, request, { maxClaimCount: 1, maxRangeLength: 1000 }),
    renew,
    acknowledge,
  },
  queries: { read },
});
