package dev.leasehold.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.control.ShardCatalog;
import dev.leasehold.store.peer.Incarnation;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.Reachability;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class IncarnationsTest {
  private final Incarnations incarnations = new Incarnations("a", Map.of(), 0);

  /** The local clock reads 0, so it gives no number above {@code predecessor}. */
  private void receiveStatus(String peerName, Incarnation predecessor, int timeSeconds) {
    long nowNanos = TimeUnit.SECONDS.toNanos(timeSeconds);
    incarnations.mergeStatus(
        new NodeStatus(
            "test",
            ShardMap.createUniform(1, false),
            peerName,
            "",
            true,
            false,
            true,
            0,
            Reachability.NONE,
            List.of(),
            List.of(),
            null,
            false,
            1,
            List.of(predecessor),
            0,
            List.of(),
            ShardCatalog.createInitial(ShardMap.createUniform(1, true)),
            0,
            0,
            0,
            false),
        nowNanos);
    incarnations.claimName(
        nowNanos,
        /* timeMillis= */ 0,
        () -> List.of(List.of("a", "b", "c"), List.of("a", "c", "d"), List.of("b", "d", "e")));
  }

  @Test
  void startingProcessSucceedsStoppedOneAtFirstStatus() {
    receiveStatus("b", new Incarnation("a", 1L << 60, false), 0);
    assertThat(incarnations.getLocalNumber()).isGreaterThan(1L << 60);
    assertThat(incarnations.isSuperseded()).isFalse();
  }

  @Test
  void waitingProcessTakesNameOnlyIfEnoughPeersCanReport() {
    receiveStatus("b", new Incarnation("a", 7, true), 0);
    receiveStatus("c", new Incarnation("a", 7, true), 0);
    receiveStatus("b", new Incarnation("a", 7, false), 10);
    assertThat(incarnations.getLocalNumber()).isZero();
    assertThat(incarnations.isSuperseded()).isTrue();

    receiveStatus("c", new Incarnation("a", 7, false), 10);
    assertThat(incarnations.getLocalNumber()).as("without d, of its second group").isZero();

    receiveStatus("d", new Incarnation("a", 7, false), 10);
    assertThat(incarnations.getLocalNumber()).isGreaterThan(7);
    assertThat(incarnations.isSuperseded()).isFalse();
  }
}
