package dev.leasehold.store.node;

import static java.util.Objects.requireNonNull;

import dev.leasehold.protocol.codec.DecodingException;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.PeerTransport;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.peer.StoreMember;
import dev.leasehold.store.replication.Replica;
import dev.leasehold.transport.Connection;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers the {@link MaintenanceRequest}s of one connection, on the coordinator's loop. */
final class MaintenanceListener implements Connection.Listener {
  private final String nodeName;
  private final Supplier<NodeStatus> localStatus;
  private final ClusterAdmission admission;
  private final Incarnations incarnations;
  private final PeerTransport transport;
  private final Membership membership;
  private final ReplicaReconciler reconciler;
  private final Map<Integer, ReplicaSupervisor> supervisors;
  private @Nullable Connection connection;

  MaintenanceListener(
      String nodeName,
      Supplier<NodeStatus> localStatus,
      ClusterAdmission admission,
      Incarnations incarnations,
      PeerTransport transport,
      Membership membership,
      ReplicaReconciler reconciler,
      Map<Integer, ReplicaSupervisor> supervisors) {
    this.nodeName = nodeName;
    this.localStatus = localStatus;
    this.admission = admission;
    this.incarnations = incarnations;
    this.transport = transport;
    this.membership = membership;
    this.reconciler = reconciler;
    this.supervisors = supervisors;
  }

  @Override
  public void onOpened(Connection connection) {
    this.connection = connection;
  }

  @Override
  public void onFrame(byte[] frame) {
    if (incarnations.isSuperseded()) {
      // The sender then asks another node.
      requireNonNull(connection).close();
      return;
    }
    boolean isAccepted = true;
    String errorMessage = null;
    try {
      switch (MaintenanceRequest.CODEC.decode(frame)) {
        case MaintenanceRequest.GetStatus _ -> {}
        case MaintenanceRequest.CreateCluster _ -> admission.permitCreation();
        case MaintenanceRequest.RemoveMember removal -> removeMember(removal.name());
        case MaintenanceRequest.RebuildReplica rebuild ->
            isAccepted = rebuildReplica(rebuild.groupId());
      }
    } catch (IllegalArgumentException | DecodingException error) {
      isAccepted = false;
      errorMessage = error.getMessage();
    }
    requireNonNull(connection)
        .send(
            MaintenanceRequest.Result.CODEC.encode(
                new MaintenanceRequest.Result(
                    isAccepted, errorMessage, localStatus.get(), transport.listStatuses())));
  }

  @Override
  public void onClosed() {}

  /** Marks a store node as removed, after which leaders move its replicas to other nodes. */
  private void removeMember(String name) {
    List<String> activeNames =
        membership.listMembers().stream()
            .filter(member -> !member.isRemoved())
            .map(StoreMember::name)
            .toList();
    if (membership.isRemoved(name)) {
      return;
    }
    if (!activeNames.contains(name)) {
      throw new IllegalArgumentException(
          "'%s' is not one of the store nodes %s".formatted(name, activeNames));
    }
    long remainingCount =
        activeNames.stream()
            .filter(
                other ->
                    !other.equals(name)
                        && (other.equals(nodeName) || transport.findStatus(other) != null))
            .count();
    if (remainingCount < membership.getReplicaCount()) {
      throw new IllegalArgumentException(
          "Removing %s would leave %d running store nodes; %d are required, so add one first"
              .formatted(name, remainingCount, membership.getReplicaCount()));
    }
    membership.removeMember(name);
  }

  /**
   * Deletes the local replica so that it is copied again. Returns false, having at most handed over
   * leadership, unless at least two other voters exist and all of them are up to date.
   */
  private boolean rebuildReplica(int groupId) {
    ReplicaSupervisor supervisor = supervisors.get(groupId);
    if (supervisor == null) {
      throw new IllegalArgumentException("groupId " + groupId + " does not exist");
    }
    if (reconciler.getTargetNames(groupId).size() < StoreMember.MIN_REPLICA_COUNT) {
      throw new IllegalArgumentException("Rebuilding a replica needs at least 3 store nodes");
    }
    Replica replica = supervisor.getReplica();
    if (replica != null && replica.getStatus().isLeader()) {
      replica.getLeadership().resignLeadership();
      return false;
    }
    ReplicaStatus leader = transport.findLeader(groupId);
    return leader != null
        && leader.isStableLeader()
        && leader.configuration().voters().size() >= StoreMember.MIN_REPLICA_COUNT
        && leader.configuration().listVoterNames().stream()
            .filter(name -> !name.equals(nodeName))
            .map(transport::findStatus)
            .allMatch(peer -> peer != null && peer.hasReadyReplica(groupId))
        && supervisor.deleteReplica();
  }
}
