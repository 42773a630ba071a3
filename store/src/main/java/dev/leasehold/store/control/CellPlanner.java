package dev.leasehold.store.control;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.control.CellAssignment;
import dev.leasehold.protocol.control.CellAssignment.Member;
import dev.leasehold.protocol.shard.Frame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Assigns workers to shards, as a pure function. Each of W workers gets ceil(8S / W) of the S
 * shards, or all. The sizes of two cells differ by at most 1, and so do their numbers of workers in
 * any one zone. A worker keeps its previous shards unless these rules require a move.
 */
public final class CellPlanner {
  private record Worker(String name, @Nullable String zone, Set<Integer> shardIds) {}

  private final List<Integer> shardIds;
  private final List<Worker> workers = new ArrayList<>();
  private final int[] cellSizes = new int[Frame.MAX_SHARD_COUNT];

  /** For each zone, or null, the number of its workers in each cell. */
  private final Map<@Nullable String, int[]> cellSizesByZone = new LinkedHashMap<>();

  private CellPlanner(List<Integer> shardIds) {
    this.shardIds = shardIds;
  }

  /**
   * Returns the next version of {@code previous}, or {@code previous} itself if nothing changes.
   *
   * @param zonesByWorker the zone of each member, or null if it has none
   */
  public static CellAssignment assignWorkers(
      CellAssignment previous,
      List<Integer> shardIds,
      Map<String, @Nullable String> zonesByWorker) {
    Map<String, List<Integer>> previousShardIds =
        previous.members().stream().collect(Collectors.toMap(Member::name, Member::shardIds));
    CellPlanner planner = new CellPlanner(shardIds);
    for (String name : new TreeSet<>(zonesByWorker.keySet())) {
      planner.addWorker(
          name, zonesByWorker.get(name), previousShardIds.getOrDefault(name, List.of()));
    }
    planner.resizeWorkers();
    planner.balanceZones();
    planner.balanceCells();
    List<Member> members =
        planner.workers.stream()
            .map(worker -> new Member(worker.name(), worker.zone(), List.copyOf(worker.shardIds())))
            .toList();
    return members.equals(previous.members())
        ? previous
        : new CellAssignment(previous.version() + 1, members);
  }

  /**
   * Returns {@code next} with each worker also in its previous cells among {@code shardIds}, or
   * {@code previous} if that changes nothing. While ranges move, a source still needs its workers.
   */
  static CellAssignment keepPreviousShards(
      CellAssignment previous, CellAssignment next, List<Integer> shardIds) {
    Map<String, List<Integer>> previousShardIds =
        previous.members().stream().collect(Collectors.toMap(Member::name, Member::shardIds));
    List<Member> members = new ArrayList<>();
    for (Member member : next.members()) {
      Set<Integer> served = new TreeSet<>(previousShardIds.getOrDefault(member.name(), List.of()));
      served.retainAll(shardIds);
      served.addAll(member.shardIds());
      members.add(new Member(member.name(), member.zone(), List.copyOf(served)));
    }
    return members.equals(previous.members())
        ? previous
        : new CellAssignment(previous.version() + 1, members);
  }

  private void addWorker(String name, @Nullable String zone, List<Integer> previousShardIds) {
    Worker worker = new Worker(name, zone, new TreeSet<>());
    workers.add(worker);
    cellSizesByZone.computeIfAbsent(zone, _ -> new int[cellSizes.length]);
    previousShardIds.stream()
        .filter(shardIds::contains)
        .forEach(id -> setMembership(worker, id, true));
  }

  /** Changes one shard per worker and round, so that the last workers still have a choice. */
  private void resizeWorkers() {
    int shardsPerWorker =
        Math.min(
            shardIds.size(),
            Math.ceilDiv(
                CellAssignment.MIN_CELL_SIZE * shardIds.size(), Math.max(1, workers.size())));
    while (workers.stream().anyMatch(worker -> worker.shardIds().size() != shardsPerWorker)) {
      for (Worker worker : workers) {
        Comparator<Integer> order = orderBySize(getZoneSizes(worker));
        if (worker.shardIds().size() > shardsPerWorker) {
          setMembership(worker, Collections.max(worker.shardIds(), order), false);
        } else if (worker.shardIds().size() < shardsPerWorker) {
          setMembership(
              worker,
              shardIds.stream()
                  .filter(id -> !worker.shardIds().contains(id))
                  .min(order)
                  .orElseThrow(),
              true);
        }
      }
    }
  }

  private void balanceZones() {
    cellSizesByZone.forEach(
        (zone, zoneSizes) -> {
          while (true) {
            int source = Collections.max(shardIds, orderBySize(zoneSizes));
            int target = Collections.min(shardIds, orderBySize(zoneSizes));
            if (zoneSizes[source] - zoneSizes[target] <= 1) {
              return;
            }
            moveWorker(source, target, worker -> Objects.equals(worker.zone(), zone));
          }
        });
  }

  /** The larger cell has one more worker of some zone, so moving that one keeps the zones even. */
  private void balanceCells() {
    while (true) {
      int source = Collections.max(shardIds, orderBySize(cellSizes));
      int target = Collections.min(shardIds, orderBySize(cellSizes));
      if (cellSizes[source] - cellSizes[target] <= 1) {
        return;
      }
      moveWorker(
          source, target, worker -> getZoneSizes(worker)[source] > getZoneSizes(worker)[target]);
    }
  }

  private Comparator<Integer> orderBySize(int[] zoneSizes) {
    return Comparator.<Integer>comparingInt(id -> zoneSizes[id])
        .thenComparingInt(id -> cellSizes[id]);
  }

  private void moveWorker(int sourceShardId, int targetShardId, Predicate<Worker> filter) {
    Worker moved =
        workers.stream()
            .filter(
                worker ->
                    worker.shardIds().contains(sourceShardId)
                        && !worker.shardIds().contains(targetShardId))
            .filter(filter)
            .findFirst()
            .orElseThrow();
    setMembership(moved, sourceShardId, false);
    setMembership(moved, targetShardId, true);
  }

  private void setMembership(Worker worker, int shardId, boolean isMember) {
    if (isMember ? worker.shardIds().add(shardId) : worker.shardIds().remove(shardId)) {
      cellSizes[shardId] += isMember ? 1 : -1;
      getZoneSizes(worker)[shardId] += isMember ? 1 : -1;
    }
  }

  private int[] getZoneSizes(Worker worker) {
    return requireNonNull(cellSizesByZone.get(worker.zone()));
  }
}
