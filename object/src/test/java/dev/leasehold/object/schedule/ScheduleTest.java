package dev.leasehold.object.schedule;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.object.log.ObjectLog;
import dev.leasehold.protocol.codec.ByteWriter;
import dev.leasehold.protocol.shard.TickClock;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ScheduleTest {
  private static final String OBJECT_ID = "orc/1";
  private static final int INTERVAL_MILLIS = 2_000;

  private final Schedule schedule = new Schedule();
  private long nowMillis = 1_800_000_000_123L;

  @Test
  void lateTicksDoNotShiftThePlannedTimes() {
    runNextTick();
    long firstTickMillis = nowMillis;
    for (int index = 0; index < 100; index++) {
      nowMillis += planNextTick() + 70;
      schedule.completeTick(nowMillis);
    }
    assertThat(schedule.getNextTickMillis()).isEqualTo(firstTickMillis + 101L * INTERVAL_MILLIS);
  }

  @Test
  void catchesUpAtTwiceTheNormalRate() {
    runNextTick();
    nowMillis += 5_000;
    assertThat(IntStream.range(0, 6).mapToLong(_ -> runNextTick()))
        .containsExactly(5_000L, 1_000L, 1_000L, 1_000L, 2_000L, 2_000L);
  }

  @Test
  void losesNoTickWhileFallingMinutesBehind() {
    runNextTick();
    long firstTickMillis = nowMillis;
    for (int index = 0; index < 100; index++) {
      nowMillis += 10_000;
      runNextTick();
    }
    assertThat(schedule.getNextTickMillis()).isEqualTo(firstTickMillis + 101L * INTERVAL_MILLIS);
  }

  @Test
  void catchesUpAfterAStopOfAnHour() {
    runNextTick();
    long firstTickMillis = nowMillis;
    nowMillis += 3_600_000;
    for (int index = 0; index < 3_600; index++) {
      runNextTick();
    }
    assertThat(nowMillis).isEqualTo(firstTickMillis + 3_600L * INTERVAL_MILLIS);
  }

  @Test
  void restartsFromNowAfterALongStop() {
    runNextTick();
    nowMillis += 7_200_001;
    assertThat(IntStream.range(0, 3).mapToLong(_ -> runNextTick()))
        .containsExactly(7_202_000L, 2_000L, 2_000L);
  }

  @Test
  void keepsTickingAfterTheClockJumpsBack() {
    runNextTick();
    nowMillis -= 3_600_000;
    assertThat(planNextTick()).isBetween(1L, (long) INTERVAL_MILLIS);
  }

  @Test
  void spreadsObjectsEvenlyOverTheInterval() {
    Map<Long, Long> countsByDelay =
        IntStream.range(0, 50_000)
            .boxed()
            .collect(
                Collectors.groupingBy(
                    index ->
                        Math.ceilDiv(
                            new Schedule().planNextTick("orc/" + index, INTERVAL_MILLIS, nowMillis),
                            INTERVAL_MILLIS / 50),
                    Collectors.counting()));
    assertThat(countsByDelay.keySet()).allMatch(bucket -> bucket >= 1 && bucket <= 50);
    assertThat(countsByDelay.values()).hasSize(50).allMatch(count -> count > 850 && count < 1_150);
  }

  @Test
  void loggedChangesRebuildTheSchedule() {
    Random random = new Random(1);
    ByteWriter log = new ByteWriter();
    for (int recordIndex = 0; recordIndex < 2_000; recordIndex++) {
      for (int changeIndex = random.nextInt(4); changeIndex > 0; changeIndex--) {
        applyRandomChange(random);
      }
      if (random.nextInt(20) == 0) {
        log.truncate(0);
        schedule.takeSnapshot();
      }
      schedule.writeChanges(log, 1);
      Schedule loaded = ObjectLog.load(OBJECT_ID, List.of(log.toByteArray())).getSchedule();
      assertThat(describeSchedule(loaded)).isEqualTo(describeSchedule(schedule));
    }
  }

  private List<Object> describeSchedule(Schedule target) {
    return List.of(
        target.isStopped(),
        target.getNextTickMillis(),
        target.getElapsedMillis(),
        target.computeElapsedMillis(nowMillis),
        target.getProbeCount(),
        target.listTimers().stream()
            .map(timer -> timer.name() + "@" + timer.dueTimeMillis())
            .toList());
  }

  private void applyRandomChange(Random random) {
    String timerName = "timer-" + random.nextInt(4);
    switch (random.nextInt(10)) {
      case 0 -> schedule.setStopped(random.nextBoolean());
      case 1 ->
          schedule.setTimer(
              new ObjectTimer(timerName, nowMillis + random.nextInt(3), "fire", new byte[0]));
      case 2 -> schedule.removeTimer(timerName);
      case 3 -> nowMillis += random.nextInt(-20_000, 100_000);
      case 4 -> schedule.setProbeCount(random.nextInt(3));
      case 5 -> schedule.failTick(nowMillis + Math.max(0, planNextTick()));
      case 6 -> {
        schedule.followClock(new TickClock(random.nextInt(2), random.nextInt(9_000), 0), nowMillis);
        planNextTick();
      }
      default -> runNextTick();
    }
  }

  private long planNextTick() {
    return schedule.planNextTick(OBJECT_ID, INTERVAL_MILLIS, nowMillis);
  }

  /** Runs the next tick as early as allowed, and returns its elapsed time. */
  private long runNextTick() {
    nowMillis += Math.max(0, planNextTick());
    schedule.completeTick(nowMillis);
    return schedule.getElapsedMillis();
  }
}
