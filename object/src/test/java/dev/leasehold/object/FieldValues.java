package dev.leasehold.object;

import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Copies an object graph into comparable collections. It reads all fields, so a comparison also
 * covers derived fields and those that are added later.
 */
public final class FieldValues {
  private static final ClassValue<List<Field>> FIELDS =
      new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
          return Stream.of(type.getDeclaredFields())
              .filter(field -> !Modifier.isStatic(field.getModifiers()))
              .filter(field -> !TRANSIENT_FIELDS.contains(field.getName()))
              .peek(field -> field.setAccessible(true))
              .toList();
        }
      };

  /** Caches, and the progress of the activation's own work. */
  private static final Set<String> TRANSIENT_FIELDS =
      Set.of("arrivalIndex", "typeIndex", "scriptReadCount", "snapshotSequence", "latenessMillis");

  private FieldValues() {}

  /** Returns null for a collection or object without contents, because most are created lazily. */
  public static Object copyValue(Object value) {
    return switch (value) {
      case null -> null;
      case String _, Number _, Boolean _, Enum<?> _ -> value;
      case byte[] bytes -> ByteBuffer.wrap(bytes);
      case Collection<?> elements when elements.isEmpty() -> null;
      case Set<?> elements -> new HashSet<>(copyElements(elements));
      case Collection<?> elements -> copyElements(elements);
      case Map<?, ?> entries -> copyEntries(entries);
      default -> copyEntries(readFields(value));
    };
  }

  private static List<Object> copyElements(Collection<?> elements) {
    return elements.stream().map(FieldValues::copyValue).toList();
  }

  private static Map<Object, Object> copyEntries(Map<?, ?> entries) {
    Map<Object, Object> copy = new HashMap<>();
    entries.forEach((key, value) -> copy.compute(key, (_, _) -> copyValue(value)));
    return copy.isEmpty() ? null : copy;
  }

  private static Map<String, Object> readFields(Object object) {
    Map<String, Object> values = new HashMap<>();
    for (Field field : FIELDS.get(object.getClass())) {
      try {
        values.put(field.getName(), field.get(object));
      } catch (IllegalAccessException error) {
        throw new LinkageError("Cannot read " + field, error);
      }
    }
    return values;
  }
}
