package dev.leasehold.benchmark.mesh;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** The write that one command makes to each of several objects. An object may occur repeatedly. */
final class PendingWrite {
  private static final int MAX_AMOUNT = 1_000_000;

  private final long amount;
  private final List<CounterAccess> accesses = new ArrayList<>();

  PendingWrite(MeshModel world, int player, int[] targets, RandomGenerator random) {
    amount = random.nextInt(1, MAX_AMOUNT);
    accesses.add(world.beginAccess(player, amount));
    for (int target : targets) {
      accesses.add(world.beginAccess(target, amount));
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
    boolean isCorrect = writeNumbers.size() == expectedCount;
    for (int index = 0; index < accesses.size(); index++) {
      if (index < expectedCount) {
        isCorrect &= accesses.get(index).completeWithCount(writeNumbers.path(index).longValue());
      } else {
        accesses.get(index).completeWithoutCount();
      }
    }
    return isCorrect;
  }

  void withdraw() {
    accesses.forEach(CounterAccess::withdrawWrite);
  }
}
