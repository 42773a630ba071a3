package dev.leasehold.script.state;

import org.jspecify.annotations.Nullable;

/** Receives the net changes of a transaction's numbers and array lengths. */
public interface AmountVisitor {
  /** {@code key} is null for the length of an array. */
  void visitDifference(long nodeId, @Nullable String key, double difference);
}
