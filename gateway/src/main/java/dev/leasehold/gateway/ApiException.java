package dev.leasehold.gateway;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.object.ObjectReply;
import org.jspecify.annotations.Nullable;

/**
 * An error that is reported to the client as a problem document. It has no stack trace, because it
 * describes a request rather than a defect, and refusals must stay cheap under overload.
 */
public final class ApiException extends RuntimeException {
  /** The {@code reason} of an error that a client can avoid by using another gateway. */
  public static final String GATEWAY_UNAVAILABLE = "gateway_unavailable";

  /** The reason of an {@code unavailable} error that another gateway would return too. */
  public static final String SHARD_UNAVAILABLE = "shard_unavailable";

  private static final long serialVersionUID = 1;

  private final transient ObjectReply.Failure failure;

  /** {@code message} becomes the document's {@code detail}. */
  public ApiException(ErrorCode code, String message) {
    this(new ObjectReply.Failure(code, message));
  }

  /** {@code cause} is not shown to the client. */
  public ApiException(ErrorCode code, String message, Throwable cause) {
    this(new ObjectReply.Failure(code, message), cause);
  }

  /** Adds a machine-readable {@code reason}, and {@code details} as UTF-8 JSON. */
  public ApiException(
      ErrorCode code, String message, @Nullable String reason, byte @Nullable [] details) {
    this(new ObjectReply.Failure(code, message, reason, details));
  }

  public ApiException(ObjectReply.Failure failure) {
    this(failure, null);
  }

  private ApiException(ObjectReply.Failure failure, @Nullable Throwable cause) {
    super(failure.message(), cause, false, false);
    this.failure = failure;
  }

  /** Returns an {@code unavailable} error with the reason {@link #GATEWAY_UNAVAILABLE}. */
  public static ApiException createGatewayUnavailable(String message) {
    return new ApiException(ErrorCode.UNAVAILABLE, message, GATEWAY_UNAVAILABLE, null);
  }

  /** Returns an {@code unavailable} error with the reason {@link #SHARD_UNAVAILABLE}. */
  public static ApiException createShardUnavailable(int shardId) {
    return new ApiException(
        ErrorCode.UNAVAILABLE, "shard " + shardId + " is down", SHARD_UNAVAILABLE, null);
  }

  public ErrorCode getCode() {
    return failure.code();
  }

  public ObjectReply.Failure getFailure() {
    return failure;
  }
}
