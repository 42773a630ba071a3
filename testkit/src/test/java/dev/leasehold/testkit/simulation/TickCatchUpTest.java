package dev.leasehold.testkit.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An object with a 1 s interval runs one tick for each second in which ticks were not paused. */
class TickCatchUpTest extends ScriptedClusterTestBase {
  private static final String SCRIPT =
      """
      import { defineObject, refuse } from "leasehold";
      export default defineObject({
        init: () => ({ options: {}, failureEndMs: 0 }),
        tickIntervalMs: 1000,
        async tick(ctx) {
          const { timeoutMs, durationMs } = ctx.state.options;
          if (Date.now() < ctx.state.failureEndMs) refuse("planned");
          if (timeoutMs) await Promise.race([ctx.sleep(durationMs), ctx.sleep(timeoutMs)]);
        },
        methods: {
          configure: (ctx, options) => void (ctx.state.options = options),
          failFor: (ctx, durationMs) => void (ctx.state.failureEndMs = Date.now() + durationMs),
        },
        queries: { getTickCount: (ctx) => ctx.tickNumber },
      });
      """;

  TickCatchUpTest() {
    super(SCRIPT);
  }

  @Test
  void failedTickDuringCatchUpConsumesOnlyItsOwnInterval() {
    callMethod("box/a", "failFor", "24000");
    restartWorker(20);
    runForSeconds(30);

    int failureCount = cluster.getScriptLog().size();
    assertThat(failureCount).as("failures at twice the normal rate").isBetween(1, 9);
    assertThat(getTickCount() + failureCount).isEqualTo(50);
  }

  @Test
  void failedTicksDoNotRunAgainAfterFailover() {
    callMethod("box/a", "failFor", "10000");
    runForSeconds(10);
    restartWorker(1);
    runForSeconds(19);

    assertThat(getTickCount()).isEqualTo(20);
  }

  @Test
  void returnedTickWithOutstandingSleepDelaysNoTick() {
    callMethod("box/a", "configure", "{'timeoutMs':10000,'durationMs':10}");
    runForSeconds(5);
    assertThat(getTickCount()).isEqualTo(5);
    restartWorker(1);
    runForSeconds(7);
    assertThat(getTickCount()).isEqualTo(13);
  }

  @Test
  void endOfEarlierTickHandlerStartsNoTickDuringLaterOne() {
    callMethod("box/a", "configure", "{'timeoutMs':7000,'durationMs':5000}");
    runForSeconds(19);
    assertThat(getTickCount()).isEqualTo(4);
  }

  @Test
  void pausedTicksDoNotRunAfterFailover() {
    callMethod("box/a", "configure", "{}");
    runForSeconds(3);
    pauseTicks(20);
    restartWorker(3);
    runForSeconds(30);

    assertThat(getTickCount()).isEqualTo(36);
  }

  @Test
  void pauseKeepsTicksThatWereDueBeforeIt() {
    callMethod("box/a", "configure", "{}");
    restartWorker(20);
    runForSeconds(4);
    pauseTicks(10);
    runForSeconds(2);
    pauseTicks(10);
    runForSeconds(24);

    assertThat(getTickCount()).isEqualTo(50);
  }

  @Test
  void catchesUpAfterOutageOfOverAMinute() {
    callMethod("box/a", "configure", "{}");
    restartWorker(90);
    runForSeconds(40);
    assertThat(getTickCount()).as("ticks at twice the normal rate").isBetween(70, 81);
    runForSeconds(60);
    assertThat(getTickCount()).isEqualTo(190);
  }

  @Test
  void releaseWithAnotherIntervalKeepsTheBacklog() {
    callMethod("box/a", "configure", "{}");
    cluster.killNode("worker-0");
    runForSeconds(20);
    deployScript(SCRIPT.replace("1000", "500"));
    cluster.startNode("worker-0");
    runForSeconds(30);

    assertThat(getTickCount()).isBetween(98, 100);
  }

  @Test
  void periodWithoutTickFunctionCausesNoBacklog() {
    callMethod("box/a", "configure", "{}");
    runForSeconds(3);
    deployScript(SCRIPT.replaceAll("(?s)tickIntervalMs.*?(methods)", "$1"));
    runForSeconds(20);
    deployScript(SCRIPT);
    runForSeconds(30);

    // An object notices the added function within 5 s.
    assertThat(getTickCount()).isBetween(27, 33);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "tickIntervalMs: 3_600_000, tick() {},"})
  void releaseWithoutDueTicksCausesNoBacklogAfterFailover(String members) {
    callMethod("box/a", "configure", "{}");
    deployScript(SCRIPT.replaceAll("(?s)tickIntervalMs.*?(methods)", members + "$1"));
    runForSeconds(20);
    cluster.killNode("worker-0");
    deployScript(SCRIPT);
    cluster.startNode("worker-0");
    runForSeconds(30);

    assertThat(getTickCount()).isBetween(27, 30);
  }

  private void pauseTicks(int durationSeconds) {
    cluster.waitFor(cluster.setTicksPaused(true));
    runForSeconds(durationSeconds);
    cluster.waitFor(cluster.setTicksPaused(false));
  }

  private void restartWorker(int downtimeSeconds) {
    cluster.killNode("worker-0");
    runForSeconds(downtimeSeconds);
    cluster.startNode("worker-0");
  }

  private void runForSeconds(int seconds) {
    cluster.runFor(Duration.ofSeconds(seconds));
  }

  private int getTickCount() {
    return Integer.parseInt(callMethod("box/a", "getTickCount", "{}"));
  }
}
