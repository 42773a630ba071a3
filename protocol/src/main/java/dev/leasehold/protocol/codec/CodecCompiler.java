package dev.leasehold.protocol.codec;

import static java.lang.invoke.MethodType.methodType;
import static java.util.Objects.requireNonNull;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.AnnotatedParameterizedType;
import java.lang.reflect.AnnotatedType;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Composes method handles from type declarations. The JIT compiles each composed handle as one
 * method.
 */
final class CodecCompiler {
  private static final MethodHandles.Lookup LOOKUP = MethodHandles.lookup();
  private static final Map<Class<?>, CodecHandles> CACHE = new ConcurrentHashMap<>();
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

  private CodecCompiler() {}

  static CodecHandles compileClass(Class<?> type) {
    CodecHandles handles = CACHE.get(type);
    if (handles == null) {
      try {
        handles = createHandles(type).castType(type);
      } catch (ReflectiveOperationException error) {
        throw new IllegalArgumentException("Cannot derive a codec for " + type, error);
      }
      CACHE.put(type, handles);
    }
    return handles;
  }

  private static CodecHandles createHandles(Class<?> type) throws ReflectiveOperationException {
    Class<?> unboxed = methodType(type).unwrap().returnType();
    String name = SCALAR_NAMES.get(unboxed);
    if (name != null) {
      return new CodecHandles(
          LOOKUP.findVirtual(ByteWriter.class, "write" + name, methodType(void.class, unboxed)),
          LOOKUP.findVirtual(ByteReader.class, "read" + name, methodType(unboxed)));
    }
    if (type.isEnum()) {
      return bindMethods(
          new CodecHandles.EnumHandles(requireNonNull(type.getEnumConstants())), "Enum");
    }
    if (type.isRecord()) {
      return compileRecord(type);
    }
    if (type.isSealed()) {
      return compileUnion(type);
    }
    throw new IllegalArgumentException("Unsupported component type " + type);
  }

  private static CodecHandles compileRecord(Class<?> type) throws ReflectiveOperationException {
    RecordComponent[] components = type.getRecordComponents();
    MethodHandles.Lookup lookup = MethodHandles.privateLookupIn(type, LOOKUP);
    Class<?>[] componentTypes =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    MethodHandle reader =
        MethodHandles.dropArguments(
            lookup.findConstructor(type, methodType(void.class, componentTypes)),
            components.length,
            ByteReader.class);
    MethodHandle writer = MethodHandles.empty(methodType(void.class, ByteWriter.class, type));
    // The outermost fold runs first, so the components are added from last to first.
    for (int index = components.length - 1; index >= 0; index--) {
      CodecHandles component =
          compileType(components[index].getAnnotatedType()).castType(componentTypes[index]);
      reader = MethodHandles.foldArguments(reader, index, component.reader());
      writer =
          MethodHandles.foldArguments(
              writer,
              MethodHandles.filterArguments(
                  component.writer(), 1, lookup.unreflect(components[index].getAccessor())));
    }
    return new CodecHandles(writer, reader);
  }

  private static CodecHandles compileType(AnnotatedType type) throws ReflectiveOperationException {
    CodecHandles handles;
    if (type instanceof AnnotatedParameterizedType parameterized) {
      AnnotatedType[] arguments = parameterized.getAnnotatedActualTypeArguments();
      Class<?> container = (Class<?>) ((ParameterizedType) type.getType()).getRawType();
      if (container == List.class) {
        handles = bindMethods(compileType(arguments[0]).eraseType(), "List");
      } else if (container == Map.class) {
        handles =
            bindMethods(
                new CodecHandles.MapHandles(
                    compileType(arguments[0]).eraseType(), compileType(arguments[1]).eraseType()),
                "Map");
      } else {
        throw new IllegalArgumentException("Unsupported component type " + type);
      }
    } else {
      handles = compileClass((Class<?>) type.getType());
    }
    return type.isAnnotationPresent(Nullable.class)
        ? bindMethods(handles.eraseType(), "Nullable")
        : handles;
  }

  private static CodecHandles compileUnion(Class<?> type) throws ReflectiveOperationException {
    Map<Class<?>, Integer> tags = new HashMap<>();
    collectTags(type, tags);
    CodecHandles[] variants = new CodecHandles[Collections.max(tags.values()) + 1];
    tags.forEach(
        (variant, tag) -> {
          if (variants[tag] != null) {
            throw new IllegalArgumentException("Tag " + tag + " is used twice in " + type);
          }
          variants[tag] = compileClass(variant).eraseType();
        });
    return bindMethods(new CodecHandles.UnionHandles(tags, variants), "Union");
  }

  private static void collectTags(Class<?> type, Map<Class<?>, Integer> tags) {
    for (Class<?> variant : type.getPermittedSubclasses()) {
      if (variant.isSealed()) {
        collectTags(variant, tags);
      } else {
        tags.put(
            variant,
            requireNonNull(variant.getAnnotation(Tag.class), variant + " has no @Tag").value());
      }
    }
  }

  private static CodecHandles bindMethods(Object receiver, String suffix)
      throws ReflectiveOperationException {
    return new CodecHandles(
        LOOKUP.bind(
            receiver, "write" + suffix, methodType(void.class, ByteWriter.class, Object.class)),
        LOOKUP.bind(receiver, "read" + suffix, methodType(Object.class, ByteReader.class)));
  }
}
