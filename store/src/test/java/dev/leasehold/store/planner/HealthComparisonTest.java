package dev.leasehold.store.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.planner.HealthComparison.Health;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class HealthComparisonTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int WORKER_COUNT = 20;
  private static final int RUN_COUNT = 100;

  /**
   * Probes as a leader does: every 100 ms, and 50 times at 10 ms after a late probe. After 5 s, the
   * first {@code lossyCount} workers lose 5% of them for {@code seconds}. Returns how many workers
   * were ever found slow.
   */
  private static long countSlowWorkers(int seed, int lossyCount, int seconds) {
    var random = new SplittableRandom(seed);
    var comparison = new HealthComparison(0);
    List<Health> workers = Stream.generate(Health::new).limit(WORKER_COUNT).toList();
    Set<Health> slowWorkers = new HashSet<>();
    long[] sampleMillis = new long[WORKER_COUNT];
    long[] replyMillis = new long[WORKER_COUNT];
    long[] roundTripMillis = new long[WORKER_COUNT];
    int[] burstCounts = new int[WORKER_COUNT];
    for (long millis = 0; millis < 1000L * (5 + seconds); millis++) {
      for (int index = 0; index < WORKER_COUNT; index++) {
        if (millis == replyMillis[index]) {
          comparison.addRoundTrip(
              workers.get(index),
              roundTripMillis[index] * MILLISECOND,
              (millis - sampleMillis[index]) * MILLISECOND,
              /* stallPermille= */ 0);
          sampleMillis[index] = millis;
          burstCounts[index] = roundTripMillis[index] > 200 ? 50 : burstCounts[index] - 1;
          boolean isLost = millis > 5_000 && index < lossyCount && random.nextInt(20) == 0;
          roundTripMillis[index] = isLost ? 240 : 7;
          replyMillis[index] += (burstCounts[index] > 0 ? 10 : 93) + roundTripMillis[index];
        }
      }
      if (millis % 100 == 0) {
        comparison.compareWorkers(workers, millis * MILLISECOND, _ -> true);
        workers.stream().filter(Health::isSlow).forEach(slowWorkers::add);
      }
    }
    return slowWorkers.size();
  }

  @Test
  void blamesNoWorkerForTheLossesOfTheLeadersLink() {
    assertThat(
            IntStream.range(0, RUN_COUNT)
                .mapToLong(seed -> countSlowWorkers(seed, WORKER_COUNT, 5))
                .sum())
        .isLessThan(RUN_COUNT / 20);
  }

  @Test
  void findsEachWorkerOfALossyZone() {
    for (int seed = 0; seed < 10; seed++) {
      assertThat(countSlowWorkers(seed, /* lossyCount= */ 7, 60)).isEqualTo(7);
    }
  }
}
