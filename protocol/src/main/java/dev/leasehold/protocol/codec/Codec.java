package dev.leasehold.protocol.codec;

import static java.util.Objects.requireNonNull;

/**
 * A binary codec whose schema is the declaration of a record or sealed interface.
 *
 * <p>Components are written in declaration order, without names. Their types may be {@code int},
 * {@code long}, {@code boolean}, {@code double}, their boxes, {@code String}, {@code byte[]},
 * {@code List}, {@code Map} (iteration order is kept), enums (by ordinal), records, and sealed
 * interfaces whose records have a {@link Tag}. A reference may be {@code @Nullable}. Recursive
 * types are not supported, so the schema bounds the nesting depth of any input. A released format
 * can gain {@link Added} components, tags and trailing enum constants. Any other change to a
 * declaration makes existing bytes unreadable.
 *
 * <p>A codec is thread-safe. Keep it in a static final field.
 */
public final class Codec<T> {
  private static final int MAX_RETAINED_BUFFER_BYTES = 4 << 20;

  /** Saves the copies that a growing buffer would make for every value. */
  private static final ThreadLocal<ByteWriter> BUFFER = ThreadLocal.withInitial(ByteWriter::new);

  private final Class<T> type;
  private final ValueCodec codec;

  private Codec(Class<T> type) {
    this.type = type;
    this.codec = CodecCompiler.compileClass(type);
  }

  public static <T> Codec<T> of(Class<T> type) {
    return new Codec<>(type);
  }

  public void write(ByteWriter output, T value) {
    codec.write(output, value);
  }

  public T read(ByteReader input) {
    try {
      return type.cast(requireNonNull(codec.read(input)));
    } catch (IllegalArgumentException error) {
      throw new DecodingException(
          "Invalid " + type.getSimpleName() + ": " + error.getMessage(), error);
    }
  }

  public byte[] encode(T value) {
    ByteWriter output = BUFFER.get();
    output.truncate(0);
    write(output, value);
    if (output.getBuffer().length > MAX_RETAINED_BUFFER_BYTES) {
      BUFFER.remove();
    }
    return output.toByteArray();
  }

  /** Decodes exactly one value, or throws {@link DecodingException}. */
  public T decode(byte[] bytes) {
    ByteReader input = new ByteReader(bytes);
    T value = read(input);
    if (input.hasRemaining()) {
      throw new DecodingException(
          type.getSimpleName() + " ends at offset " + input.getPosition() + " of " + bytes.length);
    }
    return value;
  }
}
