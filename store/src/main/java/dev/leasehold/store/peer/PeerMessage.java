package dev.leasehold.store.peer;

import dev.leasehold.protocol.ShardMap;
import dev.leasehold.protocol.codec.Codec;
import dev.leasehold.protocol.codec.Tag;
import dev.leasehold.protocol.control.ShardCatalog;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The frames that store nodes exchange. A connection starts with a {@link NodeStatus} from each
 * side.
 */
public sealed interface PeerMessage {
  /** The transport service that carries these messages. */
  int SERVICE_ID = 1;

  Codec<PeerMessage> CODEC = Codec.of(PeerMessage.class);

  /**
   * The sender's identity and state, repeated several times a second.
   *
   * @param hasJoined whether the sender's data directory belongs to an existing cluster
   * @param canBootstrap whether the operator allowed the sender to create the cluster
   * @param acceptsLeadership false while the sender is draining or its disk is slow
   * @param isDataLossAccepted true from {@code node recover} until the sender has recovered
   * @param incarnation the number of the sending process, or 0 while it may not use {@code name}
   * @param incarnations the latest process of each node, including the sender
   * @param directoryId see {@link ReplicaId}; final once {@code hasJoined} is true
   * @param catalog the one that the sender has saved, to which its {@code replicas} belong
   * @param stallPermille the share of recent time in which the sender waited for a processor
   * @param taskNanos the CPU time of a fixed task on the sender, or 0 if that is unknown
   * @param retransmissionPermille the share of its machine's recent TCP segments that were resent
   * @param isCold whether the sender is under load, and has yet to compile the leader's code
   */
  @Tag(0)
  record NodeStatus(
      String clusterId,
      ShardMap shardMap,
      String name,
      String address,
      boolean hasJoined,
      boolean canBootstrap,
      boolean acceptsLeadership,
      long timeMillis,
      Reachability reachability,
      List<StoreMember> members,
      List<ReplicaStatus> replicas,
      @Nullable DiskStatus disk,
      boolean isDataLossAccepted,
      long incarnation,
      List<Incarnation> incarnations,
      long directoryId,
      List<RoundTrip> roundTrips,
      ShardCatalog catalog,
      int stallPermille,
      int taskNanos,
      int retransmissionPermille,
      boolean isCold)
      implements PeerMessage {
    /** Creates a status of a node's first incarnation that says nothing about the disk. */
    public NodeStatus(
        String clusterId,
        ShardMap shardMap,
        String name,
        String address,
        boolean hasJoined,
        boolean canBootstrap,
        boolean acceptsLeadership,
        long timeMillis,
        Reachability reachability,
        List<StoreMember> members,
        List<ReplicaStatus> replicas) {
      this(
          clusterId,
          shardMap,
          name,
          address,
          hasJoined,
          canBootstrap,
          acceptsLeadership,
          timeMillis,
          reachability,
          members,
          replicas,
          null,
          false,
          1,
          List.of(),
          0,
          List.of(),
          ShardCatalog.createInitial(shardMap),
          0,
          0,
          0,
          false);
    }

    public ReplicaId getReplicaId() {
      return new ReplicaId(name, directoryId);
    }

    public @Nullable ReplicaStatus findReplica(int groupId) {
      for (ReplicaStatus replica : replicas) {
        if (replica.groupId() == groupId) {
          return replica;
        }
      }
      return null;
    }

    public boolean hasCurrentReplica(int groupId) {
      ReplicaStatus replica = findReplica(groupId);
      return replica != null && replica.isCurrent();
    }

    /** Returns whether the replica is up to date, and has replaced its node's previous voter. */
    public boolean hasReadyReplica(int groupId) {
      ReplicaStatus replica = findReplica(groupId);
      return replica != null
          && replica.isCurrent()
          && replica.configuration().streamAllVoters().noneMatch(getReplicaId()::conflictsWith);
    }
  }

  /** A request to a replica. Its body fills the rest of the frame. */
  @Tag(1)
  record Request(long requestId, int groupId, int bodyType) implements PeerMessage {}

  /** The answer to a {@link Request}. Its body fills the rest of the frame. */
  @Tag(2)
  record Response(long requestId, int bodyType) implements PeerMessage {}

  /** The answer to a {@link NodeStatus}, which shows that the link works in both directions. */
  @Tag(3)
  record StatusAcknowledgement() implements PeerMessage {}
}
