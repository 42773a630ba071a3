const MIN_BACKOFF_MS = 50;
const MAX_BACKOFF_MS = 2000;
const CONNECTION_SPACING_MS = 1000;
const MAX_SPACING_DOUBLINGS = 3;

/**
 * Returns the delay before a request or a refused connection is tried again.
 *
 * @param {number} retryCount
 */
export function computeBackoffMs(retryCount) {
  return (Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** retryCount) * (1 + Math.random())) / 2;
}

/**
 * Returns the delay between connections that may each cost a running worker a handshake.
 *
 * @param {number} retryCount
 */
export function computeSpacingMs(retryCount) {
  return CONNECTION_SPACING_MS * 2 ** Math.min(retryCount, MAX_SPACING_DOUBLINGS) * (1 + Math.random() / 2);
}
