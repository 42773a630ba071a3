package dev.leasehold.protocol.codec;

import static java.lang.invoke.MethodType.methodType;
import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandle;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The method handles that write and read one type, and the containers built from them.
 *
 * @param writer has type {@code (ByteWriter, T) void}
 * @param reader has type {@code (ByteReader) T}; the instance methods require {@code T = Object}
 */
record CodecHandles(MethodHandle writer, MethodHandle reader) {
  /** Limits the memory that a false element count can allocate. */
  private static final int MAX_INITIAL_CAPACITY = 1024;

  CodecHandles eraseType() {
    return castType(Object.class);
  }

  CodecHandles castType(Class<?> type) {
    return new CodecHandles(
        writer.asType(methodType(void.class, ByteWriter.class, type)),
        reader.asType(methodType(type, ByteReader.class)));
  }

  void writeValue(ByteWriter output, Object value) {
    try {
      writer.invokeExact(output, value);
    } catch (RuntimeException | Error error) {
      throw error;
    } catch (Throwable error) {
      throw new IllegalStateException(error);
    }
  }

  Object readValue(ByteReader input) {
    try {
      return (Object) reader.invokeExact(input);
    } catch (RuntimeException | Error error) {
      throw error;
    } catch (Throwable error) {
      throw new IllegalStateException(error);
    }
  }

  void writeNullable(ByteWriter output, @Nullable Object value) {
    output.writeBoolean(value != null);
    if (value != null) {
      writeValue(output, value);
    }
  }

  @Nullable Object readNullable(ByteReader input) {
    return input.readBoolean() ? readValue(input) : null;
  }

  void writeList(ByteWriter output, Object value) {
    List<?> elements = (List<?>) value;
    int size = elements.size();
    output.writeInt(size);
    for (int index = 0; index < size; index++) {
      writeValue(output, elements.get(index));
    }
  }

  Object readList(ByteReader input) {
    int size = input.readLength();
    if (size == 0) {
      return List.of();
    }
    if (size == 1) {
      return Collections.singletonList(readValue(input));
    }
    List<Object> elements = new ArrayList<>(Math.min(size, MAX_INITIAL_CAPACITY));
    for (int index = 0; index < size; index++) {
      elements.add(readValue(input));
    }
    return elements;
  }

  record MapHandles(CodecHandles keys, CodecHandles values) {
    void writeMap(ByteWriter output, Object value) {
      Map<?, ?> entries = (Map<?, ?>) value;
      output.writeInt(entries.size());
      entries.forEach(
          (key, element) -> {
            keys.writeValue(output, key);
            values.writeValue(output, element);
          });
    }

    Object readMap(ByteReader input) {
      Map<Object, Object> entries = new LinkedHashMap<>();
      for (int count = input.readLength(); count > 0; count--) {
        entries.put(keys.readValue(input), values.readValue(input));
      }
      return entries;
    }
  }

  record EnumHandles(Object[] constants) {
    void writeEnum(ByteWriter output, Object value) {
      output.writeInt(((Enum<?>) value).ordinal());
    }

    Object readEnum(ByteReader input) {
      return selectVariant(constants, input.readInt());
    }
  }

  record UnionHandles(Map<Class<?>, Integer> tags, CodecHandles[] variants) {
    void writeUnion(ByteWriter output, Object value) {
      int tag = requireNonNull(tags.get(value.getClass()));
      output.writeInt(tag);
      variants[tag].writeValue(output, value);
    }

    Object readUnion(ByteReader input) {
      return selectVariant(variants, input.readInt()).readValue(input);
    }
  }

  private static <T> T selectVariant(T[] variants, int tag) {
    if (tag < 0 || tag >= variants.length || variants[tag] == null) {
      throw new DecodingException("Unknown tag " + tag);
    }
    return variants[tag];
  }
}
