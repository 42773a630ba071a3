package dev.leasehold.store.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.store.peer.StoreMember;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicaPlacementTest {
  private static final List<Integer> GROUP_IDS = IntStream.range(0, 24).boxed().toList();

  private static ReplicaPlacement createPlacement(int nodeCount, IntFunction<String> zones) {
    return new ReplicaPlacement(
        GROUP_IDS,
        IntStream.range(0, nodeCount)
            .mapToObj(index -> new StoreMember("n" + index, "", zones.apply(index), false, 1, 3))
            .toList());
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 6, 12})
  void spreadsReplicas(int nodeCount) {
    ReplicaPlacement placement = createPlacement(nodeCount, _ -> null);
    for (int index = 0; index < nodeCount; index++) {
      String name = "n" + index;
      assertThat(GROUP_IDS.stream().filter(id -> placement.getReplicaNames(id).contains(name)))
          .hasSizeBetween(72 / nodeCount, 72 / nodeCount + 1);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3, 6})
  void givesTwoShardsDisjointNodesOfSix(int zoneCount) {
    ReplicaPlacement placement =
        createPlacement(6, index -> zoneCount == 0 ? null : "zone" + index % zoneCount);
    assertThat(placement.getReplicaNames(0))
        .hasSize(3)
        .doesNotContainAnyElementsOf(placement.getReplicaNames(1));
  }

  @Test
  void prefersDistinctZonesToEvenLoad() {
    ReplicaPlacement placement = createPlacement(6, index -> "zone" + Math.min(index, 2));
    GROUP_IDS.forEach(
        id -> assertThat(placement.getReplicaNames(id)).hasSize(3).contains("n0", "n1"));
  }
}
