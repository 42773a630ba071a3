package dev.leasehold.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class AppendRegulatorTest {
  private static final int MIB = 1 << 20;

  @ParameterizedTest
  @CsvSource({"1, 1", "64, 9", "4096, 65"})
  void unsyncedBytesAreLimitedByTheHeapShare(long heapMib, int expectedRequestCount) {
    var stateMachine = new RaftStateMachine(null, null, null, null, null, heapMib * MIB);
    var regulator = new AppendRegulator(null, null, stateMachine, null, heapMib * MIB);
    int requestCount = 0;
    while (regulator.tryReserveBytes(MIB)) {
      requestCount++;
    }
    assertThat(requestCount).isEqualTo(expectedRequestCount);
    assertThat(regulator.tryReserveBytes(0)).as("a heartbeat").isTrue();

    regulator.releaseBytes(MIB);
    assertThat(regulator.tryReserveBytes(100 * MIB)).as("an entry above the limit").isTrue();
  }
}
