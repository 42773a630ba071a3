/** @import { Problem } from "./index.js" */

export class LeaseholdError extends Error {
  /**
   * @param {Problem} problem
   * @param {string} [callId]
   */
  constructor(problem, callId) {
    super(`${problem.code}: ${problem.detail}`);
    this.name = "LeaseholdError";
    this.code = problem.code;
    this.callId = callId;
    this.retrySafe = problem.retrySafe ?? false;
  }
}

export class RefusedError extends LeaseholdError {
  /**
   * @param {Problem} problem
   * @param {string} [callId]
   */
  constructor(problem, callId) {
    super(problem, callId);
    this.name = "RefusedError";
    this.reason = problem.reason ?? "";
    this.details = problem.details;
  }
}

/**
 * @param {Problem} problem
 * @param {string} [callId]
 */
export function createError(problem, callId) {
  return new (problem.code === "refused" ? RefusedError : LeaseholdError)(problem, callId);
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
