package dev.leasehold.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.replication.CheckpointSchedule.Action;
import dev.leasehold.store.replication.CheckpointSchedule.PeerState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CheckpointScheduleTest {
  @ParameterizedTest
  @CsvSource({"CURRENT, 1", "UNREACHABLE, 4", "CATCHING_UP, 11"})
  void keepsBoundedLogForPeerThatIsBehind(PeerState peerState, int intervalCount) {
    CheckpointSchedule schedule = new CheckpointSchedule(1000, 0);
    for (int count = 1; count < intervalCount; count++) {
      assertThat(schedule.takeDueAction(count * 1000L, 0, peerState)).isEqualTo(Action.CHECKPOINT);
    }
    assertThat(schedule.takeDueAction(intervalCount * 1000L, 0, peerState))
        .isEqualTo(Action.SNAPSHOT);
  }
}
