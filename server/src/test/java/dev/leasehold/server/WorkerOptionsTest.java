package dev.leasehold.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkerOptionsTest {
  @ParameterizedTest
  @CsvSource({"32, 128, 4", "32, 512, 16", "32, 8192, 16", "1, 8192, 1", "4, 16, 1"})
  void defaultExecutorCountFitsTheHeap(int processorCount, long heapMebibytes, int expectedCount) {
    assertThat(WorkerOptions.selectExecutorCount(processorCount, heapMebibytes << 20))
        .isEqualTo(expectedCount);
  }
}
