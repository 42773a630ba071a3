package dev.leasehold.client;

/** The {@code code} of a problem document. */
public enum ErrorCode {
  /** A game rule or an exchange refused the call. */
  REFUSED,
  /** The handler threw or exceeded a limit. */
  SCRIPT_ERROR,
  /** No gateway could run the call before its timeout. It was not executed. */
  UNAVAILABLE,
  /** Every attempt was refused by load shedding or a rate limit. It was not executed. */
  OVERLOADED,
  /** The call may have been executed. Repeat it with the same call ID to find out. */
  OUTCOME_UNKNOWN,
  CALL_ID_CONFLICT,
  CALL_ID_EXPIRED,
  INVALID_REQUEST,
  UNAUTHENTICATED,
  FORBIDDEN,
  NOT_FOUND,
  TOO_LARGE,
  /** A code that a newer server has added. */
  UNRECOGNIZED;

  static ErrorCode parse(String code) {
    for (ErrorCode value : values()) {
      if (value.name().equalsIgnoreCase(code)) {
        return value;
      }
    }
    return UNRECOGNIZED;
  }

  boolean isRetryable() {
    return this == UNAVAILABLE || this == OVERLOADED || this == OUTCOME_UNKNOWN;
  }
}
