package dev.leasehold.benchmark.mesh;

import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.workload.Effects;
import dev.leasehold.benchmark.workload.ObjectSnapshot;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * The bounds that some clients' commands put on one object's count and sum of writes. They coincide
 * once every command has been answered or is known not to have run. Thread-safe.
 */
final class CounterModel {
  private static final String ACKNOWLEDGED_COUNT = "acknowledgedCount";
  private static final String ACKNOWLEDGED_SUM = "acknowledgedSum";
  private static final String ISSUED_COUNT = "issuedCount";
  private static final String ISSUED_SUM = "issuedSum";
  private static final String OBSERVED_COUNT = "observedCount";

  private final long initialCount;
  private final boolean seesAllWrites;

  // These count from the start of the run.
  private long acknowledgedCount;
  private long acknowledgedSum;
  private long issuedCount;
  private long issuedSum;

  /** The highest count in any reply or event. A command that starts later must not see less. */
  private long observedCount;

  /** Unless {@code seesAllWrites}, there is no upper bound, and {@code initialCount} may be low. */
  CounterModel(long initialCount, boolean seesAllWrites) {
    this.initialCount = initialCount;
    this.seesAllWrites = seesAllWrites;
    observedCount = initialCount;
  }

  /** Returns the least number that the write may get. */
  synchronized long issueWrite(long amount) {
    issuedCount++;
    issuedSum += amount;
    return observedCount + 1;
  }

  synchronized void acknowledgeWrite(long amount) {
    acknowledgedCount++;
    acknowledgedSum += amount;
  }

  synchronized void withdrawWrite(long amount) {
    issuedCount--;
    issuedSum -= amount;
  }

  synchronized long getObservedCount() {
    return observedCount;
  }

  synchronized long getMaxCount() {
    return seesAllWrites ? initialCount + issuedCount : Long.MAX_VALUE;
  }

  /** Returns whether {@code count} is at least {@code minCount}, and enough writes were issued. */
  synchronized boolean observeCount(long count, long minCount) {
    if (count < minCount || count > getMaxCount()) {
      return false;
    }
    observedCount = Math.max(observedCount, count);
    return true;
  }

  static void exportEffects(CounterModel[] counters, Effects effects) {
    Function<ToLongFunction<CounterModel>, long[]> toArray =
        getField ->
            Effects.createArray(counters.length, index -> counters[index].readField(getField));
    effects.sums().put(ACKNOWLEDGED_COUNT, toArray.apply(counter -> counter.acknowledgedCount));
    effects.sums().put(ACKNOWLEDGED_SUM, toArray.apply(counter -> counter.acknowledgedSum));
    effects.sums().put(ISSUED_COUNT, toArray.apply(counter -> counter.issuedCount));
    effects.sums().put(ISSUED_SUM, toArray.apply(counter -> counter.issuedSum));
    effects.maxima().put(OBSERVED_COUNT, toArray.apply(counter -> counter.observedCount));
  }

  private synchronized long readField(ToLongFunction<CounterModel> getField) {
    return getField.applyAsLong(this);
  }

  /** Compares the object at {@code index} with the {@code effects} of all partitions. */
  static void verifyState(
      String id,
      int index,
      ObjectSnapshot before,
      ObjectSnapshot after,
      Effects effects,
      Violations violations) {
    long count = before.getCounter("writeCount");
    violations.checkInRange(
        id + " writeCount",
        Math.max(
            count + effects.getSum(ACKNOWLEDGED_COUNT, index),
            effects.getMaximum(OBSERVED_COUNT, index)),
        count + effects.getSum(ISSUED_COUNT, index),
        after.getCounter("writeCount"));
    long sum = before.getCounter("amountSum");
    violations.checkInRange(
        id + " amountSum",
        sum + effects.getSum(ACKNOWLEDGED_SUM, index),
        sum + effects.getSum(ISSUED_SUM, index),
        after.getCounter("amountSum"));
  }
}
