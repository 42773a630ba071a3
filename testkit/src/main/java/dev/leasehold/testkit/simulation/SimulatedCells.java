package dev.leasehold.testkit.simulation;

import dev.leasehold.protocol.control.CellAssignment;
import dev.leasehold.store.control.CellMembers;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The control group's assignment of cells, which a worker gets with its next heartbeat. */
final class SimulatedCells {
  private static final int ZONE_COUNT = 3;

  /** While it is set, no assignment is made or delivered. */
  boolean isControlGroupDown;

  private final Map<String, SimulatedWorker> workers;
  private final Scheduler scheduler;
  private final Supplier<List<Integer>> shardIds;
  private final CellMembers members;
  private final Map<SimulatedWorker, CellAssignment> delivered = new WeakHashMap<>();
  private CellAssignment assignment = CellAssignment.EMPTY;

  SimulatedCells(
      Map<String, SimulatedWorker> workers, Scheduler scheduler, Supplier<List<Integer>> shardIds) {
    this.workers = workers;
    this.scheduler = scheduler;
    this.shardIds = shardIds;
    members = new CellMembers(scheduler.getNanoTime());
    scheduler.scheduleWhile(
        Scheduler.SECOND,
        () -> {
          updateAssignment();
          return true;
        });
  }

  CellAssignment getAssignment() {
    return assignment;
  }

  /** Gives each worker the shards of a random other one. */
  void shuffleCells(RandomGenerator random) {
    List<CellAssignment.Member> donors = new ArrayList<>(assignment.members());
    Collections.shuffle(donors, random);
    assignment =
        new CellAssignment(
            assignment.version() + 1,
            assignment.members().stream()
                .map(
                    member ->
                        new CellAssignment.Member(
                            member.name(), member.zone(), donors.removeLast().shardIds()))
                .toList());
  }

  void updateAssignment() {
    if (isControlGroupDown) {
      return;
    }
    Map<String, @Nullable String> zones = new TreeMap<>();
    workers.forEach(
        (name, worker) -> {
          if (worker.process.isRunning() && !worker.isDraining) {
            zones.put(name, "zone-" + Math.floorMod(name.hashCode(), ZONE_COUNT));
          }
        });
    assignment = members.planCells(assignment, shardIds.get(), zones, scheduler.getNanoTime());
    for (SimulatedWorker worker : workers.values()) {
      if (!assignment.equals(delivered.put(worker, assignment))) {
        worker.membership.setAssignment(assignment);
      }
    }
  }
}
