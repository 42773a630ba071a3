package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The guarantees of signals and of views of the volatile state, under the simulator's faults. */
class VolatileFaultTest {
  private final SimulatedWorld world = SignalSimulation.createWorld();

  @AfterEach
  void closeWorld() {
    world.close();
  }

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, 12);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsGuaranteesUnderFaults(int seed) {
    assertThat(
            SignalSimulation.runSeed(seed, world, /* movesRanges= */ false, /* hasWalkers= */ false)
                .failure())
        .isNull();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void keepsGuaranteesUnderFaultsAndRangeMoves(int seed) {
    assertThat(
            SignalSimulation.runSeed(seed, world, /* movesRanges= */ true, /* hasWalkers= */ false)
                .failure())
        .isNull();
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "3, true", "4, true"})
  void keepsGuaranteesOfSpatialViews(int seed, boolean movesRanges) {
    assertThat(SignalSimulation.runSeed(seed, world, movesRanges, /* hasWalkers= */ true).failure())
        .isNull();
  }
}
