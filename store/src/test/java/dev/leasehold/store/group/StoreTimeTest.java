package dev.leasehold.store.group;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class StoreTimeTest {
  @Test
  void coversEveryValueOfUnknownClocks() {
    assertThat(StoreTime.computeMedian(900, 100, 901)).isEqualTo(new StoreTime(900, 0));
    assertThat(StoreTime.computeMedian(900, 100, 0)).isEqualTo(new StoreTime(100, 800));
    assertThat(StoreTime.computeMedian(900, 100, 0, 901, 902)).isEqualTo(new StoreTime(900, 1));
    assertThat(StoreTime.computeMedian(900, 0, 0)).isEqualTo(new StoreTime(0, 0));
  }
}
