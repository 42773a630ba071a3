package dev.leasehold.script.state;

import org.jspecify.annotations.Nullable;

/** Compares the original and final values of a prepared transaction. It records no reads. */
final class AmountScanner {
  final AmountVisitor visitor;
  private final long firstNewNodeId;

  AmountScanner(AmountVisitor visitor, long firstNewNodeId) {
    this.visitor = visitor;
    this.firstNewNodeId = firstNewNodeId;
  }

  /** {@code key} is a name or an index. {@code original} or {@code value} is null if absent. */
  void compareValues(Node node, Object key, @Nullable Object original, @Nullable Object value) {
    if (original instanceof Node replaced && value instanceof Node copy) {
      if (copy.id >= firstNewNodeId) {
        compareContainers(replaced, copy);
      }
      return;
    }
    double difference = toAmount(value) - toAmount(original);
    if (difference != 0 && Double.isFinite(difference)) {
      visitor.visitDifference(node.id, key.toString(), difference);
    }
  }

  private static double toAmount(@Nullable Object value) {
    if (value instanceof Number number) {
      return number.doubleValue();
    }
    return value == null ? 0 : Double.NaN;
  }

  private void compareContainers(Node replaced, Node copy) {
    if (replaced instanceof ObjectNode original && copy instanceof ObjectNode object) {
      for (int slot = 0; slot < object.getPositionCount(); slot++) {
        String key = object.peekKeys().getKey(slot);
        int originalSlot = original.peekKeys().findSlot(key);
        compareValues(
            copy,
            key,
            originalSlot < 0 ? null : original.peekSlot(originalSlot),
            object.peekSlot(slot));
      }
    } else if (replaced instanceof ArrayNode original && copy instanceof ArrayNode array) {
      int growth = array.getPositionCount() - original.getPositionCount();
      if (growth != 0) {
        visitor.visitDifference(copy.id, null, growth);
        return;
      }
      for (int index = 0; index < array.getPositionCount(); index++) {
        compareValues(copy, index, original.peekElement(index), array.peekElement(index));
      }
    }
  }
}
