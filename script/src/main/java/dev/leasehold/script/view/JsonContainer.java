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

  private static final int BRACKET_BYTES = 2;

  /** Comparing a smaller container costs less than hashing it. */
  private static final int MIN_HASHED_BYTES = 256;

  /** Null for an array. */
  final String @Nullable [] keys;

  final Object[] values;
  private final int byteCount;

  /** 0 until it is needed, which is only for the elements of changed arrays. */
  private int hash;

  /**
   * Takes ownership of {@code values}. Neither array may change afterwards.
   *
   * @throws ViewTooLargeException above {@link #MAX_BYTES}
   */
  JsonContainer(String @Nullable [] keys, Object[] values) {
    this(keys, values, measureEntries(keys, values));
  }

  /** {@code entryBytes} is the sum of {@link #measureEntry}. */
  JsonContainer(String @Nullable [] keys, Object[] values, long entryBytes) {
    this.keys = keys;
    this.values = values;
    byteCount = requireWithinLimit(BRACKET_BYTES + entryBytes);
  }

  private static long measureEntries(String @Nullable [] keys, Object[] values) {
    long sum = 0;
    for (int index = 0; index < values.length; index++) {
      sum += measureEntry(keys == null ? null : keys[index], values[index]);
    }
    return sum;
  }

  int getEntryBytes() {
    return byteCount - BRACKET_BYTES;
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
            && byteCount == container.byteCount
            && (byteCount < MIN_HASHED_BYTES || hashCode() == container.hashCode())
            && Arrays.equals(keys, container.keys)
            && Arrays.equals(values, container.values));
  }

  @Override
  public int hashCode() {
    if (hash == 0) {
      hash = (31 * Arrays.hashCode(keys) + Arrays.hashCode(values)) | Integer.MIN_VALUE;
    }
    return hash;
  }
}
