import { appendEntry, logDefinition } from "./log.js";

/** A type that can hold items and logs each exchange leg in which it takes part. */
export const holderDefinition = {
  ...logDefinition,
  onGiven(ctx, leg) {
    if (leg.data) appendEntry(ctx, `${leg.data.token}-given`);
  },
  onReceived(ctx, leg) {
    if (leg.data) appendEntry(ctx, `${leg.data.token}-received`);
  },
};
