package dev.leasehold.store.replication;

import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.ReplicaStatus;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tracks which part of the log the peers that make progress still need. Truncating it forces a peer
 * to copy a snapshot, and under load the log after that snapshot would be gone by the time it has
 * loaded it. Thread-safe.
 */
final class LogRetention {
  /** Covers a restart, or a replay, during which a peer's log does not grow. */
  static final long PROGRESS_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private record Progress(long lastIndex, long timeNanos) {}

  private final int groupId;
  private final Map<String, Progress> progressByName = new HashMap<>();
  private Set<String> connectedNames = Set.of();

  /** The log index of each snapshot that a peer is copying or loading. */
  private final List<Long> transferIndexes = new ArrayList<>();

  LogRetention(int groupId) {
    this.groupId = groupId;
  }

  /** {@code peers} are all connected store nodes. Reconnecting counts as progress. */
  synchronized void recordStatuses(List<NodeStatus> peers, long nowNanos) {
    for (NodeStatus peer : peers) {
      ReplicaStatus replica = peer.findReplica(groupId);
      Progress previous = progressByName.get(peer.name());
      if (replica != null && (previous == null || previous.lastIndex() != replica.lastIndex())) {
        progressByName.put(peer.name(), new Progress(replica.lastIndex(), nowNanos));
      } else if (previous != null && !connectedNames.contains(peer.name())) {
        progressByName.put(peer.name(), new Progress(previous.lastIndex(), nowNanos));
      }
    }
    connectedNames = peers.stream().map(NodeStatus::name).collect(Collectors.toSet());
  }

  synchronized void addTransfer(long snapshotIndex) {
    transferIndexes.add(snapshotIndex);
  }

  synchronized void removeTransfer(long snapshotIndex) {
    transferIndexes.remove(Long.valueOf(snapshotIndex));
  }

  /**
   * Returns whether a peer's next entry is among those from {@code firstIndex} to {@code
   * lastIndex}.
   */
  synchronized boolean isNeeded(long firstIndex, long lastIndex, long nowNanos) {
    return Stream.concat(
            transferIndexes.stream(),
            progressByName.values().stream()
                .filter(progress -> nowNanos - progress.timeNanos() < PROGRESS_TIMEOUT_NANOS)
                .map(Progress::lastIndex))
        .anyMatch(index -> index + 1 >= firstIndex && index + 1 <= lastIndex);
  }
}
