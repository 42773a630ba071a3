package dev.leasehold.store.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.control.NodeRole;
import dev.leasehold.protocol.shard.LinkMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerPingsTest {
  private static final long SECOND = 1_000_000_000L;

  private final WorkerPings pings = new WorkerPings();

  @Test
  void delaysNoPingInASmallCluster() {
    for (int index = 0; index < 250; index++) {
      assertThat(sendPing("worker-" + index, /* usesLocalShard= */ false)).isZero();
    }
    assertThat(pings.listRecentPings(SECOND)).isEmpty();
  }

  @Test
  void delaysOnlyTheWorkersOfOtherShardsAndCountsThemMeanwhile() {
    for (int index = 0; index < 1_000; index++) {
      assertThat(sendPing("worker-" + index, /* usesLocalShard= */ true)).isZero();
    }
    assertThat(sendPing("other", /* usesLocalShard= */ false)).isEqualTo(750);
    assertThat(pings.listRecentPings(SECOND))
        .extracting(LinkMessage.Ping::nodeName)
        .containsExactly("other");
    assertThat(pings.listRecentPings(2 * SECOND)).isEmpty();
  }

  /** Returns the delay that the answer permits. */
  private int sendPing(String name, boolean usesLocalShard) {
    var ping = new LinkMessage.Ping(name, NodeRole.WORKER, null, true, List.of(0));
    return pings.answerPing(ping, usesLocalShard, 0).delayMillis();
  }
}
