package dev.leasehold.script.engine;

import static dev.leasehold.script.engine.Compensations.TOLERANCE;

import dev.leasehold.script.replay.ChangeSummary.Message;
import dev.leasehold.script.replay.ChangeSummary.Target;
import dev.leasehold.script.state.AmountVisitor;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The net changes of balances, numbers and array lengths that a handler's steps have saved. A
 * negative one is a <b>payment</b>. Only dead letters may depend on them, because a replay that
 * knows a part of the state can find others.
 */
final class SavedAmounts implements AmountVisitor {
  private static final int MAX_ENTRY_COUNT = 64;

  private record Entry(long nodeId, @Nullable String key, double sum) {}

  private final List<Entry> entries = new ArrayList<>(0);

  @Override
  public void visitDifference(long nodeId, @Nullable String key, double difference) {
    int index = findIndex(nodeId, key);
    double sum = index < 0 ? 0 : entries.remove(index).sum;
    if (Math.abs(sum + difference) > TOLERANCE && entries.size() < MAX_ENTRY_COUNT) {
      entries.add(new Entry(nodeId, key, sum + difference));
    }
  }

  @Override
  public void visitCopy(long originalId, long copyId) {
    entries.replaceAll(
        entry -> entry.nodeId == originalId ? new Entry(copyId, entry.key, entry.sum) : entry);
  }

  private int findIndex(long nodeId, @Nullable String key) {
    for (int index = 0; index < entries.size(); index++) {
      if (entries.get(index).nodeId == nodeId && Objects.equals(entries.get(index).key, key)) {
        return index;
      }
    }
    return -1;
  }

  boolean hasPayment() {
    return entries.stream().anyMatch(entry -> entry.sum < 0);
  }

  /** Returns whether adding {@code difference} to {@code target} cancels its saved changes. */
  boolean isReversal(Target target, double difference) {
    int index = findIndex(target.nodeId(), target.key());
    return index >= 0 && Math.abs(entries.get(index).sum + difference) <= TOLERANCE;
  }

  /** Returns whether an argument of {@code message} equals a payment, other than of elements. */
  boolean namesPayment(Message message) {
    Set<Double> numbers = CompensationFilter.listNumbers(message);
    return entries.stream().anyMatch(entry -> entry.key != null && numbers.contains(-entry.sum));
  }
}
