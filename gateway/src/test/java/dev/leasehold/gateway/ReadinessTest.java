package dev.leasehold.gateway;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadinessTest {
  private final Readiness readiness = new Readiness();

  @Test
  void staysReadyUntilNoShardIsReachableForLongerThanAnElection() {
    assertThat(readiness.isReady(true, 0)).isTrue();
    readiness.recordContact(SECONDS.toNanos(60));
    assertThat(readiness.isReady(false, SECONDS.toNanos(62))).isTrue();
    assertThat(readiness.isReady(false, SECONDS.toNanos(63))).isFalse();
  }

  @Test
  void isCutOffOnlyAfterItHasLostEveryShard() {
    assertThat(readiness.isCutOff(SECONDS.toNanos(60))).isFalse();
    readiness.recordContact(SECONDS.toNanos(60));
    assertThat(readiness.isCutOff(SECONDS.toNanos(62))).isFalse();
    assertThat(readiness.isCutOff(SECONDS.toNanos(63))).isTrue();
  }

  @Test
  void newWorkerWaitsOnlyBrieflyForShardThatIsDown() {
    assertThat(readiness.isReady(false, SECONDS.toNanos(60))).isFalse();
    readiness.recordContact(SECONDS.toNanos(60));
    assertThat(readiness.isReady(false, SECONDS.toNanos(61))).isFalse();
    readiness.recordContact(SECONDS.toNanos(70));
    assertThat(readiness.isReady(false, SECONDS.toNanos(70))).isTrue();
  }
}
