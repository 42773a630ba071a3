package dev.leasehold.protocol.codec;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The codecs of all types other than records. */
final class ContainerCodecs {
  /** Limits the memory that a false element count can allocate. */
  private static final int MAX_INITIAL_CAPACITY = 1024;

  private ContainerCodecs() {}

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

  static ValueCodec createNullableCodec(ValueCodec codec) {
    return new ValueCodec() {
      @Override
      public void write(ByteWriter output, @Nullable Object value) {
        output.writeBoolean(value != null);
        if (value != null) {
          codec.write(output, value);
        }
      }

      @Override
      public @Nullable Object read(ByteReader input) {
        return input.readBoolean() ? codec.read(input) : null;
      }
    };
  }

  static ValueCodec createListCodec(ValueCodec codec) {
    return new ValueCodec() {
      @Override
      public void write(ByteWriter output, @Nullable Object value) {
        List<?> elements = (List<?>) requireNonNull(value);
        int size = elements.size();
        output.writeInt(size);
        for (int index = 0; index < size; index++) {
          codec.write(output, elements.get(index));
        }
      }

      @Override
      public Object read(ByteReader input) {
        int size = input.readLength();
        if (size == 0) {
          return List.of();
        }
        if (size == 1) {
          return Collections.singletonList(codec.read(input));
        }
        List<@Nullable Object> elements = new ArrayList<>(Math.min(size, MAX_INITIAL_CAPACITY));
        for (int index = 0; index < size; index++) {
          elements.add(codec.read(input));
        }
        return elements;
      }
    };
  }

  static ValueCodec createMapCodec(ValueCodec keys, ValueCodec values) {
    return new ValueCodec() {
      @Override
      public void write(ByteWriter output, @Nullable Object value) {
        Map<?, ?> entries = (Map<?, ?>) requireNonNull(value);
        output.writeInt(entries.size());
        entries.forEach(
            (key, element) -> {
              keys.write(output, key);
              values.write(output, element);
            });
      }

      @Override
      public Object read(ByteReader input) {
        Map<@Nullable Object, @Nullable Object> entries = new LinkedHashMap<>();
        for (int count = input.readLength(); count > 0; count--) {
          entries.put(keys.read(input), values.read(input));
        }
        return entries;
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
        return selectVariant(constants, input.readInt());
      }
    };
  }

  /** Both arrays are indexed by tag, with null for an unused one. */
  static ValueCodec createUnionCodec(Class<?>[] types, ValueCodec[] variants) {
    return new ValueCodec() {
      @Override
      public void write(ByteWriter output, @Nullable Object value) {
        Class<?> type = requireNonNull(value).getClass();
        int tag = 0;
        while (types[tag] != type) {
          tag++;
        }
        output.writeInt(tag);
        variants[tag].write(output, value);
      }

      @Override
      public @Nullable Object read(ByteReader input) {
        return selectVariant(variants, input.readInt()).read(input);
      }
    };
  }

  private static <T> T selectVariant(T[] variants, int tag) {
    if (tag < 0 || tag >= variants.length || variants[tag] == null) {
      throw new DecodingException("Unknown tag " + tag);
    }
    return variants[tag];
  }
}
