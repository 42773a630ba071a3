package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.testkit.history.History;
import dev.leasehold.testkit.history.HistoryEvent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
  private static final SimulatedWorld WORLD = Simulation.createWorld();

  /** By seed, so that no seed runs twice for it. */
  private static final Map<Long, Boolean> HAS_CONTENDED_CRAFT = new HashMap<>();

  @AfterAll
  static void closeWorld() {
    WORLD.close();
  }

  static LongStream listSeeds() {
    // Seed 1654 resends a call under old settings; 108006 expires four leases of one object in a
    // row.
    // In 302841, an acquisition commits after its session was replaced.
    return LongStream.concat(LongStream.rangeClosed(1, 40), LongStream.of(1654, 108_006, 302_841));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsEveryPromise(long seed) {
    var result = Simulation.runSeed(seed, WORLD);
    HAS_CONTENDED_CRAFT.put(seed, hasCraftBeforeLastFault(result.history()));
    assertThat(result.failure()).as("leasehold simulate --seed %d", seed).isNull();
  }

  static LongStream listSeedsWithCells() {
    return LongStream.rangeClosed(1, 12);
  }

  @ParameterizedTest
  @MethodSource("listSeedsWithCells")
  void keepsEveryPromiseWithCells(long seed) {
    assertThat(Simulation.runSeed(seed, WORLD, Simulation.Layout.CELLS).failure())
        .as("leasehold simulate --cells --seed %d", seed)
        .isNull();
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void keepsEveryPromiseWithMoves(long seed) {
    assertThat(Simulation.runSeed(seed, WORLD, Simulation.Layout.MOVES).failure())
        .as("leasehold simulate --moves --seed %d", seed)
        .isNull();
  }

  @Test
  void completesACraftInEverySeed() {
    keepsEveryPromise(9_060_153);
  }

  @Test
  void seedsIncludePartialPartitionDoubleFailureAndOverload() {
    Set<String> missingKinds =
        new HashSet<>(Set.of("partial-partition", "double-failure", "overload"));
    for (var seeds = listSeeds().iterator(); seeds.hasNext() && !missingKinds.isEmpty(); ) {
      Map<Long, Set<String>> kindsByStart = new HashMap<>();
      for (HistoryEvent event : Simulation.runSeed(seeds.nextLong(), WORLD, false).history()) {
        if (event instanceof HistoryEvent.Fault fault) {
          missingKinds.remove(fault.kind());
          kindsByStart.computeIfAbsent(fault.startMicros(), _ -> new HashSet<>()).add(fault.kind());
        }
      }
      if (kindsByStart.containsValue(Set.of("kill-store", "kill-worker"))) {
        missingKinds.remove("double-failure");
      }
    }
    assertThat(missingKinds).isEmpty();
  }

  @Test
  void reachesCraftUnderContentionAndFaults() {
    long seedCount =
        listSeeds()
            .filter(
                seed ->
                    HAS_CONTENDED_CRAFT.computeIfAbsent(
                        seed,
                        _ ->
                            hasCraftBeforeLastFault(
                                Simulation.runSeed(seed, WORLD, false).history())))
            .count();

    assertThat(seedCount).isGreaterThan(listSeeds().count() / 2);
  }

  private static boolean hasCraftBeforeLastFault(List<HistoryEvent> events) {
    History history = new History(events);
    return events.reversed().stream()
        .dropWhile(event -> !(event instanceof HistoryEvent.Fault))
        .anyMatch(
            event ->
                event instanceof HistoryEvent.Invocation invocation
                    && invocation.operation().method().equals("craft")
                    && history.hasEndedUnrefused(invocation.operation()));
  }

  @Test
  void reachesLocalDelivery() {
    assertThat(
            LongStream.rangeClosed(1, 40)
                .anyMatch(seed -> Simulation.runSeed(seed, WORLD).localMessageCount() >= 100))
        .isTrue();
  }

  @Test
  void givesOneTracePerSeed() {
    Simulation.Result first = Simulation.runSeed(101, WORLD);
    Simulation.Result other = Simulation.runSeed(102, WORLD);
    try (SimulatedWorld freshWorld = Simulation.createWorld()) {
      Simulation.Result repeated = Simulation.runSeed(101, freshWorld);
      assertThat(repeated.traceHash()).isEqualTo(first.traceHash()).isNotEqualTo(other.traceHash());
      assertThat(repeated.history()).isEqualTo(first.history());
    }
  }
}
