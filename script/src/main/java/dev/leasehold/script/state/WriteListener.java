package dev.leasehold.script.state;

import org.jspecify.annotations.Nullable;

/** Is called before each write of a {@link Transaction}. */
@FunctionalInterface
public interface WriteListener {
  /** {@code key} is null in an array or byte array, and {@code value} for a removal or a hole. */
  void onWrite(Node node, @Nullable String key, @Nullable Object value);

  /** Precedes {@link #onWrite} if a number replaces another in {@code array}. */
  default void onNumberWrite(ArrayNode array, int index) {}
}
