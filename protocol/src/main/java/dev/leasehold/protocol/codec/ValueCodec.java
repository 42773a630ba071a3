package dev.leasehold.protocol.codec;

import org.jspecify.annotations.Nullable;

/**
 * The untyped codec of one type. It is public only because generated classes in other packages
 * extend it; use {@link Codec}.
 */
public abstract class ValueCodec {
  public abstract void write(ByteWriter output, @Nullable Object value);

  public abstract @Nullable Object read(ByteReader input);

  protected static DecodingException createTagError(int tag) {
    return new DecodingException("Unknown tag " + tag);
  }
}
