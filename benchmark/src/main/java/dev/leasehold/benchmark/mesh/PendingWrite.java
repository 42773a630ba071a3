package dev.leasehold.benchmark.mesh;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.random.RandomGenerator;

/** The write that one command makes to each of several objects. An object may occur repeatedly. */
final class PendingWrite {
  private static final int MAX_AMOUNT = 1_000_000;

  private final List<CounterModel> counters;
  private final long amount;
  private final long[] minWriteNumbers;

  PendingWrite(List<CounterModel> counters, RandomGenerator random) {
    this.counters = counters;
    amount = random.nextInt(1, MAX_AMOUNT);
    minWriteNumbers = new long[counters.size()];
    for (int index = 0; index < minWriteNumbers.length; index++) {
      minWriteNumbers[index] = counters.get(index).issueWrite(amount);
    }
  }

  /** Returns the command's arguments as JSON. Each of {@code otherFields} begins with a comma. */
  String formatArguments(String otherFields) {
    return "{\"amount\":"
        + amount
        + otherFields
        + ",\"note\":\""
        + RandomText.deriveNote(amount)
        + "\"}";
  }

  /**
   * Returns whether {@code writeNumbers} are possible for the first {@code expectedCount} objects.
   */
  boolean acknowledge(JsonNode writeNumbers, int expectedCount) {
    counters.forEach(counter -> counter.acknowledgeWrite(amount));
    boolean isCorrect = writeNumbers.size() == expectedCount;
    for (int index = 0; index < expectedCount; index++) {
      isCorrect &=
          counters
              .get(index)
              .observeCount(writeNumbers.path(index).longValue(), minWriteNumbers[index]);
    }
    return isCorrect;
  }

  void withdraw() {
    counters.forEach(counter -> counter.withdrawWrite(amount));
  }
}
