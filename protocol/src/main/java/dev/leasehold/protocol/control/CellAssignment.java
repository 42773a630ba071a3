package dev.leasehold.protocol.control;

import dev.leasehold.protocol.shard.Frame;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Which workers serve which shards. The workers of one shard are its cell. No lease depends on the
 * assignment, so nodes may hold different versions.
 *
 * @param members sorted by name; includes workers that have recently stopped
 */
public record CellAssignment(long version, List<Member> members) {
  /** A smaller cell would give the objects of a failed worker to too few others. */
  public static final int MIN_CELL_SIZE = 8;

  public static final CellAssignment EMPTY = new CellAssignment(0, List.of());

  /** {@code shardIds} are in ascending order. */
  public record Member(String name, @Nullable String zone, List<Integer> shardIds) {}

  /** Returns the shards of {@code workerName}; none if it is no member. */
  public List<Integer> listShardIds(String workerName) {
    return members.stream()
        .filter(member -> member.name().equals(workerName))
        .map(Member::shardIds)
        .findFirst()
        .orElse(List.of());
  }

  public List<String> listCell(int shardId) {
    return members.stream()
        .filter(member -> member.shardIds().contains(shardId))
        .map(Member::name)
        .toList();
  }

  /**
   * Returns all other members, in the order in which they replace the shard's failed workers. The
   * other cells take turns, and each shard starts with different workers of theirs.
   */
  public List<String> listSubstitutes(int shardId) {
    SortedMap<Integer, List<String>> otherCells = new TreeMap<>();
    for (Member member : members) {
      if (!member.shardIds().contains(shardId)) {
        int distance = Math.floorMod(member.shardIds().getFirst() - shardId, Frame.MAX_SHARD_COUNT);
        otherCells.computeIfAbsent(distance, _ -> new ArrayList<>()).add(member.name());
      }
    }
    otherCells.values().forEach(names -> Collections.rotate(names, shardId));
    List<String> substitutes = new ArrayList<>();
    while (!otherCells.isEmpty()) {
      otherCells.values().forEach(names -> substitutes.add(names.removeLast()));
      otherCells.values().removeIf(List::isEmpty);
    }
    return substitutes;
  }
}
