package dev.leasehold.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.replication.CheckpointSchedule.Action;
import dev.leasehold.store.replication.CheckpointSchedule.Truncation;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointScheduleTest {
  @ParameterizedTest
  @CsvSource({"ALLOWED, 1", "URGENT, 1", "HARMS_PEER, 11"})
  void keepsBoundedLogForPeerThatIsBehind(Truncation truncation, int intervalCount) {
    CheckpointSchedule schedule = new CheckpointSchedule(() -> 1000, 0);
    for (int count = 1; count < intervalCount; count++) {
      assertThat(schedule.takeDueAction(count * 1000L, 0, truncation)).isEqualTo(Action.CHECKPOINT);
    }
    assertThat(schedule.takeDueAction(intervalCount * 1000L, 0, truncation))
        .isEqualTo(Action.SNAPSHOT);
  }

  @Test
  void writesWithheldSnapshotOnceNoPeerNeedsLog() {
    CheckpointSchedule schedule = new CheckpointSchedule(() -> 1000, 0);
    assertThat(schedule.takeDueAction(1000, 0, Truncation.HARMS_PEER)).isEqualTo(Action.CHECKPOINT);
    assertThat(schedule.takeDueAction(1001, 0, Truncation.HARMS_PEER)).isEqualTo(Action.NONE);
    assertThat(schedule.takeDueAction(1002, 0, Truncation.ALLOWED)).isEqualTo(Action.SNAPSHOT);
    assertThat(schedule.takeDueAction(1003, 0, Truncation.ALLOWED)).isEqualTo(Action.NONE);
  }

  @ParameterizedTest
  @CsvSource({"320, 20", "20000, 6000"})
  void writesSnapshotWhileDiskHasRoomForIt(long diskMebibytes, long snapshotMebibytes) {
    CheckpointSchedule schedule = new CheckpointSchedule(() -> 3L << 29, 0);
    long snapshotBytes = snapshotMebibytes << 20;
    long freeBytes = (diskMebibytes << 20) - snapshotBytes;
    long logBytes = 0;
    Truncation truncation = Truncation.HARMS_PEER;
    while (schedule.takeDueAction(logBytes, 0, truncation) != Action.SNAPSHOT) {
      logBytes += 1 << 20;
      freeBytes -= 1 << 20;
      if (logBytes > CheckpointSchedule.computeMaxLogBytes(freeBytes, snapshotBytes)) {
        truncation = Truncation.URGENT;
      }
    }
    assertThat(freeBytes - snapshotBytes).isBetween(2 * logBytes, 3 * logBytes);
  }
}
