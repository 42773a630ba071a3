package dev.leasehold.store.node;

import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.store.peer.PeerMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An operator's request to one store node. It needs no leader, so it works while groups are
 * unavailable.
 */
public sealed interface MaintenanceRequest {
  /** The transport service that carries these requests. */
  int SERVICE_ID = 2;

  Codec<MaintenanceRequest> CODEC = Codec.of(MaintenanceRequest.class);

  @Tag(0)
  record GetStatus() implements MaintenanceRequest {}

  @Tag(1)
  record RemoveMember(String name) implements MaintenanceRequest {}

  /** Deletes the node's replica of a group, if that is safe now, so that it is copied again. */
  @Tag(2)
  record RebuildReplica(int groupId) implements MaintenanceRequest {}

  /**
   * Lets an empty node create the cluster within the next seconds, if all configured nodes are
   * empty.
   */
  @Tag(3)
  record CreateCluster() implements MaintenanceRequest {}

  /**
   * The answer to every request.
   *
   * @param isAccepted false if the request had no effect; without {@code error}, it may be repeated
   */
  record Result(
      boolean isAccepted,
      @Nullable String error,
      PeerMessage.NodeStatus status,
      List<PeerMessage.NodeStatus> peers) {
    public static final Codec<Result> CODEC = Codec.of(Result.class);
  }
}
