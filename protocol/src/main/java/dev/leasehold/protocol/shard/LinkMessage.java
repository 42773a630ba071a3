package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.control.NodeRole;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Leader discovery and links. A link is a FIFO stream between one client and one term of a group's
 * leader. It loses messages only by closing.
 */
public sealed interface LinkMessage extends Message {
  /** The store node's first message, repeated whenever its content changes. */
  @Tag(1)
  record Welcome(
      int protocolVersion, String clusterId, ShardMap shardMap, List<String> storeAddresses)
      implements LinkMessage {}

  /** The sender leads the frame's group. The client opens a link to the highest term. */
  @Tag(2)
  record LeaderAnnouncement(long term) implements LinkMessage {}

  /** The sender no longer leads the frame's group; its links of {@code term} are closed. */
  @Tag(3)
  record LeaderResignation(long term) implements LinkMessage {}

  /**
   * Opens the frame's link. Messages may follow at once. Ignored unless the node leads in {@code
   * term}.
   */
  @Tag(4)
  record OpenLink(long term) implements LinkMessage {}

  /** Closes the frame's link, and leaves its connection open. */
  @Tag(110)
  record CloseLink() implements LinkMessage {}

  /**
   * Where the replicas are, as far as the sender knows. It follows the {@link Welcome}, and is
   * repeated after each change. Until it arrives, any node may have any replica.
   *
   * @param localGroupIds the groups of which the sender has a replica
   * @param groupIdsByAddress those of the other store nodes
   */
  @Tag(111)
  record ReplicaLocations(List<Integer> localGroupIds, Map<String, List<Integer>> groupIdsByAddress)
      implements LinkMessage {}

  /** An idempotent request; {@code body} is a {@link ShardRequest} or a control request. */
  @Tag(5)
  record Request(long requestId, byte[] body) implements LinkMessage {}

  @Tag(6)
  record Response(long requestId, byte[] body) implements LinkMessage {}

  /**
   * Worker or gateway to a store node, beside its renewals: the sender reaches the node. The next
   * one follows the {@link Pong}, so a connection that works in one direction counts as failed.
   *
   * @param reachesControlLeader false if the worker cannot fetch a new release
   * @param shardIds the shards that the sender serves, or that a gateway forwards to
   */
  @Tag(7)
  record Ping(
      String nodeName,
      NodeRole role,
      @Nullable String zone,
      boolean reachesControlLeader,
      List<Integer> shardIds)
      implements LinkMessage {
    public static final long MAX_INTERVAL_NANOS = 250_000_000L;
  }

  /** The next {@link Ping} may wait {@code delayMillis} longer than usual. */
  @Tag(8)
  record Pong(int delayMillis) implements LinkMessage {}
}
