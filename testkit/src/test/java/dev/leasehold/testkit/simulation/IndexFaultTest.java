package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Runs {@link IndexSimulation}; {@code -Dleasehold.indexSeeds=N} runs more seeds. */
class IndexFaultTest {
  private static final int SEED_COUNT = Integer.getInteger("leasehold.indexSeeds", 12);

  @Test
  void indexEqualsStateAndBulkSendsArriveOnce() {
    assertThat(IndexSimulation.runSeeds(SEED_COUNT))
        .as("pages that were checked during faults")
        .isGreaterThan(10 * SEED_COUNT);
  }
}
