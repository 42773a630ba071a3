package dev.leasehold.protocol.codec;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.RecordComponent;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The components of a record: first {@code originalCount} that are always written, then the {@link
 * Added} ones.
 *
 * <p>Added components are written up to the last that differs from its default. If there is one, a
 * marker of two bytes precedes the record: {@code 1hhhcccc 00000000}, with the record's {@link
 * #getHeight height} and the number of added components minus 1. That is an integer with a
 * redundant zero byte, so no value begins with it.
 */
record RecordLayout(Class<?> type, List<RecordComponent> components, int originalCount) {
  static final int COUNT_BITS = 4;
  private static final int MAX_ADDED_COUNT = 1 << COUNT_BITS;
  private static final int MAX_HEIGHT = 7;
  private static final Map<Class<?>, Object> EMPTY_VALUES =
      Map.of(
          String.class, "", byte[].class, new byte[0], List.class, List.of(), Map.class, Map.of());

  static RecordLayout of(Class<?> type) {
    List<RecordComponent> components = List.of(type.getRecordComponents());
    int originalCount = (int) components.stream().takeWhile(next -> !isAdded(next)).count();
    RecordLayout layout = new RecordLayout(type, components, originalCount);
    if (!layout.getAddedComponents().stream().allMatch(RecordLayout::isAdded)) {
      throw new IllegalArgumentException("The @Added components of " + type + " must be last");
    }
    int addedCount = components.size() - originalCount;
    if (addedCount > MAX_ADDED_COUNT || (addedCount > 0 && layout.getHeight() > MAX_HEIGHT)) {
      throw new IllegalArgumentException(
          "%s has %d @Added components and height %d; the limits are %d and %d"
              .formatted(type, addedCount, layout.getHeight(), MAX_ADDED_COUNT, MAX_HEIGHT));
    }
    return layout;
  }

  List<RecordComponent> getAddedComponents() {
    return components.subList(originalCount, components.size());
  }

  /**
   * Returns the number of nested records that begin with this record's first original byte, itself
   * included. It differs among all records that can begin at one offset, so it identifies the owner
   * of a marker.
   */
  int getHeight() {
    if (originalCount == 0) {
      return 0;
    }
    RecordComponent first = components.getFirst();
    return first.getType().isRecord() && !isNullable(first)
        ? of(first.getType()).getHeight() + 1
        : 1;
  }

  /** Returns the default of an added component, or null if its type is primitive. */
  static @Nullable Object getDefaultValue(RecordComponent component) {
    Class<?> componentType = component.getType();
    if (componentType.isPrimitive() || isNullable(component)) {
      return null;
    }
    if (componentType.isEnum()) {
      return requireNonNull(componentType.getEnumConstants())[0];
    }
    Object value = EMPTY_VALUES.get(componentType);
    if (value == null) {
      throw new IllegalArgumentException("@Added component " + component + " must be @Nullable");
    }
    return value;
  }

  static boolean isNullable(RecordComponent component) {
    return component.getAnnotatedType().isAnnotationPresent(Nullable.class);
  }

  private static boolean isAdded(RecordComponent component) {
    return component.isAnnotationPresent(Added.class);
  }
}
