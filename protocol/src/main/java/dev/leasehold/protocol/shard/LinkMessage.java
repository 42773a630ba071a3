package dev.leasehold.protocol.shard;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Tag;
import java.util.List;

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

  /** An idempotent request; {@code body} is a {@link ShardRequest} or a control request. */
  @Tag(5)
  record Request(long requestId, byte[] body) implements LinkMessage {}

  @Tag(6)
  record Response(long requestId, byte[] body) implements LinkMessage {}

  /**
   * Worker to any store node, beside its renewals: this worker reaches the node. The next one
   * follows the {@link Pong}, so a connection that works in one direction counts as failed.
   *
   * @param reachesControlLeader false if the worker cannot fetch a new release
   */
  @Tag(7)
  record Ping(String workerName, boolean reachesControlLeader) implements LinkMessage {
    public static final long MAX_INTERVAL_NANOS = 250_000_000L;
  }

  @Tag(8)
  record Pong() implements LinkMessage {}
}
