package dev.leasehold.store.control;

import dev.leasehold.protocol.control.CellAssignment;
import dev.leasehold.protocol.control.CellAssignment.Member;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides which workers the {@link CellPlanner} gets. One that has stopped stays a member for a
 * while, so that a restart or the short loss of a zone moves no other worker. A worker with a new
 * name replaces it at once.
 */
public final class CellMembers {
  static final Duration RETENTION = Duration.ofMinutes(5);

  private final long startNanos;
  private final Map<String, Long> lastRunningNanos = new HashMap<>();

  /** Workers that are not running at {@code startNanos} count as stopped since then. */
  public CellMembers(long startNanos) {
    this.startNanos = startNanos;
  }

  /**
   * Returns the assignment that should follow {@code previous}, which may be the same.
   *
   * @param runningZones the zones of the workers that are up and not draining, by name
   */
  public CellAssignment planCells(
      CellAssignment previous,
      List<Integer> shardIds,
      Map<String, @Nullable String> runningZones,
      long nowNanos) {
    runningZones.keySet().forEach(name -> lastRunningNanos.put(name, nowNanos));
    ToLongFunction<Member> getStoppedNanos =
        member -> nowNanos - lastRunningNanos.getOrDefault(member.name(), startNanos);
    Map<String, @Nullable String> zones = new HashMap<>(runningZones);
    previous.members().stream()
        .filter(member -> !runningZones.containsKey(member.name()))
        .filter(member -> getStoppedNanos.applyAsLong(member) < RETENTION.toNanos())
        .sorted(Comparator.comparingLong(getStoppedNanos))
        .limit(Math.max(0, previous.members().size() - runningZones.size()))
        .forEach(member -> zones.put(member.name(), member.zone()));
    lastRunningNanos.keySet().retainAll(zones.keySet());
    return CellPlanner.assignWorkers(previous, shardIds, zones);
  }
}
