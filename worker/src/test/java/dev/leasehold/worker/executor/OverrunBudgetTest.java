package dev.leasehold.worker.executor;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.script.HandlerKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class OverrunBudgetTest {
  private static final long SECOND = 1_000_000_000L;

  @ParameterizedTest
  @EnumSource(names = {"METHOD", "TICK"})
  void overrunsOfOneObjectDoNotAffectOthers(HandlerKind kind) {
    OverrunBudget budget = new OverrunBudget("orc.hit", kind);
    int overrunCount = 0;
    for (long nowNanos = 0; nowNanos < 400 * SECOND; nowNanos += SECOND / 10) {
      if (budget.checkBudget("orc/bad", null, nowNanos) == null) {
        budget.chargeOverrun("orc/bad", null, 1, nowNanos);
        overrunCount++;
      }
      assertThat(budget.checkBudget("orc/good", null, nowNanos)).isNull();
    }
    assertThat(overrunCount).isEqualTo(2 + 400 / 60);
  }

  @Test
  void overrunsOfResumedHandlersOfOnePlayerDoNotAffectOthers() {
    OverrunBudget budget = new OverrunBudget("orc.hit", HandlerKind.METHOD);
    for (int index = 0; index < 50; index++) {
      budget.chargeOverrun("orc/" + index % 5, "player/eve", 1, 0);
    }
    assertThat(budget.checkBudget("orc/0", "player/ann", 0)).isNull();
    assertThat(budget.checkBudget("orc/0", "player/eve", 599 * SECOND)).isNotNull();
    assertThat(budget.checkBudget("orc/9", "player/eve", 11 * SECOND)).isNotNull();
  }

  @Test
  void defectiveObjectsDoNotAffectAPlayersCallsToOthers() {
    OverrunBudget budget = new OverrunBudget("orc.hit", HandlerKind.METHOD);
    for (long nowNanos = 0; nowNanos < 400 * SECOND; nowNanos += SECOND) {
      for (int index = 0; index < 4; index++) {
        if (budget.checkBudget("orc/" + index, "player/ann", nowNanos) == null) {
          budget.chargeOverrun("orc/" + index, "player/ann", 1, nowNanos);
        }
      }
      assertThat(budget.checkBudget("orc/good", "player/ann", nowNanos)).isNull();
    }
  }

  @ParameterizedTest
  @CsvSource({"METHOD, true", "METHOD, false", "TICK, false"})
  void repeatedOverrunsOfManySourcesDoNotAffectOthers(HandlerKind kind, boolean hasPlayers) {
    OverrunBudget budget = new OverrunBudget("orc.hit", kind);
    int overrunCount = 0;
    for (long nowNanos = 0; nowNanos < 400 * SECOND; nowNanos += SECOND) {
      // Another source begins to overrun every 5 s.
      for (int index = 0; index <= nowNanos / (5 * SECOND); index++) {
        String player = hasPlayers ? "player/" + index : null;
        if (budget.checkBudget("orc/" + index, player, nowNanos) == null) {
          budget.chargeOverrun("orc/" + index, player, 1, nowNanos);
          overrunCount++;
        }
      }
      assertThat(budget.checkBudget("orc/good", hasPlayers ? "player/ann" : null, nowNanos))
          .isNull();
    }
    assertThat(overrunCount).isBetween(90, 110);
  }

  @Test
  void failsCallsOfAllObjectsOnlyAfterOverrunsOnTen() {
    OverrunBudget budget = new OverrunBudget("orc.hit", HandlerKind.METHOD);
    for (int index = 0; index < 10; index++) {
      assertThat(budget.getWaitNanos("orc/good", 0)).isZero();
      budget.chargeOverrun("orc/" + index, null, 1, 0);
    }
    assertThat(budget.checkBudget("orc/good", null, 0).message()).contains("orc.hit", "for 4 s");
  }

  @ParameterizedTest
  @CsvSource({"METHOD, 1, 110", "TICK, 1, 103", "TICK, 4, 104"})
  void overrunsOfManyObjectsTakeAQuarterOfTheExecutor(
      HandlerKind kind, int overrunSeconds, int maxStalledSeconds) {
    OverrunBudget budget = new OverrunBudget("orc.hit", kind);
    int stalledSeconds = 0;
    for (long nowNanos = 0; nowNanos < 400 * SECOND; nowNanos += SECOND) {
      String objectId = "orc/" + stalledSeconds;
      if (budget.getWaitNanos(objectId, nowNanos) == 0) {
        budget.chargeOverrun(objectId, null, overrunSeconds, nowNanos + SECOND);
        stalledSeconds += overrunSeconds;
      }
    }
    assertThat(stalledSeconds).isBetween(100, maxStalledSeconds);
  }
}
