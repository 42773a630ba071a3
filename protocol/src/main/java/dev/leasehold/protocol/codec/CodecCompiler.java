package dev.leasehold.protocol.codec;

import static java.lang.invoke.MethodType.methodType;
import static java.util.Objects.requireNonNull;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Derives codecs from type declarations. */
final class CodecCompiler {
  private static final Map<Class<?>, ValueCodec> CACHE = new ConcurrentHashMap<>();

  static {
    addScalar(Integer.class, ByteWriter::writeInt, ByteReader::readInt);
    addScalar(Long.class, ByteWriter::writeLong, ByteReader::readLong);
    addScalar(Boolean.class, ByteWriter::writeBoolean, ByteReader::readBoolean);
    addScalar(Double.class, ByteWriter::writeDouble, ByteReader::readDouble);
    addScalar(String.class, ByteWriter::writeString, ByteReader::readString);
    addScalar(byte[].class, ByteWriter::writeBytes, ByteReader::readBytes);
  }

  private CodecCompiler() {}

  static ValueCodec compileClass(Class<?> type) {
    ValueCodec codec = CACHE.get(methodType(type).wrap().returnType());
    if (codec == null) {
      codec = createCodec(type);
      CACHE.put(type, codec);
    }
    return codec;
  }

  private static <T> void addScalar(
      Class<T> type, BiConsumer<ByteWriter, T> writer, Function<ByteReader, T> reader) {
    CACHE.put(type, ContainerCodecs.createScalarCodec(type, writer, reader));
  }

  private static ValueCodec createCodec(Class<?> type) {
    if (type.isEnum()) {
      return ContainerCodecs.createEnumCodec(requireNonNull(type.getEnumConstants()));
    }
    if (type.isRecord()) {
      return RecordCodecGenerator.generateCodec(
          RecordLayout.of(type),
          Arrays.stream(type.getRecordComponents())
              .map(component -> compileType(component.getAnnotatedType()))
              .toList());
    }
    if (type.isSealed()) {
      return compileUnion(type);
    }
    throw new IllegalArgumentException("Unsupported component type " + type);
  }

  private static ValueCodec compileType(AnnotatedType type) {
    ValueCodec codec;
    if (type instanceof AnnotatedParameterizedType parameterized) {
      AnnotatedType[] arguments = parameterized.getAnnotatedActualTypeArguments();
      Class<?> container = (Class<?>) ((ParameterizedType) type.getType()).getRawType();
      if (container == List.class) {
        codec = ContainerCodecs.createListCodec(compileType(arguments[0]));
      } else if (container == Map.class) {
        codec =
            ContainerCodecs.createMapCodec(compileType(arguments[0]), compileType(arguments[1]));
      } else {
        throw new IllegalArgumentException("Unsupported component type " + type);
      }
    } else {
      Class<?> component = (Class<?>) type.getType();
      // Without a tag before it, an empty record could take the marker of the next one.
      if (component.isRecord() && RecordLayout.of(component).originalCount() == 0) {
        throw new IllegalArgumentException("Empty " + component + " must be a tagged variant");
      }
      codec = compileClass(component);
    }
    return type.isAnnotationPresent(Nullable.class)
        ? ContainerCodecs.createNullableCodec(codec)
        : codec;
  }

  private static ValueCodec compileUnion(Class<?> type) {
    NavigableMap<Integer, Class<?>> typesByTag = new TreeMap<>();
    collectVariants(type, typesByTag);
    Class<?>[] types = new Class<?>[typesByTag.lastKey() + 1];
    ValueCodec[] variants = new ValueCodec[types.length];
    typesByTag.forEach(
        (tag, variant) -> {
          types[tag] = variant;
          variants[tag] = compileClass(variant);
        });
    return ContainerCodecs.createUnionCodec(types, variants);
  }

  private static void collectVariants(Class<?> type, Map<Integer, Class<?>> typesByTag) {
    for (Class<?> variant : type.getPermittedSubclasses()) {
      if (variant.isSealed()) {
        collectVariants(variant, typesByTag);
        continue;
      }
      int tag = requireNonNull(variant.getAnnotation(Tag.class), variant + " has no @Tag").value();
      if (typesByTag.computeIfAbsent(tag, _ -> variant) != variant) {
        throw new IllegalArgumentException("Tag " + tag + " is used twice in " + type);
      }
    }
  }
}
