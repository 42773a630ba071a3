package dev.leasehold.protocol.codec;

import static java.util.Objects.requireNonNull;

import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The codecs of the types that need no generated code. */
final class SimpleCodecs {
  private SimpleCodecs() {}

  static <T> ValueCodec createScalarCodec(
      Class<T> type, BiConsumer<ByteWriter, T> writer, Function<ByteReader, T> reader) {
    return new ValueCodec() {
      @Override
      public void write(ByteWriter output, @Nullable Object value) {
        writer.accept(output, type.cast(requireNonNull(value)));
      }

      @Override
      public Object read(ByteReader input) {
        return reader.apply(input);
      }
    };
  }

  static ValueCodec createEnumCodec(Object[] constants) {
    return new ValueCodec() {
      @Override
      public void write(ByteWriter output, @Nullable Object value) {
        output.writeInt(((Enum<?>) requireNonNull(value)).ordinal());
      }

      @Override
      public Object read(ByteReader input) {
        int ordinal = input.readInt();
        if (ordinal < 0 || ordinal >= constants.length) {
          throw createTagError(ordinal);
        }
        return constants[ordinal];
      }
    };
  }
}
