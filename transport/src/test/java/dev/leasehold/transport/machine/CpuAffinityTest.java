package dev.leasehold.transport.machine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.BitSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CpuAffinityTest {
  private static final BitSet AVAILABLE = BitSet.valueOf(new long[] {0b1101_0100});

  @Test
  void selectsByIndexAmongAvailableCpus() {
    assertThat(CpuAffinity.selectCpus(AVAILABLE, "1-2").stream()).containsExactly(4, 6);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0-4", "2-1", "1", "a-b"})
  void rejectsInvalidRange(String range) {
    assertThatThrownBy(() -> CpuAffinity.selectCpus(AVAILABLE, range))
        .hasMessageContaining("within 0-3");
  }
}
