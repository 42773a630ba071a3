package dev.leasehold.protocol.object;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.codec.Added;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import org.jspecify.annotations.Nullable;

/** A worker's answer to an {@link ObjectRequest}. */
public sealed interface ObjectReply {
  Codec<ObjectReply> CODEC = Codec.of(ObjectReply.class);

  /** {@code result} is UTF-8 JSON, and {@code version} is the object's version after the call. */
  @Tag(0)
  record Success(byte[] result, long version) implements ObjectReply {}

  /**
   * An error of a request, a handler or an exchange.
   *
   * @param reason the first argument of {@code refuse}
   * @param details UTF-8 JSON; the second argument of {@code refuse}
   * @param isRetrySafe the call failed before its handler started, so its call ID is not used up
   * @param isAfterSuspension the handler had suspended, so its earlier turns stay in effect
   */
  @Tag(1)
  record Failure(
      ErrorCode code,
      String message,
      @Nullable String reason,
      byte @Nullable [] details,
      @Added boolean isRetrySafe,
      @Added boolean isAfterSuspension)
      implements ObjectReply {
    public Failure(
        ErrorCode code,
        String message,
        @Nullable String reason,
        byte @Nullable [] details,
        boolean isRetrySafe) {
      this(code, message, reason, details, isRetrySafe, false);
    }

    public Failure(ErrorCode code, String message) {
      this(code, message, null, null);
    }

    public Failure(
        ErrorCode code, String message, @Nullable String reason, byte @Nullable [] details) {
      this(code, message, reason, details, false);
    }

    public static Failure createScriptError(String message) {
      return new Failure(ErrorCode.SCRIPT_ERROR, message);
    }

    public Failure withRetrySafe(boolean isSafe) {
      return new Failure(code, message, reason, details, isSafe, isAfterSuspension);
    }

    public Failure withAfterSuspension(boolean hasSuspended) {
      return new Failure(code, message, reason, details, isRetrySafe, hasSuspended);
    }
  }
}
