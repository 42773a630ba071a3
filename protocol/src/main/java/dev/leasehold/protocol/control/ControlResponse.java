package dev.leasehold.protocol.control;

import dev.leasehold.protocol.ErrorCode;
import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.release.Release;
import dev.leasehold.protocol.shard.ShardResponse;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Answers to {@link ControlRequest}s. Any request may be answered with {@link Failure}. */
public sealed interface ControlResponse {
  Codec<ControlResponse> CODEC = Codec.of(ControlResponse.class);

  @Tag(0)
  record Done() implements ControlResponse {}

  @Tag(1)
  record Failure(ErrorCode code, String message) implements ControlResponse {}

  /** {@code commands} are keyed by command ID. */
  @Tag(2)
  record Update(ClusterConfiguration configuration, Map<Long, NodeCommand> commands)
      implements ControlResponse {}

  @Tag(3)
  record ReleaseAdded(int number) implements ControlResponse {}

  @Tag(4)
  record ReleaseFound(Release release) implements ControlResponse {}

  @Tag(5)
  record Releases(int activeRelease, List<ReleaseSummary> releases) implements ControlResponse {}

  /** {@code statistics} are those of the last heartbeat that this leader received, if any. */
  record NodeStatus(NodeInfo node, boolean isUp, @Nullable NodeStatistics statistics) {}

  @Tag(6)
  record Nodes(List<NodeStatus> nodes, CellAssignment cells) implements ControlResponse {}

  /** {@code silentNodes} were sent the command and did not answer in time. */
  @Tag(7)
  record NodeResults(Map<String, NodeResult> results, List<String> silentNodes)
      implements ControlResponse {}

  @Tag(8)
  record EntryPage(List<ShardResponse.StorageEntry> entries) implements ControlResponse {}

  /**
   * Answers a heartbeat.
   *
   * @param loadedReleases those that any node has recently had loaded
   * @param cells null unless the sender is a worker that knows another version
   */
  @Tag(9)
  record HeartbeatAccepted(List<Integer> loadedReleases, @Nullable CellAssignment cells)
      implements ControlResponse {}

  /** Between two answers with the same {@code token}, the map has not begun to change. */
  @Tag(220)
  record StableShardMap(ShardMap shardMap, long token) implements ControlResponse {}

  /**
   * The state of the change of shards.
   *
   * @param remainingHashCount the part of {@link ShardPlan#hashCountToMove} that has not moved
   * @param maxPauseMillis the longest pause of a slice in the latest change, as far as this leader
   *     knows
   * @param activity what the leader is doing or waiting for; null if nothing
   * @param lastError why the latest step failed, unless one has succeeded since
   */
  @Tag(221)
  record ShardProgress(
      ShardPlan plan,
      long remainingHashCount,
      long maxPauseMillis,
      @Nullable String activity,
      @Nullable String lastError)
      implements ControlResponse {}
}
