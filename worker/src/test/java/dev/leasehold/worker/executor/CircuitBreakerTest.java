package dev.leasehold.worker.executor;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CircuitBreakerTest {
  private static final long SECOND = 1_000_000_000L;

  private final CircuitBreaker calls = new CircuitBreaker("orc.hit", CircuitBreaker.Policy.CALLS);
  private final CircuitBreaker ticks = new CircuitBreaker("orc.tick", CircuitBreaker.Policy.TICKS);

  @Test
  void overrunsOfOneObjectDoNotAffectOthers() {
    calls.recordOverrun("orc/bad", 0);
    assertThat(calls.getOpenNanos("orc/bad", 0)).isZero();
    for (int index = 0; index < 20; index++) {
      calls.recordOverrun("orc/bad", 0);
    }
    assertThat(calls.getOpenNanos("orc/bad", 0)).isEqualTo(640 * SECOND);
    assertThat(calls.getOpenNanos("orc/good", 0)).isZero();
  }

  @Test
  void opensForAllObjectsOnlyIfNoCallCompletesBetweenOverruns() {
    for (int index = 0; index < 20; index++) {
      calls.recordCompletion("orc/good");
      calls.recordOverrun("orc/" + index, 0);
      assertThat(calls.getOpenNanos("orc/good", 0)).isZero();
    }
    for (int index = 0; index < 4; index++) {
      calls.recordOverrun("orc/" + index, 0);
    }
    assertThat(calls.getOpenNanos("orc/good", 0)).isEqualTo(10 * SECOND);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void overrunsBetweenCompletedCallsTakeAQuarterOfTheExecutor(int objectCount) {
    int overrunCount = 0;
    for (long nowNanos = 0; nowNanos < 400 * SECOND; nowNanos += SECOND) {
      String objectId = "orc/" + overrunCount % objectCount;
      if (calls.getOpenNanos(objectId, nowNanos) <= 0) {
        calls.recordCompletion(objectId);
        calls.recordOverrun(objectId, nowNanos + SECOND);
        overrunCount++;
      }
      if (objectCount == 1) {
        assertThat(calls.getOpenNanos("orc/good", nowNanos + SECOND)).isZero();
      }
    }
    assertThat(overrunCount).isBetween(100, 126);
  }

  @Test
  void endlessTicksOfManyObjectsTakeAQuarterOfTheExecutor() {
    int overrunCount = 0;
    for (long nowNanos = 0; nowNanos < 400 * SECOND; nowNanos += SECOND) {
      String objectId = "orc/" + overrunCount;
      if (ticks.getOpenNanos(objectId, nowNanos) <= 0) {
        ticks.recordCompletion("orc/good");
        ticks.recordOverrun(objectId, nowNanos + SECOND);
        overrunCount++;
      }
    }
    assertThat(overrunCount).isBetween(100, 103);
  }
}
