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

  /** By the other shard's ID. */
  private final Map<Integer, ChannelEnds> latestEnds = new HashMap<>();

  private final Map<Integer, ChannelEnds> inheritedEnds;

  /** The sequence numbers up to which a shard has sent to another one, and received from it. */
  record ChannelEnds(long sentEnd, long receivedEnd) {
    ChannelEnds mergeWith(ChannelEnds other) {
      return new ChannelEnds(
          Math.max(sentEnd, other.sentEnd), Math.max(receivedEnd, other.receivedEnd));
    }
  }

  ReplicaComparison(int shardId) {
    this(shardId, Map.of());
  }

  private ReplicaComparison(int shardId, Map<Integer, ChannelEnds> inheritedEnds) {
    this.shardId = shardId;
    this.inheritedEnds = inheritedEnds;
    latestEnds.putAll(inheritedEnds);
  }

  /** Returns the comparison for a new shard with the same ID. */
  ReplicaComparison createSuccessor() {
    return new ReplicaComparison(shardId, Map.copyOf(latestEnds));
  }

  /** Returns where the earlier shards with this ID left their channels to {@code otherShardId}. */
  ChannelEnds getInheritedEnds(int otherShardId) {
    return inheritedEnds.getOrDefault(otherShardId, new ChannelEnds(0, 0));
  }

  void compareSummary(String replicaName, int entryCount, ShardState state) {
    long summary = StateDigest.computeSummary(state);
    if (summaries.computeIfAbsent(entryCount, _ -> summary) != summary) {
      throw createDivergence(replicaName, entryCount, "headers or counters");
    }
    for (int otherId : state.getShardMap().getShardIds()) {
      latestEnds.merge(
          otherId,
          new ChannelEnds(state.outboxes[otherId].getNextSequence(), state.getReceivedEnd(otherId)),
          ChannelEnds::mergeWith);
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
