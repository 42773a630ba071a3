package dev.leasehold.protocol.control;

import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.release.Release;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Requests to the control leader. Each is idempotent, because the router repeats it after an
 * election.
 */
public sealed interface ControlRequest {
  Codec<ControlRequest> CODEC = Codec.of(ControlRequest.class);

  /**
   * A long poll, answered with {@link ControlResponse.Update} when there is a newer configuration
   * or a command for the sender, and otherwise after a few seconds.
   */
  @Tag(0)
  record Poll(long knownVersion) implements ControlRequest {}

  /** Answered with {@link ControlResponse.HeartbeatAccepted}. */
  @Tag(1)
  record Heartbeat(
      NodeInfo node, NodeStatistics statistics, List<Integer> loadedReleases, long knownCellVersion)
      implements ControlRequest {}

  /**
   * Applies {@code change} once per random {@code changeId}. A change of the world settings is
   * answered only when every shard has committed it.
   */
  @Tag(2)
  record Change(long changeId, ControlChange change) implements ControlRequest {}

  /** Answered with {@link ControlResponse.Update} after a quorum has confirmed the leader. */
  @Tag(3)
  record GetConfiguration() implements ControlRequest {}

  /**
   * Answered with {@link ControlResponse.ReleaseFound}. Outside a link, any replica answers that
   * has the release and the world's {@code restoreId}; after a data loss, another could have
   * different scripts.
   */
  @Tag(4)
  record GetRelease(int number, long restoreId) implements ControlRequest {}

  /** Answered with {@link ControlResponse.Releases}. */
  @Tag(5)
  record ListReleases() implements ControlRequest {}

  /** Answered with {@link ControlResponse.Nodes}. */
  @Tag(6)
  record ListNodes() implements ControlRequest {}

  /**
   * Relays {@code command} to one node, or to all live workers and gateways if {@code nodeName} is
   * null. Answered with {@link ControlResponse.NodeResults}.
   */
  @Tag(7)
  record RunOnNodes(@Nullable String nodeName, NodeCommand command, long timeoutMillis)
      implements ControlRequest {}

  @Tag(8)
  record ReportResult(long commandId, NodeResult result) implements ControlRequest {}

  /**
   * Reads the raw keys above {@code afterKey}, except the node registry; writing all of them to
   * empty storage restores the group. Answered with {@link ControlResponse.EntryPage}, which is
   * empty at the end. Read them after the shards' cut, so that they include every release that the
   * cut names.
   */
  @Tag(9)
  record ReadEntries(byte[] afterKey) implements ControlRequest {}

  /** Answers as adding {@code release} would, and changes nothing. */
  @Tag(10)
  record CheckRelease(Release release) implements ControlRequest {}

  /**
   * Keeps the shard map from changing for {@code durationMillis}; repeat it to renew the lock.
   * Answered with {@link ControlResponse.StableShardMap} once all shards have the same map, for
   * which an open move is suspended. The lock is not logged, so compare that answer with the one to
   * {@link UnlockShardMap}.
   *
   * @param holder completes "waiting for", in the progress of a change
   */
  @Tag(220)
  record LockShardMap(long lockId, String holder, long durationMillis, LockMode mode)
      implements ControlRequest {}

  enum LockMode {
    /** Keeps only shards from being removed, and is granted at once. */
    KEEP_SHARDS,
    SUSPEND_MOVES,
    /** Aborts an open move, because the holder writes to the shards' storage. */
    END_MOVES
  }

  /**
   * Answered with {@link ControlResponse.StableShardMap} after a quorum has confirmed the leader.
   */
  @Tag(221)
  record UnlockShardMap(long lockId) implements ControlRequest {}

  /**
   * Starts adding shards until there are {@code shardCount}. Answered, like the next two, with
   * {@link ControlResponse.ShardProgress}.
   */
  @Tag(222)
  record AddShards(int shardCount) implements ControlRequest {}

  /** Starts moving the ranges of {@code shardIds} to the other shards, and then deletes them. */
  @Tag(223)
  record RemoveShards(List<Integer> shardIds) implements ControlRequest {}

  @Tag(224)
  record GetShardProgress() implements ControlRequest {}
}
