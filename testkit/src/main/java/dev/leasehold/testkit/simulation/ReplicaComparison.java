package dev.leasehold.testkit.simulation;

import dev.leasehold.store.shard.state.ShardState;
import dev.leasehold.store.shard.state.StateDigest;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Requires the same logical state of all replicas of a shard that have applied the same entries,
 * whatever their heap, role and checkpoints. Each is compared with the first to reach that index.
 */
final class ReplicaComparison {
  private final int shardId;
  private final Map<Integer, Long> summaries = new HashMap<>();
  private final TreeMap<Integer, Map<String, Long>> digests = new TreeMap<>();

  ReplicaComparison(int shardId) {
    this.shardId = shardId;
  }

  void compareSummary(String replicaName, int entryCount, ShardState state) {
    long summary = StateDigest.computeSummary(state);
    if (summaries.computeIfAbsent(entryCount, _ -> summary) != summary) {
      throw createDivergence(replicaName, entryCount, "headers or counters");
    }
  }

  void compareContent(String replicaName, int entryCount, ShardState state) {
    Map<String, Long> actual = StateDigest.computeParts(state);
    Map<String, Long> expected = digests.computeIfAbsent(entryCount, _ -> actual);
    if (!actual.equals(expected)) {
      Set<String> parts = new TreeSet<>(actual.keySet());
      parts.addAll(expected.keySet());
      parts.removeIf(part -> Objects.equals(actual.get(part), expected.get(part)));
      throw createDivergence(replicaName, entryCount, parts.toString());
    }
  }

  /** Returns whether a replica had {@code state} after {@code minEntryCount} or more entries. */
  boolean hasSeenState(ShardState state, int minEntryCount) {
    return digests.tailMap(minEntryCount).containsValue(StateDigest.computeParts(state));
  }

  private IllegalStateException createDivergence(String replicaName, int entryCount, String parts) {
    return new IllegalStateException(
        "Shard %d diverges after %d entries: %s differs in %s"
            .formatted(shardId, entryCount, replicaName, parts));
  }
}
