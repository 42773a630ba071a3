package dev.leasehold.benchmark.mesh;

import dev.leasehold.benchmark.load.Violations;
import dev.leasehold.benchmark.workload.ObjectSnapshot;

/**
 * The bounds that all clients' commands put on one object's count and sum of writes. They coincide
 * once every command has been answered or is known not to have run. Thread-safe.
 */
final class CounterModel {
  private long acknowledgedCount;
  private long acknowledgedSum;
  private long issuedCount;
  private long issuedSum;

  /** The highest count in any reply or event. A command that starts later must not see less. */
  private long observedCount;

  CounterModel(ObjectSnapshot initial) {
    acknowledgedCount = initial.getCounter("writeCount");
    acknowledgedSum = initial.getCounter("amountSum");
    issuedCount = acknowledgedCount;
    issuedSum = acknowledgedSum;
    observedCount = acknowledgedCount;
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

  /** Returns whether {@code count} is at least {@code minCount}, and enough writes were issued. */
  synchronized boolean observeCount(long count, long minCount) {
    if (count < minCount || count > issuedCount) {
      return false;
    }
    observedCount = Math.max(observedCount, count);
    return true;
  }

  synchronized void verifyState(String id, ObjectSnapshot actual, Violations violations) {
    violations.checkInRange(
        id + " writeCount",
        Math.max(acknowledgedCount, observedCount),
        issuedCount,
        actual.getCounter("writeCount"));
    violations.checkInRange(
        id + " amountSum", acknowledgedSum, issuedSum, actual.getCounter("amountSum"));
  }
}
