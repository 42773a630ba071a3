package dev.leasehold.script.state;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What one transaction did to one node: enough to undo it, and to encode its final effect. */
abstract class Change {
  /** The operation code that ends a node's operations. */
  static final int END = 0;

  // Filled by encode, for the Linker.
  @Nullable List<Node> removedChildren;
  @Nullable List<Node> addedChildren;
  long sizeDifference;

  /** Whether the delta has the node's final contents, and so lacks its removed children. */
  boolean isWrittenInFull;

  abstract Node getNode();

  abstract void undo();

  /** Returns false if only values were replaced. Must precede {@link #finish}. */
  boolean hasKeyChanges() {
    return true;
  }

  /** Visits the written keys, or null if the node has no keys. */
  void forEachKey(Consumer<@Nullable String> visitor) {
    visitor.accept(null);
  }

  /**
   * Converts the written values in place, writes the operations, and records each removed and added
   * entry.
   */
  abstract void encode(DeltaEncoder encoder);

  /** Passes each replaced value to {@code scanner}. Follows {@link #encode}. */
  void scanAmounts(AmountScanner scanner) {}

  /** Called when the transaction commits. */
  void finish() {}

  final void recordRemoval(@Nullable String key, @Nullable Object value) {
    if (value == null) {
      return;
    }
    sizeDifference -= Node.measureEntry(key, value);
    if (value instanceof Node child) {
      if (removedChildren == null) {
        removedChildren = new ArrayList<>(2);
      }
      removedChildren.add(child);
    }
  }

  final void recordAddition(@Nullable String key, Object value) {
    sizeDifference += Node.measureEntry(key, value);
    if (value instanceof Node child) {
      if (addedChildren == null) {
        addedChildren = new ArrayList<>(2);
      }
      addedChildren.add(child);
    }
  }
}
