package dev.leasehold.protocol.codec;

import static java.lang.invoke.MethodType.methodType;
import static java.util.Objects.requireNonNull;

import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Derives codecs from type declarations. */
final class CodecCompiler {
  private static final Map<Class<?>, String> SCALAR_NAMES =
      Map.of(
          int.class,
          "Int",
          long.class,
          "Long",
          boolean.class,
          "Boolean",
          double.class,
          "Double",
          String.class,
          "String",
          byte[].class,
          "Bytes");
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
    CACHE.put(type, SimpleCodecs.createScalarCodec(type, writer, reader));
  }

  private static ValueCodec createCodec(Class<?> type) {
    if (type.isEnum()) {
      return SimpleCodecs.createEnumCodec(requireNonNull(type.getEnumConstants()));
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

  private static ComponentCode compileType(AnnotatedType type) {
    ComponentCode code =
        type instanceof AnnotatedParameterizedType parameterized
            ? compileContainer(parameterized)
            : compileComponentClass((Class<?>) type.getType());
    return type.isAnnotationPresent(Nullable.class) ? new ComponentCode.NullableOf(code) : code;
  }

  private static ComponentCode compileContainer(AnnotatedParameterizedType type) {
    AnnotatedType[] arguments = type.getAnnotatedActualTypeArguments();
    Class<?> container = (Class<?>) ((ParameterizedType) type.getType()).getRawType();
    if (container == List.class) {
      return new ComponentCode.ListOf(compileType(arguments[0]));
    } else if (container == Map.class) {
      return new ComponentCode.MapOf(compileType(arguments[0]), compileType(arguments[1]));
    }
    throw new IllegalArgumentException("Unsupported component type " + type);
  }

  private static ComponentCode compileComponentClass(Class<?> type) {
    // Without a tag before it, an empty record could take the marker of the next one.
    if (type.isRecord() && RecordLayout.of(type).originalCount() == 0) {
      throw new IllegalArgumentException("Empty " + type + " must be a tagged variant");
    }
    String scalarName = SCALAR_NAMES.get(type);
    return scalarName != null
        ? new ComponentCode.Scalar(type, scalarName)
        : new ComponentCode.Delegated(compileClass(type));
  }

  private static ValueCodec compileUnion(Class<?> type) {
    Map<Integer, Class<?>> typesByTag = new TreeMap<>();
    collectVariants(type, typesByTag);
    List<UnionCodecGenerator.Variant> variants = new ArrayList<>();
    typesByTag.forEach(
        (tag, variant) ->
            variants.add(new UnionCodecGenerator.Variant(tag, variant, compileClass(variant))));
    return UnionCodecGenerator.generateCodec(type, variants);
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
