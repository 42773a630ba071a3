import { defineObject } from "leasehold";
import { holderDefinition } from "./lib/holding.js";

export default defineObject({
  ...holderDefinition,
  autoCreate: false,
  queries: { getHolder: (ctx) => ctx.holder },
});
