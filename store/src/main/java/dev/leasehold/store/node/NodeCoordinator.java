package dev.leasehold.store.node;

import com.alipay.sofa.jraft.error.RaftError;
import com.google.protobuf.Message;
import dev.leasehold.store.StoreNodeConfig;
import dev.leasehold.store.group.GroupHost;
import dev.leasehold.store.group.StoreServer;
import dev.leasehold.store.peer.PeerMessage.NodeStatus;
import dev.leasehold.store.peer.PeerTransport;
import dev.leasehold.store.peer.ReplicaStatus;
import dev.leasehold.store.peer.StoreMember;
import dev.leasehold.store.replication.Replica;
import dev.leasehold.store.replication.ReplicaContext;
import dev.leasehold.transport.Connection;
import dev.leasehold.transport.netty.NettyEventLoop;
import dev.leasehold.transport.netty.NettyNetwork;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Joins or creates the cluster, and keeps this node's replicas and leaderships in line with the
 * {@link ReplicaPlacement}. Methods run on the transport's loop unless stated otherwise.
 */
public final class NodeCoordinator implements PeerTransport.Handler {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeCoordinator.class);
  private static final long STARTING_INTERVAL_NANOS = 100_000_000L;
  private static final long READY_INTERVAL_NANOS = 250_000_000L;
  private static final long SLOW_DISK_PENALTY_NANOS = TimeUnit.SECONDS.toNanos(60);

  private static final long DELETION_DELAY_NANOS = 1_000_000_000L;

  /** Keeps a successor that cannot win an election from interrupting its group all the time. */
  private static final long TRANSFER_RETRY_NANOS = TimeUnit.SECONDS.toNanos(10);

  /**
   * A peer may offer leadership until this node's status tells it of the drain, and its own status
   * may be one interval old. A handover therefore counts only once it has lasted this long.
   */
  private static final long HANDOVER_CONFIRMATION_NANOS = 2 * READY_INTERVAL_NANOS;

  private final StoreNodeConfig config;
  private final DataDirectory directory;
  private final NettyEventLoop loop;
  private final List<StoreServer> servers;
  private final Consumer<Throwable> fatalErrorHandler;
  private final PeerTransport transport;
  private final ReplicaContext context;
  private final Membership membership;
  private final ClusterAdmission admission;
  private final Map<Integer, ReplicaSupervisor> supervisors = new TreeMap<>();
  private final Map<Integer, Long> nextTransferNanos = new HashMap<>();
  private List<StoreMember> placedMembers = List.of();
  private List<String> announcedAddresses = List.of();
  private ReplicaPlacement placement;
  private long refuseLeadershipUntilNanos = System.nanoTime();
  private long handedOverSinceNanos = System.nanoTime();
  private boolean isStopped;
  private volatile boolean isDraining;
  private volatile boolean isReady;
  private volatile boolean isDrained;

  /** The members in the data directory; empty until the node has joined. */
  private volatile List<StoreMember> savedMembers;

  private volatile CompletableFuture<?> directoryWrite = CompletableFuture.completedFuture(null);

  public NodeCoordinator(
      StoreNodeConfig config,
      DataDirectory directory,
      NodeResources resources,
      NettyNetwork network,
      List<StoreServer> servers,
      Consumer<Throwable> fatalErrorHandler) {
    this.config = config;
    this.directory = directory;
    this.loop = resources.getPeerLoop();
    this.servers = servers;
    this.fatalErrorHandler = fatalErrorHandler;
    transport = new PeerTransport(loop, network, this);
    context =
        new ReplicaContext(
            config.name(),
            transport,
            resources.getDatabaseOptions(),
            resources.getBlockingExecutor(),
            config.checkpointLogBytes() / config.shardCount());
    savedMembers = directory.getSavedMembers();
    membership = new Membership(config, savedMembers);
    directory.getLostNames().forEach(membership::removeMember);
    admission = new ClusterAdmission(config, fatalErrorHandler);
    placement = new ReplicaPlacement(config.listGroupIds(), placedMembers);
  }

  /** Registers the groups. Call it once, from any thread, before accepting peers. */
  public void addGroups(List<GroupHost> hosts, MeterRegistry meterRegistry) {
    for (GroupHost host : hosts) {
      ReplicaSupervisor supervisor =
          new ReplicaSupervisor(context, host, directory, fatalErrorHandler);
      supervisors.put(host.getGroupId(), supervisor);
      ReplicaMetrics.registerMetrics(meterRegistry, supervisor, transport);
    }
  }

  /** Starts joining the cluster and opening replicas. Thread-safe. */
  public void start() {
    loop.execute(this::runMaintenance);
  }

  List<NodeStatus> listPeers() {
    return transport.listStatuses();
  }

  public Connection.Listener createPeerListener() {
    return transport.createInboundListener();
  }

  /** Returns whether every replica of this node is up to date. Thread-safe. */
  public boolean isReady() {
    return isReady;
  }

  /** Makes the node hand over its leaderships and accept no more. Thread-safe. */
  public void startDraining() {
    isDraining = true;
  }

  /** Returns whether the running peers can continue every group without this node. Thread-safe. */
  public boolean isDrained() {
    return isDrained;
  }

  /** Returns the status of each open replica. Thread-safe. */
  public List<ReplicaStatus> listReplicas() {
    return supervisors.values().stream()
        .map(ReplicaSupervisor::getReplica)
        .filter(Objects::nonNull)
        .map(Replica::getStatus)
        .toList();
  }

  @Override
  public NodeStatus getLocalStatus() {
    return new NodeStatus(
        config.clusterId(),
        config.shardCount(),
        config.name(),
        config.getAddress(),
        hasJoined(),
        config.bootstrap(),
        acceptsLeadership(),
        loop.getTimeMillis(),
        membership.listMembers(),
        listReplicas());
  }

  private boolean hasJoined() {
    return !savedMembers.isEmpty();
  }

  private boolean acceptsLeadership() {
    return !isDraining && loop.getNanoTime() - refuseLeadershipUntilNanos >= 0;
  }

  @Override
  public boolean acceptStatus(NodeStatus status) {
    if (!admission.admitPeer(status, isReady) || directory.getLostNames().contains(status.name())) {
      return false;
    }
    membership.setAddress(status.name(), status.address());
    membership.mergeMembers(status.members());
    return true;
  }

  @Override
  public void handleRequest(int groupId, Message request, Consumer<Message> responder) {
    ReplicaSupervisor supervisor = supervisors.get(groupId);
    if (supervisor == null || placedMembers.isEmpty()) {
      responder.accept(
          PeerTransport.createError(RaftError.EAGAIN, "The node has not joined the cluster"));
    } else {
      supervisor.handleRequest(request, responder);
    }
  }

  private void runMaintenance() {
    if (isStopped) {
      return;
    }
    Map<String, String> peerAddresses = membership.getPeerAddresses(transport::isConnected);
    if (directoryWrite.isDone()) {
      updateDirectory();
    }
    if (hasJoined()) {
      updatePlacement(peerAddresses);
      supervisors
          .values()
          .forEach(supervisor -> maintainReplica(supervisor, peerAddresses.keySet()));
      NodeStatus status = getLocalStatus();
      isReady =
          supervisors.values().stream()
              .allMatch(
                  supervisor ->
                      !supervisor.isAssigned()
                          || status.hasCurrentReplica(supervisor.getGroupId()));
    }
    updateDrainState();
    transport.maintainConnections(peerAddresses);
    loop.schedule(
        isReady && !isDraining ? READY_INTERVAL_NANOS : STARTING_INTERVAL_NANOS,
        this::runMaintenance);
  }

  private void updateDrainState() {
    long nowNanos = loop.getNanoTime();
    if (!isDraining || !supervisors.keySet().stream().allMatch(this::isHandedOver)) {
      handedOverSinceNanos = nowNanos;
    }
    isDrained = nowNanos - handedOverSinceNanos >= HANDOVER_CONFIRMATION_NANOS;
  }

  /**
   * Returns whether the group's running replicas on other nodes are up to date and have a leader. A
   * peer that has just restarted needs this node's report to pass its recovery gate, and this
   * node's acknowledgements until it has caught up.
   */
  private boolean isHandedOver(int groupId) {
    ReplicaStatus local = getLocalStatus().findReplica(groupId);
    List<NodeStatus> remainingPeers =
        transport.listStatuses().stream()
            .filter(
                peer ->
                    peer.acceptsLeadership()
                        && placement.getReplicaNames(groupId).contains(peer.name()))
            .toList();
    return local == null
        || remainingPeers.isEmpty()
        || (!local.isLeader()
            && transport.findLeader(groupId) != null
            && remainingPeers.stream().allMatch(peer -> peer.hasCurrentReplica(groupId)));
  }

  /** Creates the cluster, or saves the members once the cluster is known to exist. */
  private void updateDirectory() {
    List<StoreMember> members = membership.listMembers();
    boolean clusterExists =
        hasJoined() || transport.listStatuses().stream().anyMatch(NodeStatus::hasJoined);
    boolean isRecovered = isReady && !directory.getLostNames().isEmpty() && !hasLostVoter();
    if (clusterExists
        ? members.equals(savedMembers) && !isRecovered
        : !admission.shouldCreateCluster(transport.listStatuses())) {
      return;
    }
    if (!clusterExists) {
      supervisors.values().forEach(ReplicaSupervisor::assignReplica);
    }
    directoryWrite =
        CompletableFuture.runAsync(
            () -> {
              try {
                if (!clusterExists) {
                  LOGGER.info(
                      "Creating cluster {} with {} shards",
                      config.clusterId(),
                      config.shardCount());
                  directory.createCluster(members, context.databaseOptions(), (_, _) -> {});
                } else if (!members.equals(savedMembers)) {
                  directory.saveMembers(members);
                } else {
                  directory.deleteLostNames();
                }
                savedMembers = members;
              } catch (IOException | RuntimeException error) {
                if (clusterExists) {
                  LOGGER.error("Cannot save the list of store nodes: {}", error.toString());
                } else {
                  fatalErrorHandler.accept(error);
                }
              }
            },
            context.blockingExecutor());
  }

  private boolean hasLostVoter() {
    NodeStatus status = getLocalStatus();
    return supervisors.keySet().stream()
        .anyMatch(
            groupId -> {
              ReplicaStatus local = status.findReplica(groupId);
              ReplicaStatus leader =
                  local != null && local.isLeader() ? local : transport.findLeader(groupId);
              return leader == null
                  || leader.voters().isEmpty()
                  || !Collections.disjoint(leader.voters(), directory.getLostNames());
            });
  }

  private void updatePlacement(Map<String, String> peerAddresses) {
    List<StoreMember> members = membership.listMembers();
    if (!members.equals(placedMembers)) {
      placedMembers = members;
      placement = new ReplicaPlacement(config.listGroupIds(), members);
      nextTransferNanos.clear();
      if (membership.isRemoved(config.name())) {
        LOGGER.warn(
            "Store node {} was removed from the cluster and gives up its replicas; its name cannot be used again",
            config.name());
      }
    }
    List<String> addresses =
        Stream.concat(Stream.of(config.getAddress()), peerAddresses.values().stream())
            .sorted()
            .toList();
    if (!addresses.equals(announcedAddresses)) {
      announcedAddresses = addresses;
      servers.forEach(server -> server.setStoreAddresses(addresses));
    }
  }

  private void maintainReplica(ReplicaSupervisor supervisor, Set<String> peerNames) {
    int groupId = supervisor.getGroupId();
    boolean isTarget = placement.getReplicaNames(groupId).contains(config.name());
    if (isTarget) {
      supervisor.assignReplica();
    }
    supervisor.runMaintenance(peerNames);
    Replica replica = supervisor.getReplica();
    if (replica == null) {
      return;
    }
    ReplicaStatus status = replica.getStatus();
    if (!status.isLeader()) {
      // A new leader first waits for its predecessor's status, which tells whether it resigned.
      nextTransferNanos.merge(
          groupId,
          loop.getNanoTime() + 3 * READY_INTERVAL_NANOS,
          (first, second) -> first - second > 0 ? first : second);
    }
    if (!status.voters().isEmpty()) {
      rebalanceGroup(replica, status);
    } else if (!isTarget && supervisor.getIdleNanos() > DELETION_DELAY_NANOS) {
      ReplicaStatus leader = transport.findLeader(groupId);
      if (leader != null
          && leader.term() >= status.term()
          && !leader.voters().isEmpty()
          && !leader.voters().contains(config.name())) {
        supervisor.deleteReplica();
      }
    }
  }

  private void rebalanceGroup(Replica leader, ReplicaStatus status) {
    int groupId = status.groupId();
    long nowNanos = loop.getNanoTime();
    if (leader.isDiskSlow() && acceptsLeadership()) {
      LOGGER.warn(
          "The log of group {} has not been synced for 2 s; this node gives up its leaderships for 60 s",
          groupId);
      refuseLeadershipUntilNanos = nowNanos + SLOW_DISK_PENALTY_NANOS;
    }
    if (!acceptsLeadership()) {
      leader.transferLeadership(findPreferredSuccessor(leader, groupId));
      return;
    }
    switch (RebalancingStep.chooseStep(
        config.name(),
        status.voters(),
        placement.getReplicaNames(groupId),
        name -> transport.findStatus(name) != null,
        name -> hasCurrentReplica(name, groupId))) {
      case RebalancingStep.None _ -> {}
      case RebalancingStep.ChangeVoters change -> leader.changeVoters(change.voters());
      case RebalancingStep.TransferLeadership transfer -> {
        String successorName = findPreferredSuccessor(leader, groupId);
        if (nowNanos - nextTransferNanos.getOrDefault(groupId, nowNanos) >= 0
            && (transfer.successorName() == null || successorName != null)) {
          nextTransferNanos.put(groupId, nowNanos + TRANSFER_RETRY_NANOS);
          leader.transferLeadership(successorName);
        }
      }
    }
  }

  /**
   * Returns the group's preferred leader if it can take over now. Any other successor would
   * transfer the leadership again, and each transfer interrupts the group.
   */
  private @Nullable String findPreferredSuccessor(Replica leader, int groupId) {
    return placement.getReplicaNames(groupId).stream()
        .findFirst()
        .filter(name -> leader.findSuccessors().contains(name) && !leader.hasPeerResigned(name))
        .orElse(null);
  }

  private boolean hasCurrentReplica(String peerName, int groupId) {
    NodeStatus peer = transport.findStatus(peerName);
    return peer != null && peer.hasCurrentReplica(groupId);
  }

  /** Marks a store node as removed, after which leaders move its replicas to other nodes. */
  void removeMember(String name) {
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
                        && (other.equals(config.name()) || transport.findStatus(other) != null))
            .count();
    if (remainingCount < ReplicaPlacement.REPLICA_COUNT) {
      throw new IllegalArgumentException(
          "Removing %s would leave %d running store nodes; %d are required, so add one first"
              .formatted(name, remainingCount, ReplicaPlacement.REPLICA_COUNT));
    }
    membership.removeMember(name);
  }

  /**
   * Deletes the local replica so that it is copied again. Returns false, having at most handed over
   * leadership, unless at least two other voters exist and all of them are up to date.
   */
  boolean rebuildReplica(int groupId) {
    ReplicaSupervisor supervisor = supervisors.get(groupId);
    if (supervisor == null) {
      throw new IllegalArgumentException("groupId " + groupId + " does not exist");
    }
    if (placement.getReplicaNames(groupId).size() < ReplicaPlacement.REPLICA_COUNT) {
      throw new IllegalArgumentException("Rebuilding a replica needs at least 3 store nodes");
    }
    Replica replica = supervisor.getReplica();
    if (replica != null && replica.getStatus().isLeader()) {
      replica.resignLeadership();
      return false;
    }
    ReplicaStatus leader = transport.findLeader(groupId);
    return leader != null
        && leader.voters().size() >= ReplicaPlacement.REPLICA_COUNT
        && leader.voters().stream()
            .allMatch(name -> name.equals(config.name()) || hasCurrentReplica(name, groupId))
        && supervisor.deleteReplica();
  }

  /** Ends maintenance and closes all replicas. Must not run on a loop. */
  public void stop() throws IOException {
    CompletableFuture.runAsync(() -> isStopped = true, loop).join();
    isReady = false;
    isDrained = true;
    directoryWrite.join();
    for (ReplicaSupervisor supervisor : supervisors.values()) {
      supervisor.closeReplica();
    }
  }
}
