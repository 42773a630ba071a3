package dev.leasehold.store.peer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DiskStatusTest {
  private static final DiskStatus LARGE = new DiskStatus(1_000, false);
  private static final DiskStatus SMALL = new DiskStatus(10, true);

  @Test
  void groupHasTheSpaceOfItsLeaderAndOfAMajority() {
    assertThat(LARGE.limitToMajority(List.of(SMALL, SMALL), 3)).isEqualTo(SMALL);
    assertThat(LARGE.limitToMajority(List.of(SMALL), 3)).isEqualTo(SMALL);
    assertThat(LARGE.limitToMajority(List.of(SMALL, LARGE), 3)).isEqualTo(LARGE);
    assertThat(LARGE.limitToMajority(List.of(SMALL, LARGE, SMALL), 5)).isEqualTo(SMALL);
    assertThat(SMALL.limitToMajority(List.of(LARGE, LARGE), 3)).isEqualTo(SMALL);
    assertThat(LARGE.limitToMajority(List.of(), 1)).isEqualTo(LARGE);
  }
}
