package dev.leasehold.store.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class PeerHeapsTest {
  @Test
  void peerCountsUntilItIsRemovedOrReportsAnotherSize() {
    PeerHeaps heaps = new PeerHeaps();
    heaps.recordSize("small", 100);
    heaps.recordSize("large", 900);
    heaps.recordSize("small", 0);

    assertThat(heaps.getMinBytes(List.of("large", "small", "unknown"))).isEqualTo(100);
    assertThat(heaps.getMinBytes(List.of("large", "unknown"))).isEqualTo(900);
    heaps.recordSize("small", 500);
    assertThat(heaps.getMinBytes(List.of("large", "small"))).isEqualTo(500);
  }
}
