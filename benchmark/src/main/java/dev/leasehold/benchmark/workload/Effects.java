package dev.leasehold.benchmark.workload;

import static java.util.Objects.requireNonNull;

import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.IntToLongFunction;
import java.util.function.LongBinaryOperator;
import java.util.stream.IntStream;

/**
 * What the commands of some partitions must have done to the objects that partitions share. Each
 * array has a name, and an element for each object of some kind.
 *
 * @param sums the arrays that add up over the partitions
 * @param maxima those of which the highest value counts
 * @param movedItems the items that acknowledged commands have moved
 */
public record Effects(
    Map<String, long[]> sums, Map<String, long[]> maxima, Set<String> movedItems) {
  public static Effects createEmpty() {
    return new Effects(new HashMap<>(), new HashMap<>(), new HashSet<>());
  }

  public static long[] createArray(int length, IntToLongFunction getElement) {
    return IntStream.range(0, length).mapToLong(getElement).toArray();
  }

  public static long[] copyArray(AtomicLongArray source) {
    return createArray(source.length(), source::get);
  }

  /** Adds the effects of another partition, whose arrays it may keep. */
  public synchronized void addEffects(Effects other) {
    mergeArrays(sums, other.sums, Long::sum);
    mergeArrays(maxima, other.maxima, Math::max);
    movedItems.addAll(other.movedItems);
  }

  public long getSum(String name, int index) {
    return requireNonNull(sums.get(name), name)[index];
  }

  public long getMaximum(String name, int index) {
    return requireNonNull(maxima.get(name), name)[index];
  }

  private static void mergeArrays(
      Map<String, long[]> totals, Map<String, long[]> addends, LongBinaryOperator operator) {
    addends.forEach(
        (name, addend) ->
            totals.merge(
                name,
                addend,
                (total, _) -> {
                  Arrays.setAll(total, index -> operator.applyAsLong(total[index], addend[index]));
                  return total;
                }));
  }
}
