import { defineObject } from "leasehold";

const STATE_VERSION = 1;

export default defineObject({
  init: () => ({ level: 0, name: "", tags: [] }),
  stateVersion: STATE_VERSION,
  migrations: STATE_VERSION > 1 ? { 2: (state) => void (state.level += 1) } : {},
  queries: { getLevel: (ctx) => ctx.state.level },
});
