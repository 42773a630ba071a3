package dev.leasehold.store.replication;

import static dev.leasehold.store.replication.LogRetention.PROGRESS_TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.store.peer.GroupConfiguration;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.Reachability;
import dev.leasehold.store.peer.ReplicaStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogRetentionTest {
  private final LogRetention retention = new LogRetention(0);

  private void recordReplicas(long nowNanos, ReplicaStatus... replicas) {
    retention.recordStatuses(
        List.of(
            new NodeStatus(
                "test",
                ShardMap.createUniform(1, false),
                "a",
                "",
                true,
                false,
                true,
                0,
                Reachability.NONE,
                List.of(),
                List.of(replicas))),
        nowNanos);
  }

  private static ReplicaStatus createReplica(long lastIndex) {
    return new ReplicaStatus(0, 1, false, 0, false, lastIndex, GroupConfiguration.EMPTY, false);
  }

  @Test
  void keepsOnlyLogFromWhichPeerCanContinue() {
    recordReplicas(0, createReplica(10));
    assertThat(retention.isNeeded(11, 11, 0)).isTrue();
    assertThat(retention.isNeeded(1, 10, 0)).isFalse();
    assertThat(retention.isNeeded(12, 20, 0)).isFalse();
  }

  @Test
  void ignoresReplicaThatRestartsWithoutProgress() {
    recordReplicas(0, createReplica(10));
    recordReplicas(PROGRESS_TIMEOUT_NANOS - 1);
    assertThat(retention.isNeeded(1, 20, PROGRESS_TIMEOUT_NANOS - 1)).isTrue();
    recordReplicas(PROGRESS_TIMEOUT_NANOS, createReplica(10));
    assertThat(retention.isNeeded(1, 20, PROGRESS_TIMEOUT_NANOS)).isFalse();
    recordReplicas(PROGRESS_TIMEOUT_NANOS, createReplica(11));
    assertThat(retention.isNeeded(1, 20, PROGRESS_TIMEOUT_NANOS)).isTrue();
  }

  @Test
  void keepsLogAgainForNodeThatReconnects() {
    recordReplicas(0, createReplica(10));
    retention.recordStatuses(List.of(), PROGRESS_TIMEOUT_NANOS);
    assertThat(retention.isNeeded(1, 20, PROGRESS_TIMEOUT_NANOS)).isFalse();
    recordReplicas(PROGRESS_TIMEOUT_NANOS);
    assertThat(retention.isNeeded(1, 20, PROGRESS_TIMEOUT_NANOS)).isTrue();
  }

  @Test
  void keepsLogAfterSnapshotUntilItsLastTransferEnds() {
    retention.addTransfer(10);
    retention.addTransfer(10);
    retention.removeTransfer(10);
    assertThat(retention.isNeeded(1, 11, 0)).isTrue();
    retention.removeTransfer(10);
    assertThat(retention.isNeeded(1, 11, 0)).isFalse();
  }
}
