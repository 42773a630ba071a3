/**
 * Rethrows `error` unless it is a refusal for one of `reasons`.
 *
 * @param {unknown} error
 * @param {string[]} reasons
 */
export function ignoreRefusal(error, ...reasons) {
  const { code, reason } = /** @type {{code?: string, reason?: string}} */ (error);
  if (code !== "refused" || !reasons.includes(reason ?? "")) throw error;
}
