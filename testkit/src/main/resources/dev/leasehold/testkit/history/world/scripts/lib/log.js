// The append-only log that every checked object keeps. Its final content is the object's order of
// turns, against which the checkers compare everything that clients saw.
import { REVISION, STATE_VERSION } from "./revision.js";

// Each migration renames this field, so a handler fails on state of another stateVersion.
const DIGEST_FIELD = `digest${STATE_VERSION}`;

function createMigrations() {
  const migrations = {};
  for (let version = 2; version <= STATE_VERSION; version++) {
    migrations[version] = (state) => {
      state[`digest${version}`] = state[`digest${version - 1}`];
      delete state[`digest${version - 1}`];
      state.stateVersions.push(version);
    };
  }
  return migrations;
}

/** The part of a type definition that creates and migrates the log. */
export const logDefinition = {
  stateVersion: STATE_VERSION,
  init: () => ({ log: [], [DIGEST_FIELD]: 0, stateVersions: [STATE_VERSION] }),
  migrations: createMigrations(),
};

/** Returns an observation: the identity of the log's current prefix. */
export function observeLog(ctx) {
  const digest = ctx.state[DIGEST_FIELD];
  if (digest === undefined) {
    throw new Error(`revision ${REVISION} ran on state without ${DIGEST_FIELD}`);
  }
  return { object: ctx.id, length: ctx.state.log.length, digest };
}

/** Appends an entry. The nonce makes two executions of one input distinguishable. */
export function appendEntry(ctx, token, detail = null) {
  const { length, digest: previousDigest } = observeLog(ctx);
  const nonce = Math.floor(Math.random() * 1e9);
  const digest = (previousDigest * 31 + nonce) % 2147483647;
  ctx.state.log.push({ token, timeMs: Date.now(), revision: REVISION, nonce, detail });
  ctx.state[DIGEST_FIELD] = digest;
  return { object: ctx.id, length: length + 1, digest, token };
}
