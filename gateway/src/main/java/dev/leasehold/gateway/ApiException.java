package dev.leasehold.gateway;

import dev.leasehold.protocol.ErrorCode;
import org.jspecify.annotations.Nullable;

/**
 * An error that is reported to the client as a problem document. It has no stack trace, because it
 * describes a request rather than a defect, and refusals must stay cheap under overload.
 */
public final class ApiException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final @Nullable String reason;
  private final byte @Nullable [] detailsJson;

  /** {@code message} becomes the document's {@code detail}. */
  public ApiException(ErrorCode code, String message) {
    this(code, message, null, null, null);
  }

  /** {@code cause} is not shown to the client. */
  public ApiException(ErrorCode code, String message, Throwable cause) {
    this(code, message, null, null, cause);
  }

  /** Adds a machine-readable {@code reason}, and {@code details} as UTF-8 JSON. */
  public ApiException(
      ErrorCode code, String message, @Nullable String reason, byte @Nullable [] detailsJson) {
    this(code, message, reason, detailsJson, null);
  }

  private ApiException(
      ErrorCode code,
      String message,
      @Nullable String reason,
      byte @Nullable [] detailsJson,
      @Nullable Throwable cause) {
    super(message, cause, false, false);
    this.code = code;
    this.reason = reason;
    this.detailsJson = detailsJson;
  }

  public ErrorCode getCode() {
    return code;
  }

  public @Nullable String getReason() {
    return reason;
  }

  public byte @Nullable [] getDetailsJson() {
    return detailsJson;
  }
}
