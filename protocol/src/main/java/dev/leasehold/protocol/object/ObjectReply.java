package dev.leasehold.protocol.object;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import org.jspecify.annotations.Nullable;

/** A worker's answer to an {@link ObjectRequest}. */
public sealed interface ObjectReply {
  Codec<ObjectReply> CODEC = Codec.of(ObjectReply.class);

  /** {@code result} is UTF-8 JSON, and {@code version} is the object's version after the call. */
  @Tag(0)
  record Success(byte[] result, long version) implements ObjectReply {}

  /** {@code reason} and {@code details} (UTF-8 JSON) come from {@code refuse}. */
  @Tag(1)
  record Failure(ErrorCode code, String message, @Nullable String reason, byte @Nullable [] details)
      implements ObjectReply {
    public Failure(ErrorCode code, String message) {
      this(code, message, null, null);
    }
  }
}
