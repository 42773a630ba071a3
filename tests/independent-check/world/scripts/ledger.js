// An append-only list of unique tokens. Its final content gives the order of all writes to the object.
import { defineObject, refuse } from "leasehold";
import { RELEASE } from "./lib/release.js";

/** Each release uses another property, so code that runs on another release's state throws. */
const ENTRIES = `entries${RELEASE}`;

/** @type {Record<number, (state: any) => void>} */
const migrations = {};
for (let version = 2; version <= RELEASE; version++) {
  migrations[version] = (state) => {
    state[`entries${version}`] = state[`entries${version - 1}`];
    delete state[`entries${version - 1}`];
    state.migrations.push(version);
  };
}

/** @param {any} ctx @param {string} token */
function appendToken(ctx, token) {
  const length = ctx.state[ENTRIES].push(token);
  ctx.send(ctx.id.replace("ledger", "mirror"), "record", { token });
  ctx.emit("appended", { token });
  return { object: ctx.id, length, token };
}

export default defineObject({
  stateVersion: RELEASE,
  migrations,
  init: () => /** @type {Record<string, any>} */ ({ [ENTRIES]: [], migrations: [] }),
  methods: {
    append(ctx, { token, spinCount = 0 }) {
      let checksum = 0;
      for (let index = 0; index < spinCount; index++) checksum = (31 * checksum + index) % 127;
      return { release: RELEASE, checksum, observations: [appendToken(ctx, token)] };
    },
    appendWithTimer(ctx, { token, delayMs }) {
      ctx.setTimer(token, delayMs, "append", { token: `${token}:timer` });
      return { release: RELEASE, observations: [appendToken(ctx, token)] };
    },
    appendThenRefuse: (ctx, { token }) => refuse("undone", appendToken(ctx, token)),
    async runChain(ctx, { token, via }) {
      const first = appendToken(ctx, token);
      const nested = await ctx.call(via, "relay", { token, origin: ctx.id });
      return { release: RELEASE, observations: [first, ...nested, appendToken(ctx, `${token}:end`)] };
    },
    async relay(ctx, { token, origin }) {
      const first = appendToken(ctx, `${token}:relay`);
      const nested = await ctx.call(origin, "append", { token: `${token}:callback` });
      return [first, ...nested.observations];
    },
  },
  queries: {
    readLast(ctx) {
      const entries = ctx.state[ENTRIES];
      return { release: RELEASE, observations: [{ object: ctx.id, length: entries.length, token: entries.at(-1) }] };
    },
    readAll: (ctx) => ({ release: RELEASE, entries: ctx.state[ENTRIES], migrations: ctx.state.migrations }),
  },
});
