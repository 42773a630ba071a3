package dev.leasehold.store.planner;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CostTrackerTest {
  private final CostTracker tracker = new CostTracker();

  @Test
  void reportsTheLoadOfAHotObjectUntilItIsIdle() {
    for (int count = 0; count < 3; count++) {
      tracker.addReport(0.25, 0);
    }
    assertThat(tracker.getLoad()).isEqualTo(0.25);

    for (int count = 0; count < 8; count++) {
      tracker.addReport(0, 0);
    }
    assertThat(tracker.isCostly()).isFalse();
    assertThat(tracker.isNegligible()).isTrue();
  }

  @Test
  void ignoresOneLongTurn() {
    tracker.addReport(1, 0);
    for (int count = 0; count < 20; count++) {
      assertThat(tracker.isCostly()).isFalse();
      tracker.addReport(0, 0);
    }
  }
}
