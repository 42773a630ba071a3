// The player connections of one gateway loop. Every attachment passes through this object, so it can
// detach them all when the gateway stops renewing it.
/** @import { Context } from "leasehold" */
import { CallError, defineObject, SortedMap } from "leasehold";

const TIMEOUT_MS = 5000;

/** @typedef {{ connections: SortedMap<{ subject: string, sessionKey: string }> }} State */

/** @param {Context<State>} ctx */
function renew(ctx) {
  ctx.setTimer("expiry", TIMEOUT_MS, "expire");
}

/**
 * @param {Context<State>} ctx
 * @param {string} connectionId
 */
function detachConnection(ctx, connectionId) {
  const connection = ctx.state.connections.get(connectionId);
  if (!connection) return;
  ctx.send(connection.subject, "leasehold:detach", [connection.sessionKey, connectionId]);
  ctx.state.connections.delete(connectionId);
}

export default defineObject({
  /** @returns {State} */
  init: () => ({ connections: new SortedMap() }),
  methods: {
    renew,
    /** Returns whether the subject's object has accepted the connection, null if it cannot decide yet, or "blocked". */
    async open(ctx, /** @type {string[]} */ [connectionId, subject, sessionKey]) {
      renew(ctx);
      ctx.state.connections.set(connectionId, { subject, sessionKey });
      try {
        await ctx.call(subject, "leasehold:attach", [sessionKey, connectionId]);
        return true;
      } catch (error) {
        ctx.state.connections.delete(connectionId);
        const reason = error instanceof CallError && error.reason;
        if (reason === "session_blocked") return "blocked";
        return reason === "session_hook_running" ? null : false;
      }
    },
    close(ctx, /** @type {string[]} */ [connectionId]) {
      detachConnection(ctx, connectionId);
    },
    /** Later calls fail, which tells a gateway that was only paused to attach its connections again. */
    async expire(ctx) {
      for (const [connectionId] of ctx.state.connections.range()) detachConnection(ctx, connectionId);
      await ctx.destroy({ whenIdle: true });
    },
  },
});
