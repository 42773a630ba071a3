package dev.leasehold.script.view;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable JSON object or array. Its values are containers, {@link Constant#NULL} or the other
 * primitives of the state. Successive values of a view share their unchanged containers.
 */
final class JsonContainer {
  /** The limit of {@link #measureValue} for a view. */
  static final int MAX_BYTES = 1 << 20;

  /** Null for an array. */
  final String @Nullable [] keys;

  final Object[] values;
  private final int byteCount;
  private final int hash;

  /**
   * Takes ownership of both arrays.
   *
   * @throws ViewTooLargeException above {@link #MAX_BYTES}
   */
  JsonContainer(String @Nullable [] keys, Object[] values) {
    this.keys = keys;
    this.values = values;
    long sum = 2;
    for (int index = 0; index < values.length; index++) {
      sum += measureEntry(keys == null ? null : keys[index], values[index]);
    }
    byteCount = requireWithinLimit(sum);
    hash = 31 * Arrays.hashCode(keys) + Arrays.hashCode(values);
  }

  static int requireWithinLimit(long byteCount) {
    if (byteCount > MAX_BYTES) {
      throw new ViewTooLargeException();
    }
    return (int) byteCount;
  }

  static long measureEntry(@Nullable String key, Object value) {
    return (key == null ? 1 : key.length() + 4L) + measureValue(value);
  }

  /** Estimates the length of the JSON text of {@code value}, in constant time. */
  static int measureValue(Object value) {
    return switch (value) {
      case JsonContainer container -> container.byteCount;
      case String text -> text.length() + 2;
      case Double _ -> 16;
      default -> 4;
    };
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return this == other
        || (other instanceof JsonContainer container
            && hash == container.hash
            && Arrays.equals(keys, container.keys)
            && Arrays.equals(values, container.values));
  }

  @Override
  public int hashCode() {
    return hash;
  }
}
