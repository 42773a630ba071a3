/** @import { Problem } from "./index.js" */

export class LeaseholdError extends Error {
  /**
   * @param {Problem} problem
   * @param {string} [callId]
   * @param {boolean} [isSuppliedId] Whether the application chose `callId`, so that others may have sent it too.
   */
  constructor(problem, callId, isSuppliedId = false) {
    const isAttemptOnly = isSuppliedId && !isFinalOutcome(problem);
    super(
      `${problem.code}: ${problem.detail}${isAttemptOnly ? "; another attempt with this call ID may take effect" : ""}`,
    );
    this.name = "LeaseholdError";
    this.code = problem.code;
    this.reason = problem.reason;
    this.callId = callId;
    this.retrySafe = problem.retrySafe ?? false;
    this.isFinal = !isAttemptOnly && problem.code !== "outcome_unknown";
  }
}

export class RefusedError extends LeaseholdError {
  /**
   * @param {Problem} problem
   * @param {string} [callId]
   * @param {boolean} [isSuppliedId]
   */
  constructor(problem, callId, isSuppliedId) {
    super(problem, callId, isSuppliedId);
    this.name = "RefusedError";
    this.reason = problem.reason ?? "";
    this.details = problem.details;
  }
}

/**
 * @param {Problem} problem
 * @param {string} [callId]
 * @param {boolean} [isSuppliedId]
 */
export function createError(problem, callId, isSuppliedId) {
  return new (problem.code === "refused" ? RefusedError : LeaseholdError)(problem, callId, isSuppliedId);
}

/** @param {Problem} problem */
export function isRetryable({ code }) {
  return code === "unavailable" || code === "overloaded" || code === "outcome_unknown";
}

/**
 * Returns whether `problem` holds for every attempt with the call ID. Other errors describe only one attempt.
 *
 * @param {Problem} problem
 */
export function isFinalOutcome({ code, retrySafe }) {
  return !retrySafe && (code === "refused" || code === "script_error" || code === "call_id_conflict");
}

/**
 * @param {string} reason
 * @param {unknown} [details]
 * @returns {never}
 */
export function refuse(reason, details) {
  throw new RefusedError({ code: "refused", detail: reason, reason, details });
}
