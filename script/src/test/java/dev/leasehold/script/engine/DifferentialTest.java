package dev.leasehold.script.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("compiler")
class DifferentialTest {
  private static final int PROGRAM_COUNT = 150;

  @Test
  void runsRandomProgramsLikeNodeJs() throws IOException {
    DifferentialFuzzer.Totals totals = new DifferentialFuzzer.Totals();
    try (DifferentialFuzzer fuzzer = new DifferentialFuzzer(totals)) {
      fuzzer.checkSeeds(new AtomicInteger(), PROGRAM_COUNT);
    }
    assertThat(totals.differences).isEmpty();
    assertThat(totals.failedMethodCount).hasValueBetween(1, PROGRAM_COUNT);
    assertThat(totals.uncompiledMethodCount).hasValueLessThan(PROGRAM_COUNT / 2);
  }
}
