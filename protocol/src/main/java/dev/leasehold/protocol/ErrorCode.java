package dev.leasehold.protocol;

import java.util.Locale;

/** The {@code code} of a public error. Saved replies store the ordinal, so new codes go last. */
public enum ErrorCode {
  REFUSED(409),
  SCRIPT_ERROR(500),
  UNAVAILABLE(503),
  OVERLOADED(429),
  OUTCOME_UNKNOWN(504),
  CALL_ID_CONFLICT(422),
  CALL_ID_EXPIRED(410),
  INVALID_REQUEST(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  NOT_FOUND(404),
  TOO_LARGE(413),
  METHOD_NOT_ALLOWED(405);

  private final int httpStatus;
  private final String wireName = name().toLowerCase(Locale.ROOT);

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  public String getWireName() {
    return wireName;
  }
}
