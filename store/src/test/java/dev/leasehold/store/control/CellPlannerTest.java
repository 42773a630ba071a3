package dev.leasehold.store.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.leasehold.protocol.control.CellAssignment;
import dev.leasehold.protocol.control.CellAssignment.Member;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class CellPlannerTest {
  @Test
  void keepsWorkersOnSourceWhileRangesMove() {
    Map<String, @Nullable String> zones = new TreeMap<>();
    IntStream.range(0, 32).forEach(index -> zones.put("worker-" + index, "zone-" + index % 3));
    List<Integer> finalIds = List.of(0, 1, 2, 3);
    CellAssignment cells = CellPlanner.assignWorkers(CellAssignment.EMPTY, List.of(0), zones);

    for (int round = 0; round < 20; round++) {
      cells =
          CellPlanner.keepPreviousShards(
              cells, CellPlanner.assignWorkers(cells, finalIds, zones), finalIds);
    }

    assertThat(cells.version()).isLessThanOrEqualTo(4);
    assertThat(cells.listCell(0)).hasSize(32);
    assertThat(cells.listCell(3)).hasSizeBetween(8, 10);
  }

  private final Map<String, String> zones = new TreeMap<>();

  @Test
  void keepsCellsFullAndEvenThroughRandomJoinsAndLeaves() {
    for (int seed = 0; seed < 150; seed++) {
      SplittableRandom random = new SplittableRandom(seed);
      List<Integer> shardIds =
          IntStream.range(0, 64).filter(id -> id == 5 || random.nextInt(10) == 0).boxed().toList();
      int zoneCount = random.nextInt(1, 5);
      zones.clear();
      CellAssignment cells = CellAssignment.EMPTY;
      for (int step = 0; step < 40; step++) {
        int changeCount = random.nextInt(4) == 0 ? random.nextInt(1, 30) : 1;
        boolean isJoin = random.nextInt(3) > 0;
        for (int count = 0; count < changeCount; count++) {
          if (isJoin || zones.size() < 2) {
            int zone = random.nextInt(zoneCount);
            zones.put("worker-" + random.nextLong(), zone == 0 ? null : "zone-" + zone);
          } else {
            zones.remove(List.copyOf(zones.keySet()).get(random.nextInt(zones.size())));
          }
        }
        CellAssignment next = CellPlanner.assignWorkers(cells, shardIds, zones);
        assertValid(next, shardIds);
        assertThat(CellPlanner.assignWorkers(next, shardIds, zones)).isSameAs(next);
        int shardsPerWorker = next.members().getFirst().shardIds().size();
        if (step > 0 && cells.members().getFirst().shardIds().size() == shardsPerWorker) {
          // Each shard of the changed worker can unbalance one zone and then one cell.
          assertThat(countMoves(cells, next))
              .as("moves with seed %d", seed)
              .isLessThanOrEqualTo(2L * shardsPerWorker * changeCount);
        }
        cells = next;
      }
    }
  }

  @Test
  void addsWorkersToThreeEqualZonesWithoutMovingMany() {
    List<Integer> shardIds = IntStream.range(0, 32).boxed().toList();
    addWorkers(256);
    CellAssignment cells = CellPlanner.assignWorkers(CellAssignment.EMPTY, shardIds, zones);
    addWorkers(1000);
    CellAssignment grown = CellPlanner.assignWorkers(cells, shardIds, zones);

    assertValid(grown, shardIds);
    assertThat(countMoves(cells, grown)).isLessThan(shardIds.size());
  }

  @Test
  void takesOnlyTheNewShardsWorkersFromOtherCells() {
    addWorkers(120);
    CellAssignment cells = CellPlanner.assignWorkers(CellAssignment.EMPTY, List.of(0, 1, 2), zones);
    CellAssignment extended = CellPlanner.assignWorkers(cells, List.of(0, 1, 2, 7), zones);

    assertValid(extended, List.of(0, 1, 2, 7));
    assertThat(countMoves(cells, extended)).isEqualTo(30);
  }

  @Test
  void takesFirstSubstitutesFromEveryOtherCell() {
    addWorkers(40);
    List<Integer> shardIds = List.of(0, 1, 2, 3, 4);
    CellAssignment cells = CellPlanner.assignWorkers(CellAssignment.EMPTY, shardIds, zones);

    assertThat(cells.listSubstitutes(2).subList(0, 4))
        .flatMap(cells::listShardIds)
        .containsExactly(3, 4, 0, 1);
    assertThat(shardIds.stream().flatMap(id -> cells.listSubstitutes(id).stream().limit(4)))
        .doesNotHaveDuplicates();
  }

  @Test
  void keepsStoppedWorkerUntilItIsReplacedOrHasExpired() {
    List<Integer> shardIds = List.of(0, 1);
    CellMembers members = new CellMembers(0);
    addWorkers(16);
    CellAssignment cells = members.planCells(CellAssignment.EMPTY, shardIds, zones, 0);
    String zone = zones.remove("worker-3");
    assertThat(members.planCells(cells, shardIds, zones, CellMembers.RETENTION.toNanos() - 1))
        .isSameAs(cells);

    zones.put("replacement", zone);
    CellAssignment replaced =
        members.planCells(cells, shardIds, zones, CellMembers.RETENTION.toNanos() - 1);
    assertThat(replaced.listShardIds("replacement")).isEqualTo(cells.listShardIds("worker-3"));
    assertThat(countMoves(cells, replaced)).isZero();

    zones.remove("replacement");
    assertValid(
        members.planCells(replaced, shardIds, zones, 2 * CellMembers.RETENTION.toNanos()),
        shardIds);
  }

  private void addWorkers(int totalCount) {
    IntStream.range(0, totalCount)
        .forEach(index -> zones.put("worker-" + index, "zone-" + index % 3));
  }

  /** Counts the shards that workers of both assignments have gained. */
  private static long countMoves(CellAssignment before, CellAssignment after) {
    return before.members().stream()
        .mapToLong(
            member ->
                after.listShardIds(member.name()).stream()
                    .filter(id -> !member.shardIds().contains(id))
                    .count())
        .sum();
  }

  private void assertValid(CellAssignment cells, List<Integer> shardIds) {
    int expectedCount = Math.min(shardIds.size(), Math.ceilDiv(8 * shardIds.size(), zones.size()));
    assertThat(cells.members()).extracting(Member::name).containsExactlyElementsOf(zones.keySet());
    assertThat(cells.members())
        .allMatch(
            member ->
                Set.copyOf(member.shardIds()).size() == expectedCount
                    && shardIds.containsAll(member.shardIds()));
    IntSummaryStatistics sizes = measureCells(cells, shardIds, _ -> true);
    assertThat(sizes.getMin())
        .isGreaterThanOrEqualTo(Math.min(8, zones.size()))
        .isGreaterThanOrEqualTo(sizes.getMax() - 1);
    for (String zone : new HashSet<>(zones.values())) {
      IntSummaryStatistics zoneSizes =
          measureCells(cells, shardIds, name -> Objects.equals(zones.get(name), zone));
      assertThat(zoneSizes.getMax() - zoneSizes.getMin())
          .as("difference in %s", zone)
          .isLessThanOrEqualTo(1);
    }
    int shardId = shardIds.getLast();
    assertThat(
            Stream.concat(cells.listCell(shardId).stream(), cells.listSubstitutes(shardId).stream())
                .sorted())
        .containsExactlyElementsOf(zones.keySet());
  }

  private static IntSummaryStatistics measureCells(
      CellAssignment cells, List<Integer> shardIds, Predicate<String> filter) {
    return shardIds.stream()
        .mapToInt(id -> (int) cells.listCell(id).stream().filter(filter).count())
        .summaryStatistics();
  }
}
